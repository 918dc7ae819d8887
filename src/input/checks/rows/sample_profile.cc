#include "input/checks/rows/sample_profile.h"

#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <numeric>

#include "input/checks/rows/column_sums.h"
#include "input/checks/rows/row_labels.h"
#include "input/text/header_checks.h"
#include "input/values/account_spelling.h"
#include "input/values/column_names.h"

namespace roundtrip {
namespace {

// The bits below it are forms.
constexpr size_t kIntegerShapeShift = 8;
constexpr size_t kDistinctiveDigitCountMin = 4;
// Fewer rows may share their letters by chance.
constexpr size_t kPatternRowCountMin = 16;
// In a column with missing values.
constexpr size_t kNumberCountMin = 3;
// Bounds the time of a scan for AccountEvidence.
constexpr size_t kSummableColumnCountMax = 16;

constexpr uint8_t kDigit = 1;
constexpr uint8_t kLetter = 2;  // or outside ASCII
constexpr uint8_t kSpace = 4;
constexpr uint8_t kPunctuation = 8;

constexpr auto kClassByByte = [] {
  std::array<uint8_t, 256> classes{};
  for (size_t byte = 0; byte < classes.size(); ++byte) {
    const bool is_letter = byte >= 0x80 || ((byte | 0x20) >= 'a' && (byte | 0x20) <= 'z');
    classes[byte] = byte >= '0' && byte <= '9' ? kDigit
                    : is_letter                ? kLetter
                    : byte == ' '              ? kSpace
                                               : kPunctuation;
  }
  return classes;
}();

uint8_t collect_byte_classes(std::string_view text) {
  uint8_t classes = 0;
  for (const uint8_t byte : text) classes |= kClassByByte[byte];
  return classes;
}

bool is_missing_value(std::string_view field) { return field.empty() || is_missing_value_marker(field); }

bool contains_random_code(const TextFields& row, std::span<const TextFields* const> earlier_rows) {
  for (size_t column = 0; column < row.size(); ++column) {
    if (RandomCodeFormat(earlier_rows, {column}).matches_code(trim_spaces(row[column]))) return true;
  }
  return false;
}

// Finds the few rows whose first field marks another type of record.
class FirstFieldCounts {
 public:
  explicit FirstFieldCounts(const TextLayout& layout)
      : row_count_(layout.sample_rows.size()), is_endpoint_(is_endpoint_column(0, layout)) {
    boost::unordered_flat_map<std::string_view, size_t> counts_by_value;
    for (const TextFields& row : layout.sample_rows) {
      const std::string_view field = trim_spaces(row[0]);
      marked_count_ += starts_with_comment_marker(field);
      digit_count_ += has_digit(field);
      if (!is_numeric_trailer_code(field))
        value_count_max_ = std::max(value_count_max_, ++counts_by_value[field]);
    }
  }

  bool is_outlier(std::string_view field) const {
    if (starts_with_comment_marker(field) && !is_usual(marked_count_)) return true;
    return !is_endpoint_ && is_usual(digit_count_) &&
           (!has_digit(field) || (is_numeric_trailer_code(field) && is_usual(value_count_max_)));
  }

 private:
  bool is_usual(size_t count) const { return 4 * count > 3 * row_count_; }

