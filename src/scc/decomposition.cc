// The order of the steps. Each step is exact by itself, so the limits here affect only the running time.
#include "scc/decomposition.h"

#include <spdlog/spdlog.h>

#include "scc/coloring.h"
#include "scc/core.h"
#include "scc/elimination.h"
#include "scc/gather.h"
#include "scc/trim.h"

namespace roundtrip {
namespace {

// A sequential pass over this many edges takes about as long as the rounds of a few distributed steps.
constexpr uint64_t kEagerGatherEdgeCount = uint64_t{1} << 19;
constexpr double kProgressAfterCore = 0.5;
constexpr double kProgressAfterResidual = 0.8;

// Coloring takes as many rounds as the graph is deep, and elimination adds as many edges as it is wide.
// Neither is known, so both limits grow whenever coloring gives up. The round limit has no upper bound, hence
// some coloring converges and the phase terminates on every graph.
class StepLimits {
 public:
  void raise_level() { ++level_; }
  unsigned get_level() const { return level_; }
  uint64_t get_sparse_round_limit() const { return uint64_t{32} << level_; }
  EliminationLimits get_elimination_limits(uint64_t edge_count) const {
    return {.added_edge_count_max = uint64_t{32} << level_,
            .removed_edge_count_min = edge_count >> std::min(3 + 2 * level_, 63u),
            .removed_vertex_count_min = get_sparse_round_limit() / 8};
  }

 private:
  unsigned level_ = 0;
};

struct GatherLimits {
  uint64_t eager_edge_count = 0;
  // Applies once coloring has given up.
  uint64_t stalled_edge_count = 0;
};

GatherLimits select_gather_limits(SccWorker& worker, std::optional<uint64_t> edge_limit) {
  const uint64_t capacity = worker.exchange.reduce_all(worker.memory.gather_edge_capacity, Reduction::kMin);
  return {std::min(capacity, edge_limit.value_or(kEagerGatherEdgeCount)),
          std::min(capacity, edge_limit.value_or(capacity))};
}

void log_step(const SccWorker& worker, std::string_view step, const ResidualGraph& graph) {
  if (worker.worker_index == 0) spdlog::debug("scc_step step={} residual_edges={}", step, graph.edge_count);
}

void decompose_residual_graph(SccWorker& worker, ResidualGraph graph, const GatherLimits& gather_limits) {
  const auto initial_edge_count = static_cast<double>(graph.edge_count + 1);
  StepLimits limits;
  VertexEliminator eliminator(worker);
  const auto finish_step = [&](std::string_view step) {
    log_step(worker, step, graph);
    const double done_fraction = 1 - static_cast<double>(graph.edge_count) / initial_edge_count;
    worker.context.counters.progress =
        std::max(worker.context.counters.progress.load(),
                 std::lerp(kProgressAfterCore, kProgressAfterResidual, done_fraction));
  };
  const auto can_gather = [&] {
    return graph.edge_count <=
           (limits.get_level() == 0 ? gather_limits.eager_edge_count : gather_limits.stalled_edge_count);
  };
  if (!can_gather()) {
    finish_core_component(worker, graph);
    finish_step("finish_core");
  }
  while (!can_gather()) {
    trim_graph(worker, graph, limits.get_sparse_round_limit() / 2);
    finish_step("trim");
    while (!can_gather() &&
           eliminator.try_eliminate_vertices(graph, limits.get_elimination_limits(graph.edge_count))) {
      finish_step("eliminate");
    }
    if (can_gather()) break;
    const bool is_split = try_split_by_colors(worker, graph, limits.get_sparse_round_limit());
    if (!is_split) limits.raise_level();
    finish_step(is_split ? "color" : "stall");
  }
  graph.rows[kForward] = {};
  if (graph.edge_count > 0) gather_components(worker, std::move(graph.rows[kBackward]));
  eliminator.restore_vertices();
}

}  // namespace

void find_representatives(SccWorker& worker, Adjacency in_edges, std::optional<uint64_t> gather_edge_limit) {
  const GatherLimits gather_limits = select_gather_limits(worker, gather_edge_limit);
  const uint64_t edge_count = worker.exchange.reduce_all(in_edges.neighbors.size(), Reduction::kSum);
  worker.exchange.select_routes(edge_count);
  if (edge_count <= gather_limits.eager_edge_count) return gather_components(worker, std::move(in_edges));
  ResidualGraph graph;
  const std::vector<bool> is_in_core = contract_core(worker, std::move(in_edges), graph);
  log_step(worker, "core", graph);
  worker.context.counters.progress = kProgressAfterCore;
  decompose_residual_graph(worker, std::move(graph), gather_limits);
  const Vertex core_representative = worker.representatives[worker.get_proxy_index()];
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (is_in_core[index]) worker.representatives[index] = core_representative;
  }
}

}  // namespace roundtrip
