// The blocking pass for light start vertices. A batch of consecutive starts advances in lockstep, one layer
// per round, so that one query to each partition serves thousands of searches. The last round is about ten
// times the size of the others, so it runs in chunks that share the earlier rounds. Each start extends
// whichever of its two sides has fewer walks out of its frontier.
#pragma once

#include "search/cycle_collector.h"
#include "search/graph_reader.h"
#include "search/meeting_finder.h"

namespace roundtrip {

class BatchSearch {
 public:
  BatchSearch(PartitionClient& partitions, const GraphLayout& layout, const SearchLimits& limits,
              TaskStack& tasks, CycleCollector& collector);

  // Searches a non-empty prefix of `range`. Pushes the rest, and the heavy starts of the prefix, as tasks.
  void search_prefix(const SearchTask& range);

 private:
  // A range of vertices_.
  struct Layer {
    uint32_t get_size() const { return end - first; }

    uint32_t first;
    uint32_t end;
  };

  struct Side {
    uint32_t depth;  // the number of layers
    // An estimate of the walks that end with an edge out of the frontier; until its rows arrive, in it.
    float walk_count;
    uint64_t frontier_neighbor_count;
    uint64_t neighbor_count;
  };

  struct Search {
    Direction select_side() const {
      const auto& [forward, backward] = sides;
      return std::pair(forward.walk_count, forward.depth) < std::pair(backward.walk_count, backward.depth)
                 ? kForward
                 : kBackward;
    }

    Vertex start;
    std::array<Side, 2> sides;
    Direction extended_side;
  };

  enum class Outcome { kContinues, kEnds, kEndsBatch };

  std::span<Layer> get_layers(const Search& search, Direction direction);
  FetchedLayer get_fetched_layer(Layer layer) const;
  void set_start_count(double neighbors_per_start, double vertices_per_start);
  size_t count_chunk_searches(std::span<const Search> searches) const;
  void start_searches();
  void finish_searches(std::span<const Search> searches);
  void request_layers(Array<Search>& searches, bool is_last_round);
  void request_layer(Search& search);
  void request_filtered_layer(Search& search);
  void fetch_layers();
  void read_inner_layers();
  uint32_t read_layer(Search& search, Direction direction, Array<Row>& rows);
  Outcome check_search(const Search& search, uint32_t omitted_size, bool is_first);
  void collect_cycles(const Search& search);

  GraphReader reader_;
  VertexCodec codec_;
  uint32_t partition_count_;
  const SearchLimits& limits_;
  TaskStack& tasks_;
  CycleCollector& collector_;
  uint32_t start_count_ = 0;      // for the next batch, from the size of the previous one
  double neighbors_per_row_ = 0;  // in the latest round before the last

  Vertex first_start_ = 0;
  Vertex end_start_ = 0;          // lowered when the batch outgrows its memory
  size_t neighbor_count_ = 0;     // fetched before the last round
  uint32_t partition_share_ = 0;  // the neighbors that one answer of the latest fetch may hold
  Array<Search> searches_;
  Array<Vertex> heavy_starts_;
  Array<Layer> layers_;
  Array<Vertex> vertices_;
  Array<Row> rows_;  // of the vertices before the last round

  // Of the search at hand.
  Array<Row> last_rows_;
  Array<Vertex> neighbors_;
  Array<Vertex> vertex_slots_;
  Buffer filter_words_;
  std::array<FetchedSide, 2> fetched_sides_;
  MeetingFinder finder_;
  LayeredGraph graph_;
  std::array<Array<Match>, 2> matches_;
};

}  // namespace roundtrip
