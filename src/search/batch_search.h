// The blocking pass for light start vertices. A batch of consecutive starts advances in lockstep, one layer
// per round, so that k - 1 round trips to each partition serve thousands of searches. Each start extends
// whichever of its two sides has fewer walks out of its frontier.
#pragma once

#include "search/cycle_collector.h"
#include "search/graph_reader.h"
#include "search/meeting_filter.h"

namespace roundtrip {

class BatchSearch {
 public:
  BatchSearch(PartitionClient& partitions, const GraphLayout& layout, const SearchLimits& limits,
              TaskStack& tasks, CycleCollector& collector);

  // Searches a non-empty prefix of the range. Pushes the rest, and the heavy starts of the prefix, as tasks.
  void search_prefix(Vertex first_start, Vertex end_start);

 private:
  struct Layer {
    uint32_t first_node;
    uint32_t end_node;
  };

  struct Side {
    uint32_t depth;             // the number of layers
    float frontier_walk_count;  // the walks that end with an edge out of the frontier
    uint64_t frontier_neighbor_count;
    uint64_t neighbor_count;
  };

  struct Search {
    Vertex start;
    std::array<Side, 2> sides;
    Direction extended_side;
  };

  std::span<Layer> get_layers(const Search& search, Direction direction);
  void start_searches();
  void extend_searches(bool is_last_round);
  void extend_side(Search& search, Direction direction);
  void extend_side_with_filter(Search& search, Direction direction);
  void fetch_frontiers(bool is_first_round);
  bool measure_frontier(Search& search, Direction direction, uint32_t& omitted_size_max);
  template <class Visitor>
  void scan_rows(const Search& search, Direction direction, Visitor visit);
  void list_matches(const Search& search, Direction direction);
  void match_sides(const Search& search);

  GraphReader reader_;
  VertexCodec codec_;
  uint32_t partition_count_;
  const SearchLimits& limits_;
  TaskStack& tasks_;
  CycleCollector& collector_;
  double neighbors_per_start_;  // an estimate, from the previous batch
  double nodes_per_start_;
  double neighbors_per_row_ = 0;  // in the previous round

  Vertex first_start_ = 0;
  Vertex end_start_ = 0;  // lowered when the batch outgrows its memory
  size_t neighbor_count_ = 0;
  Array<Search> searches_;
  Array<Vertex> heavy_starts_;
  Array<Layer> layers_;
  LayeredGraph graph_;
  Array<Row> rows_;  // by node
  VertexIndex layer_index_;
  Buffer row_filter_;
  MeetingFilter filter_;
  std::array<Array<Match>, 2> matches_;
};

}  // namespace roundtrip
