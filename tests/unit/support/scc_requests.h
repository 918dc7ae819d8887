#pragma once

#include <span>

#include "scc/scc.h"

namespace roundtrip {

// The request of the calling worker, if shard i belongs to worker i modulo the worker count.
inline SccRequest make_scc_request(const Exchange& exchange, std::span<const GraphShard> shards) {
  SccRequest request;
  for (uint32_t i = exchange.get_worker_index(); i < shards.size(); i += exchange.get_worker_count()) {
    (*request.mutable_shards())[i] = shards[i];
  }
  return request;
}

// `results` has one element per shard.
inline void store_scc_results(const SccWorkerResult& worker_result, std::span<SccResult> results) {
  for (const auto& [index, result] : worker_result.shards()) results[index] = result;
}

}  // namespace roundtrip
