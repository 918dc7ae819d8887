#include "search/layers/layer_store.h"

namespace roundtrip {

void LayerStore::release_layers(const Mark& mark) {
  layers_.resize(mark.layer_count);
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

size_t LayerStore::append_edges(LayerId id, Vertex min_target, const VertexSelection& selection,
                                size_t count_max, Array<LayerEdge>& edges) {
  size_t count = 0;
  visit_targets(id, [&](uint32_t first_index, std::span<const Vertex> targets) {
    const size_t selected_count = test_vertices(selection, targets, selected_bits_.data());
    LayerEdge* const first_edge = edges.extend(selected_count);
    LayerEdge* edge = first_edge;
    visit_set_bits(selected_bits_.data(), selected_count, [&](uint32_t index) {
      *edge = make_layer_edge(first_index + index, targets[index]);
      edge += targets[index] >= min_target;
    });
    edges.resize((count > count_max ? first_edge : edge) - edges.data());
    count += edge - first_edge;
  });
  return count;
}

void LayerStore::resolve_sources(LayerId id, std::span<LayerEdge> edges) const {
  auto edge = edges.begin();
  for (uint32_t run_index = layers_[id].first_run, first_index = 0; edge != edges.end(); ++run_index) {
    const auto [targets, row_ends, keys, partition] = runs_[run_index];
    const auto is_in_run = [&] {
      return edge != edges.end() && get_source(*edge) - first_index < targets.count;
    };
    if (is_in_run()) {
      for (auto rows = row_ends.make_row_finder(); is_in_run(); ++edge) {
        const uint32_t key = keys[rows.count_others_before(get_source(*edge) - first_index)];
        *edge = pack_key(get_high_half(*edge), key * partition_count_ + partition);
      }
      budget_.poll_node();
    }
    first_index += targets.count;
  }
}

}  // namespace roundtrip
