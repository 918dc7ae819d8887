// Intersects the edges of the two sides of one light start vertex, and keeps only the edges that lead to the
// intersection: most searches have none.
#pragma once

#include <vector>

#include "search/light/meeting_queue.h"

namespace roundtrip {

// The distinct vertices at one depth of one side.
struct FetchedLayer {
  std::span<const Vertex> vertices;
  std::span<const Row> rows;  // one per vertex
  RowCodec codec;
  bool is_contiguous;  // each row starts at the bit where its predecessor ends
};

struct FetchedSide {
  std::vector<FetchedLayer> layers;  // from the start vertex outward
  uint64_t neighbor_count = 0;
  bool has_fingerprints = false;  // in the rows of the outermost layer
};

// Appends the ends of the edges out of `layer`, of which there are at most `neighbor_count_max`.
void append_neighbors(const FetchedLayer& layer, size_t neighbor_count_max, Array<Vertex>& neighbors);

class MeetingFinder {
 public:
  // Adds the search to `queue`, unless its sides cannot meet. `sides` is by Direction.
  void find_meetings(const std::array<FetchedSide, 2>& sides, MeetingQueue& queue);

 private:
  struct Side {
    Array<Vertex> neighbors;  // of all layers
    std::array<size_t, kCycleLengthMax + 1> layer_offsets;
    Array<uint32_t> meeting_edges;  // the indexes of the neighbors that may be meeting vertices
  };

  bool try_intersect(Side& smaller, Side& larger, Vertex vertex_mask);
  void list_targets(std::span<const Vertex> neighbors, std::span<const Vertex> targets, VertexHash hash,
                    Array<uint32_t>& indexes);
  void add_unblocked_edges(const FetchedSide& fetched, const Side& side, MeetingQueue& queue);

  std::array<Side, 2> sides_;
  Buffer filter_words_;
  Array<Vertex> targets_;
  Array<Vertex> candidates_;
  Array<uint32_t> indexes_;
};

}  // namespace roundtrip
