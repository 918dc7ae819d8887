// Serves a node's chunks to its peers, and holds the PullCombiner and the ChunkPrefetcher of its own tasks.
// Thread-safe.
#pragma once

#include "base/blocking_pool.h"
#include "pipeline/chunk_relay.h"
#include "pipeline/chunk_store.h"
#include "pipeline/pull_combiner.h"

namespace roundtrip {

class ChunkService {
 public:
  // Registers the RPC handlers. `transport` must be stopped before the service is destroyed.
  ChunkService(Transport& transport, ChunkStore& store,
               ChunkStore::MemoryAllocator try_acquire_prefetch_memory);

  Transport& get_transport() { return transport_; }
  ChunkStore& get_store() { return store_; }
  ChunkPrefetcher& get_prefetcher() { return prefetcher_; }
  ChunkRelay& get_relay() { return relay_; }

  // Only the combiner of the latest stage is kept, because the replies for tasks that ran on other nodes stay
  // in it.
  std::shared_ptr<PullCombiner> get_combiner(uint64_t stage_id);
  void release_combiner();

 private:
  void handle_pull(const PullRequest& request, const Responder& responder);

  Transport& transport_;
  ChunkStore& store_;
  ChunkPrefetcher prefetcher_;
  ChunkRelay relay_{transport_, prefetcher_};
  std::mutex mutex_;
  uint64_t combined_stage_id_ = 0;
  std::shared_ptr<PullCombiner> combiner_;
  BlockingPool disk_pool_;
};

}  // namespace roundtrip
