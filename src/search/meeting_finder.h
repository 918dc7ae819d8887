// Ends the blocking pass of one light start vertex. It intersects the edges of the two sides, and builds the
// LayeredGraph only from the vertices that lead to the intersection: most searches have none.
#pragma once

#include <vector>

#include "search/layered_graph.h"
#include "search/row_kernels.h"

namespace roundtrip {

// The distinct vertices at one depth of one side.
struct FetchedLayer {
  std::span<const Vertex> vertices;
  std::span<const Row> rows;  // one per vertex
};

// The layers of one side, from the start vertex outward.
using FetchedSide = std::vector<FetchedLayer>;

// Appends the ends of the edges out of `layer`, of which there are at most `neighbor_count_max`.
void append_neighbors(VertexCodec codec, const FetchedLayer& layer, size_t neighbor_count_max,
                      Array<Vertex>& neighbors);

class MeetingFinder {
 public:
  explicit MeetingFinder(VertexCodec codec) : codec_(codec) {}

  // Fills `graph` and `matches` as CycleCollector::collect_cycles requires. Returns false instead if the
  // sides cannot meet. The arrays are by Direction.
  bool try_find_meetings(const std::array<FetchedSide, 2>& sides, std::array<uint64_t, 2> neighbor_counts,
                         LayeredGraph& graph, std::array<Array<Match>, 2>& matches);

 private:
  struct Edge {
    Vertex source;  // the end that is nearer to the start
    Vertex target;
  };

  struct Side {
    Array<Vertex> neighbors;  // of all layers
    std::array<size_t, kCycleLengthMax + 1> layer_offsets;
    Array<uint32_t> meeting_edges;  // the indexes of the neighbors that may be meeting vertices
  };

  void list_targets(std::span<const Vertex> neighbors, std::span<const Vertex> targets, unsigned seed,
                    Array<uint32_t>& indexes);
  void list_unblocked_edges(const FetchedSide& layers, const Side& side);
  void build_side(Vertex start, size_t depth, LayeredGraph& graph, Array<Match>& matches);

  VertexCodec codec_;
  std::array<Side, 2> sides_;
  Buffer filter_words_;
  Array<Vertex> targets_;
  Array<uint32_t> indexes_;
  // Of one side, outermost layer first: per layer, the edges to meeting vertices and then to the next layer.
  Array<Edge> edges_;
  struct EdgeOffsets {
    size_t first, first_inner, end;
  };
  std::array<EdgeOffsets, kCycleLengthMax> edge_offsets_{};
  std::array<VertexIndex, 2> layer_indexes_;  // by the parity of the depth
};

}  // namespace roundtrip
