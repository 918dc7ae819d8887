#include "search/heavy/slice_side.h"

#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr size_t kPrefetchDistance = 24;
// An edge into a layer adds a node, or a link and at most half of a node and of its first link.
constexpr size_t kGraphBytesPerEdge = sizeof(LayeredGraph::Node);
// Every edge into the outermost layer is tested in every round, so false positives must be rare.
constexpr double kFilterBitsPerSource = 20;
constexpr size_t kFilterBytesMin = 4096;

}  // namespace

// Calls `visit(parent_index, row)` with the edges out of the last inner layer that the slice admits.
template <class Visitor>
bool SliceSide::visit_next_rows(Visitor visit) {
  const Layer layer = layers_.back();
  return stream_.visit_rows(
      layer.end_node - layer.first_node,
      [&](size_t index) { return graph_.get_node(layer.first_node + index).vertex; }, direction_,
      slice_.start + 1, slice_.classes[slice_.get_position(direction_, layers_.size())],
      [&](size_t index, Row row) { return visit(static_cast<uint32_t>(layer.first_node + index), row); });
}

// Adds a node for the leading keys that share one vertex, and removes them.
inline uint32_t SliceSide::add_node(std::span<const VertexKey>& parents_by_vertex) {
  const auto take_parent = [&] {
    if (parents_by_vertex.size() > kPrefetchDistance)
      __builtin_prefetch(&graph_.get_node(get_key_value(parents_by_vertex[kPrefetchDistance])));
    return get_key_value(std::exchange(parents_by_vertex, parents_by_vertex.subspan(1))[0]);
  };
  const Vertex vertex = get_key_vertex(parents_by_vertex[0]);
  const uint32_t node = graph_.add_child(take_parent(), vertex);
  while (!parents_by_vertex.empty() && get_key_vertex(parents_by_vertex[0]) == vertex)
    graph_.merge_edge(node, take_parent());
  return node;
}

bool SliceSide::try_build_inner_layers(size_t graph_bytes_max) {
  const VertexCodec codec = stream_.get_codec();
  const uint32_t root = graph_.add_root(slice_.start);
  layers_ = {{root, root + 1, 0, kNoVertices}};
  Array<VertexKey>& keys = scratch_.parents_by_vertex;
  while (layers_.size() + 1 < slice_.get_depth(direction_)) {
    const auto first_node = static_cast<uint32_t>(graph_.get_node_count());
    VertexClass vertices = kNoVertices;
    keys.clear();
    const bool fits = visit_next_rows([&](uint32_t parent, Row row) {
      const Vertex parent_vertex = graph_.get_node(parent).vertex;
      for (uint32_t i = 0; i < row.size; ++i) {
        const Vertex vertex = codec.load_vertex(row.neighbors, i);
        if (vertex == parent_vertex) continue;
        vertices.add_vertex(vertex);
        keys.push_back(make_vertex_key(vertex, parent));
      }
      return graph_.get_memory_bytes() + keys.size() * kGraphBytesPerEdge <= graph_bytes_max;
    });
    if (fits) {
      sort_keys(keys);
      for (std::span<const VertexKey> rest = keys; !rest.empty();) add_node(rest);
    }
    layers_.push_back({first_node, static_cast<uint32_t>(graph_.get_node_count()), keys.size(), vertices});
    if (!fits) return false;
  }
  keys = {};
  return true;
}

// `visit` may move from the block.
bool SliceSide::fetch_outer_edges(const std::function<bool(EdgeBlock&)>& visit) {
  const VertexCodec codec = stream_.get_codec();
  EdgeBlock block(codec);
  const bool is_complete = visit_next_rows([&](uint32_t parent, Row row) {
    while (row.size > 0) {
      const auto size = static_cast<uint32_t>(
          std::min<size_t>(row.size, EdgeBlock::kEdgeCountMax - block.get_edge_count()));
      block.add_row(parent, {row.neighbors, size});
      row = {row.neighbors + size_t{size} * codec.get_width(), row.size - size};
      if (block.get_edge_count() < EdgeBlock::kEdgeCountMax) break;
      if (!visit(block)) return false;
      block = EdgeBlock(codec);
      ComputePool::run_pending_jobs();
    }
    return true;
  });
  return is_complete && (block.get_edge_count() == 0 || visit(block));
}

bool SliceSide::visit_sources(size_t edge_bytes_max,
                              const std::function<bool(std::span<const Vertex>)>& visit) {
  Array<Vertex>& vertices = scratch_.vertices;
  for (unsigned depth = 0; depth < layers_.size(); ++depth) {
    if (!slice_.admits_length(direction_, depth + 1)) continue;
    for (uint32_t node = layers_[depth].first_node; node < layers_[depth].end_node;) {
      for (vertices.clear(); node < layers_[depth].end_node && vertices.size() < EdgeBlock::kEdgeCountMax;
           ++node)
        vertices.push_back(graph_.get_node(node).vertex);
      if (!visit(vertices)) return false;
    }
  }
  // The root's children need no edges to find their parent.
  are_edges_retained_ = layers_.size() > 1;
  return !has_outermost_layer() || fetch_outer_edges([&](EdgeBlock& block) {
    block.decode_vertices(vertices);
    if (layers_.size() > 1) outer_edge_count_ += block.get_edge_count();
    if (are_edges_retained_ && retained_bytes_ + block.get_memory_bytes() > edge_bytes_max) {
      are_edges_retained_ = false;
      retained_edges_.clear();
      retained_bytes_ = 0;
    }
    if (are_edges_retained_) {
      retained_bytes_ += block.get_memory_bytes();
      retained_edges_.emplace_back(std::move(block)).shrink_to_fit();
    }
    return visit(vertices);
  });
}

