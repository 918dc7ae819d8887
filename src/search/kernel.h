// The four steps of the search. search/kernel.cc describes them.
#pragma once

#include "search/layers/layer_fetcher.h"
#include "search/pruned_edges.h"

namespace roundtrip {

// The state of a search while it expands. The arrays are by Direction.
struct Search {
  uint32_t get_start_count() const { return divide_rounding_up(end_start - first_start, start_stride); }

  Vertex first_start;
  Vertex end_start;
  uint32_t start_stride;
  std::array<LayerId, 2> last_layers = {kNoLayer, kNoLayer};
  std::array<float, 2> walk_counts{};  // estimates of the walks that end in the last layers
  std::array<uint8_t, 2> depths{};
};

// Steps 1 to 3, over the layers of `store`.
class Kernel {
 public:
  // `slice` restricts the layers of all searches. If its depths are 0, each search chooses its own.
  Kernel(LayerStore& store, unsigned search_depth, const Slice& slice)
      : store_(store), search_depth_(search_depth), task_slice_(slice) {}

  Direction select_side(const Search& search) const;
  // Together they describe the next layer of `side` to a LayerFetcher.
  Expansion make_expansion(const Search& search, Direction side) const;
  RowOptions make_row_options(const Search& search, Direction side) const;
  // Returns false if the search can have no cycle.
  bool add_layer(Search& search, Direction side, LayerId layer) const;

  // `slice` has the depths and the first start vertex of `search`. Both return the number of edges that they
  // keep. If that exceeds `count_max`, they have stored only some.
  size_t intersect_sides(const Search& search, const Slice& slice, size_t count_max);
  size_t prune_side(const Search& search, const Slice& slice, Direction side, size_t count_max);

  // The results of steps 2 and 3.
  PrunedEdges pruned_edges;

 private:
  VertexClass get_class(Direction side, unsigned depth) const;
  size_t select_meeting_edges(const Search& search, const Slice& slice, Direction side, size_t count_max);
  void insert_vertices(std::span<const LayerEdge> edges, auto get_vertex);

  LayerStore& store_;
  const unsigned search_depth_;
  const Slice task_slice_;
  FilterBuilder filter_;
  Array<Vertex> scratch_;
};

}  // namespace roundtrip
