#include "search/layers/layer_store.h"

namespace roundtrip {
namespace {

struct SourceKey {
  const uint32_t* key;
  uint32_t partition;
};

}  // namespace

size_t LayerStore::get_memory_bytes() const {
  return layers_.size_bytes() + runs_.size_bytes() + fetched_bytes_ + get_compacted_bytes();
}

size_t LayerStore::get_compacted_bytes() const {
  size_t bytes = 0;
  for (const auto& [id, edges] : edge_lists_) bytes += edges.size_bytes();
  return bytes;
}

void LayerStore::release_layers(const Mark& mark) {
  layers_.resize(mark.layer_count);
  edge_lists_.erase(edge_lists_.lower_bound(mark.layer_count), edge_lists_.end());
  runs_.resize(mark.run_count);
  fetched_rows_.resize(mark.fetched_count);
  fetched_bytes_ = mark.fetched_bytes;
}

LayerId LayerStore::add_layer(LayerId previous) {
  layers_.push_back({.previous = previous,
                     .side_edge_count = previous == kNoLayer ? 0 : layers_[previous].side_edge_count});
  return static_cast<LayerId>(layers_.size() - 1);
}

void LayerStore::add_rows(LayerId id, uint32_t partition, std::span<const uint32_t> keys, RowSet& rows) {
  Layer& layer = layers_[id];
  layer.source_count += keys.size();
  const RowEndCursor row_ends = rows.row_ends;
  const auto edge_count = static_cast<uint32_t>(rows.row_ends.skip_rows(keys.size()));
  if (edge_count == 0) return;
  if (layer.run_count++ == 0) layer.first_run = static_cast<uint32_t>(runs_.size());
  runs_.push_back({rows.neighbors.take_prefix(edge_count), row_ends, keys.data(), partition});
  layer.edge_count += edge_count;
  layer.side_edge_count += edge_count;
}

void LayerStore::keep_rows(PartitionRows rows) {
  fetched_bytes_ += rows.memory.size() + rows.requests[kForward].keys.size_bytes() +
                    rows.requests[kBackward].keys.size_bytes();
  for (RowRequest& request : rows.requests) request.filters = {};
  fetched_rows_.push_back(std::move(rows));
}

std::span<Vertex> LayerStore::select_targets(const VertexSelection& selection, std::span<Vertex> targets) {
  return targets.first(select_vertices(selection, targets.data(), targets.size(), selected_bits_.data()));
}

void LayerStore::insert_side_targets(LayerId id, VertexClass vertex_class, FilterBuilder& filter) {
  for (; id != kNoLayer; id = layers_[id].previous) {
    visit_targets(id, [&](uint32_t, std::span<Vertex> targets) {
      filter.insert_vertices(vertex_class.contains_all() ? targets : select_targets({vertex_class}, targets));
    });
  }
}

// Calls `visit(index)` with the index in its chunk of each of the `count` targets that select_targets kept.
template <class Visitor>
void LayerStore::visit_selected_indexes(size_t count, Visitor visit) const {
  for (uint32_t word = 0; count > 0; count -= std::popcount(selected_bits_[word++])) {
    for (uint64_t bits = selected_bits_[word]; bits != 0; bits &= bits - 1)
      visit(64 * word + std::countr_zero(bits));
  }
}

size_t LayerStore::append_row_edges(LayerId id, const EdgeSelection& selection, size_t count_max,
                                    Array<LayerEdge>& edges) {
  if (layers_[id].run_count == 0) return 0;
  // The source of the latest selected edge.
  const Run* run = &runs_[layers_[id].first_run];
  RowEndCursor row_ends = run->row_ends;
  const uint32_t* key = run->keys;
  uint32_t next_index = 0;
  uint32_t run_end = run->targets.count;

  size_t count = 0;
  visit_targets(id, [&](uint32_t first_index, std::span<Vertex> chunk) {
    const std::span<const Vertex> targets = select_targets(selection.targets, chunk);
    std::array<SourceKey, kChunkSize> sources;
    SourceKey* next_source = sources.data();
    visit_selected_indexes(targets.size(), [&](uint32_t index) {
      for (index += first_index; index >= run_end; run_end += run->targets.count) {
        next_index = run_end;
        row_ends = (++run)->row_ends;
        key = run->keys;
      }
      key += row_ends.skip_neighbors(index + 1 - std::exchange(next_index, index + 1));
      __builtin_prefetch(key);
      *next_source++ = {key, run->partition};
    });
    LayerEdge* const first_edge = edges.extend(targets.size());
    LayerEdge* edge = first_edge;
    for (size_t i = 0; i < targets.size(); ++i) {
      const Vertex source = *sources[i].key * partition_count_ + sources[i].partition;
      *edge = make_layer_edge(source, targets[i]);
      edge += (targets[i] >= selection.min_target) & selection.source_class.contains(source);
    }
    edges.resize((count > count_max ? first_edge : edge) - edges.data());
    count += edge - first_edge;
  });
  return count;
}

size_t LayerStore::select_edges(LayerId id, const EdgeSelection& selection, size_t count_max,
                                Array<LayerEdge>& edges) {
  edges.clear();
  const std::span<LayerEdge> list = find_edge_list(id);
  if (list.empty()) return append_row_edges(id, selection, count_max, edges);
  size_t count = 0;
  visit_targets(id, [&](uint32_t first_index, std::span<Vertex> chunk) {
    visit_selected_indexes(select_targets(selection.targets, chunk).size(),
                           [&](uint32_t index) { list[count++] = list[first_index + index]; });
  });
  edges = std::move(edge_lists_[id]);
  edges.resize(count);
  edges.shrink_to_fit();
  return count;
}

void LayerStore::compact_layer(const Mark& mark, Vertex min_target, const VertexFilter& filter) {
  const auto id = static_cast<LayerId>(layers_.size() - 1);
  append_row_edges(id, {.min_target = min_target, .targets = {.filter = filter}}, SIZE_MAX, edge_lists_[id]);
  layers_[id].run_count = 0;
  release_layers(mark);
}

}  // namespace roundtrip
