#include "scc/range_traversals.h"

#include "scc/round_credit.h"

namespace roundtrip {
namespace {

// `expand(round, item)` returns the number of edges that it followed. It and `handler` may add to `frontier`.
template <class Expand>
void propagate_frontier(SccWorker& worker, Array<uint32_t>& frontier, uint64_t sparse_round_limit,
                        const BatchHandler& handler, Expand expand) {
  for (RoundCredit credit(worker.exchange.get_worker_count(), sparse_round_limit); credit.allows_round();) {
    worker.context.throw_if_cancelled();
    Round round(worker.exchange, {handler});
    uint64_t edge_count = 0;
    // NOLINTNEXTLINE(modernize-loop-convert): the frontier grows
    for (size_t i = 0; i < frontier.size(); ++i) edge_count += expand(round, frontier[i]);
    frontier.clear();
    edge_count = round.finish(edge_count);
    if (edge_count == 0) return;
    credit.record_round(edge_count);
  }
}

struct RootMessage {
  uint32_t index;
  uint32_t rank;
  Vertex root;
};

}  // namespace

Array<Vertex> search_from_roots(SccWorker& worker, const OrderedGraph& graph, const Array<OrderLabel>& labels,
                                uint64_t sparse_round_limit) {
  Array<Vertex> roots(labels.size(), kNoVertex);
  Array<uint32_t> frontier;
  const auto mark_vertex = [&](const RootMessage& message) {
    if (labels[message.index].rank != message.rank || roots[message.index] != kNoVertex) return;
    roots[message.index] = message.root;
    frontier.push_back(message.index);
  };
  // A root is the first of its rank in the order. Only the last rank of a range continues in other ranges;
  // Tarjan's algorithm finds the cycles within the other ranks.
  uint32_t last_rank = 0;
  for (const OrderLabel& label : labels) last_rank = std::max(last_rank, label.rank);
  if (const OrderLabel* root = std::ranges::find(labels, OrderLabel{last_rank, 0}); root != labels.end()) {
    const auto index = static_cast<uint32_t>(root - labels.begin());
    mark_vertex({index, last_rank, graph.ranges.get_vertex(index)});
  }
  propagate_frontier(worker, frontier, sparse_round_limit, handle_records<RootMessage>(mark_vertex),
                     [&](Round& round, uint32_t index) {
                       for (const Vertex source : graph.in_edges.get_row(index)) {
                         const VertexLocation location = graph.ranges.locate_vertex(source);
                         const RootMessage message{location.index, labels[index].rank, roots[index]};
                         if (location.worker_index == worker.worker_index) {
                           mark_vertex(message);
                         } else {
                           round.send(location.worker_index, message);
                         }
                       }
                       return graph.in_edges.get_degree(index);
                     });
  return roots;
}

std::vector<bool> trim_sinks(SccWorker& worker, const OrderedGraph& graph, const LocalComponents& components,
                             uint64_t sparse_round_limit) {
  // Passes the source of each edge into `component` to `visit`, on the source's worker.
  const auto visit_sources = [&](Round& round, uint32_t component, const auto& visit) {
    uint64_t edge_count = 0;
    for (const uint32_t member : components.members.get_row(component)) {
      edge_count += graph.in_edges.get_degree(member);
      for (const Vertex source : graph.in_edges.get_row(member)) {
        if (!graph.ranges.is_local(source)) {
          const VertexLocation location = graph.ranges.locate_vertex(source);
          round.send(location.worker_index, location.index);
        } else if (components.component_indexes[graph.ranges.get_index(source)] != component) {
          visit(graph.ranges.get_index(source));
        }
      }
    }
    return edge_count;
  };
  Array<uint64_t> out_degrees(components.members.get_row_count(), 0);
  const auto add_edge = [&](uint32_t index) { ++out_degrees[components.component_indexes[index]]; };
  Round count_round(worker.exchange, {handle_records<uint32_t>(add_edge)});
  for (uint32_t component = 0; component < out_degrees.size(); ++component) {
    visit_sources(count_round, component, add_edge);
  }
  count_round.finish();

  Array<uint32_t> frontier;
  for (uint32_t component = 0; component < out_degrees.size(); ++component) {
    if (out_degrees[component] == 0) frontier.push_back(component);
  }
  const auto remove_edge = [&](uint32_t index) {
    const uint32_t component = components.component_indexes[index];
    if (--out_degrees[component] == 0) frontier.push_back(component);
  };
  std::vector<bool> is_removed(out_degrees.size());
  propagate_frontier(worker, frontier, sparse_round_limit, handle_records<uint32_t>(remove_edge),
                     [&](Round& round, uint32_t component) {
                       is_removed[component] = true;
                       return visit_sources(round, component, remove_edge);
                     });
  return is_removed;
}

}  // namespace roundtrip
