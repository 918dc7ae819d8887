#include "search/paths/path_fallback.h"

#include "search/task_splitting.h"

namespace roundtrip {
namespace {

// Joining this many edges takes longer than starting another attempt.
constexpr double kWastedEdgeCountMin = 1 << 16;
// An edge may be a meeting edge and an inner edge, and Bloom filters keep too many.
constexpr double kPrunedEdgesPerCycleEdgeMax = 4;
// Reading this many edges of a layer takes longer than joining one pruned edge.
constexpr double kLayerEdgesPerPrunedEdge = 64;

// The kernel is faster for a start vertex with fewer repeats, which counts as light.
constexpr double kRepeatCountMin = 16384;
// Fewer suffice if no path has the maximum length, as in a tree, or if reduced rows have skipped nearly all.
constexpr double kRepeatCountWithoutCutMin = 512;
constexpr double kRepeatsPerStepMin = 8;
constexpr double kPathsPerRepeatMax = 32;
constexpr unsigned kProbedStartCountMax = 8;
constexpr unsigned kLightStartCountMax = 64;
constexpr int64_t kStepCreditMax = 2048;  // for steps beyond those of the cycles
// A child task builds its reduced rows again, which takes about as long as the slowest start vertex.
constexpr double kTaskTimePerSlowestStart = 4;

bool has_many_repeats(const PathSearch::Totals& totals, unsigned search_depth) {
  const double repeat_count_min =
      std::min<double>(totals.has_cut ? kRepeatCountMin : kRepeatCountWithoutCutMin,
                       kRepeatsPerStepMin * static_cast<double>(totals.step_count));
  return totals.repeat_count > repeat_count_min + static_cast<double>(totals.cycle_count * search_depth) &&
         totals.repeat_count * kPathsPerRepeatMax >= totals.path_count;
}

}  // namespace

PathFallback::PathFallback(const SearchRequest& request, GraphReader& reader, const SearchPlanner& planner,
                           WorkBudget& budget, BlockBuilder& blocks)
    : request_(request), reader_(reader), planner_(planner), budget_(budget), blocks_(blocks) {
  const auto read_hint = [&](const SearchTask& task) {
    if (task.path_search_hint() == PATH_SEARCH_HINT_ABANDONED)
      budget.record_abandoned_start(task.first_start());
  };
  read_hint(request.task());
  std::ranges::for_each(request.joint_tasks(), read_hint);
}

std::optional<PathSearch::Totals> PathFallback::try_search(StartRange starts, std::span<const Slice> slices) {
  if (request_.disables_path_search() || budget_.is_start_abandoned(starts.first)) return std::nullopt;
  if (!search_ || starts.first < last_start_) {
    search_.emplace(request_, reader_, planner_.get_block_limits(), budget_, blocks_,
                    planner_.get_path_search_bytes());
  }
  last_start_ = starts.first;
  const auto totals = search_->try_write_cycles(starts, slices);
  if (!totals) {
    search_.reset();
    budget_.record_abandoned_start(starts.first);
  }
  return totals;
}

bool PathFallback::try_write_cycles(std::span<const Slice> slices) {
  if (!try_search({slices[0].start, slices[0].start + 1, 1}, slices)) return false;
  budget_.prefer_path_search();
  return true;
}

uint32_t PathFallback::write_leading_starts(StartRange starts) {
  const double end_time = budget_.get_elapsed_time() + 1;
  uint32_t done_count = 0;
  for (int64_t step_credit = kStepCreditMax; !starts.is_empty() && step_credit > 0; starts.take_prefix(1)) {
    const auto totals = try_search(starts, std::array{Slice{starts.first}});
    if (!totals) break;
    ++done_count;
    if (has_many_repeats(*totals, planner_.get_search_depth())) budget_.prefer_path_search();
    step_credit = std::min(
        step_credit + static_cast<int64_t>(kCycleLengthMax * totals->cycle_count - totals->step_count),
        kStepCreditMax);
    if (budget_.get_elapsed_time() > end_time) break;
  }
  search_.reset();
  return done_count;
}

void PathFallback::write_or_defer_slices(std::span<const Slice> slices, double task_count) {
  if (!try_write_cycles(slices)) budget_.defer_slices(merge_slices(slices, task_count));
}

// An attempt that follows an abandoned path search uses its quantum, or the two would alternate.
void PathFallback::record_pruned_edges(size_t edge_count) {
  pruned_edge_count_ += static_cast<double>(edge_count);
  if (!request_.disables_path_search() && !request_.task().has_slice() &&
      request_.task().path_search_hint() != PATH_SEARCH_HINT_ABANDONED &&
      pruned_edge_count_ > kWastedEdgeCountMin + kPrunedEdgesPerCycleEdgeMax * planner_.get_search_depth() *
                                                     blocks_.estimate_cycle_count())
    budget_.prefer_path_search();
}

void PathFallback::record_layer_edges(size_t edge_count) {
  pruned_edge_count_ -= static_cast<double>(edge_count) / kLayerEdgesPerPrunedEdge;
}

Vertex PathFallback::search_leading_starts(Exchange& exchange) {
  const SearchTask& task = request_.task();
  const bool is_preferred = task.path_search_hint() == PATH_SEARCH_HINT_PREFERRED;
  const bool is_probed =
      request_.send_paths() && !task.has_slice() && task.path_search_hint() == PATH_SEARCH_HINT_UNSPECIFIED;
  if (request_.disables_path_search() || !request_.joint_tasks().empty() || !(is_preferred || is_probed) ||
      (request_.send_paths() && task.phase() == SEARCH_PHASE_CROSSING))
    return task.first_start();
  const bool is_owner = task.first_start() % exchange.get_worker_count() == exchange.get_worker_index();
  const Vertex next_start = is_owner ? search_task(task, is_preferred) : 0;
  return is_preferred ? task.end_start()
                      : static_cast<Vertex>(exchange.reduce_all(next_start, Reduction::kMax));
}

Vertex PathFallback::search_task(const SearchTask& task, bool is_preferred) {
  PathSearch search(request_, reader_, planner_.get_block_limits(), budget_, blocks_,
                    planner_.get_path_search_bytes() + planner_.get_layer_bytes_max(/*is_slice=*/true) / 2);
  const StartRange starts = StartRange::from_task(task);
  if (!task.has_slice()) return search_range(search, starts, is_preferred);
  const std::array slices = {Slice::from_task(task, planner_.get_search_depth())};
  if (!search.try_write_cycles(starts, slices)) {
    budget_.record_abandoned_start(starts.first);
    budget_.defer_slices(slices);
  }
  return starts.end;
}

// Until a start vertex shows that the path search is preferred, the rest is returned instead of deferred.
Vertex PathFallback::search_range(PathSearch& search, StartRange starts, bool is_preferred) {
  uint32_t done_count = 0;
  const auto leave_rest = [&](PathSearchHint hint, double elapsed_time) {
    if (!is_preferred) return starts.first;
    for (SearchTask& task : split_range(starts.first, starts.end, done_count, elapsed_time, starts.stride)) {
      task.set_path_search_hint(hint);
      budget_.defer_task(std::move(task));
    }
    return starts.end;
  };
  double time = 0;
  double start_time_max = 0;
  for (unsigned light_count = 0; !starts.is_empty(); starts.take_prefix(1), ++done_count) {
    if (light_count == (is_preferred ? kLightStartCountMax : kProbedStartCountMax))
      return leave_rest(PATH_SEARCH_HINT_UNSPECIFIED, 0);
    if (const double task_time = std::max(1.0, kTaskTimePerSlowestStart * start_time_max); time > task_time)
      return leave_rest(PATH_SEARCH_HINT_PREFERRED, (time - start_time_max) / task_time);
    const auto totals =
        search.try_write_cycles(starts, std::array{Slice{starts.first}}, /*is_probe=*/!is_preferred);
    if (!totals) return leave_rest(PATH_SEARCH_HINT_ABANDONED, 0);
    const bool is_heavy = has_many_repeats(*totals, planner_.get_search_depth());
    is_preferred |= is_heavy;
    light_count = is_heavy ? 0 : light_count + 1;
    const double previous_time = std::exchange(time, budget_.get_elapsed_time());
    start_time_max = std::max(start_time_max, time - previous_time);
  }
  return starts.end;
}

}  // namespace roundtrip