  size_t row_count_;
  bool is_endpoint_;
  size_t marked_count_ = 0;
  size_t digit_count_ = 0;
  size_t value_count_max_ = 0;
};

}  // namespace

IdForm classify_id(std::string_view id) {
  const uint8_t classes = collect_byte_classes(id);
  if (classes == kDigit) return IdForm::kInteger;
  if ((classes & kDigit) == 0) return id.empty() ? IdForm::kEmpty : IdForm::kWord;
  if ((classes & kLetter) == 0) return IdForm::kPunctuatedNumber;
  // As in "4101 Total" and "TOTAL_01".
  constexpr std::string_view kTotal = "total";
  if (id.size() > kTotal.size() && (is_equal_ignoring_case(id.substr(0, kTotal.size()), kTotal) ||
                                    is_equal_ignoring_case(id.substr(id.size() - kTotal.size()), kTotal)))
    return IdForm::kPhrase;
  // An IBAN starts with only two letters.
  return (classes & kSpace) != 0 && collect_byte_classes(id.substr(0, 3)) == kLetter ? IdForm::kPhrase
                                                                                     : IdForm::kCode;
}

bool is_amount(std::string_view field) {
  if (field.size() < 4) return false;
  const char separator = field[field.size() - 3];
  return (separator == '.' || separator == ',') && try_parse_amount(field, separator);
}

ShapeSet get_id_shape(std::string_view id, IdForm form) {
  return ShapeSet{1} << (form == IdForm::kInteger ? std::min<size_t>(kIntegerShapeShift + id.size(), 63)
                                                  : static_cast<size_t>(form));
}

bool are_distinctive_shapes(ShapeSet shapes) {
  const ShapeSet sizes = shapes >> kIntegerShapeShift;
  return shapes != 0 &&
         (sizes == 0 || (std::has_single_bit(sizes) && (sizes >> kDistinctiveDigitCountMin) != 0));
}

SampleProfile::SampleProfile(const TextLayout& layout)
    : layout_(layout), id_columns_{*layout.columns[kSourceColumn], *layout.columns[kTargetColumn]} {
  select_id_columns();
  const auto sections = list_sections();
  size_t row_count = 0;
  size_t phrase_count = 0;
  for (const auto& section : sections) {
    row_count += section.size();
    for (const TextFields* row : section)
      phrase_count += std::ranges::count(get_ids(*row), IdForm::kPhrase, classify_id);
  }
  has_phrase_ids_ = 2 * phrase_count >= row_count;
  has_digit_ids_ = true;
  size_t label_row_count = 0;
  for (const auto& section : sections)
    label_row_count += std::ranges::count_if(section, [&](const TextFields* row) { return has_label(*row); });
  has_digit_ids_ = 3 * label_row_count < row_count;

  for (const auto& section : sections) add_section(section, /*is_first=*/&section == sections.data());
  id_code_format_ = RandomCodeFormat(typical_rows_, {id_columns_[0], id_columns_[1]});
  for (size_t column = 0; column < layout.column_count; ++column)
    code_formats_.push_back(RandomCodeFormat(typical_rows_, {column}));
  select_number_column();
  std::array<size_t, kIntegerShapeShift> counts_by_form{};
  for (const TextFields* row : typical_rows_) {
    for (const uint32_t column : id_columns_)
      has_spaces_in_ids_ |= (*row)[column].find(' ') != std::string::npos;
    for (const std::string_view id : get_ids(*row)) {
      if (id.empty()) continue;
      ++counts_by_form[static_cast<size_t>(get_id_form(id))];
      shapes_ |= get_shape(id);
      id_bytes_min_ = std::min(id_bytes_min_, id.size());
      id_bytes_max_ = std::max(id_bytes_max_, id.size());
    }
  }
  has_uniform_ids_ =
      row_count - (has_digit_ids_ ? label_row_count : 0) > kBorderRowCountMax &&
      10 * std::ranges::max(counts_by_form) >= 9 * std::reduce(counts_by_form.begin(), counts_by_form.end());
  are_labels_unusual_ =
      has_uniform_ids_ || (typical_rows_.size() >= kPatternRowCountMin && label_row_count <= 1);
}

void SampleProfile::select_id_columns() {
  const auto count_values = [&](std::array<uint32_t, 2> columns) -> size_t {
    if (columns[0] == columns[1]) return 0;
    boost::unordered_flat_set<std::string_view> values;
    for (const TextFields& row : layout_.sample_rows) values.insert({row[columns[0]], row[columns[1]]});
    return values.size();
  };
  const auto part_columns = list_part_columns(layout_);
  for (const auto& columns : std::span(part_columns).subspan(1)) {
    if (count_values(columns) >= count_values(id_columns_)) id_columns_ = columns;
  }
}

void SampleProfile::select_number_column() {
  // A sign or a currency symbol may precede the digits.
  const auto is_number = [](std::string_view text) { return has_digit(text) && !starts_like_name(text); };
  for (uint32_t column = 0; column < layout_.column_count; ++column) {
    if (is_endpoint_column(column, layout_) || holds_for_column(column, is_missing_value) ||
        code_formats_[column].has_random_codes())
      continue;
    const auto holds_for_values = [&](auto predicate) {
      return holds_for_column(
          column, [&](std::string_view text) { return is_missing_value(text) || predicate(text); });
    };
    if (summable_columns_.size() < kSummableColumnCountMax && holds_for_values(try_parse_summand))
      add_summable_column(column);
    if (!holds_for_values(is_number) || (!layout_.header.empty() && is_number(layout_.header[column])))
      continue;
    const size_t missing_count = std::ranges::count_if(
        typical_rows_, [&](const TextFields* row) { return is_missing_value(trim_spaces((*row)[column])); });
    // A few values may be notes that start with a digit.
    if (missing_count > 0 &&
        (2 * missing_count > typical_rows_.size() || typical_rows_.size() - missing_count < kNumberCountMin))
      continue;
    const bool has_missing_values = missing_count > 0;
    if (number_column_ && (has_missing_values || !has_missing_numbers_)) continue;
    number_column_ = column;
    has_missing_numbers_ = has_missing_values;
  }
}

void SampleProfile::add_summable_column(uint32_t column) {
  summable_columns_.push_back(column);
  for (size_t reading = 0; reading < kSummandReadingCount; ++reading) {
    double magnitude_max = 0;
    // Such a column exceeds its sample in every later row, which would each need a scan of the file.
    bool is_counter = typical_rows_.size() >= kPatternRowCountMin;
    for (const TextFields* row : typical_rows_) {
      const std::string_view field = trim_spaces((*row)[column]);
      const double magnitude = std::abs(list_summand_readings(field)[reading].value_or(0));
      is_counter &= try_parse_unsigned(field) && (magnitude > magnitude_max || row == typical_rows_[0]);
      magnitude_max = std::max(magnitude_max, magnitude);
    }
    long_sum_thresholds_.push_back(is_counter ? HUGE_VAL : kLongSumRatioMin * magnitude_max);
  }
}

std::vector<double> SampleProfile::list_possible_sums(const TextFields& row) const {
  std::vector<double> values;
  for (const uint32_t column : summable_columns_) {
    for (const std::optional<double>& reading : list_summand_readings(trim_spaces(row[column]))) {
      const double value = reading.value_or(0);
      values.push_back(std::abs(value) > long_sum_thresholds_[values.size()] ? value : 0);
    }
  }
  return values;
}

IdForm SampleProfile::get_id_form(std::string_view id) const {
  const IdForm form = classify_id(id);
  return form != IdForm::kCode && id_code_format_.matches_code(id) ? IdForm::kCode : form;
}

bool SampleProfile::lacks_account_id(const Endpoints& ids) const {
  const bool is_source_label = is_label_form(get_id_form(ids[kSourceColumn]));
  const bool is_target_label = is_label_form(get_id_form(ids[kTargetColumn]));
  if (is_source_label == is_target_label) return is_source_label;
  return !is_typical_id(ids[is_source_label ? kTargetColumn : kSourceColumn]);
}

bool SampleProfile::lacks_number(const TextFields& row) const {
  if (!number_column_) return false;
  const std::string_view field = trim_spaces(row[*number_column_]);
  return !has_digit(field) && !(has_missing_numbers_ && is_missing_value(field));
}

bool SampleProfile::has_row_numbers() const {
  size_t step_count = 0;
  std::optional<uint64_t> previous;
  for (const TextFields* row : typical_rows_) {
    const auto number = try_parse_unsigned(trim_spaces(row->front()));
    step_count += previous && number == *previous + 1;
    previous = number;
  }
  return !is_endpoint_column(0, layout_) && 2 * step_count >= typical_rows_.size() && step_count > 0;
}

// The rows between headers, without rules, totals and control records.
std::vector<std::vector<const TextFields*>> SampleProfile::list_sections() {
  const std::vector<TextFields>& rows = layout_.sample_rows;
  size_t detail_count = 0;
  size_t control_count = 0;
  size_t number_count = 0;
  for (const TextFields& row : rows) {
    const std::string_view code = trim_spaces(row[0]);
    detail_count += is_detail_record_code(code);
    control_count += is_control_record_code(code) || contains_name(layout_.header, code);
    number_count += std::ranges::count_if(get_ids(row), [](std::string_view id) {
      return classify_id(id) == IdForm::kInteger || is_amount(id);
    });
  }
  has_record_codes_ = !is_endpoint_column(0, layout_) && 2 * detail_count > rows.size() &&
                      detail_count + control_count == rows.size();
  std::vector<std::vector<const TextFields*>> sections(1);
  const FirstFieldCounts first_fields(layout_);
  TransferCounts counts;
  bool have_other_numbers = true;  // all rows so far, outside their IDs
  bool have_values = true;         // all rows so far
  for (const TextFields& row : rows) {
    const Endpoints ids = get_ids(row);
    const bool has_total =
        2 * number_count < rows.size() &&
        std::ranges::any_of(
            ids, [&](std::string_view id) { return counts.contains_count(id) || is_amount(id); });
    const std::string_view code = trim_spaces(row[0]);
    const bool is_second_trailer = counts.values[TransferCounts::kSinceSubtotal] == 0 &&
                                   counts.values[TransferCounts::kSinceHeader] > 0 &&
                                   !is_endpoint_column(0, layout_) && code.size() > 1 &&
                                   is_control_record_code(code);
    const LabelKind kind = classify_label(ids[kSourceColumn]);
    if (contains_name(layout_.header, ids[0]) && contains_name(layout_.header, ids[1]) &&
        !std::ranges::all_of(ids, [](std::string_view id) { return classify_id(id) == IdForm::kInteger; })) {
      sections.emplace_back();
      counts.reset_scope(TransferCounts::kSinceHeader);
    } else if (have_other_numbers && sections[0].size() > 2 * kBorderRowCountMax &&
               (std::ranges::none_of(row, has_digit) || (have_values && has_only_names(row))) &&
               !contains_random_code(row, sections[0])) {
      break;  // It may be a header with other columns, so the rows below it show nothing.
    } else if (has_total || is_second_trailer || first_fields.is_outlier(trim_spaces(row[0])) ||
               kind == LabelKind::kRule || kind == LabelKind::kTotal || kind == LabelKind::kType ||
               (has_record_codes_ && !is_detail_record_code(trim_spaces(row[0])))) {
      counts.reset_scope(TransferCounts::kSinceSubtotal);
    } else {
      sections.back().push_back(&row);
      have_other_numbers &= std::ranges::count_if(row, has_digit) > std::ranges::count_if(ids, has_digit);
      have_values &= !has_only_names(row);
      counts.add_transfers(1);
    }
  }
  return sections;
}

void SampleProfile::add_section(std::span<const TextFields* const> rows, bool is_first) {
  const auto get_border_count = [&](size_t kept_count_min) {
    return std::min(kBorderRowCountMax, (rows.size() - std::min(rows.size(), kept_count_min)) / 2);
  };
  rows = rows.first(rows.size() - get_border_count(1));
  const size_t leading_count = is_first ? get_border_count(3) : 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    for (const std::string_view id : get_ids(*rows[index])) {
      const TextFields*& row = row_by_id_.emplace(id, rows[index]).first->second;
      if (row != nullptr && *row != *rows[index]) row = nullptr;
    }
    if (index >= leading_count && !has_label(*rows[index]) && !has_unique_numbered_names(*rows[index]))
      typical_rows_.push_back(rows[index]);
  }
}

