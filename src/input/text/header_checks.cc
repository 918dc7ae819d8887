#include "input/text/header_checks.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cctype>

#include "base/error.h"
#include "input/checks/check_table.h"
#include "input/values/column_names.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// No kind of ID starts or ends with one of these unless all IDs do.
constexpr std::string_view kStructuralMarks = "()[]{}\",;|\t~^";
// Exporters put these around every ID, and sometimes around every name.
constexpr std::string_view kEnclosingMarks = "\t\"'=()[]{}<>";

bool contains_mark(std::string_view marks, std::string_view mark) {
  return mark.size() == 1 && marks.find(mark) != std::string_view::npos;
}

// The first or last character of a field.
struct FieldEdge {
  // Empty if it is an ASCII letter or digit.
  std::string_view get_mark(std::string_view field) const {
    field = trim_spaces(field);
    if (field.empty() || std::isalnum(static_cast<unsigned char>(is_end ? field.back() : field.front())))
      return {};
    const auto is_continuation = [](char byte) { return (byte & 0xC0) == 0x80; };
    size_t size = 1;
    while (size < field.size() && is_continuation(field[is_end ? field.size() - size : size])) ++size;
    return field.substr(is_end ? field.size() - size : 0, size);
  }
  std::string_view remove_mark(std::string_view field) const {
    const size_t size = get_mark(field).size();
    field = trim_spaces(field);
    return field.substr(is_end ? 0 : size, field.size() - size);
  }

  bool is_end;
};

// Whether every delimiter has `mark` on both sides, unlike the ends of the row.
bool surrounds_delimiters(std::string_view mark, const TextFields& row) {
  for (size_t column = 1; column < row.size(); ++column) {
    if (!row[column - 1].ends_with(mark) || !row[column].starts_with(mark)) return false;
  }
  return !row.front().starts_with(mark) || !row.back().ends_with(mark);
}

// Whether the mark that all `rows` have at `edge` of `column` is no part of the IDs. `other_column` has the
// other endpoint.
bool is_row_punctuation(std::span<const TextFields* const> rows, const TextFields& header, uint32_t column,
                        uint32_t other_column, FieldEdge edge) {
  const std::string_view first_id = (*rows[0])[column];
  const std::string_view mark = edge.get_mark(first_id);
  const auto count_marks = [&](uint32_t index) -> size_t {
    return std::ranges::count(rows, mark,
                              [&](const TextFields* row) { return edge.get_mark((*row)[index]); });
  };
  if (mark.empty() || count_marks(column) < rows.size()) return false;
  if (has_digit(first_id) || rows.size() > 1) {
    if (std::ranges::all_of(rows, [&](const TextFields* row) { return surrounds_delimiters(mark, *row); }))
      return true;
  }
  const bool is_one_sided = count_marks(other_column) == 0;
  // A sigil such as "@" may start every name and every ID.
  const bool is_sigil = !edge.is_end && !header.empty() && header[0].starts_with(mark);
  if (!header.empty() && edge.get_mark(header[column]) == mark && !is_sigil &&
      (is_one_sided || !contains_mark(kEnclosingMarks, mark) || (edge.is_end && mark == "=")))
    return true;
  if (!is_one_sided) return false;
  const bool is_single_name = !has_digit(first_id) && first_id == (*rows.back())[column];
  // In "Example (UK)" the bracket is closed within the ID.
  const bool is_closing_bracket = mark == ")" && trim_spaces(first_id).find('(', 1) != std::string_view::npos;
  if (contains_mark(kStructuralMarks, mark) && !is_single_name && !is_closing_bracket) return true;
  // A sign may distinguish the two sides of a graph in which no account both sends and receives.
  if (contains_mark("+-", mark) && !edge.is_end) return false;
  boost::unordered_flat_set<std::string_view> other_ids;
  for (const TextFields* row : rows) other_ids.insert(trim_spaces((*row)[other_column]));
  return mark.size() == 1 && std::ranges::any_of(rows, [&](const TextFields* row) {
           return other_ids.contains(edge.remove_mark((*row)[column]));
         });
}

