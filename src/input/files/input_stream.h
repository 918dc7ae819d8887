#pragma once

#include <arrow/io/interfaces.h>

#include <memory>
#include <optional>
#include <string>

#include "base/array.h"
#include "input/files/decompressor.h"

namespace roundtrip {

// Reads a byte range of a file in order, decompressing it if the file's name says so.
class InputStream {
 public:
  InputStream(const std::shared_ptr<arrow::io::RandomAccessFile>& file, std::string path, uint64_t begin,
              uint64_t end, ReaderBudget* budget = nullptr);

  // Appends `size` bytes to `buffer`, or appends the rest and returns false.
  bool try_append(Buffer& buffer, size_t size);
  double get_fraction_read() const;

 private:
  ReaderBudget unlimited_budget_;  // unless the constructor has got one
  std::string path_;
  uint64_t range_bytes_;
  std::shared_ptr<arrow::io::InputStream> stream_;
  std::optional<Decompressor> decompressor_;  // reads `stream_`
};

}  // namespace roundtrip