bool SampleProfile::has_label(const TextFields& row) const {
  return std::ranges::any_of(get_ids(row),
                             [&](std::string_view id) { return is_label_form(classify_id(id)); });
}

bool SampleProfile::has_unique_numbered_names(const TextFields& row) const {
  if (!are_numbered_names(get_ids(row))) return false;
  const std::string pattern = get_digit_pattern(get_ids(row)[0]);
  size_t numbered_count = 0;
  for (const TextFields& other : layout_.sample_rows) {
    if (other == row) continue;
    if (std::ranges::count(get_ids(other), pattern, get_digit_pattern) > 0) return false;
    numbered_count += are_numbered_names(get_ids(other));
  }
  return 2 * (numbered_count + 1) < layout_.sample_rows.size();
}

SampleProfile::Endpoints SampleProfile::get_ids(const TextFields& row) const {
  return {trim_spaces(row[id_columns_[kSourceColumn]]), trim_spaces(row[id_columns_[kTargetColumn]])};
}

bool SampleProfile::are_header_names(const Endpoints& ids) const {
  return !layout_.header.empty() && std::ranges::equal(ids, get_ids(layout_.header), is_equal_ignoring_case);
}

bool SampleProfile::has_integer_ids() const { return (shapes_ >> kIntegerShapeShift) != 0; }

