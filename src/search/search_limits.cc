#include "search/search_limits.h"

#include "results/cycle_graph.h"
#include "search/search.h"

namespace roundtrip {
namespace {

// Every partition gets a query per round, so these amounts grow with the partition count.
constexpr size_t kRoundBytesPerPartition = size_t{3} << 19;
constexpr size_t kBlockUnitsPerPartition = size_t{24} << 10;
// Doubling a block saves a seventh of its bytes. Past this size, cache misses cost more CPU time than that
// saves.
constexpr size_t kBlockUnitsBase = size_t{576} << 10;
// A single partition is local, so a round sends no message, and its answer should stay in the second-level
// cache.
constexpr size_t kLocalRoundBytes = size_t{128} << 10;

// Plus one account: a node counts five units, and its account is copied as often on its way into a block.
constexpr size_t kBlockUnitBytes = 24;
// A larger start vertex is searched as fast in slices.
constexpr size_t kStartBytesMax = size_t{64} << 20;
// A path in a bundle has only its prefix. A head travels alone, and each tail starts a bundle.
constexpr size_t kBundledPathBytes = 8;
constexpr double kBundledPathsPerHalfPath = 3;

}  // namespace

SearchLimits::SearchLimits(const SearchRequest& request, size_t memory_bytes, size_t account_bytes) {
  const size_t partition_count = request.layout().partition_count();
  memory_bytes = std::min(memory_bytes, kSearchMemoryBytesMax);
  const size_t path_bytes = request.send_paths() ? memory_bytes / 3 : 0;
  const size_t block_bytes = (memory_bytes - path_bytes) / 6;
  const size_t blocking_bytes = memory_bytes - path_bytes - block_bytes;

  search_depth = std::max(request.max_length(), 2U);

  // A tenth is left for the answers that this node owes its peers.
  completion_bytes_max = std::min(blocking_bytes * 35 / 100, kStartBytesMax);
  batch_bytes_max = blocking_bytes * 9 / 10 - completion_bytes_max;
  round_bytes_target =
      partition_count == 1 ? kLocalRoundBytes : (partition_count + 1) * kRoundBytesPerPartition;

  slice_stream_bytes_max = blocking_bytes / 5;
  slice_state_bytes_max = blocking_bytes * 3 / 4;

  // The installed waves and the assembled cycles take the other half.
  path_queue_bytes = path_bytes / 4;
  block_size_max = std::min(block_bytes / (kBlockUnitBytes + account_bytes), kBlockPathCountMax / 2);
  block_size_target = std::min(block_size_max, kBlockUnitsBase + partition_count * kBlockUnitsPerPartition);
  block_pair_count_target =
      request.send_paths() ? static_cast<double>(path_queue_bytes) / kBundledPathBytes : 0x1p27;
  half_path_pair_count = request.send_paths() ? kBundledPathsPerHalfPath : 0;
  meeting_pair_count_max = request.send_paths() ? 0x1p26 : 0x1p31;
}

}  // namespace roundtrip
