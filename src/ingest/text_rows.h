// Lines and single rows of delimited text. A line ends with LF, CR LF or CR; a quoted field may span lines.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace roundtrip {

inline constexpr size_t kRowBytesMax = 1 << 20;

// Without its line end.
std::string_view get_first_line(std::string_view text);
// The offset after the first line end, or the size of `text` if it has none.
size_t find_next_line(std::string_view text);
// `text` must not end between a CR and its LF.
uint64_t count_line_ends(std::string_view text);

// A comment starts with "#" or "%", and either continues with a space or has no delimiter. "#1,#2" is a row.
bool is_comment_line(std::string_view line, std::string_view delimiters);
// Whether `line` has nothing but spaces, tabs and delimiters.
bool is_blank_line(std::string_view line, std::string_view delimiters);

struct TextRow {
  std::vector<std::string> fields;  // unquoted
  size_t size;                      // in bytes, with the line end
};

// Returns nothing if `text` ends before the line end of its first row. Slow.
std::optional<TextRow> try_parse_row(std::string_view text, char delimiter);

}  // namespace roundtrip
