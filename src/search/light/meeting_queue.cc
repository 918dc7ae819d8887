#include "search/light/meeting_queue.h"

namespace roundtrip {
namespace {

// The key and the index in a request and in its query, and the answer, of at most every second edge.
constexpr size_t kRequestBytesPerEdge = 8;

}  // namespace

void MeetingQueue::add_search(Search search) {
  search.first_group = static_cast<uint32_t>(group_offsets_.size() - 1);
  searches_.push_back(search);
  has_unknown_targets_ |= search.has_fingerprints[kForward] || search.has_fingerprints[kBackward];
}

void MeetingQueue::clear() {
  searches_.clear();
  edges_.clear();
  group_offsets_.assign(1, 0);
  has_unknown_targets_ = false;
}

size_t MeetingQueue::get_memory_bytes() const {
  return searches_.size_bytes() + group_offsets_.size_bytes() +
         edges_.size() * (sizeof(Edge) + kRequestBytesPerEdge);
}

std::span<MeetingQueue::Edge> MeetingQueue::get_group(const Search& search, Direction direction,
                                                      unsigned depth, bool is_inner) {
  const size_t layer_end = search.depths[kForward] + (direction == kBackward ? search.depths[kBackward] : 0);
  const uint32_t* offsets =
      &group_offsets_[search.first_group + 2 * (layer_end - 1 - depth) + (is_inner ? 1 : 0)];
  return {edges_.data() + offsets[0], edges_.data() + offsets[1]};
}

template <class Visitor>
void MeetingQueue::visit_unknown_targets(Visitor visit) {
  for (const Search& search : searches_) {
    for (const Direction direction : kDirections) {
      if (!search.has_fingerprints[direction]) continue;
      for (Edge& edge : get_group(search, direction, search.depths[direction] - 1, false))
        visit(edge, direction);
    }
  }
}

void MeetingQueue::request_targets(GraphReader& reader) {
  visit_unknown_targets(
      [&](Edge edge, Direction direction) { reader.request_target(edge.source, direction, edge.target); });
}

void MeetingQueue::read_targets(GraphReader& reader) {
  visit_unknown_targets([&](Edge& edge, Direction) { edge.target = reader.read_target(edge.source); });
  has_unknown_targets_ = false;
}

void MeetingQueue::build_graph(const Search& search, LayeredGraph& graph,
                               std::array<Array<Match>, 2>& matches) {
  graph.clear();
  for (const Direction direction : kDirections) build_side(search, direction, graph, matches[direction]);
}

void MeetingQueue::build_side(const Search& search, Direction direction, LayeredGraph& graph,
                              Array<Match>& matches) {
  matches.clear();
  layer_indexes_[0].reset(1);
  layer_indexes_[0].find_or_insert(search.start, graph.add_root(search.start));
  for (unsigned depth = 0; depth < search.depths[direction]; ++depth) {
    // A source has no node if its only edge from the previous layer is a self-loop.
    const auto visit_edges = [&layer = layer_indexes_[depth % 2]](std::span<const Edge> edges, auto visit) {
      Vertex source = kNoVertex;
      uint32_t node = VertexIndex::kAbsent;
      for (const Edge edge : edges) {
        if (std::exchange(source, edge.source) != edge.source) node = layer.find_index(source);
        if (node != VertexIndex::kAbsent) visit(node, edge.target);
      }
    };
    visit_edges(get_group(search, direction, depth, false),
                [&](uint32_t node, Vertex target) { matches.push_back(make_match(target, node)); });
    const std::span inner_edges = get_group(search, direction, depth, true);
    VertexIndex& next_layer = layer_indexes_[(depth + 1) % 2];
    next_layer.reset(inner_edges.size());
    visit_edges(inner_edges, [&](uint32_t node, Vertex target) {
      if (target > search.start) graph.add_edge(node, target, next_layer);
    });
  }
}

}  // namespace roundtrip
