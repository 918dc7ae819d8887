#include "input/text/text_window.h"

#include "base/bytes.h"

namespace roundtrip {

TextWindow::TextWindow(InputFileSystem& file_system, const ListedFile& file)
    : budget_(file_system.get_reader_budget()),
      listed_(file),
      file_(file_system.open_file(file)),
      part_check_(DecompressedPartCheck::try_create(file_system, file)) {}

void TextWindow::open_range(uint64_t begin, uint64_t end) {
  stream_.emplace(file_, listed_.path(), begin, end, &budget_);
  buffer_.clear();
  position_ = 0;
  is_range_buffered_ = false;
  has_added_line_end_ = false;
  is_last_range_ = end == listed_.size();
}

std::string_view TextWindow::peek_text(size_t size) {
  if (buffer_.size() - position_ <= size && !is_range_buffered_) {
    const size_t kept_size = buffer_.size() - position_;
    if (kept_size > 0) std::memmove(buffer_.data(), buffer_.data() + position_, kept_size);
    buffer_.resize(kept_size);
    position_ = 0;
    is_range_buffered_ = !stream_->try_append(buffer_, size + 1 - kept_size);
    if (part_check_) part_check_->append_content(as_text(buffer_).substr(kept_size), is_range_buffered_);
    if (is_range_buffered_ && is_last_range_ && !buffer_.empty() && buffer_.back() != '\n') {
      has_added_line_end_ = buffer_.back() != '\r';
      buffer_.push_back('\n');
    }
  }
  const std::string_view rest = as_text(buffer_).substr(position_);
  return rest.substr(0, size + (rest.size() > size && rest[size] == '\n' ? 1 : 0));
}

std::string TextWindow::copy_text(size_t offset, size_t size) {
  if (buffer_.size() - position_ <= offset + size && !is_range_buffered_) {
    previous_buffer_ = std::move(buffer_);
    buffer_ = Buffer(as_bytes(as_text(previous_buffer_)));
  }
  return std::string(peek_text(offset + size).substr(offset));
}

}  // namespace roundtrip
