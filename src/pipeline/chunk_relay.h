// Fetches the small inputs of a stage in two hops. Among N nodes, a direct shuffle takes N - 1 pulls per
// node, which then cost far more than their bytes. Instead, about sqrt(N) nodes form a group. Its relays
// divide the sources among them, pull the chunks of all members, and send each member one message. The chunks
// go to the ChunkPrefetcher, so a task pulls directly whatever has not arrived. Thread-safe.
#pragma once

#include <condition_variable>
#include <set>

#include "pipeline/chunk_prefetcher.h"

namespace roundtrip {

class ChunkRelay {
 public:
  // Registers the RPC handler. `transport` must be stopped before the relay is destroyed.
  ChunkRelay(Transport& transport, ChunkPrefetcher& prefetcher);

  // Does this node's part for RunTaskCommand::relay_members, and waits for the other relays. Each hop ends
  // after `hop_timeout`.
  void fetch_inputs(const RunTaskCommand& command, std::chrono::milliseconds hop_timeout);

 private:
  struct PulledBlocks {
    PulledChunks chunks;
    Buffer body;
    bool is_broadcast;
  };
  using StageKey = std::pair<uint64_t, uint64_t>;  // the scope and the ID of the reading stage

  std::vector<PulledBlocks> pull_sources(const RunTaskCommand& command, size_t relay_index,
                                         size_t relay_count, std::chrono::milliseconds timeout);
  OutgoingMessage make_message(const RunTaskCommand& command, const RelayMember& member,
                               std::span<const PulledBlocks> pulled) const;
  void receive_chunks(const Message& message);

  Transport& transport_;
  ChunkPrefetcher& prefetcher_;
  std::mutex mutex_;
  std::condition_variable message_received_;
  std::map<StageKey, std::set<std::string>> finished_relays_;
};

}  // namespace roundtrip
