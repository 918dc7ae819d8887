#include "metadata/checked_block.h"

#include <fstream>

#include "base/bytes.h"
#include "base/hash.h"

namespace roundtrip {

std::string encode_checked_block(const BlockFormat& format, const google::protobuf::MessageLite& message) {
  const std::string text = message.SerializeAsString();
  Buffer header;
  header.append(as_bytes(format.magic));
  append_value(header, format.version);
  append_value(header, static_cast<uint32_t>(text.size()));
  std::string contents = std::string(as_text(as_bytes(header))) + text;
  const size_t checksum_offset = format.size_bytes - sizeof(uint64_t);
  if (contents.size() > checksum_offset)
    throw Error(ErrorCode::kInternal, "a message of {} bytes does not fit a file {}", text.size(),
                format.magic);
  contents.resize(format.size_bytes);
  store_unaligned(reinterpret_cast<uint8_t*>(&contents[checksum_offset]),
                  compute_checksum(as_bytes(contents).first(checksum_offset)));
  return contents;
}

bool try_read_checked_block(const std::filesystem::path& path, const BlockFormat& format,
                            google::protobuf::MessageLite& message) {
  if (!exists(path)) return false;
  std::ifstream file(path, std::ios::binary);
  if (!file) throw Error(ErrorCode::kUnavailable, "cannot open {}", path.string());
  std::string contents(format.size_bytes, '\0');
  file.read(contents.data(), std::ssize(contents));
  const ByteSpan bytes = as_bytes(contents);
  const size_t checksum_offset = format.size_bytes - sizeof(uint64_t);
  if (compute_checksum(bytes.first(checksum_offset)) != load_unaligned<uint64_t>(&bytes[checksum_offset]))
    return false;
  ByteReader reader(bytes);
  if (as_text(reader.read_bytes(format.magic.size())) != format.magic ||
      reader.read_value<uint32_t>() != format.version ||
      !message.ParseFromString(as_text(reader.read_bytes(reader.read_value<uint32_t>())))) {
    // Not kCorrupt, for which a supervisor would discard the data of a later release.
    throw Error(ErrorCode::kInvalidInput, "{} does not have format version {}", path.string(),
                format.version);
  }
  return true;
}

}  // namespace roundtrip
