#include "ingest/plan.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "ingest/row_estimator.h"
#include "input/files/file_format.h"

namespace roundtrip {
namespace {

// Each split pays for opening its file and selecting the layout. Costs are in rows.
constexpr uint64_t kSplitBytesMin = 128 << 10;
constexpr double kFileCost = 700;
// A task ends with a file if that changes its cost by less than this part.
constexpr double kCostTolerance = 1.0 / 32;
// See RowSample::text_id_bytes. Less means that most IDs are integers.
constexpr double kTextIdBytesMin = 4;
constexpr double kMemoryBytesPerTextRow = 16;
constexpr double kTextRowsPerTaskMax = 16 << 20;
// The files of a task travel in one message.
constexpr size_t kTaskArgumentBytesMax = size_t{1} << 20;

FileFormat get_format(const FrozenFile& file) { return get_file_format(file.copies(0).path()); }

double estimate_cost(const RowEstimator& rows, const FrozenFile& file) {
  return kFileCost + rows.estimate_row_count(file, file.size());
}

double sum_costs(const InputSnapshot& input, const RowEstimator& rows, std::span<const int> file_indices) {
  double cost = 0;
  for (const int index : file_indices) cost += estimate_cost(rows, input.files(index));
  return cost;
}

struct ReadTask {
  ReadArguments arguments;
  double cost = 0;
  size_t argument_bytes = 0;
};

// Cuts the sequence of `file_indices` into tasks of about `preferred_cost`.
void add_tasks(const InputSnapshot& input, const RowEstimator& rows, std::span<const int> file_indices,
               double preferred_cost, std::vector<ReadTask>& tasks) {
  double remaining_cost = sum_costs(input, rows, file_indices);
  double free_cost = 0;  // of the last task
  const auto start_task = [&] {
    tasks.emplace_back();
    free_cost = remaining_cost / std::max(std::round(remaining_cost / preferred_cost), 1.0);
  };
  start_task();
  for (const int index : file_indices) {
    const FrozenFile& file = input.files(index);
    const double byte_cost = estimate_cost(rows, file) / std::max<uint64_t>(file.size(), 1);
    const double split_cost_min = std::max(kSplitBytesMin * byte_cost, preferred_cost * kCostTolerance);
    const bool is_divisible =
        !is_compressed_text(get_format(file)) && estimate_cost(rows, file) >= 2 * split_cost_min;
    uint64_t begin = 0;
    if (tasks.back().argument_bytes >= kTaskArgumentBytesMax) start_task();
    do {
      if (tasks.back().cost > 0 &&
          free_cost < (is_divisible ? split_cost_min : estimate_cost(rows, file) / 2))
        start_task();
      const double split_cost = std::max(free_cost, split_cost_min);
      const bool is_cut = is_divisible && split_cost + split_cost_min <= (file.size() - begin) * byte_cost;
      const uint64_t end = is_cut ? begin + static_cast<uint64_t>(split_cost / byte_cost) : file.size();
      FileRange& range = *tasks.back().arguments.add_ranges();
      range.set_file_index(index);
      *range.mutable_file() = file;
      range.set_begin(begin);
      range.set_end(end);
      const double cost = std::max<uint64_t>(end - begin, 1) * byte_cost;
      tasks.back().cost += cost;
      tasks.back().argument_bytes += range.ByteSizeLong();
      free_cost -= cost;
      remaining_cost -= cost;
      begin = end;
    } while (begin < file.size());
  }
}

// Orders `file_indices` so that add_tasks gives each of N tasks about every Nth file.
std::vector<int> interleave_files(const InputSnapshot& input, const RowEstimator& rows,
                                  std::span<const int> file_indices, double preferred_cost) {
  const size_t task_count = std::max(std::round(sum_costs(input, rows, file_indices) / preferred_cost), 1.0);
  std::vector<int> interleaved;
  for (size_t first = 0; first < std::min(task_count, file_indices.size()); ++first) {
    for (size_t position = first; position < file_indices.size(); position += task_count)
      interleaved.push_back(file_indices[position]);
  }
  return interleaved;
}

uint32_t select_read_task_count(const InputSnapshot& input, const PipelineShape& shape,
                                const RowEstimator& rows, double total_cost) {
  // A long row takes as long to read as the short rows that its bytes could hold.
  const uint64_t short_row_count = std::max<uint64_t>(total_cost, RowEstimator().estimate_row_count(input));
  const uint32_t count = select_task_count(shape, short_row_count, /*memory_bytes=*/0);
  if (rows.get_text_id_bytes() < kTextIdBytesMin) return count;
  // A task sends each of its distinct text IDs once, so it is as large as one dictionary allows.
  const double task_cost =
      std::clamp(shape.task_memory_bytes / kMemoryBytesPerTextRow, 1.0, kTextRowsPerTaskMax);
  return std::min<double>(count, std::ceil(total_cost / task_cost / shape.slot_count) * shape.slot_count);
}

}  // namespace

std::vector<std::string> list_holders(const FrozenFile& file) {
  std::set<std::string> nodes;
  for (const FileCopy& copy : file.copies()) {
    if (!copy.node().empty()) nodes.insert(copy.node());
  }
  return {nodes.begin(), nodes.end()};
}

void check_files_reachable(const InputSnapshot& input, std::span<const std::string> live_nodes) {
  const std::set<std::string> live(live_nodes.begin(), live_nodes.end());
  const auto is_reachable = [&](const FileCopy& copy) {
    return copy.node().empty() || live.contains(copy.node());
  };
  constexpr size_t kNamedFileCountMax = 16;
  std::vector<std::string> descriptions;
  size_t file_count = 0;
  for (const FrozenFile& file : input.files()) {
    if (std::ranges::any_of(file.copies(), is_reachable) || ++file_count > kNamedFileCountMax) continue;
    descriptions.push_back(fmt::format("input file {} is held only by unreachable nodes: {}",
                                       file.copies(0).path(), fmt::join(list_holders(file), ", ")));
  }
  if (file_count > kNamedFileCountMax)
    descriptions.push_back(fmt::format("so are {} more files", file_count - kNamedFileCountMax));
  if (file_count > 0) throw Error(ErrorCode::kUnavailable, "{}", fmt::join(descriptions, "; "));
}

std::vector<ReadArguments> plan_read_tasks(const InputSnapshot& input, const PipelineShape& shape,
                                           bool has_time_bounds) {
  std::map<std::vector<std::string>, std::vector<int>> file_indices_by_holders;
  const RowEstimator rows(input);
  double total_cost = 0;
  for (int index = 0; index < input.files_size(); ++index) {
    file_indices_by_holders[list_holders(input.files(index))].push_back(index);
    total_cost += estimate_cost(rows, input.files(index));
  }
  const double preferred_cost = total_cost / select_read_task_count(input, shape, rows, total_cost);
  std::vector<ReadTask> tasks(input.files().empty() ? 1 : 0);
  for (auto& [holders, file_indices] : file_indices_by_holders) {
    if (has_time_bounds) file_indices = interleave_files(input, rows, file_indices, preferred_cost);
    add_tasks(input, rows, file_indices, preferred_cost, tasks);
  }
  for (ReadTask& task : tasks) {
    auto& ranges = *task.arguments.mutable_ranges();
    std::sort(ranges.pointer_begin(), ranges.pointer_end(),
              [](const FileRange* left, const FileRange* right) {
                return left->file_index() < right->file_index();
              });
  }
  std::ranges::stable_sort(tasks, std::greater(), &ReadTask::cost);
  std::vector<ReadArguments> arguments(tasks.size());
  std::ranges::transform(tasks, arguments.begin(), [](ReadTask& task) { return std::move(task.arguments); });
  return arguments;
}

}  // namespace roundtrip
