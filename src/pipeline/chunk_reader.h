// Reads the inputs of one execution. Each producing node is one stream of pulls, of which one reply is being
// visited and one is in flight; the streams are merged by producer.
#pragma once

#include "pipeline/chunk_locations.h"
#include "pipeline/chunk_service.h"

namespace roundtrip {

class ChunkReader {
 public:
  ChunkReader(ChunkService& service, const RunTaskCommand& command, const ChunkLocations& locations,
              std::stop_token stop_token)
      : service_(service), command_(command), locations_(locations), stop_token_(std::move(stop_token)) {}

  // See TaskRuntime::read_chunks. If another node has failed or has lost its chunks, it waits for their new
  // locations. Throws kAborted after a stop request, and kUnavailable if this node may be at fault.
  void read_chunks(uint32_t input_index, uint32_t destination, const ChunkVisitor& visit);

  // After a failure: the node whose chunks must be computed again. Empty if this node may be at fault.
  const std::string& get_failed_source() const { return failed_source_; }
  // Thread-safe. Nothing unless read_chunks is waiting.
  std::optional<ChunkWait> find_wait() const;

 private:
  class StreamMerger;

  void set_wait(std::optional<ChunkWait> wait, ChunkLocations::Location source);

  ChunkService& service_;
  const RunTaskCommand& command_;
  const ChunkLocations& locations_;
  const std::stop_token stop_token_;
  std::string failed_source_;
  mutable std::mutex mutex_;
  std::optional<ChunkWait> wait_;
  ChunkLocations::Location wait_source_;
};

}  // namespace roundtrip
