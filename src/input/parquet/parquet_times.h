// The times of a Parquet column as --since and --until compare them, without a conversion to text.
#pragma once

#include <arrow/type_fwd.h>
#include <parquet/metadata.h>

#include <optional>

#include "base/array.h"
#include "input/values/time_filter.h"

namespace roundtrip {

// The earliest and the latest time of the leaf `column`, which has the Arrow type `type`. Absent unless it
// has timestamps, dates or signed integers, and its statistics show that it has no null. Text is not ordered
// by time, because its zones may differ.
std::optional<std::pair<TimeInterval, TimeInterval>> find_time_range(const parquet::RowGroupMetaData& group,
                                                                     int column, const arrow::DataType& type);

// Sets `instants` to the nanoseconds since 1970. Fails, and clears them, unless `array` has timestamps from
// 1678 to 2261 and no null; the message for such a bad row needs its text.
bool try_convert_instants(const arrow::Array& array, Array<int64_t>& instants);

}  // namespace roundtrip
