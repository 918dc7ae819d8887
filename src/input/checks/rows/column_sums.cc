#include "input/checks/rows/column_sums.h"

#include <algorithm>
#include <cmath>

#include "input/checks/rows/sample_profile.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// With fewer, a sequence such as 10, 20, 30 contains a sum by chance.
constexpr uint64_t kSummandCountMin = 3;
// The writer may have rounded the sum to two decimal places, or have added in double precision.
constexpr double kAbsoluteTolerance = 0.0051;
constexpr double kRelativeTolerance = 1e-12;
constexpr uint64_t kLongSummandCountMin = 8;
// The writer may have rounded each summand after adding it. This bounds the error relative to the sum.
constexpr double kRoundingRatioMax = 1e-4;
// A trailer's count may include the header and the trailers.
constexpr double kCountToleranceMax = 2;
// Row numbers may be slightly out of order.
constexpr double kSequenceStepMax = 8;

bool is_equal_sum(long double sum, double value) {
  return value != 0 && std::abs(sum - value) <= kAbsoluteTolerance + kRelativeTolerance * std::abs(value);
}

std::optional<double> try_parse_grouped_digits(std::string_view field, char decimal_separator) {
  constexpr std::string_view kDigits = "0123456789";
  const size_t begin = field.find_first_of(kDigits);
  if (begin == std::string_view::npos) return std::nullopt;
  const std::string_view digits = field.substr(begin, field.find_last_of(kDigits) + 1 - begin);
  const auto amount = try_parse_amount(digits, decimal_separator);
  const bool is_negative = field.find_first_of("-(") != std::string_view::npos;
  return amount && is_negative ? -*amount : amount;
}

}  // namespace

std::optional<double> try_parse_summand(std::string_view field) {
  if (const auto number = try_parse_number(field)) return number;
  const auto amount = try_parse_grouped_digits(field, '.');
  return amount ? amount : try_parse_grouped_digits(field, ',');
}

std::array<std::optional<double>, kSummandReadingCount> list_summand_readings(std::string_view field) {
  const auto number = try_parse_summand(field);
  if (!number || field.find('.') == std::string_view::npos) return {number, number};
  return {number, try_parse_grouped_digits(field, ',')};
}

void ColumnSums::Sum::add_value(double summand) {
  value += summand;
  summand_count += summand != 0 ? 1 : 0;
  ++row_count;
}

bool ColumnSums::is_long_sum(const Column& column) {
  const double value = column.current.value_or(0);
  const auto is_sum = [&](const Sum& sum) {
    const double rounding_error = std::min(kAbsoluteTolerance * static_cast<double>(sum.summand_count),
                                           kRoundingRatioMax * std::abs(value));
    return sum.summand_count >= kLongSummandCountMin &&
           std::abs(sum.value - value) <= kAbsoluteTolerance + rounding_error;
  };
  return std::abs(value) > kLongSumRatioMin * column.magnitude_max &&
         (std::ranges::any_of(column.sums, is_sum) || is_sum(column.of_all_rows));
}

bool ColumnSums::excludes_long_sum(std::span<const double> values) const {
  return std::ranges::equal(columns_, values, [](const Column& column, double value) {
    return column.is_refuted || std::abs(value) <= kLongSumRatioMin * column.magnitude_max;
  });
}

TotalEvidence ColumnSums::find_evidence(const Column& column, std::string_view field) {
  if (!column.current) return TotalEvidence::kNone;
  if (is_long_sum(column)) return TotalEvidence::kLongSum;
  const double value = *column.current;
  // A row number is near the row count too.
  const bool may_be_count = try_parse_unsigned(field) &&
                            (!column.previous || std::abs(value - *column.previous) > kSequenceStepMax);
  bool is_near_count = false;
  for (const Sum& sum : column.sums) {
    const double distance = std::abs(value - static_cast<double>(sum.row_count));
    if ((sum.summand_count >= kSummandCountMin && is_equal_sum(sum.value, value)) ||
        (sum.row_count >= kSummandCountMin && may_be_count && !column.has_integers && distance == 0))
      return TotalEvidence::kEquality;
    is_near_count |= may_be_count && distance <= kCountToleranceMax;
  }
  if (is_equal_sum(column.sums[TransferCounts::kSinceSubtotal].value, value) ||
      (column.since_label.summand_count >= kSummandCountMin && is_equal_sum(column.since_label.value, value)))
    return TotalEvidence::kShortSum;
  return is_near_count || std::abs(value) > 2 * column.magnitude_max_above_labels ? TotalEvidence::kMagnitude
                                                                                  : TotalEvidence::kNone;
}

TotalEvidence ColumnSums::add_row(std::span<const std::string_view> fields, bool has_label) {
  columns_.resize(kSummandReadingCount * fields.size());
  TotalEvidence evidence = TotalEvidence::kNone;
  auto next_column = columns_.begin();
  for (const std::string_view field : fields) {
    const auto readings = list_summand_readings(field);
    for (const std::optional<double>& reading : readings) {
      Column& column = *next_column++;
      column.is_refuted |= readings[0] && !reading;
      column.current = column.is_refuted ? std::nullopt : reading;
      if (has_label) {
        evidence = std::max(evidence, find_evidence(column, field));
      } else if (!column.has_integers) {
        column.has_integers = try_parse_unsigned(field).has_value();
      }
    }
  }
  for (Column& column : columns_) {
    const double value = column.current.value_or(0);
    column.of_all_rows.add_value(value);
    column.since_label.add_value(value);
    if (has_label) column.since_label = {};
    if (evidence >= TotalEvidence::kShortSum) {
      column.sums[TransferCounts::kSinceSubtotal] = {};
      continue;
    }
    for (Sum& sum : column.sums) sum.add_value(value);
    column.magnitude_max = std::max(column.magnitude_max, std::abs(value));
    if (!has_label) column.magnitude_max_above_labels = column.magnitude_max;
    column.previous = column.current;
  }
  return evidence;
}

void ColumnSums::start_section() {
  for (Column& column : columns_) std::fill_n(column.sums.begin(), TransferCounts::kSinceHeader + 1, Sum{});
}

}  // namespace roundtrip
