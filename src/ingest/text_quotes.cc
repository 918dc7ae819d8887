#include "ingest/text_quotes.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "ingest/field_text.h"

namespace roundtrip {
namespace {

constexpr std::string_view kBackslashCause =
    R"(a backslash precedes a quote, delimiter or line end; pass --escape '\' if it escapes that character, )"
    R"(as Spark and MySQL write, or --escape '"' if it is an ordinary character)";

bool is_line_end(char character) { return character == '\n' || character == '\r'; }

struct QuotedField {
  size_t open_offset;
  size_t close_offset;
  bool has_line_end = false;
};

QuotedField scan_quoted_field(std::string_view block, size_t open_offset) {
  QuotedField field{open_offset, open_offset + 1};
  for (size_t& offset = field.close_offset; offset + 1 < block.size(); ++offset) {
    field.has_line_end |= is_line_end(block[offset]);
    if (block[offset] != '"') continue;
    if (block[offset + 1] != '"') break;
    ++offset;
  }
  return field;
}

// Whether, with quotes as ordinary characters, each of `lines` is a row with IDs like those of the first.
bool is_each_line_a_row(std::string_view lines, const TextLayout& layout) {
  const TextDialect unquoted{.delimiter = layout.dialect.delimiter, .has_quoting = false};
  std::optional<bool> first_has_digits;
  for (; !lines.empty(); lines.remove_prefix(find_next_line(lines))) {
    if (get_first_line(lines).empty()) continue;
    if (std::cmp_not_equal(std::ranges::count(get_first_line(lines), unquoted.delimiter) + 1,
                           layout.column_count))
      return false;
    const TextFields fields = split_fields(get_first_line(lines), unquoted);
    if (fields.size() != layout.column_count) return false;
    const bool has_digits = std::ranges::all_of(get_endpoints(fields, layout), has_digit);
    if (has_digits != first_has_digits.value_or(has_digits)) return false;
    first_has_digits = has_digits;
  }
  return true;
}

std::optional<std::string> check_quoted_field(std::string_view block, const QuotedField& field,
                                              const TextLayout& layout) {
  const char delimiter = layout.dialect.delimiter;
  size_t end = std::min(field.close_offset + 1, block.size());
  while (end < block.size() && block[end] == ' ' && delimiter != ' ') ++end;
  const bool has_suffix = end < block.size() && block[end] != delimiter && !is_line_end(block[end]);
  if (!has_suffix && !field.has_line_end) return std::nullopt;

  const size_t line_offset = block.find_last_of("\r\n", field.open_offset) + 1;
  const std::string_view lines =
      block.substr(line_offset, end - line_offset + get_first_line(block.substr(end)).size());
  if (is_comment_line(get_first_line(lines), {&delimiter, 1})) return std::nullopt;
  if (!has_suffix && !is_each_line_a_row(lines, layout)) return std::nullopt;
  if (!field.has_line_end) {
    // In another column, a field such as `"Spring" order` changes nothing that the job reads.
    const size_t column =
        split_fields(block.substr(line_offset, end - line_offset), layout.dialect).size() - 1;
    if (column != layout.columns[kSourceColumn] && column != layout.columns[kTargetColumn])
      return std::nullopt;
  }
  if (lines.find("\\\"") != std::string_view::npos) return std::string(kBackslashCause);
  return fmt::format(
      "{}: {}; pass --escape none if quotes are ordinary characters, or --escape '\"' if they enclose one "
      "field",
      field.has_line_end ? "a quote joins lines that could be separate rows" : "text follows a closing quote",
      quote_excerpt(lines));
}

}  // namespace

std::optional<QuoteProblem> find_quote_problem(std::string_view block, const TextLayout& layout) {
  for (size_t offset = block.find('"'); offset != std::string_view::npos;
       offset = block.find('"', offset + 1)) {
    if (offset > 0 && block[offset - 1] != layout.dialect.delimiter && !is_line_end(block[offset - 1]))
      continue;
    const QuotedField field = scan_quoted_field(block, offset);
    if (auto cause = check_quoted_field(block, field, layout)) return QuoteProblem{offset, *std::move(cause)};
    offset = field.close_offset;
  }
  return std::nullopt;
}

std::optional<std::string> explain_field_count(std::string_view block, std::string_view row,
                                               const TextLayout& layout) {
  const char delimiter = layout.dialect.delimiter;
  const bool has_escaped_line_end =
      row.ends_with('\\') || block.substr(0, row.data() - block.data()).ends_with("\\\n");
  if (has_escaped_line_end ||
      (row.find('\\') != std::string_view::npos &&
       split_fields(row, {.delimiter = delimiter, .escape = '\\'}).size() == layout.column_count)) {
    return std::string(kBackslashCause);
  }
  if (row.find(std::string{delimiter, ' ', '"'}) != std::string_view::npos &&
      split_fields(row, layout.dialect).size() > layout.column_count) {
    return std::string(kPaddedQuoteCause);
  }
  return std::nullopt;
}

}  // namespace roundtrip
