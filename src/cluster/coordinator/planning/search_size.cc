#include "cluster/coordinator/planning/search_size.h"

#include <cmath>

#include "cluster/coordinator/state/job.h"
#include "search/cost_model.h"

namespace roundtrip {
namespace {

// See journal/time-ordered-search.md.
constexpr double kCpuSecondsPerTransfer = 3e-6;
constexpr double kCpuSecondsPerStart = 0.5e-6;

uint64_t convert_to_edge_count(uint64_t transfer_count, uint64_t start_count, const JobSpec& spec) {
  const double cpu_seconds = kCpuSecondsPerTransfer * static_cast<double>(transfer_count) +
                             kCpuSecondsPerStart * static_cast<double>(start_count);
  return static_cast<uint64_t>(std::ceil(cpu_seconds / estimate_search_cpu_seconds(1, spec.max_length())));
}

}  // namespace

uint64_t estimate_searched_edge_count(const JobCheckpoint& checkpoint) {
  const JobSpec& spec = checkpoint.spec();
  if (checkpoint.has_partition()) {
    const GraphLayout& layout = checkpoint.partition().layout();
    if (!layout.has_transfers()) return layout.edge_count();
    return convert_to_edge_count(layout.transfers().transfer_count(), layout.vertex_count(), spec);
  }
  const ComponentTotals totals = get_component_totals(checkpoint);
  if (!spec.input().has_time_order()) return totals.cyclic_edge_count();
  uint64_t transfer_count = 0;
  for (const GraphShard& shard : checkpoint.ingest().shards()) transfer_count += shard.transfers().count();
  return convert_to_edge_count(transfer_count, totals.cyclic_vertex_count(), spec);
}

}  // namespace roundtrip
