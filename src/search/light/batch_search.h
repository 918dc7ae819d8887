// The blocking pass for light start vertices. A batch of consecutive starts advances in lockstep, one layer
// per round, so that one query to each partition serves thousands of searches. Each start extends whichever
// of its two sides has fewer walks out of its frontier.
//
// A round is several times the size of the one before, and costs a query per partition whatever its size. So
// the searches of one round are divided into chunks for the next, depth first, and every round is about as
// large as its share of the memory allows.
#pragma once

#include "search/light/meeting_finder.h"
#include "search/light/round_planner.h"
#include "search/paths/cycle_collector.h"
#include "search/query/graph_reader.h"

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

  std::span<Layer> get_layers(const LightSearch& search, Direction direction);
  FetchedLayer get_fetched_layer(Layer layer, bool has_fingerprints) const;
  const FetchedSide& load_fetched_side(const LightSearch& search, Direction direction);
  size_t get_bytes_per_start() const;
  size_t get_free_bytes() const;
  Array<LightSearch> fetch_roots();
  void run_rounds(std::span<const LightSearch> searches, unsigned round_count);
  size_t run_chunk(std::span<const LightSearch> searches, unsigned later_round_count);
  void request_layer(LightSearch& search);
  void request_filtered_layer(LightSearch& search);
  void fetch_layers(Vertex min_vertex, bool is_last_round);
  bool try_read_layer(LightSearch& search, Direction direction, Array<Row>& rows);
  bool admit_search(const LightSearch& search, bool has_rows);
  bool is_light(const LightSearch& search) const {
    return search.get_completion_bytes() <= limits_.completion_bytes_max;
  }
  bool try_grow_reserve(const LightSearch& search);
  void find_meetings(const LightSearch& search);
  void flush_queue();
  void collect_cycles();

  PartitionClient& partitions_;
  const GraphLayout& layout_;
  GraphReader reader_;
  RoundPlanner planner_;
  const SearchLimits& limits_;
  TaskStack& tasks_;
  CycleCollector& collector_;

  // Of SearchLimits::completion_bytes_max: the most that a search has taken, and what rounds must leave for
  // one.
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
