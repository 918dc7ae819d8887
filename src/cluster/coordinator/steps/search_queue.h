// The open tasks of a search that do not run. They start in the order of their ranges: low ranks hold the
// heavy starts, and the finished ranges then form few intervals.
//
// A task may have a home partition, which holds most of the rows that it reads. A node takes the tasks of its
// own partitions and those without a home. It steals another when it has none, or when that task lags far
// behind.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/coordinator/state/task_ledger.h"

namespace roundtrip {

class SearchQueue {
 public:
  struct Entry {
    uint32_t position;  // 0 for the forecast's sample; otherwise the range index plus 1
    TaskId task_id;
    bool is_slice = false;
    std::optional<uint32_t> home_partition;

    auto operator<=>(const Entry&) const = default;
  };

  SearchQueue(uint32_t partition_count, size_t range_count);

  void add_entry(const Entry& entry);
  void remove_entry(Entry entry);
  const std::set<Entry>& get_entries() const { return entries_; }
  size_t get_slice_count() const { return slice_count_; }
  // The next task for a node that serves `partitions`.
  std::optional<Entry> select_entry(std::span<const uint32_t> partitions, bool accepts_slice) const;

 private:
  std::set<Entry>& get_home_entries(const Entry& entry);

  const size_t range_count_;
  size_t slice_count_ = 0;
  std::set<Entry> entries_;
  std::vector<std::set<Entry>> entries_by_home_partition_;
  std::set<Entry> entries_without_home_;
};

}  // namespace roundtrip
