#include "search/meeting_finder.h"

namespace roundtrip {
namespace {

// A small filter is sparser, because it stays in the first-level cache anyway.
constexpr size_t kSmallFilterBytes = size_t{16} << 10;
constexpr double kSmallFilterBitsPerVertex = 128;
constexpr double kFilterBitsPerVertex = 24;

// Calls `visit(source, index)` for ascending `indexes`, which count the layer's edges from `first_index`.
template <class Visitor>
void visit_sources(const FetchedLayer& layer, size_t first_index, std::span<const uint32_t> indexes,
                   Visitor visit) {
  size_t row_count = 0;
  size_t end_index = first_index;
  for (const uint32_t index : indexes) {
    while (index >= end_index) end_index += layer.rows[row_count++].size;
    visit(layer.vertices[row_count - 1], index);
  }
}

}  // namespace

void append_neighbors(VertexCodec codec, const FetchedLayer& layer, size_t neighbor_count_max,
                      Array<Vertex>& neighbors) {
  Vertex* target = neighbors.extend(neighbor_count_max);
  neighbors.resize(decode_rows(codec, layer.rows, target) - neighbors.data());
}

bool MeetingFinder::try_find_meetings(const std::array<FetchedSide, 2>& sides,
                                      std::array<uint64_t, 2> neighbor_counts, LayeredGraph& graph,
                                      std::array<Array<Match>, 2>& matches) {
  for (const Direction direction : kDirections) {
    Side& side = sides_[direction];
    side.neighbors.clear();
    side.layer_offsets[0] = 0;
    for (size_t depth = 0; const FetchedLayer& layer : sides[direction]) {
      append_neighbors(codec_, layer, neighbor_counts[direction] - side.neighbors.size(), side.neighbors);
      side.layer_offsets[++depth] = side.neighbors.size();
    }
  }
  const bool forward_is_smaller = neighbor_counts[kForward] < neighbor_counts[kBackward];
  Side& smaller = sides_[forward_is_smaller ? kForward : kBackward];
  Side& larger = sides_[forward_is_smaller ? kBackward : kForward];
  const auto narrow_side = [this](Side& side, const Side& other, unsigned seed) {
    targets_.resize(other.meeting_edges.size());
    std::ranges::transform(other.meeting_edges, targets_.begin(),
                           [&other](uint32_t index) { return other.neighbors[index]; });
    list_targets(side.neighbors, targets_, seed, side.meeting_edges);
    return !side.meeting_edges.empty();
  };
  list_targets(larger.neighbors, smaller.neighbors, 1, larger.meeting_edges);
  if (larger.meeting_edges.empty() || !narrow_side(smaller, larger, 2)) return false;
  if (larger.meeting_edges.size() > 4 * smaller.meeting_edges.size() && !narrow_side(larger, smaller, 0))
    return false;

  graph.clear();
  for (const Direction direction : kDirections) {
    list_unblocked_edges(sides[direction], sides_[direction]);
    build_side(sides[direction][0].vertices[0], sides[direction].size(), graph, matches[direction]);
  }
  return true;
}

// Lists the indexes of the neighbors that are among `targets`, and of a few others.
void MeetingFinder::list_targets(std::span<const Vertex> neighbors, std::span<const Vertex> targets,
                                 unsigned seed, Array<uint32_t>& indexes) {
  const size_t size_bytes =
      std::max(VertexFilter::get_size_bytes(targets.size(), kFilterBitsPerVertex),
               std::min(VertexFilter::get_size_bytes(targets.size() + 4, kSmallFilterBitsPerVertex),
                        kSmallFilterBytes));
  list_contained(build_filter(targets, {size_bytes}, seed, filter_words_), neighbors, indexes);
}

// Works inward from the outermost layer: an edge is kept if it ends in a meeting vertex, or in the source of
// a kept edge of the next layer.
void MeetingFinder::list_unblocked_edges(const FetchedSide& layers, const Side& side) {
  edges_.clear();
  targets_.clear();
  const uint32_t* meeting_end = side.meeting_edges.end();
  for (size_t depth = layers.size(); depth-- > 0;) {
    const size_t first_index = side.layer_offsets[depth];
    const std::span neighbors(side.neighbors.data() + first_index,
                              side.layer_offsets[depth + 1] - first_index);
    indexes_.clear();
    if (!targets_.empty()) list_targets(neighbors, targets_, depth % VertexFilter::kSeedCount, indexes_);
    targets_.clear();
    const auto add_edges = [&](size_t index_offset, std::span<const uint32_t> indexes) {
      visit_sources(layers[depth], index_offset, indexes, [&](Vertex source, size_t index) {
        edges_.push_back({source, neighbors[index - index_offset]});
        if (targets_.empty() || targets_.back() != source) targets_.push_back(source);
      });
      return edges_.size();
    };
    const uint32_t* meeting_begin = std::lower_bound(side.meeting_edges.begin(), meeting_end, first_index);
    EdgeOffsets& offsets = edge_offsets_[depth];
    offsets.first = edges_.size();
    offsets.first_inner = add_edges(first_index, {meeting_begin, std::exchange(meeting_end, meeting_begin)});
    offsets.end = add_edges(0, indexes_);
  }
}

// A source has no node if its only edge from the previous layer is a self-loop.
void MeetingFinder::build_side(Vertex start, size_t depth_count, LayeredGraph& graph, Array<Match>& matches) {
  matches.clear();
  layer_indexes_[0].reset(1);
  layer_indexes_[0].find_or_insert(start, graph.add_root(start));
  for (size_t depth = 0; depth < depth_count; ++depth) {
    const auto [first, first_inner, end] = edge_offsets_[depth];
    VertexIndex& next_layer = layer_indexes_[(depth + 1) % 2];
    next_layer.reset(end - first_inner);
    Vertex source = kNoVertex;
    uint32_t node = VertexIndex::kAbsent;
    for (size_t i = first; i < end; ++i) {
      const Edge edge = edges_[i];
      if (std::exchange(source, edge.source) != edge.source)
        node = layer_indexes_[depth % 2].find_index(source);
      if (node == VertexIndex::kAbsent) continue;
      if (i < first_inner) {
        matches.push_back(make_match(edge.target, node));
      } else if (edge.target > start) {
        graph.add_edge(node, graph.get_node(node), edge.target, next_layer);
      }
    }
  }
}

}  // namespace roundtrip
