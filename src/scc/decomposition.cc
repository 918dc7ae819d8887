// The order of the steps. Each step is exact by itself, so the limits here affect only the running time.
#include "scc/decomposition.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "exchange/all_to_all.h"
#include "scc/fetch.h"
#include "scc/gather.h"
#include "scc/order_refinement.h"

namespace roundtrip {
namespace {

// A sequential pass over this many edges takes about as long as the rounds of a few distributed steps.
constexpr uint64_t kGatherEdgeCount = uint64_t{1} << 19;
// The steps from gathering on take about this long. With a longer interval, no checkpoint precedes them.
constexpr double kFinalStepsSeconds = 1;
// Order refinement takes about 100 rounds, whose latency grows with the worker count. The edges that the core
// leaves are therefore gathered up to this many per worker, if that is more.
constexpr uint64_t kResidualGatherEdgesPerWorker = uint64_t{1} << 14;
constexpr double kProgressAfterCore = 0.5;
constexpr double kProgressAfterResidual = 0.8;

struct WorkerSizes {
  uint64_t edge_count;
  uint64_t gather_edge_capacity;
};

void refine_order(SccWorker& worker, Checkpointer& checkpointer, SccLabels& labels, Adjacency in_edges,
                  uint64_t range_weight_min) {
  OrderRefinement refinement(worker, std::move(in_edges), range_weight_min);
  const auto initial_weight = static_cast<double>(refinement.get_weight());
  if (!labels.positions.empty()) refinement.restore_order(std::exchange(labels.positions, {}));
  while (refinement.get_weight() > 0) {
    refinement.run_iteration();
    if (worker.worker_index == 0) spdlog::debug("scc_iteration residual_weight={}", refinement.get_weight());
    worker.context.counters.progress =
        std::lerp(kProgressAfterResidual, kProgressAfterCore,
                  static_cast<double>(refinement.get_weight()) / initial_weight);
    if (!checkpointer.is_due()) continue;
    labels.positions = refinement.find_positions();
    checkpointer.save_labels(labels);
    labels.positions = {};
  }
  compress_paths(worker, worker, worker.representatives);
}

}  // namespace

void find_representatives(SccWorker& worker, const SccRequest& request, Checkpointer& checkpointer,
                          Adjacency in_edges) {
  uint64_t residual_edge_limit =
      request.has_gather_edge_limit()
          ? request.gather_edge_limit()
          : std::max(kGatherEdgeCount, kResidualGatherEdgesPerWorker * worker.exchange.get_worker_count());
  uint64_t edge_count = 0;
  for (const WorkerSizes& sizes : gather_values(
           worker.exchange, WorkerSizes{in_edges.neighbors.size(), worker.memory.gather_edge_capacity})) {
    edge_count += sizes.edge_count;
    residual_edge_limit = std::min(residual_edge_limit, sizes.gather_edge_capacity);
  }
  const uint64_t gather_edge_limit =
      request.has_gather_edge_limit() ? residual_edge_limit : std::min(residual_edge_limit, kGatherEdgeCount);
  worker.exchange.select_routes(edge_count);
  worker.finish_step("barrier");
  if (edge_count <= gather_edge_limit) return gather_components(worker, std::move(in_edges));

  SccLabels labels = checkpointer.restore_labels();
  const bool is_core_new = labels.core_relations.empty();
  if (is_core_new) {
    labels.core_relations = find_core(worker, in_edges);
  } else if (!labels.positions.empty()) {
    in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
      return labels.positions[index] == kNoVertex ? 0 : row.size();
    });
  }
  worker.context.counters.progress = kProgressAfterCore;
  contract_core(worker, labels.core_relations, in_edges);
  const uint64_t residual_edge_count = worker.exchange.reduce_all(in_edges.neighbors.size(), Reduction::kSum);
  worker.finish_step("contract");
  if (worker.worker_index == 0) spdlog::info("scc_core residual_edges={}", residual_edge_count);
  const bool gathers_residual = labels.positions.empty() && residual_edge_count <= residual_edge_limit;
  const bool is_end_near = gathers_residual && request.checkpoint_interval_seconds() >= kFinalStepsSeconds;
  if (is_core_new && !is_end_near && checkpointer.is_due()) checkpointer.save_labels(labels);
  if (gathers_residual) {
    gather_components(worker, std::move(in_edges));
  } else {
    refine_order(worker, checkpointer, labels, std::move(in_edges), gather_edge_limit);
  }
  worker.finish_step("residual");
  const Vertex core_representative = worker.representatives[worker.get_proxy_index()];
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (labels.core_relations[index] == CoreRelation::kMember)
      worker.representatives[index] = core_representative;
  }
}

}  // namespace roundtrip
