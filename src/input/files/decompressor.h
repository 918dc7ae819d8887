// Decompresses the concatenated gzip members or zstd frames of a file. Unlike Arrow's CompressedInputStream,
// it accepts zero padding after the last one, as gzip does.
#pragma once

#include <arrow/io/interfaces.h>
#include <arrow/util/compression.h>

#include <memory>
#include <string>
#include <string_view>

#include "input/files/reader_budget.h"

namespace roundtrip {

class Decompressor {
 public:
  Decompressor(arrow::Compression::type type, std::shared_ptr<arrow::io::InputStream> source,
               std::string path, ReaderBudget& budget);

  // Writes up to `size` bytes, and returns their count, which is 0 only at the end. Throws kInvalidInput if
  // the file is truncated or corrupt, and InputMemoryError if a zstd window outgrows the budget.
  size_t read_bytes(size_t size, uint8_t* output);

 private:
  // Returns false if neither `input_` nor the source has a byte left.
  bool try_fill_input();
  void skip_padding();
  // Accounts for one step of the zstd decoder.
  void reserve_window(std::string_view consumed_input, size_t output_size);
  [[noreturn]] void throw_decoding_error(const arrow::Status& status) const;

  std::string path_;
  std::shared_ptr<arrow::io::InputStream> source_;
  std::unique_ptr<arrow::util::Codec> codec_;
  std::shared_ptr<arrow::util::Decompressor> decoder_;
  std::string buffer_;
  std::string_view input_;  // the unread part of `buffer_`
  ReaderBudget::Reservation window_;
  // Of the current zstd frame.
  std::string frame_header_;
  uint64_t frame_output_size_ = 0;
  bool has_finished_stream_ = false;
  bool is_between_streams_ = false;
};

}  // namespace roundtrip
