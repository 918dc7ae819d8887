#include "search/phases/search_phases.h"

#include "search/phases/cut_index.h"
#include "search/start_range.h"

namespace roundtrip {
namespace {

// See journal/two-phase-search.md. With more cut edges, too few walks stay at home.
constexpr double kCutEdgeShareMax = 0.4;
// The return step sends a key for each edge from a departed walk to the home.
constexpr double kEdgesToOnePartitionMax = 0.1;  // of a vertex

}  // namespace

bool should_split_phases(const GraphLayout& layout) {
  const double cut_edge_count = static_cast<double>(layout.edge_count()) * get_cut_edge_share(layout);
  return !layout.has_transfers() && layout.partition_count() > 1 &&
         get_cut_edge_share(layout) <= kCutEdgeShareMax &&
         cut_edge_count <= kEdgesToOnePartitionMax * static_cast<double>(layout.vertex_count()) *
                               (layout.partition_count() - 1);
}

std::vector<SearchTask> split_into_phases(const GraphLayout& layout, const SearchTask& range) {
  check_invariant(range.phase() == SEARCH_PHASE_ALL && !range.has_slice(),
                  "only a whole range has two phases");
  StartRange starts = StartRange::from_task(range);
  const uint32_t home_count = starts.stride > 1 ? 1 : layout.partition_count();
  std::vector<SearchTask> tasks;
  for (uint32_t home = 0; home < home_count && !starts.is_empty(); ++home, starts.take_prefix(1)) {
    for (const SearchPhase phase : {SEARCH_PHASE_LOCAL, SEARCH_PHASE_CROSSING}) {
      SearchTask& task = tasks.emplace_back();
      task.set_first_start(starts.first);
      task.set_end_start(starts.end);
      task.set_start_stride(layout.partition_count());
      task.set_phase(phase);
    }
  }
  return tasks;
}

uint64_t get_cut_index_bytes(const GraphLayout& layout) { return CutIndex::estimate_memory_bytes(layout); }

}  // namespace roundtrip
