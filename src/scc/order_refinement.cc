#include "scc/order_refinement.h"

#include "graph/packed_key.h"
#include "scc/contraction.h"
#include "scc/fetch.h"
#include "scc/range_traversals.h"
#include "scc/row_sort.h"

namespace roundtrip {
namespace {

// See RoundCredit.
constexpr uint64_t kSparseSearchRoundLimit = 64;
constexpr uint64_t kSparseTrimRoundLimit = 8;
constexpr uint64_t kRangeWeightMin = 64;
// A row cannot be divided, so contraction builds none with more than this part of a range.
constexpr uint64_t kRowsPerRangeMin = 8;
// No vertex has distance 0, so such labels have no root.
constexpr uint32_t kUnknownDistance = 1;

}  // namespace

OrderRefinement::OrderRefinement(SccWorker& worker, Adjacency in_edges, uint64_t range_weight_min)
    : worker_(worker),
      graph_(make_ordered_graph(worker, std::move(in_edges))),
      range_weight_min_(std::max(range_weight_min, kRangeWeightMin)) {
  measure_weight();
}

void OrderRefinement::measure_weight() {
  uint64_t weight = 0;
  for (uint32_t index = 0; index < graph_.get_row_count(); ++index) weight += graph_.get_row_weight(index);
  weight_ = worker_.exchange.reduce_all(weight, Reduction::kSum);
}

uint32_t OrderRefinement::get_range_count() const {
  return static_cast<uint32_t>(
      std::min<uint64_t>(weight_ / range_weight_min_ + 1, worker_.exchange.get_worker_count()));
}

uint64_t OrderRefinement::get_degree_max() const {
  return std::max(weight_ / get_range_count(), range_weight_min_) / kRowsPerRangeMin;
}

void OrderRefinement::run_iteration() {
  if (get_range_count() == 1)
    return apply_labels(Array<OrderLabel>(graph_.get_row_count(), {0, kUnknownDistance}));
  apply_labels(iteration_count_ == 0 ? label_by_random_forest(worker_, graph_)
                                     : label_by_highest_ancestor(worker_, graph_));
}

void OrderRefinement::restore_order(Array<uint32_t> positions) {
  {
    const LocalComponents components = find_local_components(graph_.in_edges, graph_.ranges.get_vertex(0));
    Array<Vertex> roots;
    for (const Vertex identity : graph_.identities)
      roots.push_back(worker_.representatives[worker_.locate_vertex(identity).index]);
    translate_vertices(worker_, worker_, list_row_vertices(worker_, graph_), roots);
    contract_components(worker_, graph_, components, std::move(roots),
                        std::vector<bool>(components.members.get_row_count()), get_degree_max());
  }
  measure_weight();
  Array<OrderLabel> labels;
  for (const Vertex identity : graph_.identities) {
    labels.push_back({positions[worker_.locate_vertex(identity).index], kUnknownDistance});
  }
  positions = {};
  apply_labels(std::move(labels));
}

void OrderRefinement::apply_labels(Array<OrderLabel> labels) {
  const uint32_t range_count = get_range_count();
  labels = sort_rows(worker_, graph_, std::move(labels), weight_, range_count);
  remove_cut_edges(worker_, graph_);
  Array<Vertex> roots =
      search_from_roots(worker_, graph_, labels, kSparseSearchRoundLimit + range_count + iteration_count_++);
  labels = {};
  const LocalComponents components = find_local_components(graph_.in_edges, graph_.ranges.get_vertex(0));
  const std::vector<bool> is_finished = trim_sinks(worker_, graph_, components, kSparseTrimRoundLimit);
  contract_components(worker_, graph_, components, std::move(roots), is_finished, get_degree_max());
  remove_cut_edges(worker_, graph_);
  measure_weight();
}

Array<uint32_t> OrderRefinement::find_positions() {
  compress_paths(worker_, worker_, worker_.representatives);
  Array<uint32_t> row_positions(worker_.row_count, kNoVertex);
  Round round(worker_.exchange, {handle_records<uint64_t>([&](uint64_t key) {
                row_positions[get_high_half(key)] = get_low_half(key);
              })});
  for (uint32_t index = 0; index < graph_.get_row_count(); ++index) {
    if (graph_.in_edges.get_degree(index) == 0) continue;
    const VertexLocation location = worker_.locate_vertex(graph_.identities[index]);
    round.send(location.worker_index, pack_key(location.index, graph_.ranges.get_vertex(index)));
  }
  round.finish();
  Array<uint32_t> positions{std::span<const Vertex>(worker_.representatives)};
  translate_vertices(worker_, worker_, row_positions, positions);
  return positions;
}

}  // namespace roundtrip
