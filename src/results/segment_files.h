// Reads files as segments, without a cluster. A file holds raw blocks, or is a segment's file from a node's
// data directory.
#pragma once

#include <filesystem>
#include <map>

#include "storage/blob_access.h"

namespace roundtrip {

class SegmentFiles : public BlobSource {
 public:
  // The ID of the result is `path`. Throws kInvalidInput unless that is a regular file, and kCorrupt if it is
  // empty.
  BlobRef add_file(const std::filesystem::path& path);
  void read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) override;

 private:
  std::map<std::string, BlobRef> trailer_by_path_;  // of the files from a data directory
};

}  // namespace roundtrip
