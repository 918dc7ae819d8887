#include "ingest/column_sums.h"

#include <algorithm>
#include <cmath>

#include "ingest/field_text.h"
#include "ingest/sample_profile.h"

namespace roundtrip {
namespace {

// With fewer, a sequence such as 10, 20, 30 contains a sum by chance.
constexpr uint64_t kSummandCountMin = 3;
// The writer may have rounded the sum to two decimal places, or have added in double precision.
constexpr double kAbsoluteTolerance = 0.0051;
constexpr double kRelativeTolerance = 1e-12;
// A trailer's count may include the header and the trailers.
constexpr double kCountToleranceMax = 2;

bool is_equal_sum(long double sum, double value) {
  return value != 0 && std::abs(sum - value) <= kAbsoluteTolerance + kRelativeTolerance * std::abs(value);
}

}  // namespace

std::optional<double> try_parse_summand(std::string_view field) {
  if (const auto number = try_parse_number(field)) return number;
  constexpr std::string_view kDigits = "0123456789";
  const size_t begin = field.find_first_of(kDigits);
  if (begin == std::string_view::npos) return std::nullopt;
  const std::string_view digits = field.substr(begin, field.find_last_of(kDigits) + 1 - begin);
  auto amount = try_parse_amount(digits, '.');
  if (!amount) amount = try_parse_amount(digits, ',');
  const bool is_negative = field.find_first_of("-(") != std::string_view::npos;
  return amount && is_negative ? -*amount : amount;
}

TotalEvidence ColumnSums::find_evidence(const Column& column, std::string_view field) {
  if (!column.current) return TotalEvidence::kNone;
  const double value = *column.current;
  // A row number is near the row count too.
  const bool may_be_count =
      try_parse_unsigned(field) && (!column.previous || std::abs(value - *column.previous) > 1);
  bool is_near_count = false;
  for (const Sum& sum : column.sums) {
    const double distance = std::abs(value - static_cast<double>(sum.row_count));
    if ((sum.summand_count >= kSummandCountMin && is_equal_sum(sum.value, value)) ||
        (sum.row_count >= kSummandCountMin && may_be_count && distance == 0))
      return TotalEvidence::kEquality;
    is_near_count |= may_be_count && distance <= kCountToleranceMax;
  }
  if (is_equal_sum(column.sums[TransferCounts::kSinceSubtotal].value, value)) return TotalEvidence::kShortSum;
  return is_near_count || std::abs(value) > 2 * column.magnitude_max ? TotalEvidence::kMagnitude
                                                                     : TotalEvidence::kNone;
}

TotalEvidence ColumnSums::add_row(std::span<const std::string_view> fields, bool has_label) {
  columns_.resize(fields.size());
  TotalEvidence evidence = TotalEvidence::kNone;
  for (size_t index = 0; index < fields.size(); ++index) {
    Column& column = columns_[index];
    column.current = try_parse_summand(fields[index]);
    if (has_label) evidence = std::max(evidence, find_evidence(column, fields[index]));
  }
  for (Column& column : columns_) {
    if (evidence >= TotalEvidence::kShortSum) {
      column.sums[TransferCounts::kSinceSubtotal] = {};
      continue;
    }
    const double value = column.current.value_or(0);
    for (Sum& sum : column.sums)
      sum = {sum.value + value, sum.summand_count + (value != 0 ? 1 : 0), sum.row_count + 1};
    column.magnitude_max = std::max(column.magnitude_max, std::abs(value));
    column.previous = column.current;
  }
  return evidence;
}

void ColumnSums::start_section() {
  for (Column& column : columns_) std::fill_n(column.sums.begin(), TransferCounts::kSinceHeader + 1, Sum{});
}

}  // namespace roundtrip
