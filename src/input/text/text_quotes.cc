#include "input/text/text_quotes.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "input/values/field_text.h"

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

// Other fields of the line may be quoted properly.
TextFields split_line(std::string_view line, const TextLayout& layout) {
  TextFields fields = split_fields(line, layout.dialect);
  if (fields.size() == layout.column_count) return fields;
  return split_fields(line, {.delimiter = layout.dialect.delimiter, .has_quoting = false});
}

// Tells a row from a line of an address or a memo that has as many delimiters.
bool has_possible_ids(const TextFields& fields, const TextLayout& layout, const SampleProfile& profile) {
  if (fields.size() < layout.column_count) return false;
  const auto ids = profile.get_ids(fields);
  const auto is_known = [&](std::string_view id) { return profile.is_known_id(id, {}); };
  const auto has_space = [&](ColumnRole role) {
    return fields[profile.get_id_column(role)].find(' ') != std::string::npos && !is_known(ids[role]);
  };
  if (std::ranges::count(ids, "") == 2) return false;
  if (!profile.has_spaces_in_ids() && (has_space(kSourceColumn) || has_space(kTargetColumn))) return false;
  return !profile.has_digit_ids() || std::ranges::any_of(ids, has_digit) ||
         std::ranges::any_of(ids, is_known) || profile.are_header_names(ids);
}

// Whether, if the quotes at `open_offset` and `close_offset` of `lines` are ordinary characters, the first
// and the last line have the fields of a row, and at least two lines have possible IDs.
bool are_lines_rows(std::string_view lines, size_t open_offset, size_t close_offset, const TextLayout& layout,
                    const SampleProfile& profile) {
  std::string text(lines);
  text[open_offset] = text[close_offset] = '\'';
  const std::string_view last_line = std::string_view(text).substr(text.find_last_of("\r\n") + 1);
  for (const std::string_view line : {get_first_line(text), last_line}) {
    if (split_line(line, layout).size() < layout.column_count) return false;
  }
  size_t row_count = 0;
  for (std::string_view rest = text; !rest.empty() && row_count < 2; rest.remove_prefix(find_next_line(rest)))
    row_count += has_possible_ids(split_line(get_first_line(rest), layout), layout, profile);
  return row_count == 2;
}

std::optional<std::string> check_quoted_field(std::string_view block, const QuotedField& field,
                                              const TextLayout& layout, const SampleProfile& profile) {
  const char delimiter = layout.dialect.delimiter;
  size_t end = std::min(field.close_offset + 1, block.size());
  while (end < block.size() && block[end] == ' ' && delimiter != ' ') ++end;
  const bool has_suffix = end < block.size() && block[end] != delimiter && !is_line_end(block[end]);
  if (!has_suffix && !field.has_line_end) return std::nullopt;

  if (field.close_offset + 1 >= block.size()) return std::nullopt;
  const size_t line_offset = block.find_last_of("\r\n", field.open_offset) + 1;
  const std::string_view lines =
      block.substr(line_offset, end - line_offset + get_first_line(block.substr(end)).size());
  if (is_comment_line(get_first_line(lines), {&delimiter, 1})) return std::nullopt;
  if (!has_suffix && !are_lines_rows(lines, field.open_offset - line_offset, field.close_offset - line_offset,
                                     layout, profile))
    return std::nullopt;
  if (!field.has_line_end) {
    // In another column, a field such as `"Spring" order` changes nothing that the job reads.
    const size_t column =
        split_fields(block.substr(line_offset, end - line_offset), layout.dialect).size() - 1;
    if (!is_endpoint_column(column, layout) || !has_inner_quote(lines, delimiter)) return std::nullopt;
  }
  if (lines.find("\\\"") != std::string_view::npos) return std::string(kBackslashCause);
  return fmt::format(
      "{}: {}; pass --escape none if quotes are ordinary characters, or --escape '\"' if they enclose one "
      "field; if the file has quotes of both kinds, correct the unpaired ones",
      field.has_line_end ? "a quote joins lines that could be separate rows" : "text follows a closing quote",
      quote_excerpt(lines));
}

}  // namespace

std::optional<QuoteProblem> find_quote_problem(std::string_view block, size_t row_count,
                                               const TextLayout& layout, const SampleProfile& profile) {
  if (count_line_ends(block) == row_count && !has_inner_quote(block, layout.dialect.delimiter))
    return std::nullopt;
  for (size_t offset = block.find('"'); offset != std::string_view::npos;
       offset = block.find('"', offset + 1)) {
    if (offset > 0 && block[offset - 1] != layout.dialect.delimiter && !is_line_end(block[offset - 1]))
      continue;
    const QuotedField field = scan_quoted_field(block, offset);
    if (auto cause = check_quoted_field(block, field, layout, profile))
      return QuoteProblem{offset, *std::move(cause)};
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
