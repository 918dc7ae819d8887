// The workers of a group, arranged row by row in about sqrt(W) columns. Any worker reaches any other in two
// hops: along its own row to the destination's column, and then along that column.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace roundtrip {

// As seen from one worker.
class Grid {
 public:
  Grid(uint32_t worker_index, uint32_t worker_count);

  uint32_t get_column_count() const { return column_count_; }
  // Where the hop along the row ends: at this worker if `destination` is in its column. The row above fills
  // in for a short last row.
  uint32_t get_relay(uint32_t destination) const;
  std::vector<uint32_t> list_relays() const;  // by column
  // The workers that have this one among their relays.
  uint32_t count_relay_sources() const;
  std::vector<uint32_t> list_column_members() const;  // by row

  // A tree of depth two along these links: worker 0, the first worker of each row, and the others.
  std::optional<uint32_t> get_tree_parent() const;
  std::vector<uint32_t> list_tree_children() const;

 private:
  uint32_t worker_index_;
  uint32_t worker_count_;
  uint32_t column_count_;
  uint32_t row_begin_;
};

}  // namespace roundtrip
