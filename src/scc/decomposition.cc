// The order of the steps. Each step is exact by itself, so the limits here affect only the running time.
#include "scc/decomposition.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "scc/fetch.h"
#include "scc/gather.h"
#include "scc/order_refinement.h"

namespace roundtrip {
namespace {

// A sequential pass over this many edges takes about as long as the rounds of a few distributed steps.
constexpr uint64_t kGatherEdgeCount = uint64_t{1} << 19;
constexpr double kProgressAfterCore = 0.5;
constexpr double kProgressAfterResidual = 0.8;

uint64_t count_edges(SccWorker& worker, const Adjacency& in_edges) {
  return worker.exchange.reduce_all(in_edges.neighbors.size(), Reduction::kSum);
}

void refine_order(SccWorker& worker, Checkpointer& checkpointer, SccLabels& labels, Adjacency in_edges,
                  uint64_t range_weight_min) {
  check_weight_capacity(worker.memory, in_edges.neighbors.size() + kEdgesPerRowWeight * worker.row_count,
                        worker.context.memory_bytes);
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
  const uint64_t gather_edge_limit =
      std::min(worker.exchange.reduce_all(worker.memory.gather_edge_capacity, Reduction::kMin),
               request.has_gather_edge_limit() ? request.gather_edge_limit() : kGatherEdgeCount);
  const uint64_t edge_count = count_edges(worker, in_edges);
  worker.exchange.select_routes(edge_count);
  if (edge_count <= gather_edge_limit) return gather_components(worker, std::move(in_edges));

  SccLabels labels = checkpointer.restore_labels();
  if (labels.core_relations.empty()) {
    labels.core_relations = find_core(worker, in_edges);
    if (checkpointer.is_due()) checkpointer.save_labels(labels);
  } else if (!labels.positions.empty()) {
    in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
      return labels.positions[index] == kNoVertex ? 0 : row.size();
    });
  }
  worker.context.counters.progress = kProgressAfterCore;
  contract_core(worker, labels.core_relations, in_edges);
  const uint64_t residual_edge_count = count_edges(worker, in_edges);
  if (worker.worker_index == 0) spdlog::debug("scc_core residual_edges={}", residual_edge_count);
  if (labels.positions.empty() && residual_edge_count <= gather_edge_limit) {
    gather_components(worker, std::move(in_edges));
  } else {
    refine_order(worker, checkpointer, labels, std::move(in_edges), gather_edge_limit);
  }
  const Vertex core_representative = worker.representatives[worker.get_proxy_index()];
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (labels.core_relations[index] == CoreRelation::kMember)
      worker.representatives[index] = core_representative;
  }
}

}  // namespace roundtrip
