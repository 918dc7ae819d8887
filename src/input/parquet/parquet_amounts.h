// The amounts of a Parquet column as --min-amount compares them, without a conversion to text.
#pragma once

#include <arrow/type_fwd.h>

#include "base/array.h"

namespace roundtrip {

// Sets `amounts` to the values that parsing their text would give. Fails, and clears them, unless `array` has
// finite doubles, 64-bit integers or decimals of up to 15 significant digits, and no null.
bool try_convert_amounts(const arrow::Array& array, Array<double>& amounts);

}  // namespace roundtrip
