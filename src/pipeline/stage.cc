#include "pipeline/stage.h"

#include <algorithm>
#include <cmath>

#include "base/divider.h"

namespace roundtrip {
namespace {

// A lost or slow task delays its stage by its own duration, so a slot's work is divided into up to this many.
constexpr uint64_t kTasksPerSlotMax = 8;
// More tasks than slots add no parallelism, so they and their pulls must stay large.
constexpr uint64_t kRecordsPerTaskPreferred = 512 << 10;
constexpr uint64_t kRecordsPerPullPreferred = 64 << 10;
// With fewer tasks per slot, all start at once, and none is left to take from a slow node. That is worth
// smaller pulls.
constexpr uint64_t kBalancingTasksPerSlot = 4;
constexpr uint64_t kRecordsPerPullMin = 16 << 10;
// A shuffle among T tasks takes about records / T + C * T record times, where C is the cost of a chunk, or
// that of a pull if the tasks are on different nodes.
constexpr double kChunkCostRecords = 2500;
constexpr double kPullCostRecords = 16000;
// So few nodes keep their connections open, and their pulls overlap.
constexpr uint64_t kUnlimitedNodeCountMax = 32;
constexpr uint64_t kTaskCountMax = 8192;

uint64_t select_fastest_task_count(const PipelineShape& shape, uint64_t record_count) {
  const auto get_optimum = [record_count](double cost_records) -> uint64_t {
    return std::llround(std::sqrt(static_cast<double>(record_count) / cost_records));
  };
  const uint64_t parallel_count = std::min<uint64_t>(get_optimum(kChunkCostRecords), shape.slot_count);
  const uint64_t node_count_max = std::max(get_optimum(kPullCostRecords), kUnlimitedNodeCountMax);
  if (shape.node_count > node_count_max) return std::min(parallel_count, node_count_max);
  const auto count_tasks_per_slot = [&](uint64_t pull_record_count, uint64_t count_max) {
    const uint64_t task_records_min =
        std::max(kRecordsPerTaskPreferred, pull_record_count * shape.node_count);
    return std::min(record_count / task_records_min / shape.slot_count, count_max);
  };
  const uint64_t tasks_per_slot = std::max(count_tasks_per_slot(kRecordsPerPullPreferred, kTasksPerSlotMax),
                                           count_tasks_per_slot(kRecordsPerPullMin, kBalancingTasksPerSlot));
  return std::max(parallel_count, tasks_per_slot * shape.slot_count);
}

}  // namespace

uint32_t select_task_count(const PipelineShape& shape, uint64_t record_count, uint64_t memory_bytes) {
  const uint64_t slot_count = shape.slot_count;
  const uint64_t count_for_speed = select_fastest_task_count(shape, record_count);
  uint64_t count_for_memory =
      divide_rounding_up(memory_bytes, std::max<uint64_t>(shape.task_memory_bytes, 1));
  if (count_for_memory > slot_count)
    count_for_memory = divide_rounding_up(count_for_memory, slot_count) * slot_count;
  return std::clamp<uint64_t>(std::max(count_for_speed, count_for_memory), 1, kTaskCountMax);
}

}  // namespace roundtrip
