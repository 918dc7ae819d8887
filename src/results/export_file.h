// The local and s3:// files of an export, through Arrow's file systems.
#pragma once

#include <arrow/filesystem/filesystem.h>
#include <arrow/io/interfaces.h>

#include <memory>
#include <string>

#include "results/export.h"

namespace roundtrip {

// Throws kDiskFull, kInvalidInput if a retry cannot help, and otherwise kUnavailable.
void check_export_status(const arrow::Status& status, std::string_view location);

// Appears at its location, durably, only when finish returns.
class ExportFile {
 public:
  explicit ExportFile(std::string location);
  ExportFile(const ExportFile&) = delete;
  ~ExportFile();

  // Closing the stream does nothing: only finish publishes the file.
  std::shared_ptr<arrow::io::OutputStream> get_stream() const { return stream_; }
  void append(std::string_view bytes);
  // Throws the stream's first error, if any. For writers that report errors in their own way.
  void check_stream() const;
  // Returns the file's size.
  uint64_t finish();

 private:
  class Stream;

  std::string location_;
  std::shared_ptr<arrow::fs::FileSystem> file_system_;
  std::string path_;
  std::string temporary_path_;  // empty on S3, where an upload is invisible until it completes
  std::shared_ptr<arrow::io::OutputStream> file_;
  arrow::Status stream_status_;
  std::shared_ptr<arrow::io::OutputStream> stream_;
};

}  // namespace roundtrip
