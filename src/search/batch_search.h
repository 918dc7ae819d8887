// The blocking pass for light start vertices. A batch of consecutive starts advances in lockstep, one layer
// per round, so that one query to each partition serves thousands of searches. The last round is about ten
// times the size of the others, so it runs in chunks that share the earlier rounds. Each start extends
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

  // Searches a non-empty prefix of `range`. Pushes the rest, and the heavy starts of the prefix, as tasks.
  void search_prefix(const SearchTask& range);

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
    Direction select_side() const {
      const auto& [forward, backward] = sides;
      return std::pair(forward.frontier_walk_count, forward.depth) <
                     std::pair(backward.frontier_walk_count, backward.depth)
                 ? kForward
                 : kBackward;
    }
    uint64_t get_neighbor_count() const {
      return sides[kForward].neighbor_count + sides[kBackward].neighbor_count;
    }

    Vertex start;
    std::array<Side, 2> sides;
    Direction extended_side;
  };

  std::span<Layer> get_layers(const Search& search, Direction direction);
  void start_searches();
  void set_start_count(double neighbors_per_start, double nodes_per_start);
  size_t count_chunk_searches(std::span<const Search> searches) const;
  void finish_searches(std::span<const Search> searches);
  void extend_searches(Array<Search>& searches, bool is_last_round);
  void extend_side(Search& search, Direction direction);
  void extend_side_with_filter(Search& search, Direction direction);
  void fetch_frontiers(Array<Search>& searches, bool is_last_round);
  uint32_t measure_frontier(Search& search, Direction direction);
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
  uint32_t start_count_ = 0;      // for the next batch, from the size of the previous one
  double neighbors_per_row_ = 0;  // in the latest round before the last

  Vertex first_start_ = 0;
  Vertex end_start_ = 0;       // lowered when the batch outgrows its memory
  size_t neighbor_count_ = 0;  // fetched before the last round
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