bool SampleProfile::are_shapes_distinctive() const { return are_distinctive_shapes(shapes_); }

bool SampleProfile::is_typical_id(std::string_view id) const {
  return (get_shape(id) & shapes_) != 0 && id.size() >= id_bytes_min_ && id.size() <= id_bytes_max_;
}

bool SampleProfile::is_foreign_name(std::string_view id) const {
  if (!has_digit_ids_ || !has_uniform_ids_ || typical_rows_.empty()) return false;
  // In a few rows, "a10" and "a11" do not show that "b1" is too short.
  const bool has_short_codes =
      (get_shape(id) & shapes_) != 0 && !is_value_field(get_ids(*typical_rows_[0])[0]);
  if (has_short_codes && typical_rows_.size() < kPatternRowCountMin) return false;
  const std::string pattern = get_digit_pattern(get_ids(*typical_rows_[0])[0]);
  const auto has_pattern = [&](std::string_view other) { return get_digit_pattern(other) == pattern; };
  return !has_pattern(id) && (!is_typical_id(id) || std::ranges::all_of(id_columns_, [&](uint32_t column) {
    return holds_for_column(column, has_pattern);
  }));
}

bool SampleProfile::is_known_id(std::string_view id, const TextFields& row) const {
  const auto entry = row_by_id_.find(id);
  return entry != row_by_id_.end() && (entry->second == nullptr || *entry->second != row);
}

}  // namespace roundtrip