// `fields` are a line above the header, split at `delimiter`.
bool could_be_transfer(const TextFields& fields, char delimiter, const TextLayout& layout,
                       const SampleProfile& profile) {
  if (fields.size() < 2) return false;
  if (delimiter == layout.dialect.delimiter && fields.size() == layout.column_count)
    return std::ranges::count(profile.get_ids(fields), "") == 0;
  const auto is_known = [&](std::string_view field) { return profile.is_known_id(trim_spaces(field), {}); };
  // Spaces also separate the words of a sentence.
  if (delimiter == ' ') {
    return std::ranges::all_of(std::span(fields).first(2), [&](std::string_view field) {
      return is_known(field) || (has_digit(field) && profile.is_typical_id(field)) ||
             try_parse_unsigned(field);
    });
  }
  const auto is_id = [&](std::string_view field) {
    return is_known(field) || (has_digit(field) && profile.is_typical_id(trim_spaces(field)));
  };
  const auto is_number_or_code = [](std::string_view field) {
    const IdForm form = classify_id(trim_spaces(field));
    return form == IdForm::kInteger ||
           (form == IdForm::kCode && trim_spaces(field).find(' ') == std::string::npos);
  };
  if (std::ranges::count_if(fields, is_id) >= 2 ||
      (is_number_or_code(fields[0]) && is_number_or_code(fields[1])))
    return true;
  if (profile.has_digit_ids()) return false;
  // Among names: the line starts with an account, or has the fields of a row with another delimiter.
  return (is_known(fields[0]) && !trim_spaces(fields[1]).empty()) ||
         (fields.size() == layout.column_count && fields.size() > 2 && !has_digit(fields[0]) &&
          !has_digit(fields[1]) && std::ranges::any_of(fields, is_value_field));
}

}  // namespace

bool is_value_field(std::string_view field) {
  constexpr ptrdiff_t kIdDigitCountMin = 5;  // more than a year has
  return try_parse_time(trim_spaces(field)) || std::ranges::count_if(field, is_digit) >= kIdDigitCountMin;
}

bool starts_like_name(std::string_view text) {
  return !text.empty() && (std::isalpha(static_cast<unsigned char>(text[0])) || text[0] == '_');
}

bool has_only_names(const TextFields& row) {
  return std::ranges::all_of(row, [](std::string_view field) {
    return starts_like_name(trim_spaces(field)) && !is_value_field(field);
  });
}

std::string get_digit_pattern(std::string_view text) {
  std::string shape;
  for (const char character : text) {
    if (!is_digit(character) || !shape.ends_with('0')) shape += is_digit(character) ? '0' : character;
  }
  return shape;
}

bool are_numbered_names(const SampleProfile::Endpoints& ids) {
  const auto [source, target] = ids;
  if (source.size() != target.size() || !starts_like_name(source)) return false;
  const size_t index = std::ranges::find_if(source, is_digit) - source.begin();
  return index < source.size() && is_digit(target[index]) && std::abs(source[index] - target[index]) == 1 &&
         source.substr(index + 1) == target.substr(index + 1) &&
         target.starts_with(source.substr(0, index)) && !has_digit(source.substr(index + 1));
}

bool are_names_values(const TextFields& row, std::span<const TextFields> later_rows) {
  std::vector<size_t> columns;
  for (size_t column = 0; column < row.size(); ++column) {
    if (find_usual_role(row[column]).value_or(kAmountColumn) <= kTargetColumn) columns.push_back(column);
  }
  if (columns.size() < 2 || columns[1] == 1) return false;
  const auto holds_for_most_rows = [&](auto predicate) {
    const size_t count = std::ranges::count_if(later_rows, [&](const TextFields& later) {
      return !std::ranges::equal(later, row, is_equal_ignoring_case) &&
             std::ranges::count_if(columns, [&](size_t column) { return predicate(later[column]); }) >= 2;
    });
    return 2 * count > later_rows.size();
  };
  if (holds_for_most_rows([](std::string_view field) { return find_usual_role(field).has_value(); }))
    return true;
  // The name of another column may be a number.
  return std::ranges::any_of(row, is_value_field) &&
         (!holds_for_most_rows(has_digit) || has_endpoint_names(InputSpec(), later_rows[0]));
}

