#include "input/parquet/parquet_amounts.h"

#include <arrow/array.h>
#include <arrow/util/decimal.h>

#include <algorithm>
#include <cmath>

#include "graph/transfers/decimal.h"

namespace roundtrip {
namespace {

// Both operands of the division are exact, so the quotient is rounded as the parsed text is.
bool try_convert_decimals(const arrow::Decimal128Array& array, std::span<double> amounts) {
  constexpr int kDigitCountMax = 15;
  const size_t scale = static_cast<const arrow::DecimalType&>(*array.type()).scale();
  if (scale >= kPowersOfTen.size()) return false;
  const auto divisor = static_cast<double>(kPowersOfTen[scale]);
  for (int64_t index = 0; double& amount : amounts) {
    const arrow::Decimal128 units(array.GetValue(index++));
    if (!units.FitsInPrecision(kDigitCountMax)) return false;
    amount = static_cast<double>(static_cast<int64_t>(units.low_bits())) / divisor;
  }
  return true;
}

bool try_convert_values(const arrow::Array& array, std::span<double> amounts) {
  switch (array.type_id()) {
    case arrow::Type::DOUBLE:
      std::copy_n(array.data()->GetValues<double>(1), amounts.size(), amounts.begin());
      return std::ranges::all_of(amounts, [](double amount) { return std::isfinite(amount); });
    case arrow::Type::INT64:
      std::copy_n(array.data()->GetValues<int64_t>(1), amounts.size(), amounts.begin());
      return true;
    case arrow::Type::DECIMAL128:
      return try_convert_decimals(static_cast<const arrow::Decimal128Array&>(array), amounts);
    default:
      return false;
  }
}

}  // namespace

bool try_convert_amounts(const arrow::Array& array, Array<double>& amounts) {
  amounts.resize(array.length());
  if (array.null_count() == 0 && try_convert_values(array, amounts)) return true;
  amounts.clear();
  return false;
}

}  // namespace roundtrip
