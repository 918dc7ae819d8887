#include "ingest/row_classifier.h"

#include <algorithm>
#include <span>
#include <utility>

#include "ingest/column_names.h"
#include "ingest/field_text.h"
#include "ingest/row_labels.h"

namespace roundtrip {
namespace {

constexpr size_t kSampleRowCountMin = 2;
constexpr size_t kRecordCodeBytesMax = 3;
// A batch trailer and a file trailer, or a row of units and a row of types.
constexpr size_t kBorderRowCountMax = 2;

std::string_view trim_field(std::string_view text) { return trim_spaces(remove_byte_order_mark(text)); }

bool is_total_label(LabelKind kind) { return kind == LabelKind::kTotal || kind == LabelKind::kPossibleTotal; }

bool resembles_total_label(std::string_view text) {
  return is_total_label(classify_label(text)) ||
         normalize_column_name(text).find("total") != std::string::npos;
}

bool has_number(const TextFields& row) {
  return std::ranges::any_of(
      row, [](std::string_view field) { return try_parse_time(trim_spaces(field)).has_value(); });
}

}  // namespace

template <class Predicate>
bool RowClassifier::holds_for_column(size_t column, Predicate predicate) const {
  return transfers_.size() >= kSampleRowCountMin &&
         std::ranges::all_of(transfers_,
                             [&](const TextFields& row) { return predicate(trim_spaces(row[column])); });
}

RowClassifier::RowClassifier(const InputSpec& spec, const TextLayout& layout, bool is_first_split,
                             FieldGetter get_field)
    : spec_(spec),
      layout_(layout),
      get_field_(std::move(get_field)),
      is_exact_(spec.ids() == "exact"),
      header_has_digits_(std::ranges::any_of(layout.header, has_digit)),
      are_names_distinctive_(has_endpoint_names(spec, layout.header)),
      prefixes_(get_label_prefixes()),
      is_below_header_(is_first_split && !layout.header.empty()),
      row_count_(is_first_split ? std::optional<uint64_t>(0) : std::nullopt) {
  for (const std::string& name : layout.header) prefixes_.add_word(trim_spaces(name));
  select_transfers();
  // With --header alone, names such as "0,1" or "a,b" may also be the IDs of the rows.
  are_names_distinctive_ |= !layout.header.empty() &&
                            std::ranges::none_of(get_endpoints(layout.header, layout), has_digit) &&
                            holds_for_column(*layout.columns[kSourceColumn], has_digit);
}

void RowClassifier::select_transfers() {
  const std::vector<TextFields>& rows = layout_.sample_rows;
  const auto count_codes = [&](auto is_code) -> size_t {
    return std::ranges::count_if(rows, [&](const TextFields& row) { return is_code(trim_spaces(row[0])); });
  };
  const size_t detail_count = count_codes(is_detail_record_code);
  const size_t control_count = count_codes(
      [&](std::string_view code) { return is_control_record_code(code) || is_header_name(code); });
  has_record_codes_ = !is_exact_ && !is_endpoint_column(0, layout_) && 2 * detail_count > rows.size() &&
                      detail_count + control_count == rows.size();
  for (const TextFields& row : rows) {
    const auto [source, target] = get_endpoints(row, layout_);
    if (classify_row(row) == RowKind::kTransfer && !(is_header_name(source) && is_header_name(target)))
      transfers_.push_back(row);
  }
  const size_t spare_count = transfers_.size() - std::min(transfers_.size(), kSampleRowCountMin);
  const size_t border_count = std::min(kBorderRowCountMax, spare_count / 2);
  transfers_ = {transfers_.begin() + border_count, transfers_.end() - border_count};
}

size_t RowClassifier::count_known_endpoints(const TextFields& row, size_t skipped_row_count) const {
  const auto rows =
      std::span(layout_.sample_rows)
          .first(layout_.sample_rows.size() - std::min(layout_.sample_rows.size(), skipped_row_count));
  return std::ranges::count_if(get_endpoints(row, layout_), [&](std::string_view id) {
    return std::ranges::any_of(rows, [&](const TextFields& other) {
      return other != row && std::ranges::count(get_endpoints(other, layout_), id) > 0;
    });
  });
}

bool RowClassifier::is_header_name(std::string_view text) const {
  return contains_name(layout_.header, trim_field(text));
}

TextFields RowClassifier::get_row(uint32_t index) const {
  TextFields row;
  for (uint32_t column = 0; column < layout_.column_count; ++column)
    row.emplace_back(get_field_(index, column));
  return row;
}

inline bool RowClassifier::may_have_label(const RowBatch& batch, uint32_t index) const {
  if (has_record_codes_ || !batch.columns[kSourceColumn].integers.empty()) return has_record_codes_;
  const std::string_view source = batch.columns[kSourceColumn].texts[index];
  if (!source.empty() && is_digit(source.back())) return header_has_digits_;
  return prefixes_.may_contain(source) ||
         (layout_.column_count > 2 && prefixes_.may_contain(batch.columns[kTargetColumn].texts[index]));
}

std::vector<RowFinding> RowClassifier::classify_batch(const RowBatch& batch, bool is_end_of_file) {
  std::vector<RowFinding> findings;
  transfer_indices_.clear();
  // Among integer IDs there is no label, so only the end of the file is of interest.
  const bool has_integer_ids = !batch.columns[kSourceColumn].integers.empty();
  is_below_header_ &= !has_integer_ids;
  if (has_integer_ids && !has_record_codes_ && !is_end_of_file) {
    if (row_count_) *row_count_ += batch.size;
    return findings;
  }
  auto next_ignored = batch.ignored_rows.begin();
  for (uint32_t index = 0; index < batch.size; ++index) {
    if (next_ignored != batch.ignored_rows.end() && *next_ignored == index) {
      ++next_ignored;
      continue;
    }
    RowKind kind = is_below_header_ || (may_have_label(batch, index) && needs_classification(batch, index))
                       ? classify_row(get_row(index))
                       : RowKind::kTransfer;
    if (is_below_header_ && kind == RowKind::kTransfer && is_subheader(get_row(index)))
      kind = RowKind::kSubheader;
    if (kind == RowKind::kRepeatedHeader) find_trailers(findings);
    is_below_header_ = kind == RowKind::kRepeatedHeader || (is_below_header_ && kind != RowKind::kTransfer);
    if (kind == RowKind::kTransfer) {
      transfer_indices_.push_back(index);
    } else {
      findings.push_back({index, kind});
    }
  }
  if (is_end_of_file) find_trailers(findings);
  if (row_count_) *row_count_ += transfer_indices_.size();
  return findings;
}

bool RowClassifier::needs_classification(const RowBatch& batch, uint32_t index) const {
  if (has_record_codes_ && !is_detail_record_code(get_field_(index, 0))) return true;
  if (!batch.columns[kSourceColumn].integers.empty()) return false;
  const std::string_view source = batch.columns[kSourceColumn].texts[index];
  if (has_digit(source)) return header_has_digits_ && is_header_name(source);
  return is_header_name(source) || classify_label(trim_field(source)) != LabelKind::kNone ||
         (layout_.column_count > 2 &&
          classify_label(batch.columns[kTargetColumn].texts[index]) != LabelKind::kNone);
}

RowKind RowClassifier::classify_row(const TextFields& row) const {
  if (const RowKind kind = match_header(row); kind != RowKind::kTransfer || is_exact_) return kind;
  if (has_record_codes_ && is_control_record_code(trim_spaces(row[0])) && count_known_endpoints(row) < 2)
    return RowKind::kTrailer;
  const auto [source, target] = get_endpoints(row, layout_);
  const LabelKind source_kind = classify_label(source);
  const LabelKind target_kind = classify_label(target);
  if (source_kind == LabelKind::kTotal || (is_total_label(source_kind) && is_total_label(target_kind)))
    return RowKind::kTrailer;
  if (source_kind == LabelKind::kRule && target_kind == LabelKind::kRule) return RowKind::kRule;
  if (has_number(row)) return RowKind::kTransfer;
  const bool has_names = source_kind == LabelKind::kColumnName && target_kind == LabelKind::kColumnName;
  if ((has_names && source == target) || (source_kind == LabelKind::kType && target_kind == LabelKind::kType))
    return RowKind::kSubheader;
  return has_names || has_endpoint_names(InputSpec(), row) ? RowKind::kDifferentHeader : RowKind::kTransfer;
}

RowKind RowClassifier::match_header(const TextFields& row) const {
  if (!are_names_distinctive_) return RowKind::kTransfer;
  const auto names = get_endpoints(layout_.header, layout_);
  const auto endpoints = get_endpoints(row, layout_);
  // Letter case is ignored only for usual endpoint names: below the header "a,b", "A,B" is a transfer.
  const bool has_same_names =
      endpoints == names ||
      (find_usual_role(names[0]) && find_usual_role(names[1]) &&
       std::ranges::equal(endpoints, names, {}, normalize_column_name, normalize_column_name));
  const auto is_unmoved = [&](std::string_view field, std::string_view name) {
    return is_equal_ignoring_case(trim_field(field), trim_spaces(name)) || !is_header_name(field);
  };
  if (has_same_names && std::ranges::equal(row, layout_.header, is_unmoved)) return RowKind::kRepeatedHeader;
  const bool is_reordered =
      has_same_names || std::ranges::is_permutation(row, layout_.header, {}, trim_field, trim_field);
  return is_reordered ? RowKind::kDifferentHeader : RowKind::kTransfer;
}

bool RowClassifier::is_subheader(const TextFields& row) const {
  if (is_exact_ || std::ranges::count(get_endpoints(row, layout_), "") > 0 || count_known_endpoints(row) > 0)
    return false;
  size_t endpoint_label_count = 0;
  size_t other_label_count = 0;
  for (size_t column = 0; column < row.size(); ++column) {
    if (trim_spaces(row[column]).empty() || !holds_for_column(column, has_digit)) continue;
    if (has_digit(row[column])) return false;
    ++(is_endpoint_column(column, layout_) ? endpoint_label_count : other_label_count);
  }
  return endpoint_label_count == 2 || other_label_count > 0;
}

void RowClassifier::find_trailers(std::vector<RowFinding>& findings) {
  if (is_exact_ || transfer_indices_.empty() || transfers_.empty()) return;
  // A sorted column has another value here than in the first rows.
  const TextFields earlier_row = transfer_indices_.size() > kBorderRowCountMax
                                     ? get_row(transfer_indices_.rbegin()[kBorderRowCountMax])
                                     : transfers_[0];
  for (size_t count = 0; count < kBorderRowCountMax && !transfer_indices_.empty(); ++count) {
    if (!is_trailer(get_row(transfer_indices_.back()), earlier_row)) return;
    findings.push_back({transfer_indices_.back(), RowKind::kTrailer});
    transfer_indices_.pop_back();
  }
}

bool RowClassifier::is_trailer(const TextFields& row, const TextFields& earlier_row) const {
  const auto is_row_count = [&](std::string_view field) {
    return row_count_ && try_parse_unsigned(trim_spaces(field)) == *row_count_ + transfer_indices_.size() - 1;
  };
  const auto [source, target] = get_endpoints(row, layout_);
  const bool has_row_count = is_row_count(source) || is_row_count(target);
  const size_t known_count = count_known_endpoints(row, kBorderRowCountMax);
  if (known_count == 2 && !has_row_count) return false;
  // An ID of nines sorts last.
  if (source.starts_with("9999") && source.find_first_not_of('9') == std::string_view::npos &&
      !is_row_count(source) && (source == target || is_row_count(target)) &&
      std::ranges::count(get_endpoints(earlier_row, layout_), source) == 0) {
    return true;
  }
  for (size_t column = 0; column < row.size(); ++column) {
    const std::string_view field = trim_spaces(row[column]);
    const std::string_view earlier_field = trim_spaces(earlier_row[column]);
    const bool is_endpoint = is_endpoint_column(column, layout_);
    const bool is_numeric = has_digit(earlier_field) && holds_for_column(column, has_digit);
    const bool is_constant = !is_endpoint && holds_for_column(column, [&](std::string_view value) {
      return value == earlier_field;
    });
    if (field == earlier_field ||
        !holds_for_column(column, [&](std::string_view value) { return value != field; }))
      continue;
    if ((is_numeric || is_constant) && resembles_total_label(field)) return true;
    if (column > 0) continue;
    // The first column holds a label in place of a number or date, or the code of another type of record.
    if (is_numeric && !has_digit(field) && (has_row_count || (!is_endpoint && known_count == 0))) return true;
    if ((is_numeric || !is_endpoint) && is_control_record_code(field)) return true;
    if (is_constant && (has_row_count || (field.size() <= kRecordCodeBytesMax && known_count == 0)))
      return true;
  }
  return false;
}

}  // namespace roundtrip
