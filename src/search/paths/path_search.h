// A depth-first search over simple paths, for the start vertices whose layers are mostly walks that repeat a
// vertex. search/paths/path_search.cc describes it.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "search/paths/reduced_rows.h"
#include "search/paths/row_cache.h"
#include "search/search_planner.h"
#include "search/start_range.h"
#include "search/walks/block_builder.h"

namespace roundtrip {

class PathSearch {
 public:
  struct Totals {
    uint64_t cycle_count;
    uint64_t step_count;
    double path_count;    // that a search without reduced rows would have visited
    double repeat_count;  // of those that repeat a vertex
    bool has_cut;         // whether one has ended at the maximum length
  };

  // Also holds one graph within `block_limits`.
  PathSearch(const SearchRequest& request, GraphReader& reader, const BlockLimits& block_limits,
             const WorkBudget& budget, BlockBuilder& blocks, size_t memory_bytes);

  // Writes the cycles of the start vertex `starts.first` that are in any of `slices`, or else writes none and
  // returns nothing. That vertex must not decrease from call to call; the other `starts` are only prefetched.
  // A probe, for which the kernel has shown no need, also fails if it takes many steps without a repeat.
  std::optional<Totals> try_write_cycles(StartRange starts, std::span<const Slice> slices,
                                         bool is_probe = false);

 private:
  // Of the paths that continue the current one through some neighbors.
  struct Outcome {
    static constexpr uint32_t kLengthBit = 1;

    void add_outcome(const Outcome& other);
    // Neighbors with a greater weight are more likely to depend on the path or the start vertex.
    // Orders by the number of blockers, and then by the leading bits of `path_count`.
    uint32_t get_weight() const {
      return static_cast<uint32_t>(std::popcount(blocker_bits)) << 27 |
             std::bit_cast<uint32_t>(path_count) >> 4;
    }

    // Bit d > 0 if a path has run into the vertex at depth d, and kLengthBit if into the maximum length.
    uint32_t blocker_bits = 0;
    Vertex min_vertex = kNoVertex;
    float path_count = 0;
    float repeat_count = 0;
    bool reaches_start = false;
    uint64_t step_count = 0;
  };

  struct RareFailure {
    Vertex neighbor;
    uint32_t weight;
  };
  // The sum of the rare failures of one weight.
  struct FailureGroup {
    uint32_t weight;
    uint32_t failure_count;
    Outcome outcome;
  };

  // The state of one vertex of the path.
  struct Frame {
    size_t get_list_bytes() const {
      return copied_row_bytes + kept_neighbors.size_bytes() + rare_failures.size_bytes() +
             rare_groups.size_bytes();
    }

    Array<Vertex> neighbors;  // all that are visited, or one part of a long row
    size_t next_index = 0;
    unsigned cut_count = 0;
    Outcome total;
    // The neighbors so far. A reduced row keeps the first kind, may keep the second, and omits the third.
    Array<Vertex> kept_neighbors;
    Array<RareFailure> rare_failures;
    Array<FailureGroup> rare_groups;  // by descending weight
    Outcome common_failures;
    uint32_t common_weight_max = 0;
    size_t failure_count = 0;
    bool is_reducible = false;  // whether those three kinds include every neighbor so far

    size_t copied_row_bytes = 0;   // of a reduced row in `neighbors` that exceeds part_size_min_
    size_t shared_list_bytes = 0;  // that the frames before this one leave to it and the deeper ones
  };

  enum class Mode : uint8_t {
    kBuffering,  // the first pass, while its cycles fit one block
    kCounting,   // the rest of the first pass
    kWriting,    // the second pass, which has no limits
    kAbandoned,
  };

  void run_pass(Mode mode);
  Outcome visit_vertex(Vertex vertex);
  void visit_row(Frame& frame, unsigned depth);
  void visit_neighbors(Frame& frame, unsigned depth);
  RowCache::Row load_row(unsigned depth);

  void reset_frame(unsigned depth);
  void release_lists(Frame& frame) const;
  void enforce_list_limit(Frame& frame) const;
  static void add_failure(Frame& frame, Vertex neighbor, const Outcome& outcome);
  static void merge_failures(Frame& frame, size_t rare_count_max);
  void add_reduced_rows(Frame& frame, unsigned depth);
  void add_reduced_row(const Frame& frame, unsigned depth, const Outcome& omitted);

  void record_row(Vertex vertex, uint32_t size);
  void record_cut(Frame& frame, Vertex neighbor);
  void check_limits();

  void add_cycle();
  void flush_graph();

  const SearchRequest& request_;
  const BlockLimits block_limits_;
  const WorkBudget& budget_;
  BlockBuilder& blocks_;
  const size_t memory_bytes_;
  const size_t part_size_min_;
  const size_t own_list_bytes_;  // of each frame, besides Frame::shared_list_bytes
  RowCache rows_;
  ReducedRowTable reduced_rows_;

  StartRange starts_{};
  std::span<const Slice> slices_;
  bool is_probe_ = false;
  Mode mode_ = Mode::kBuffering;
  Path path_;
  std::array<Frame, kCycleLengthMax> frames_;
  size_t free_part_size_;  // for the parts of further long rows on the path
  Array<Vertex> batch_;

  // Of the current pass.
  uint64_t step_count_ = 0;
  uint64_t cycle_count_ = 0;  // in or outside the slices
  int64_t cut_credit_ = 0;
  std::array<Vertex, 64> recent_cuts_{};
  // Of all start vertices.
  uint64_t repeat_count_ = 0;
  uint64_t distinct_edge_count_ = 0;  // an estimate, from the rows of `sampled_vertices_`
  boost::unordered_flat_set<Vertex> sampled_vertices_;

  CycleGraph graph_;
  double graph_bytes_ = 0;
  unsigned entry_depth_ = 0;  // up to which the path is the last entry of each layer of `graph_`
};

}  // namespace roundtrip
