#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "input/checks/delivery/part_checksums.h"
#include "input/files/input_file.h"
#include "input/files/input_stream.h"

namespace roundtrip {

// Buffers the unread text of one byte range of a file. The text of the file always ends with an LF.
class TextWindow {
 public:
  TextWindow(InputFileSystem& file_system, const ListedFile& file);

  const ListedFile& get_file() const { return listed_; }

  // Discards the buffered text. It precedes any call of the methods below.
  void open_range(uint64_t begin, uint64_t end);

  // The next `size` bytes, or the rest of the range. Never ends between a CR and its LF. The text is valid
  // until the next call, and followed by kArrayPaddingBytes readable bytes.
  std::string_view peek_text(size_t size);
  // `size` is at most that of the peeked text.
  void skip_text(size_t size) { position_ += size; }

  // The `size` bytes that follow the next `offset` ones, or fewer at the end of the range. The first call
  // after peek_text leaves the peeked text valid.
  std::string copy_text(size_t offset, size_t size);

  // Whether the next `size` bytes, which were peeked or copied, are the rest of the range.
  bool is_rest_of_range(size_t size) const {
    return is_range_buffered_ && position_ + size == buffer_.size();
  }
  // Whether the buffered text ends with an LF that stands in for a missing line end.
  bool has_added_line_end() const { return has_added_line_end_; }
  // Whether the buffer holds the rest of the range.
  bool is_range_buffered() const { return is_range_buffered_; }
  // Whether the range ends where the file does.
  bool is_last_range() const { return is_last_range_; }
  double get_fraction_read() const { return stream_->get_fraction_read(); }

 private:
  ReaderBudget& budget_;
  ListedFile listed_;
  std::shared_ptr<arrow::io::RandomAccessFile> file_;
  std::optional<InputStream> stream_;
  std::optional<DecompressedPartCheck> part_check_;  // of a compressed file, which has only one range
  bool is_range_buffered_ = false;
  bool is_last_range_ = false;
  bool has_added_line_end_ = false;
  Buffer buffer_;
  Buffer previous_buffer_;  // holds the peeked text after copy_text
  size_t position_ = 0;     // of the first unread byte of `buffer_`
};

}  // namespace roundtrip
