#include "scc/order_labels.h"

#include "base/hash.h"
#include "scc/fetch.h"

namespace roundtrip {
namespace {

// A path of `length` edges from `parent` to a vertex, or from a vertex without a parent. `label` refers to
// the highest rank on it; rank 0 is no vertex.
struct Link {
  Vertex parent = kNoVertex;
  uint32_t length = 0;
  OrderLabel label;
};

Link concatenate_links(const Link& first, const Link& second) {
  const auto add_length = [&](uint64_t length) {
    return static_cast<uint32_t>(std::min<uint64_t>(length + second.length, UINT32_MAX));
  };
  return {first.parent, add_length(first.length),
          first.label.rank > second.label.rank
              ? OrderLabel{first.label.rank, add_length(first.label.distance)}
              : second.label};
}

// Extends each link to the root of the forest. The first pass stops at an ancestor of higher pseudorandom
// priority, which reduces each cycle of parents to a self-loop.
Array<OrderLabel> follow_links(SccWorker& worker, const VertexRanges& ranges, Array<Link> links) {
  for (const bool is_first_pass : {true, false}) {
    const auto try_finish_link = [&](uint32_t index) {
      const Vertex vertex = ranges.get_vertex(index);
      Link& link = links[index];
      if (link.parent == vertex && link.label.rank == 0) link.label = {vertex + 1, 0};
      return link.parent == vertex || link.parent == kNoVertex ||
             (is_first_pass && mix_bits(link.parent) > mix_bits(vertex));
    };
    Array<uint32_t> indexes;
    for (uint32_t index = 0; index < links.size(); ++index) {
      if (!try_finish_link(index)) indexes.push_back(index);
    }
    jump_pointers(
        worker, ranges, links, std::move(indexes), [&](uint32_t index) { return links[index].parent; },
        [&](uint32_t index, const Link& parent_link) {
          const bool has_reached_root = links[index].parent == parent_link.parent;
          links[index] = concatenate_links(parent_link, links[index]);
          return try_finish_link(index) || has_reached_root;
        });
  }
  Array<OrderLabel> labels(links.size());
  std::ranges::transform(links, labels.begin(), &Link::label);
  return labels;
}

}  // namespace

Array<OrderLabel> label_by_highest_ancestor(SccWorker& worker, const OrderedGraph& graph) {
  // A link goes as far back as its path is local and ascending.
  Array<Link> links(graph.get_row_count());
  for (uint32_t index = 0; index < links.size(); ++index) {
    Link best;
    for (const Vertex source : graph.in_edges.get_row(index)) {
      const uint32_t source_index = graph.ranges.get_index(source);
      const Link link = source_index < index ? links[source_index] : Link{source, 0, {source + 1, 0}};
      if (link.label > best.label) best = link;
    }
    links[index] = concatenate_links(best, {kNoVertex, 1, {graph.ranges.get_vertex(index) + 1, 0}});
  }
  return follow_links(worker, graph.ranges, std::move(links));
}

Array<OrderLabel> label_by_random_forest(SccWorker& worker, const OrderedGraph& graph) {
  Array<Link> links(graph.get_row_count());
  for (uint32_t index = 0; index < links.size(); ++index) {
    const std::span<const Vertex> row = graph.in_edges.get_row(index);
    const Vertex vertex = graph.ranges.get_vertex(index);
    links[index] = row.empty() ? Link{kNoVertex, 0, {vertex + 1, 0}}
                               : Link{row[select_bucket(mix_bits(~uint64_t{vertex}), row.size())], 1, {}};
  }
  return follow_links(worker, graph.ranges, std::move(links));
}

}  // namespace roundtrip