size_t SliceSide::resolve_edges(std::span<const VertexKey> last_edges, size_t bytes_max,
                                Array<Match>& matches) {
  constexpr size_t kParentBytes = sizeof(VertexKey) + kGraphBytesPerEdge;
  const auto get_edge_bytes = [&] { return 2 * last_edges.size_bytes() + matches.size_bytes(); };
  matches.clear();
  if (get_edge_bytes() > bytes_max) return get_edge_bytes();
  Array<VertexKey>& keys = scratch_.meetings_by_source;
  keys.resize(last_edges.size());
  std::ranges::transform(last_edges, keys.begin(), [](VertexKey edge) {
    return make_vertex_key(get_key_value(edge), get_key_vertex(edge));
  });
  sort_keys(keys);
  ComputePool::run_pending_jobs();
  for (unsigned depth = 0; depth < layers_.size(); ++depth) {
    if (slice_.admits_length(direction_, depth + 1)) match_inner_layer(layers_[depth], matches);
    if (get_edge_bytes() > bytes_max) return get_edge_bytes();
  }
  if (!has_outermost_layer()) return get_edge_bytes();
  const size_t edge_bytes = get_edge_bytes();
  if (try_find_parents((bytes_max - edge_bytes) / kParentBytes)) match_outermost_layer(matches);
  return edge_bytes + scratch_.parents_by_vertex.size() * kParentBytes;
}

// The nodes of an inner layer are in the order of their vertices.
void SliceSide::match_inner_layer(const Layer& layer, Array<Match>& matches) const {
  const VertexKey* edge = scratch_.meetings_by_source.begin();
  const VertexKey* const end = scratch_.meetings_by_source.end();
  for (uint32_t node = layer.first_node; node < layer.end_node && edge != end;) {
    const Vertex vertex = graph_.get_node(node).vertex;
    const Vertex source = get_key_vertex(*edge);
    if (vertex == source) matches.push_back(make_match(get_key_value(*edge), node));
    node += vertex < source ? 1 : 0;
    edge += vertex < source ? 0 : 1;
  }
}

// Lists, in order, the edges into the sources, and a few others. Returns false if there are over `count_max`.
bool SliceSide::try_find_parents(size_t count_max) {
  Array<Vertex>& vertices = scratch_.vertices;
  vertices.resize(scratch_.meetings_by_source.size());
  size_t source_count = 0;
  for (Vertex previous = slice_.start; const VertexKey edge : scratch_.meetings_by_source) {
    vertices[source_count] = get_key_vertex(edge);
    source_count += std::exchange(previous, get_key_vertex(edge)) != get_key_vertex(edge) ? 1 : 0;
  }
  vertices.resize(source_count);

  Array<VertexKey>& parents = scratch_.parents_by_vertex;
  parents.clear();
  if (layers_.size() == 1) {
    for (const Vertex source : vertices) parents.push_back(make_vertex_key(source, layers_[0].first_node));
    return parents.size() <= count_max;
  }
  const size_t filter_bytes =
      std::max(kFilterBytesMin, VertexFilter::get_size_bytes(source_count, kFilterBitsPerSource));
  const VertexFilter filter = build_filter(vertices, {filter_bytes}, {}, scratch_.filter_words);
  const auto find_in_block = [&](const EdgeBlock& block) {
    block.decode_vertices(vertices);
    list_contained(filter, vertices, scratch_.indexes);
    VertexKey* parent = parents.extend(scratch_.indexes.size());
    for (const uint32_t index : scratch_.indexes)
      *parent++ = make_vertex_key(vertices[index], block.get_parent(index));
    ComputePool::run_pending_jobs();
    return parents.size() <= count_max;
  };
  if (!(are_edges_retained_ ? std::ranges::all_of(retained_edges_, find_in_block)
                            : fetch_outer_edges(find_in_block)))
    return false;
  sort_keys(parents);
  return true;
}

void SliceSide::match_outermost_layer(Array<Match>& matches) {
  std::span<const VertexKey> parents = scratch_.parents_by_vertex;
  const VertexKey* edge = scratch_.meetings_by_source.begin();
  const VertexKey* const end = scratch_.meetings_by_source.end();
  Match* match = matches.extend(scratch_.meetings_by_source.size());
  while (edge != end && !parents.empty()) {
    const Vertex source = get_key_vertex(*edge);
    if (source < get_key_vertex(parents[0])) {
      ++edge;
    } else if (source > get_key_vertex(parents[0])) {
      parents = parents.subspan(1);
    } else {
      const uint32_t node = add_node(parents);
      for (; edge != end && get_key_vertex(*edge) == source; ++edge)
        *match++ = make_match(get_key_value(*edge), node);
    }
  }
  matches.resize(match - matches.data());
}

}  // namespace roundtrip
