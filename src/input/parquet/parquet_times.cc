#include "input/parquet/parquet_times.h"

#include <arrow/array.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <parquet/statistics.h>

#include <chrono>

#include "input/parquet/parquet_footer.h"

namespace roundtrip {
namespace {

constexpr long double kDayNanoseconds = 86'400e9L;
// By arrow::TimeUnit.
constexpr int64_t kUnitNanoseconds[] = {1'000'000'000, 1'000'000, 1000, 1};

constexpr int64_t get_year_start_nanoseconds(int year) {
  return std::chrono::nanoseconds(std::chrono::sys_days(std::chrono::year(year) / 1 / 1).time_since_epoch())
      .count();
}

std::optional<TimeInterval> try_convert_time(long double value, const arrow::DataType& type) {
  if (type.id() == arrow::Type::DATE32) return TimeInterval{{true, value * kDayNanoseconds}, kDayNanoseconds};
  if (type.id() == arrow::Type::TIMESTAMP)
    return TimeInterval{
        {true, value * kUnitNanoseconds[static_cast<const arrow::TimestampType&>(type).unit()]}};
  if (arrow::is_signed_integer(type.id())) return TimeInterval{{false, value}};
  return std::nullopt;
}

template <class Statistics>
std::optional<std::pair<TimeInterval, TimeInterval>> convert_range(const parquet::Statistics& statistics,
                                                                   const arrow::DataType& type) {
  const auto& typed = static_cast<const Statistics&>(statistics);
  const auto earliest = try_convert_time(typed.min(), type);
  const auto latest = try_convert_time(typed.max(), type);
  if (!earliest || !latest || typed.min() > typed.max()) return std::nullopt;
  return std::pair(*earliest, *latest);
}

}  // namespace

std::optional<std::pair<TimeInterval, TimeInterval>> find_time_range(const parquet::RowGroupMetaData& group,
                                                                     int column,
                                                                     const arrow::DataType& type) {
  const auto chunk = find_plaintext_chunk(group, column);
  // Arrow withholds the statistics of the writers that are known to get them wrong.
  const auto statistics = chunk != nullptr ? chunk->statistics() : nullptr;
  if (statistics == nullptr || !statistics->HasMinMax()) return std::nullopt;
  const bool may_have_null = !statistics->HasNullCount() || statistics->null_count() > 0;
  if (may_have_null && statistics->descr()->max_definition_level() > 0) return std::nullopt;
  if (chunk->type() == parquet::Type::INT32)
    return convert_range<parquet::Int32Statistics>(*statistics, type);
  if (chunk->type() == parquet::Type::INT64)
    return convert_range<parquet::Int64Statistics>(*statistics, type);
  return std::nullopt;
}

bool try_convert_instants(const arrow::Array& array, Array<int64_t>& instants) {
  instants.clear();
  if (array.type_id() != arrow::Type::TIMESTAMP || array.null_count() > 0) return false;
  const int64_t unit = kUnitNanoseconds[static_cast<const arrow::TimestampType&>(*array.type()).unit()];
  const std::span values(array.data()->GetValues<int64_t>(1), array.length());
  const int64_t begin = get_year_start_nanoseconds(1678) / unit;
  const int64_t end = get_year_start_nanoseconds(2262) / unit;
  if (std::ranges::any_of(values, [&](int64_t value) { return value < begin || value >= end; })) return false;
  std::ranges::transform(values, instants.extend(values.size()), std::bind_front(std::multiplies(), unit));
  return true;
}

}  // namespace roundtrip
