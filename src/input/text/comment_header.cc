#include "input/text/comment_header.h"

#include <algorithm>
#include <vector>

#include "input/values/column_names.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// A comment with more words than this beyond the column count is a sentence.
constexpr size_t kExtraWordCountMax = 2;

bool is_usual_column_name(const std::string& name) {
  static const std::vector<std::string> other_names{"weight", "w",    "rating", "sign",     "label", "type",
                                                    "count",  "step", "id",     "currency", "memo",  "index"};
  return find_usual_role(name) || contains_name(other_names, normalize_column_name(name));
}

bool is_preposition(std::string_view word) {
  return is_equal_ignoring_case(word, "from") || is_equal_ignoring_case(word, "to");
}

std::optional<bool> find_endpoint_order(const TextFields& words, size_t column_count) {
  const auto find_word = [&](ColumnRole role, bool accepts_preposition) {
    return std::ranges::find_if(words, [&](const std::string& word) {
      return find_usual_role(word) == role && (accepts_preposition || !is_preposition(word));
    });
  };
  for (const bool accepts_preposition : {false, true}) {
    if (accepts_preposition && words.size() > column_count + kExtraWordCountMax) break;
    const auto source = find_word(kSourceColumn, accepts_preposition);
    const auto target = find_word(kTargetColumn, accepts_preposition);
    if (source != words.end() && target != words.end()) return target < source;
  }
  return std::nullopt;
}

}  // namespace

std::optional<CommentNames> parse_comment_names(const InputSpec& spec, std::string_view line,
                                                TextDialect dialect, const TextFields& row) {
  const size_t column_count = row.size();
  std::string_view text = trim_spaces(line.substr(std::min(line.find_first_not_of("#% "), line.size())));
  // A caption may precede the names, as in "# Columns: src dst".
  if (const size_t end = text.find(": "); end != std::string_view::npos &&
                                          end < text.find_first_of(kUsualDelimiters) &&
                                          !find_usual_role(text.substr(0, end)))
    text = trim_spaces(text.substr(end + 1));
  TextFields words = split_words(text, kUsualDelimiters);
  // Arrows and other punctuation name no column.
  std::erase_if(words, [](const std::string& word) { return normalize_column_name(word).empty(); });
  CommentNames comment{.is_target_first = find_endpoint_order(words, column_count)};
  comment.names = split_fields(text, dialect);
  // The rows may repeat the arrow of "# source -> target".
  const bool has_symbol_column = comment.names.size() == column_count && words.size() < column_count &&
                                 std::ranges::equal(
                                     comment.names, row,
                                     [](const std::string& name, const std::string& field) {
                                       return name == field || !normalize_column_name(name).empty();
                                     });
  comment.is_certain_header = (dialect.delimiter != ' ' || has_symbol_column) &&
                              comment.names.size() == column_count && has_endpoint_names(spec, comment.names);
  if (comment.is_certain_header) return comment;
  if (!has_endpoint_names(spec, words)) return std::nullopt;
  comment.is_certain_header = words.size() == column_count &&
                              std::ranges::all_of(words, is_usual_column_name) && find_usual_endpoints(words);
  comment.names = std::move(words);
  return comment;
}

std::optional<std::array<uint32_t, 2>> find_usual_endpoints(const TextFields& names) {
  std::array<uint32_t, 2> columns{};
  for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
    if (std::ranges::count(names, std::optional(role), find_usual_role) != 1) return std::nullopt;
    columns[role] = std::ranges::find(names, std::optional(role), find_usual_role) - names.begin();
  }
  return columns;
}

bool contradicts_layout(const InputSpec& spec, std::string_view line, const TextLayout& layout) {
  if (layout.sample_rows.empty() || std::ranges::count(layout.leading_comments, line) > 0) return false;
  const auto comment = parse_comment_names(spec, line, layout.dialect, layout.sample_rows[0]);
  if (!comment) return false;
  const auto columns = find_usual_endpoints(layout.header).value_or(list_part_columns(layout)[0]);
  const bool has_header_row = !layout.header.empty() && layout.leading_comments.empty();
  const auto named_columns = find_usual_endpoints(comment->names);
  if (named_columns && comment->names.size() == layout.column_count &&
      (comment->is_certain_header || !has_header_row))
    return *named_columns != columns;
  return !has_header_row && comment->is_target_first == (columns[kSourceColumn] < columns[kTargetColumn]);
}

}  // namespace roundtrip
