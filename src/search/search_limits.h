#pragma once

#include <cstddef>

#include "search/search.pb.h"

namespace roundtrip {

// How a worker divides its memory. A batch of light starts and a slice never hold memory at the same time.
struct SearchLimits {
  // `account_bytes` is the mean memory of an account in an AccountList.
  SearchLimits(const SearchRequest& request, size_t memory_bytes, size_t account_bytes);

  unsigned search_depth;  // the sum of the two sides' depths

  // Batches of light start vertices.
  size_t batch_bytes_max;     // the vertices and rows of all rounds
  size_t round_bytes_target;  // large enough for efficient messages, and small enough for the caches
  // To complete one search; a start vertex that needs more is heavy. Batches get what they leave of it.
  size_t completion_bytes_max;

  // Slices of heavy start vertices.
  size_t slice_state_bytes_max;   // divided in search/heavy/slice_memory.h
  size_t slice_stream_bytes_max;  // the rows on their way from the partitions

  // Output, in the units of BlockBuilder.
  size_t block_size_target;
  size_t block_size_max;
  double block_pair_count_target;  // pairs of a head and a tail
  double half_path_pair_count;     // how many pairs a head or a tail adds by itself
  double meeting_pair_count_max;   // a meeting vertex above it is split into slices

  size_t path_queue_bytes;  // each of the two queues of the strategy dfs
};

}  // namespace roundtrip