std::optional<size_t> find_transfer_in_title(std::span<const std::string_view> lines,
                                             const TextLayout& layout, const SampleProfile& profile) {
  std::string delimiters(kUsualDelimiters);
  delimiters += layout.dialect.delimiter;
  boost::unordered_flat_map<std::string, size_t> line_index_by_target;
  for (size_t index = 0; index < lines.size(); ++index) {
    for (const char delimiter : delimiters) {
      TextDialect dialect = layout.dialect;
      dialect.delimiter = delimiter;
      TextFields fields = split_fields(lines[index], dialect);
      if (fields.empty()) fields = split_fields(lines[index], {.delimiter = delimiter, .has_quoting = false});
      if (could_be_transfer(fields, delimiter, layout, profile)) return index;
      if (delimiter == ' ' || fields.size() < 2 || fields[1].empty()) continue;
      // The second field of a line is the first of a later one, as the accounts of a path are.
      if (const auto entry = line_index_by_target.find(fields[0]);
          entry != line_index_by_target.end() && entry->second < index)
        return entry->second;
      line_index_by_target.emplace(fields[1], index);
    }
  }
  return std::nullopt;
}

void check_no_unknown_line_end(const TextFields& fields) {
  constexpr std::string_view kLineEnds[] = {
      "\u0085", "\u2028", "\u2029", "\\n", "<br>", "\x1E", "\x1D", "\x1C", "\x02", "\x03", "\f", "\v",
      "\t",     "|",      ";",      ",",   "~",    "^",    "!",    "$",    "#",    "*",    "'",  "\x85"};
  for (const std::string_view line_end : kLineEnds) {
    // The last field of a row and the first of the next one form one field.
    std::vector<size_t> joined_columns;
    for (size_t column = 0; column + 1 < fields.size(); ++column) {
      const size_t offset = fields[column].rfind(line_end);
      if (offset != std::string::npos && offset > 0 && offset + line_end.size() < fields[column].size())
        joined_columns.push_back(column);
    }
    if (joined_columns.empty() || joined_columns[0] == 0) continue;
    const size_t stride = joined_columns[0];
    if ((joined_columns.size() < 2 && !fields.back().ends_with(line_end)) ||
        fields.size() != stride * (joined_columns.size() + 1) + 1 ||
        !std::ranges::all_of(joined_columns, [&](size_t column) { return column % stride == 0; }))
      continue;
    throw_check_failure(InputCheck::kIdPunctuation,
                        "the line could be {} rows that end with {:?}; replace that with LF, CR LF or CR",
                        joined_columns.size() + 1, line_end);
  }
}

void check_no_row_punctuation(const TextLayout& layout, const SampleProfile& profile) {
  const std::vector<const TextFields*>& rows = profile.get_typical_rows();
  if (rows.empty()) return;
  for (const auto& columns : list_part_columns(layout)) {
    for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
      for (const FieldEdge edge : {FieldEdge{false}, FieldEdge{true}}) {
        if (!is_row_punctuation(rows, layout.header, columns[role], columns[1 - role], edge)) continue;
        const std::string_view id = (*rows[0])[columns[role]];
        throw_check_failure(
            InputCheck::kIdPunctuation,
            "every {} ID, such as {}, {} with {:?}, which could belong to the delimiter or the row; "
            "remove that character from the rows",
            kColumnRoleNames[role], quote_excerpt(id), edge.is_end ? "ends" : "starts", edge.get_mark(id));
      }
    }
  }
}

}  // namespace roundtrip
