#include "input/text/split_boundary.h"

#include <algorithm>

#include "input/text/text_rows.h"

namespace roundtrip {
namespace {

constexpr size_t kProbedBytes = 64 << 10;
constexpr size_t kProbedRowCount = 4;
constexpr size_t kProbedLineCountMax = 256;

// Whether the first rows of `text` are well-formed, as they rarely are when read from inside a quoted field.
bool is_probable_row_start(std::string_view text, const TextLayout& layout) {
  for (size_t index = 0; index < kProbedRowCount && !text.empty(); ++index) {
    const auto row = try_parse_row(text, layout.dialect);
    if (!row) return index > 0;
    if (row->fields.size() != layout.column_count) return false;
    if (std::ranges::count(text.substr(0, row->size), '"') % 2 != 0) return false;
    text.remove_prefix(row->size);
  }
  return true;
}

}  // namespace

uint64_t find_row_start(TextWindow& window, const TextLayout& layout, uint64_t offset) {
  const uint64_t file_size = window.get_file().size();
  if (offset >= file_size) return file_size;
  if (offset <= layout.data_offset) return std::min<uint64_t>(layout.data_offset, file_size);
  std::string_view text;
  // A line may be longer than the window.
  for (const uint64_t offset_max = offset + kLineBytesMax;; offset += text.size()) {
    window.open_range(offset, std::min<uint64_t>(file_size, offset + kRowBytesMax + 1));
    text = window.peek_text(kProbedBytes);
    if (find_next_line(text) == text.size()) text = window.peek_text(kRowBytesMax);
    if (get_first_line(text).size() < text.size() || offset >= offset_max) break;
  }
  const size_t first_line_start = find_next_line(text);
  size_t start = first_line_start;
  for (size_t index = 0; index < kProbedLineCountMax && start < text.size(); ++index) {
    if (is_probable_row_start(text.substr(start), layout)) return offset + start;
    start += find_next_line(text.substr(start));
  }
  return std::min(offset + first_line_start, file_size);
}

}  // namespace roundtrip
