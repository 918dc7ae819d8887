// The blocking pass for light start vertices. A batch of consecutive starts advances in lockstep, one layer
// per round, so that one query to each partition serves thousands of searches. Each start extends whichever
// of its two sides has fewer walks out of its frontier.
//
// A round is several times the size of the one before, and costs a query per partition whatever its size. So
// the searches of one round are divided into chunks for the next, depth first, and every round is about as
// large as its share of the memory allows.
#pragma once

#include "search/cycle_collector.h"
#include "search/graph_reader.h"
#include "search/layer_encoding.h"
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
    // An estimate of the walks that end with an edge out of the frontier; until its rows arrive, in it.
    float walk_count;
    uint8_t depth;          // the number of layers
    bool has_fingerprints;  // in the frontier's rows, so the side is complete
    uint64_t frontier_neighbor_count;
    uint64_t neighbor_count;
  };

  struct Search {
    Direction select_side() const {
      const auto& [forward, backward] = sides;
      if (forward.has_fingerprints || backward.has_fingerprints)
        return forward.has_fingerprints ? kBackward : kForward;
      return std::pair(forward.walk_count, forward.depth) < std::pair(backward.walk_count, backward.depth)
                 ? kForward
                 : kBackward;
    }

    Vertex start;
    Direction extended_side;
    std::array<Side, 2> sides;
    VertexFilter::Shape filter_shape;  // for the last round
  };

  std::span<Layer> get_layers(const Search& search, Direction direction);
  FetchedLayer get_fetched_layer(Layer layer, bool has_fingerprints) const;
  const FetchedSide& load_fetched_side(const Search& search, Direction direction);
  size_t get_start_bytes() const;
  size_t get_free_bytes() const;
  bool is_final_extension(const Search& search) const;
  LayerSizes estimate_layer_sizes(const Search& search, unsigned later_round_count) const;
  void tune_fingerprints(std::span<const Search> searches, unsigned later_round_count);
  LayerEncoding select_encoding(const Search& search, unsigned later_round_count) const;
  Array<Search> plan_chunk(std::span<const Search> searches, unsigned later_round_count) const;
  Array<Search> fetch_roots();
  void run_rounds(std::span<const Search> searches, unsigned round_count);
  size_t run_chunk(std::span<const Search> searches, unsigned later_round_count);
  void request_layer(Search& search);
  void request_filtered_layer(Search& search);
  void fetch_layers(Vertex min_vertex, bool is_last_round);
  bool try_read_layer(Search& search, Direction direction, Array<Row>& rows);
  bool admit_search(const Search& search, bool has_rows);
  size_t get_completion_bytes(const Search& search) const;
  bool is_light(const Search& search) const {
    return get_completion_bytes(search) <= limits_.start_bytes_max;
  }
  void reserve_completion_bytes(std::span<const Search> searches, unsigned round_count);
  bool try_grow_reserve(const Search& search);
  void find_meetings(const Search& search);
  void flush_queue();
  void collect_cycles();

  PartitionClient& partitions_;
  const GraphLayout& layout_;
  GraphReader reader_;
  LayerEncoder encoder_;
  const SearchLimits& limits_;
  TaskStack& tasks_;
  CycleCollector& collector_;
  double neighbors_per_row_;  // in the latest round before a last one
  // The edges of all completed searches, and those among them that ended in a meeting vertex.
  uint64_t edge_count_ = 0;
  uint64_t meeting_edge_count_ = 0;

  // Of SearchLimits::start_bytes_max: the most that a search has taken, and what rounds must leave for one.
  size_t completion_bytes_peak_ = 0;
  size_t reserved_bytes_ = 0;

  Vertex first_start_ = 0;
  Vertex end_start_ = 0;      // lowered when time is up
  size_t fetched_bytes_ = 0;  // the memory that all rounds of the batch have taken
  Array<Vertex> heavy_starts_;
  Array<Layer> layers_;
  // Stacks that grow with each round of the current chunks. The last round's rows are never stored.
  Array<Vertex> vertices_;
  Array<Row> rows_;
  MeetingQueue queue_;  // by ascending start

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
