#include "search/search_limits.h"

#include "results/cycle_graph.h"
#include "search/search.h"

namespace roundtrip {
namespace {

// Every partition gets a query per round, so these amounts grow with the partition count.
constexpr size_t kNeighborsPerPartition = size_t{192} << 10;
constexpr size_t kChunkNodesPerPartition = size_t{8} << 10;
constexpr size_t kBlockUnitsPerPartition = size_t{24} << 10;

constexpr size_t kInnerRowBytes = 28;       // the vertex, its request and its Row
constexpr size_t kLastRowBytes = 16;        // the vertex, its request and its share of the filters
constexpr size_t kStartNeighborBytes = 20;  // in the MeetingFinder, if all edges of a search are unblocked
constexpr size_t kChunkNodeBytes = 96;      // the same, for the two nested chunks of a slice
// Plus one account: a node counts five units, and its account is copied as often on its way into a block.
constexpr size_t kBlockUnitBytes = 24;
constexpr size_t kTravellingPathBytes = 32;

}  // namespace

SearchLimits::SearchLimits(const SearchRequest& request, size_t memory_bytes, size_t account_bytes) {
  const size_t partition_count = request.layout().partition_count();
  const size_t vertex_bytes = VertexCodec(request.layout().vertex_count()).get_width();
  memory_bytes = std::min(memory_bytes, kSearchMemoryBytesMax);
  const size_t path_bytes = request.send_paths() ? memory_bytes / 3 : 0;
  const size_t block_bytes = (memory_bytes - path_bytes) / 6;
  const size_t blocking_bytes = memory_bytes - path_bytes - block_bytes;

  search_depth = std::max(request.max_length(), 2U);

  // A tenth is left for the answers that this node owes its peers.
  batch_neighbor_count_max = blocking_bytes * 35 / 100 / vertex_bytes;
  inner_row_count_max = blocking_bytes * 12 / 100 / kInnerRowBytes;
  last_row_count_max = blocking_bytes * 10 / 100 / kLastRowBytes;
  start_neighbor_count_max = blocking_bytes * 35 / 100 / kStartNeighborBytes;
  const size_t neighbor_count_target = (partition_count + 1) * kNeighborsPerPartition;
  inner_neighbor_count_target = std::min(batch_neighbor_count_max * 2 / 5, 2 * neighbor_count_target);
  inner_row_count_target = inner_row_count_max * 2 / 3;
  last_neighbor_count_target = std::min(batch_neighbor_count_max * 2 / 5, neighbor_count_target);
  last_row_count_target = last_row_count_max * 2 / 3;

  chunk_node_count_max =
      std::min(blocking_bytes / 10 / kChunkNodeBytes, (partition_count + 2) * kChunkNodesPerPartition);
  chunk_neighbor_count_max = blocking_bytes / 30 / vertex_bytes;
  slice_state_bytes_max = blocking_bytes * 3 / 4;

  // The installed waves and the assembled cycles take the other half.
  path_queue_bytes = path_bytes / 4;
  block_size_max = std::min(block_bytes / (kBlockUnitBytes + account_bytes), kBlockPathCountMax / 2);
  block_size_target = std::min(block_size_max, (partition_count + 8) * kBlockUnitsPerPartition);
  block_pair_count_target =
      request.send_paths() ? static_cast<double>(path_queue_bytes) / kTravellingPathBytes : 0x1p27;
  meeting_pair_count_max = request.send_paths() ? 0x1p26 : 0x1p31;
}

}  // namespace roundtrip
