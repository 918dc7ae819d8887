#include "pipeline/stage.h"

#include <algorithm>
#include <cmath>

#include "base/divider.h"

namespace roundtrip {
namespace {

// A lost or slow task delays its stage by its own duration, so a slot's work is divided into this many.
constexpr uint64_t kTasksPerSlot = 4;
// A shuffle among T parallel tasks takes about records / T + kRecordsPerChunkMin * T record times.
constexpr double kRecordsPerChunkMin = 2500;
// More tasks than slots add no parallelism, so they must have larger chunks.
constexpr double kRecordsPerChunkPreferred = 8000;
constexpr uint64_t kTaskCountMax = 8192;

}  // namespace

uint32_t select_task_count(const PipelineShape& shape, uint64_t record_count, uint64_t memory_bytes) {
  const uint64_t slot_count = shape.slot_count;
  const auto get_count = [record_count](double records_per_chunk) -> uint64_t {
    return std::llround(std::sqrt(static_cast<double>(record_count) / records_per_chunk));
  };
  const uint64_t count_for_speed =
      std::max(std::min(get_count(kRecordsPerChunkMin), slot_count),
               std::min(get_count(kRecordsPerChunkPreferred) / slot_count, kTasksPerSlot) * slot_count);
  uint64_t count_for_memory =
      divide_rounding_up(memory_bytes, std::max<uint64_t>(shape.task_memory_bytes, 1));
  if (count_for_memory > slot_count)
    count_for_memory = divide_rounding_up(count_for_memory, slot_count) * slot_count;
  return std::clamp<uint64_t>(std::max(count_for_speed, count_for_memory), 1, kTaskCountMax);
}

}  // namespace roundtrip
