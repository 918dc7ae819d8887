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

// Whether some quote neither starts nor ends a field.
bool has_inner_quote(std::string_view block, char delimiter) {
  const auto is_inside_field = [delimiter](char byte) {
    return (byte != delimiter) & (byte != '\n') & (byte != '\r');
  };
  // Without branches the compiler vectorizes the loop.
  uint8_t is_found = 0;
  for (size_t i = 2; i < block.size(); ++i)
    is_found |= is_inside_field(block[i - 2]) & (block[i - 1] == '"') & is_inside_field(block[i]);
  return is_found != 0;
}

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

// Whether, with quotes as ordinary characters, the first, the last and most of `lines` are rows with similar
// IDs.
bool are_lines_rows(std::string_view lines, const TextLayout& layout) {
  const TextDialect unquoted{.delimiter = layout.dialect.delimiter, .has_quoting = false};
  const auto is_row = [&](std::string_view line) {
    return std::cmp_equal(std::ranges::count(line, unquoted.delimiter) + 1, layout.column_count);
  };
  const auto has_digits_in_ids = [&](std::string_view line) {
    const TextFields fields = split_fields(line, unquoted);
    return fields.size() == layout.column_count &&
           std::ranges::all_of(get_endpoints(fields, layout), has_digit);
  };
  const std::string_view first_line = get_first_line(lines);
  const std::string_view last_line = lines.substr(lines.find_last_of("\r\n") + 1);
  if (!is_row(last_line) || !is_row(first_line)) return false;
  ptrdiff_t row_surplus = 0;
  for (; !lines.empty(); lines.remove_prefix(find_next_line(lines))) {
    if (const std::string_view line = get_first_line(lines); !line.empty())
      row_surplus += is_row(line) ? 1 : -1;
  }
  return row_surplus > 0 && has_digits_in_ids(first_line) == has_digits_in_ids(last_line);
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
  if (!has_suffix && !are_lines_rows(lines, layout)) return std::nullopt;
  if (!field.has_line_end) {
    // In another column, a field such as `"Spring" order` changes nothing that the job reads.
    const size_t column =
        split_fields(block.substr(line_offset, end - line_offset), layout.dialect).size() - 1;
    if (!is_endpoint_column(column, layout) || !has_inner_quote(lines, delimiter)) return std::nullopt;
  }
  if (lines.find("\\\"") != std::string_view::npos) return std::string(kBackslashCause);
  return fmt::format(
      "{}: {}; pass --escape none if quotes are ordinary characters, or --escape '\"' if they enclose one "
      "field",
      field.has_line_end ? "a quote joins lines that could be separate rows" : "text follows a closing quote",
      quote_excerpt(lines));
}

}  // namespace

std::optional<QuoteProblem> find_quote_problem(std::string_view block, size_t row_count,
                                               const TextLayout& layout) {
  if (count_line_ends(block) == row_count && !has_inner_quote(block, layout.dialect.delimiter))
    return std::nullopt;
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
