// The search phase: what a node calls, and what it supplies.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "exchange/worker_context.h"
#include "graph/graph_partition.h"
#include "search/search.pb.h"

namespace roundtrip {

// Reaches the replicas of every partition. Queries are read-only, so any replica may answer, more than once.
class PartitionClient {
 public:
  virtual ~PartitionClient() = default;
  // The partition if this node has it in memory, or null. The result is the same throughout an attempt.
  virtual const GraphPartition* find_local_partition(uint32_t partition_index) = 0;
  // Sends each non-empty queries[p] to a replica of partition p, which is not local, calls `while_waiting`,
  // and returns when each has its answer in answers[p]. Fails over to other replicas; throws kUnavailable if
  // a partition has none, or kAborted.
  virtual void query_partitions(std::span<Buffer> queries, std::span<Buffer> answers,
                                const std::function<void()>& while_waiting) = 0;
};

// Answers one query of a PartitionClient without blocking. `query` is padded, as the memory of an Array is.
// Thread-safe. Throws kCorrupt.
Buffer answer_partition_query(const GraphPartition& partition, ByteSpan query);

// A worker needs at least this much WorkerContext::memory_bytes, and gains little from more than the maximum.
inline constexpr size_t kSearchMemoryBytesMin = size_t{16} << 20;
inline constexpr size_t kSearchMemoryBytesMax = size_t{512} << 20;

inline uint32_t get_start_stride(const SearchTask& task) { return std::max(task.start_stride(), 1U); }

// The start vertices of `task`. A slice counts as its expected share of one.
double estimate_start_count(const SearchTask& task);

// The partition that holds most of the rows that the strategy join reads for `task`, if there is one.
inline std::optional<uint32_t> find_home_partition(const GraphLayout& layout, const SearchTask& task) {
  if (task.phase() != SEARCH_PHASE_ALL) return task.first_start() % layout.partition_count();
  if (task.slice().meeting_modulus() == layout.partition_count()) return task.slice().meeting_residue();
  if (layout.follows_communities()) return task.first_start() % layout.partition_count();
  return std::nullopt;
}

// The share of the edges whose ends are in different partitions.
inline double get_cut_edge_share(const GraphLayout& layout) {
  return layout.has_cut_edge_share() ? layout.cut_edge_share() : 1 - 1.0 / layout.partition_count();
}

SearchResult run_search(WorkerContext& context, PartitionClient& partitions, const SearchRequest& request);

}  // namespace roundtrip
