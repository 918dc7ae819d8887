// What a depth-first search has learned about the neighbors of a vertex that lead to no cycle. See
// search/paths/path_search.cc for the proof.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "results/cycle_graph.h"

namespace roundtrip {

// A simple path. Its first vertex is the start vertex, at depth 0.
using Path = boost::container::static_vector<Vertex, kCycleLengthMax>;

// The depth of `vertex`, or 0 if it is the start vertex or not on the path.
inline unsigned find_depth(const Path& path, Vertex vertex) {
  auto depth = static_cast<unsigned>(path.size() - 1);
  while (depth > 0 && path[depth] != vertex) --depth;
  return depth;
}

// The row of a vertex without the neighbors that lead to no cycle, and the conditions under which they do
// not.
struct ReducedRow {
  using Vertices = boost::container::small_vector<Vertex, 2>;

  bool is_valid(const Path& path, unsigned depth) const;
  size_t get_memory_bytes() const;

  Vertices neighbors;
  Vertices blockers;     // must be on the path, and not its start vertex
  unsigned depth_min;    // of the row's vertex; 0 unless the maximum length has ended an omitted path
  Vertex min_vertex;     // of the omitted paths; the start vertex must be lower
  float path_count;      // of the omitted paths
  float repeat_count;    // of those that repeat a vertex
  uint64_t saved_steps;  // by the omission, relative to the row that this one was made from
};

// Evicts the rows that save the fewest steps.
class ReducedRowTable {
 public:
  explicit ReducedRowTable(size_t memory_bytes) : memory_bytes_max_(memory_bytes) {}

  // The shortest row of `vertex` that is valid at `depth` of `path`, or null. Valid until add_row.
  const ReducedRow* find_row(Vertex vertex, const Path& path, unsigned depth) const;
  void add_row(Vertex vertex, Vertex start, ReducedRow row);

 private:
  void remove_rows(std::vector<ReducedRow>& rows, auto is_removed);

  const size_t memory_bytes_max_;
  size_t memory_bytes_ = 0;
  boost::unordered_flat_map<Vertex, std::vector<ReducedRow>> rows_;
};

}  // namespace roundtrip
