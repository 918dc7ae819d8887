#include "scc/core.h"

#include <bitset>

#include "exchange/all_to_all.h"
#include "scc/transpose.h"
#include "scc/traversal.h"

namespace roundtrip {
namespace {

// Three random in-edges per vertex leave almost every vertex of a small-world component reachable.
constexpr uint32_t kSampledInEdgeCount = 3;
constexpr uint64_t kSparseRoundLimit = 40;
// Worker i supplies pivot i. Several pivots cover a component of loosely linked communities in few rounds.
constexpr uint32_t kPivotCountMax = 255;
constexpr uint8_t kNoPivot = kPivotCountMax;

using PivotSet = std::bitset<kPivotCountMax>;

// Labels each vertex with the first pivot to arrive, in each direction.
struct PivotLabels {
  std::array<Array<uint8_t>, 2> pivots;
  // Vertices that were reached backward but did not pass the label on.
  std::vector<bool> is_unexpanded;
  bool has_converged = false;

  uint32_t get_label(Direction direction, uint32_t index) const { return pivots[direction][index]; }
  bool receive_label(Direction direction, uint32_t index, uint32_t label) {
    if (pivots[direction][index] != kNoPivot) return false;
    pivots[direction][index] = static_cast<uint8_t>(label);
    return true;
  }
  bool is_reached(Direction direction, uint32_t index) const { return pivots[direction][index] != kNoPivot; }
};

Adjacency sample_out_edges(SccWorker& worker, const Adjacency& in_edges) {
  RowBuilder builder(worker);
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    std::span<const Vertex> sources = in_edges.get_row(index);
    std::array<Vertex, kSampledInEdgeCount> sample;
    if (sources.size() > sample.size()) {
      const size_t stride = sources.size() / sample.size();
      const size_t first = select_bucket(mix_bits(worker.get_vertex(index)), stride);
      for (size_t i = 0; i < sample.size(); ++i) sample[i] = sources[first + i * stride];
      sources = sample;
    }
    builder.send_edges(sources, worker.get_vertex(index));
  }
  return builder.finish();
}

// A traversal dies out early unless its start has many edges in both directions.
uint32_t select_pivot(const std::array<Adjacency, 2>& rows) {
  uint32_t pivot = 0;
  uint32_t best_degree = 0;
  for (uint32_t index = 0; index < rows[kForward].get_row_count(); ++index) {
    const uint32_t degree = std::min(rows[kForward].get_degree(index), rows[kBackward].get_degree(index));
    if (degree <= best_degree) continue;
    best_degree = degree;
    pivot = index;
  }
  return pivot;
}

// `pivot` is a local index or kNoVertex. Its label is the worker's index, or 0 if `label_bits` is 0.
PivotLabels traverse_from_pivot(SccWorker& worker, const std::array<Adjacency, 2>& rows, uint32_t pivot,
                                unsigned label_bits) {
  PivotLabels labels;
  Traversal traversal(worker, rows, label_bits);
  for (const Direction direction : kDirections) {
    labels.pivots[direction].assign(worker.row_count, kNoPivot);
    if (pivot == kNoVertex) continue;
    labels.receive_label(direction, pivot, label_bits > 0 ? worker.worker_index : 0);
    traversal.activate_vertex(direction, pivot);
  }
  labels.has_converged = traversal.try_converge(labels, kSparseRoundLimit);
  labels.is_unexpanded.resize(worker.row_count);
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    labels.is_unexpanded[index] = traversal.is_active(kBackward, index);
  }
  return labels;
}

// Element i holds pivots that pivot i reaches: a vertex with labels i and j lies on a path from i to j.
std::vector<PivotSet> find_pivot_links(SccWorker& worker, const PivotLabels& labels, uint32_t pivot_count) {
  std::vector<PivotSet> links(pivot_count);
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (!labels.is_reached(kForward, index) || !labels.is_reached(kBackward, index)) continue;
    links[labels.pivots[kForward][index]][labels.pivots[kBackward][index]] = true;
  }
  std::vector<Buffer> outgoing(worker.exchange.get_worker_count());
  for (uint32_t pivot = 0; pivot < pivot_count; ++pivot) append_value(outgoing[pivot], links[pivot]);
  PivotSet own_links;
  for (const Buffer& part : exchange_buffers(worker.exchange, std::move(outgoing))) {
    if (!part.empty()) own_links |= ByteReader(part).read_value<PivotSet>();
  }
  Buffer bytes;
  if (worker.worker_index < pivot_count) append_value(bytes, own_links);
  const std::vector<Buffer> gathered = worker.exchange.gather_all(bytes);
  for (uint32_t pivot = 0; pivot < pivot_count; ++pivot) {
    links[pivot] = ByteReader(gathered[pivot]).read_value<PivotSet>();
  }
  return links;
}

