// A small file of a fixed size, which can be overwritten in place and so needs no free space: an 8-byte
// magic, the format version and the message's size as 32-bit integers, a protobuf message, zeros, and a
// checksum of all that.
#pragma once

#include <google/protobuf/message_lite.h>

#include <filesystem>
#include <string>
#include <string_view>

namespace roundtrip {

struct BlockFormat {
  std::string_view magic;
  uint32_t version = 0;
  size_t size_bytes = 0;
};

// Throws kInternal if `message` does not fit.
std::string encode_checked_block(const BlockFormat& format, const google::protobuf::MessageLite& message);

// Returns false if the file is absent or damaged. Throws kUnavailable if it cannot be opened, and
// kInvalidInput if it is intact but of another format.
bool try_read_checked_block(const std::filesystem::path& path, const BlockFormat& format,
                            google::protobuf::MessageLite& message);

}  // namespace roundtrip
