#include "cluster/coordinator/steps/search_queue.h"

#include <algorithm>

namespace roundtrip {
namespace {

// A partition may lag by this part of its remaining ranges. If all stealing were left to the end, the
// replicas of the last partition would have to answer most queries of the whole cluster.
constexpr size_t kLagDivisor = 8;

}  // namespace

SearchQueue::SearchQueue(uint32_t partition_count, size_t range_count)
    : range_count_(range_count), entries_by_home_partition_(partition_count) {}

std::set<SearchQueue::Entry>& SearchQueue::get_home_entries(const Entry& entry) {
  return entry.home_partition ? entries_by_home_partition_.at(*entry.home_partition) : entries_without_home_;
}

void SearchQueue::add_entry(const Entry& entry) {
  slice_count_ += entry.is_slice;
  entries_.insert(entry);
  get_home_entries(entry).insert(entry);
}

void SearchQueue::remove_entry(Entry entry) {
  slice_count_ -= entry.is_slice;
  entries_.erase(entry);
  get_home_entries(entry).erase(entry);
}

std::optional<SearchQueue::Entry> SearchQueue::select_entry(std::span<const uint32_t> partitions,
                                                            bool accepts_slice) const {
  const auto find_first = [&](const std::set<Entry>& entries) {
    const auto entry = accepts_slice ? entries.begin() : std::ranges::find(entries, false, &Entry::is_slice);
    return entry == entries.end() ? std::nullopt : std::optional(*entry);
  };
  const std::optional<Entry> first = find_first(entries_);
  std::optional<Entry> local = find_first(entries_without_home_);
  for (const uint32_t partition : partitions) {
    const std::optional<Entry> entry = find_first(entries_by_home_partition_[partition]);
    if (entry && (!local || entry < local)) local = entry;
  }
  if (!first || !local) return first;
  const size_t lag_max = 1 + (range_count_ - first->position) / kLagDivisor;
  return local->position <= first->position + lag_max ? local : first;
}

}  // namespace roundtrip
