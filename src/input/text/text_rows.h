// Lines and single rows of delimited text. A line ends with LF, CR LF or CR; a quoted field may span lines.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace arrow::csv {
struct ParseOptions;
}  // namespace arrow::csv

namespace roundtrip {

inline constexpr size_t kRowBytesMax = 1 << 20;
// A row may exceed kRowBytesMax if it is one line. An unclosed quote then never makes a reader buffer this
// much.
inline constexpr size_t kLineBytesMax = 64 << 20;

// Without its line end.
std::string_view get_first_line(std::string_view text);
// The offset after the first line end, or the size of `text` if it has none.
size_t find_next_line(std::string_view text);
// `text` must not end between a CR and its LF.
uint64_t count_line_ends(std::string_view text);

inline bool starts_with_comment_marker(std::string_view text) {
  return text.starts_with('#') || text.starts_with('%');
}
// A comment starts with "#" or "%", and either continues with a space or has no delimiter. "#1,#2" is a row.
bool is_comment_line(std::string_view line, std::string_view delimiters);
// Whether `line` has nothing but spaces, tabs and delimiters.
bool is_blank_line(std::string_view line, std::string_view delimiters);

inline constexpr std::string_view kUsualDelimiters = ",\t;|\x01 ";  // \x01 is the default of Hive

struct TextDialect {
  char delimiter;
  char escape = '\0';  // makes the next character literal; NUL if there is none
  bool has_quoting = true;
};

arrow::csv::ParseOptions make_parse_options(TextDialect dialect);

[[noreturn]] void throw_ambiguous_delimiter(char first, char second);

// The parser keeps the quotes of a field whose opening quote follows a space, as in `"a", "b"`.
inline bool has_padded_quote(std::string_view field) {
  if (field.empty() || (field[0] != ' ' && field[0] != '\t')) return false;
  const size_t offset = field.find_first_not_of(" \t");
  return offset != std::string_view::npos && field[offset] == '"';
}
// The text between the quotes of such a field; nothing if it has no closing quote, or further ones.
std::optional<std::string_view> try_remove_padded_quotes(std::string_view field);

using TextFields = std::vector<std::string>;  // unquoted

struct TextRow {
  TextFields fields;
  size_t size;  // in bytes, with the line end
};

// Returns nothing if `text` ends before the line end of its first row. Slow.
std::optional<TextRow> try_parse_row(std::string_view text, TextDialect dialect);
// For a row without its line end. Returns no field if it has an unclosed quote. Slow.
TextFields split_fields(std::string_view row, TextDialect dialect);
// The non-empty parts of `line` between any of `separators`.
TextFields split_words(std::string_view line, std::string_view separators);
// The rows with `column_count` fields in the first `line_count` lines, except comments and blank rows.
std::vector<TextFields> parse_first_rows(std::string_view text, TextDialect dialect, size_t column_count,
                                         size_t line_count);

}  // namespace roundtrip
