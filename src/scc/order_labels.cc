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

uint64_t get_priority(Vertex vertex) { return mix_bits(vertex); }

// Extends the links of the vertices for which `is_finished(vertex, link)` is false, until it is true.
template <class Predicate>
void extend_links(SccWorker& worker, const VertexRanges& ranges, Array<Link>& links, Predicate is_finished) {
  const auto is_final = [&](uint32_t index) {
    return links[index].parent == kNoVertex || is_finished(ranges.get_vertex(index), links[index]);
  };
  Array<uint32_t> indexes;
  for (uint32_t index = 0; index < links.size(); ++index) {
    if (!is_final(index)) indexes.push_back(index);
  }
  jump_pointers(
      worker, ranges, links, std::move(indexes), [&](uint32_t index) { return links[index].parent; },
      [&](uint32_t index, const Link& parent_link) {
        Link& link = links[index] = concatenate_links(parent_link, links[index]);
        // A link around a whole cycle makes its vertex a root.
        if (const Vertex vertex = ranges.get_vertex(index); link.parent == vertex) {
          link = {kNoVertex, 0, link.label.rank == 0 ? OrderLabel{vertex + 1, 0} : link.label};
        }
        return is_final(index);
      });
}

// Extends each link to the root of the forest. The first pass stops at an ancestor of higher priority, so
// only the highest vertex of a cycle goes around it. The few high vertices then finish first, and the others
// take about two jumps.
Array<OrderLabel> follow_links(SccWorker& worker, const VertexRanges& ranges, Array<Link> links) {
  constexpr uint64_t kHighPriorityMin = UINT64_MAX / 8 * 7;
  extend_links(worker, ranges, links, [](Vertex vertex, const Link& link) {
    return get_priority(link.parent) > get_priority(vertex);
  });
  extend_links(worker, ranges, links,
               [](Vertex vertex, const Link&) { return get_priority(vertex) < kHighPriorityMin; });
  extend_links(worker, ranges, links, [](Vertex, const Link&) { return false; });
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
