#include "ingest/stages/distinct_sorter.h"

#include <algorithm>

#include "base/compute_pool.h"
#include "base/sort.h"

namespace roundtrip {
namespace {

// A merge holds two batches per run.
constexpr size_t kBatchKeyCount = 4096;
constexpr size_t kRunCountMax = 64;

void append_to_run(SpillQueue& run, std::span<const uint64_t> keys) {
  for (size_t first = 0; first < keys.size(); first += kBatchKeyCount) {
    const auto batch = keys.subspan(first, std::min(kBatchKeyCount, keys.size() - first));
    run.push_batch({reinterpret_cast<const uint8_t*>(batch.data()), batch.size_bytes()});
  }
}

// An insertion sort that removes duplicates. It stops and returns false unless the keys are nearly sorted.
bool try_sort_by_insertion(Array<uint64_t>& keys) {
  if (keys.empty()) return true;
  uint64_t* end = keys.begin() + 1;
  uint64_t max_key = keys[0];
  size_t move_count = 0;
  for (const uint64_t key : std::span(keys).subspan(1)) {
    if (key >= max_key) [[likely]] {
      *end = key;
      end += std::exchange(max_key, key) != key;
      continue;
    }
    uint64_t* position = end - 1;
    while (position != keys.begin() && position[-1] >= key) --position;
    move_count += end - position;
    // The elements between `end` and this key are copies of earlier ones.
    if (move_count > keys.size()) return false;
    if (*position == key) continue;
    std::shift_right(position, ++end, 1);
    *position = key;
  }
  keys.resize(end - keys.begin());
  return true;
}

// The unread keys of a sorted run: `keys`, then those of `queue`.
struct RunCursor {
  SpillQueue* queue;
  std::span<const uint64_t> keys;
  Buffer batch;

  // At most a batch of the next keys; empty at the end.
  std::span<const uint64_t> peek_keys() {
    if (keys.empty() && queue != nullptr && queue->try_pop_batch(batch)) {
      keys = {reinterpret_cast<const uint64_t*>(batch.data()), batch.size() / sizeof(uint64_t)};
    }
    return keys.first(std::min(keys.size(), kBatchKeyCount));
  }
};

}  // namespace

void DistinctSorter::release_memory(size_t memory_bytes) {
  sort_unique_keys(keys_);
  if (keys_.size_bytes() > memory_bytes / 2) {
    SpillQueue run(context_, /*memory_bytes=*/0);
    if (runs_.size() < kRunCountMax) {
      append_to_run(run, keys_);
      keys_.clear();
    } else {
      drain_keys([&](std::span<const uint64_t> keys) { append_to_run(run, keys); });
    }
    runs_.push_back(std::move(run));
  }
  keys_.shrink_to_fit();
}

// Each step takes from every run the keys up to the smallest of their batches' last keys, and sorts those:
// the vectorized sort is several times faster than a heap.
void DistinctSorter::drain_keys(const KeyVisitor& visit) {
  if (!try_sort_by_insertion(keys_)) sort_unique_keys(keys_);
  if (runs_.empty() && keys_.size() <= kRunCountMax * kBatchKeyCount) {
    if (!keys_.empty()) visit(keys_);
    return keys_.clear();
  }
  std::list<RunCursor> cursors;
  cursors.push_back({nullptr, keys_, {}});
  for (SpillQueue& run : runs_) cursors.push_back({&run, {}, {}});
  Array<uint64_t> merged;
  while (true) {
    context_.throw_if_cancelled();
    ComputePool::run_pending_jobs();
    cursors.remove_if([](RunCursor& cursor) { return cursor.peek_keys().empty(); });
    if (cursors.empty()) break;
    uint64_t last_key = UINT64_MAX;
    for (RunCursor& cursor : cursors) last_key = std::min(last_key, cursor.peek_keys().back());
    merged.clear();
    for (RunCursor& cursor : cursors) {
      const auto keys = cursor.peek_keys();
      const size_t count = std::ranges::upper_bound(keys, last_key) - keys.begin();
      merged.append(keys.first(count));
      cursor.keys = cursor.keys.subspan(count);
    }
    if (cursors.size() > 1) sort_unique_keys(merged);
    visit(merged);
  }
  keys_.clear();
  runs_.clear();
}

}  // namespace roundtrip
