// Writes results as files that other tools read. One call writes one file from a group of blobs, on the
// calling thread and in 20 to 46 MiB of memory, so that nodes and threads export in parallel.
//
// `location` is a local path or an s3:// URI. Parent directories are created, and the file appears only when
// it is complete. Failures to write throw kInvalidInput for a malformed location, kDiskFull or kUnavailable.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "storage/blob_access.h"

namespace roundtrip {

enum class ExportFormat : uint8_t { kParquet, kCsv };

struct ExportedFile {
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
};

// Columns: `length` (int32), then `account_1` to `account_K` for K = `max_length` (strings; null past the
// cycle's length).
ExportedFile export_cycles(BlobSource& blobs, std::span<const BlobRef> segments, unsigned max_length,
                           ExportFormat format, const std::string& location);

// Columns: `account`, `component` (strings) and `component_size` (int64).
ExportedFile export_components(BlobSource& blobs, std::span<const BlobRef> shards, ExportFormat format,
                               const std::string& location);

// For manifest.json and _SUCCESS.
void export_text(std::string_view text, const std::string& location);

// The size of every file below `directory`, temporary ones included, by relative path. Empty if it is absent.
std::map<std::string, uint64_t> list_export_files(const std::string& directory);

bool has_export_file(const std::string& location);

// A missing file is not an error.
void remove_export_file(const std::string& location);

// Call it before the process exits: the S3 client cannot shut down in a static destructor.
void finalize_s3();

}  // namespace roundtrip
