// A frame is a sequence of runs of equal IDs: the varint length, then the ID in four bytes. Version 1 is one
// array of graph/frame_stream.h.
#include "graph/component_ids.h"

namespace roundtrip {
namespace {

constexpr std::string_view kMagic = "RTCOMID2";
constexpr size_t kFrameBytes = size_t{256} << 10;

}  // namespace

void write_component_ids(const Array<ComponentId>& ids, BlobWriter& writer) {
  FrameWriter frames(writer, kMagic);
  Buffer frame;
  for (size_t begin = 0, end = 0; begin < ids.size(); begin = end) {
    while (end < ids.size() && ids[end] == ids[begin]) ++end;
    append_varint(frame, end - begin);
    append_value(frame, ids[begin]);
    if (frame.size() < kFrameBytes && end < ids.size()) continue;
    frames.write_frame(frame);
    frame.clear();
  }
}

Array<ComponentId> read_component_ids(BlobSource& blobs, const BlobRef& blob, size_t account_count) {
  FrameReader frames(blobs, blob, kMagic);
  if (frames.get_version() == 1) return read_array<ComponentId>(frames, account_count);
  Array<ComponentId> ids;
  ids.reserve_for_random_access(account_count);
  while (ids.size() < account_count) {
    for (ByteReader reader(frames.read_frame()); !reader.is_at_end();) {
      const uint64_t length = reader.read_varint();
      if (length > account_count - ids.size())
        throw Error(ErrorCode::kCorrupt, "blob {} has more than {} component IDs", blob.id(), account_count);
      std::fill_n(ids.extend(length), length, reader.read_value<ComponentId>());
    }
  }
  return ids;
}

}  // namespace roundtrip