// Returns the largest set of pivots that all reach each other.
PivotSet select_connected_pivots(std::vector<PivotSet> links) {
  for (size_t middle = 0; middle < links.size(); ++middle) {
    for (PivotSet& reached : links) {
      if (reached[middle]) reached |= links[middle];
    }
  }
  PivotSet largest;
  for (size_t pivot = 0; pivot < links.size(); ++pivot) {
    PivotSet connected;
    for (size_t other = 0; other < links.size(); ++other) {
      connected[other] = links[pivot][other] && links[other][pivot];
    }
    if (connected.count() > largest.count()) largest = connected;
  }
  return largest;
}

// All pivots that label a vertex in the result are in one component.
PivotLabels label_from_connected_pivots(SccWorker& worker, const std::array<Adjacency, 2>& rows) {
  const uint32_t pivot_count = std::min(worker.exchange.get_worker_count(), kPivotCountMax);
  const uint32_t pivot = worker.worker_index < pivot_count ? select_pivot(rows) : kNoVertex;
  PivotLabels labels = traverse_from_pivot(worker, rows, pivot, std::bit_width(pivot_count - 1));
  const PivotSet connected = select_connected_pivots(find_pivot_links(worker, labels, pivot_count));
  if (connected.count() == pivot_count) return labels;
  labels = {};
  const bool is_connected = pivot != kNoVertex && connected[worker.worker_index];
  return traverse_from_pivot(worker, rows, is_connected ? pivot : kNoVertex, 0);
}

Vertex find_next_proxy(SccWorker& worker) {
  Buffer proxy;
  append_value(proxy, worker.get_vertex(worker.get_proxy_index()));
  const std::vector<Buffer> proxies = worker.exchange.gather_all(proxy);
  return ByteReader(proxies[(worker.worker_index + 1) % proxies.size()]).read_value<Vertex>();
}

}  // namespace

std::vector<bool> contract_core(SccWorker& worker, Adjacency in_edges, ResidualGraph& graph) {
  std::array<Adjacency, 2> rows{sample_out_edges(worker, in_edges), std::move(in_edges)};
  const PivotLabels labels = label_from_connected_pivots(worker, rows);
  rows[kForward] = {};

  // Every source of an edge into the core is reached backward, because the core has only expanded vertices.
  std::vector<bool> is_in_core(worker.row_count);
  const uint32_t proxy_index = worker.get_proxy_index();
  for (uint32_t index = 0; index < proxy_index; ++index) {
    is_in_core[index] = labels.is_reached(kForward, index) && labels.is_reached(kBackward, index) &&
                        !labels.is_unexpanded[index];
  }

  const Vertex next_proxy = find_next_proxy(worker);
  RowBuilder builder(worker,
                     [&](uint32_t index, EdgeGroup) { return is_in_core[index] ? proxy_index : index; });
  const Vertex proxy = worker.get_vertex(proxy_index);
  for (uint32_t index = 0; index < proxy_index; ++index) {
    if (is_in_core[index]) continue;
    const Vertex vertex = worker.get_vertex(index);
    builder.send_edges(rows[kBackward].get_row(index), vertex);
    if (labels.is_reached(kBackward, index)) builder.send_edges({&vertex, 1}, proxy);
  }
  builder.send_edges({&proxy, 1}, next_proxy);
  rows = {};
  graph = make_residual_graph(worker, builder.finish());
  return is_in_core;
}

void finish_core_component(SccWorker& worker, ResidualGraph& graph) {
  const PivotLabels labels = traverse_from_pivot(worker, graph.rows, worker.get_proxy_index(), 0);
  if (!labels.has_converged) return;
  Array<EdgeGroup> groups(worker.row_count);
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    const bool is_descendant = labels.is_reached(kForward, index);
    const bool is_ancestor = labels.is_reached(kBackward, index);
    groups[index] =
        is_descendant && is_ancestor ? kRemovedGroup : kDefaultGroup + is_descendant + 2 * is_ancestor;
  }
  if (!is_worth_rebuilding(worker, graph, groups)) return;
  const auto representative = static_cast<Vertex>(
      worker.exchange.reduce_all(worker.get_vertex(worker.get_proxy_index()), Reduction::kMin));
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (groups[index] == kRemovedGroup) worker.representatives[index] = representative;
  }
  rebuild_graph(worker, graph, groups);
}

}  // namespace roundtrip
