#include "ingest/row_classifier.h"

#include <algorithm>

#include "ingest/column_names.h"
#include "ingest/field_text.h"

namespace roundtrip {
namespace {

constexpr size_t kSampleRowCountMin = 2;
constexpr size_t kRecordTypeBytesMax = 3;

constexpr std::string_view kTotalLabels[] = {"total",   "totals", "subtotal", "grandtotal",
                                             "trailer", "footer", "eof"};
// These could also be names, so they count only in a column that otherwise holds none.
constexpr std::string_view kAmbiguousTotalLabels[] = {
    "t",     "trl",  "tlr",     "end",      "sum",         "summe",    "summary", "gesamt",
    "count", "rows", "records", "rowcount", "recordcount", "checksum", "control"};

bool resembles_total_label(std::string_view text) {
  const std::string word = normalize_column_name(text);
  return std::ranges::count(kAmbiguousTotalLabels, word) > 0 ||
         std::ranges::any_of(kTotalLabels, [&](std::string_view label) {
           return word.starts_with(label) || word.ends_with(label);
         });
}

bool is_rule_text(std::string_view text) {
  return !text.empty() && text.find_first_not_of("-=_+:") == std::string_view::npos;
}

std::string_view trim_field(std::string_view text) { return trim_spaces(remove_byte_order_mark(text)); }

}  // namespace

template <class Predicate>
bool RowClassifier::holds_for_column(size_t column, Predicate predicate) const {
  return layout_.sample_rows.size() >= kSampleRowCountMin &&
         std::ranges::all_of(layout_.sample_rows,
                             [&](const TextFields& row) { return predicate(trim_spaces(row[column])); });
}

RowClassifier::RowClassifier(const InputSpec& spec, const TextLayout& layout)
    : spec_(spec),
      layout_(layout),
      is_exact_(spec.ids() == "exact"),
      ids_have_digits_(holds_for_column(*layout.columns[kSourceColumn], has_digit) &&
                       holds_for_column(*layout.columns[kTargetColumn], has_digit)),
      header_has_digits_(std::ranges::any_of(layout.header, has_digit)) {}

bool RowClassifier::is_header_name(std::string_view text) const {
  return contains_name(layout_.header, trim_field(text));
}

bool RowClassifier::is_sampled_id(std::string_view id) const {
  return std::ranges::any_of(layout_.sample_rows, [&](const TextFields& row) {
    return std::ranges::count(get_endpoints(row, layout_), id) > 0;
  });
}

bool RowClassifier::needs_classification(std::string_view source, std::string_view target) const {
  if (has_digit(source) || has_digit(target)) return header_has_digits_ && is_header_name(source);
  return ids_have_digits_ || layout_.sample_rows.size() < kSampleRowCountMin ||
         is_rule_text(trim_spaces(source)) || is_header_name(source) ||
         find_usual_role(trim_field(source)).has_value();
}

// Letter case is ignored only for usual endpoint names: below the header "a,b", "A,B" is a transfer.
bool RowClassifier::repeats_header(const TextFields& row) const {
  if (layout_.header.empty()) return false;
  const auto names = get_endpoints(layout_.header, layout_);
  const auto endpoints = get_endpoints(row, layout_);
  return endpoints == names ||
         (find_usual_role(names[0]) && find_usual_role(names[1]) &&
          std::ranges::equal(endpoints, names, {}, normalize_column_name, normalize_column_name));
}

HeaderMatch RowClassifier::match_header(const TextFields& row) const {
  const auto endpoints = get_endpoints(row, layout_);
  // With --header alone, names such as "0,1" or "a,b" may also be the IDs of the rows.
  const bool are_names_distinctive = has_endpoint_names(spec_, layout_.header) ||
                                     (ids_have_digits_ && std::ranges::none_of(endpoints, has_digit));
  if (are_names_distinctive && repeats_header(row)) {
    const auto is_in_place = [&](std::string_view field, std::string_view name) {
      return is_equal_ignoring_case(trim_field(field), trim_spaces(name)) || !is_header_name(field);
    };
    return std::ranges::equal(row, layout_.header, is_in_place) ? HeaderMatch::kRepeated
                                                                : HeaderMatch::kDifferent;
  }
  if (are_names_distinctive && std::ranges::is_permutation(row, layout_.header, {}, trim_field, trim_field))
    return HeaderMatch::kDifferent;
  const auto has_role = [&](ColumnRole role) {
    return std::ranges::any_of(
        row, [&](std::string_view field) { return find_usual_role(trim_field(field)) == role; });
  };
  const auto is_number = [](std::string_view field) {
    return try_parse_number(trim_spaces(field)).has_value();
  };
  const bool has_names =
      has_role(kSourceColumn) && has_role(kTargetColumn) && std::ranges::none_of(row, is_number);
  return has_names && !is_exact_ ? HeaderMatch::kDifferent : HeaderMatch::kNone;
}

bool RowClassifier::is_rule(const TextFields& row) const {
  return !is_exact_ && std::ranges::all_of(get_endpoints(row, layout_), is_rule_text);
}

bool RowClassifier::is_subheader(const TextFields& row) const {
  const auto [source, target] = get_endpoints(row, layout_);
  if (is_exact_ || layout_.header.empty() || source.empty() || target.empty() || is_sampled_id(source) ||
      is_sampled_id(target))
    return false;
  const auto starts_with_digit = [](std::string_view text) { return !text.empty() && is_digit(text[0]); };
  size_t label_count = 0;
  for (size_t column = 0; column < row.size(); ++column) {
    const std::string_view field = trim_spaces(row[column]);
    if (field.empty() || !holds_for_column(column, has_digit)) continue;
    // Types such as "int64" have digits, but both endpoints have the same type.
    const bool is_type =
        source == target && !starts_with_digit(field) && holds_for_column(column, starts_with_digit);
    if (has_digit(field) && !is_type) return false;
    ++label_count;
  }
  return label_count > 0;
}

bool RowClassifier::is_trailer(const TextFields& row, std::optional<uint64_t> row_count) const {
  if (is_exact_) return false;
  const bool has_row_count = row_count && std::ranges::any_of(row, [&](std::string_view field) {
                               return try_parse_unsigned(trim_spaces(field)) == row_count;
                             });
  for (size_t column = 0; column < row.size(); ++column) {
    const std::string_view field = trim_spaces(row[column]);
    const auto has_same_field = [&](const TextFields& other) { return trim_spaces(other[column]) == field; };
    if (field.empty() || (!has_digit(field) && is_sampled_id(field)) ||
        std::ranges::any_of(layout_.sample_rows, has_same_field))
      continue;
    const bool is_endpoint =
        column == layout_.columns[kSourceColumn] || column == layout_.columns[kTargetColumn];
    if ((is_endpoint || column == 0) && std::ranges::count(kTotalLabels, normalize_column_name(field)) > 0)
      return true;
    if (!has_digit(field) && holds_for_column(column, has_digit) &&
        (resembles_total_label(field) || (column == 0 && has_row_count))) {
      return true;
    }
    // A record type: the same code in every row but this one, whose endpoints are sums and not known
    // accounts.
    const auto is_first_value = [&](std::string_view value) {
      return value == trim_spaces(layout_.sample_rows[0][column]);
    };
    const auto [source, target] = get_endpoints(row, layout_);
    if (!is_endpoint && holds_for_column(column, is_first_value) &&
        (has_row_count || !(is_sampled_id(source) && is_sampled_id(target))) &&
        (resembles_total_label(field) ||
         (column == 0 && (has_row_count || field.size() <= kRecordTypeBytesMax)))) {
      return true;
    }
  }
  return false;
}

}  // namespace roundtrip
