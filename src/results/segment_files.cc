#include "results/segment_files.h"

#include "storage/blob_file.h"

namespace roundtrip {

BlobRef SegmentFiles::add_file(const std::filesystem::path& path) {
  if (std::error_code error; !is_regular_file(path, error)) {
    throw Error(ErrorCode::kInvalidInput, "{} is not a regular file; save the contents of a pipe first",
                path.string());
  }
  const std::unique_ptr<File> file = get_posix_file_system().open_file(path);
  if (file->get_size() == 0) throw Error(ErrorCode::kCorrupt, "the file is empty");
  const std::optional<BlobRef> trailer = read_blob_trailer(*file);
  if (trailer) trailer_by_path_[path] = *trailer;
  BlobRef blob;
  blob.set_id(path.string());
  blob.set_size(trailer ? trailer->size() : file->get_size());
  return blob;
}

void SegmentFiles::read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) {
  const std::unique_ptr<File> file = get_posix_file_system().open_file(blob.id());
  const auto trailer = trailer_by_path_.find(blob.id());
  trailer == trailer_by_path_.end() ? file->read_at(offset, output)
                                    : read_verified_range(*file, trailer->second, offset, output);
}

}  // namespace roundtrip
