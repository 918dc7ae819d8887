// Reads the inputs of one execution. Each producing node is one stream of pulls, of which one reply is being
// visited and one is in flight; the streams are merged by producer.
#pragma once

#include "pipeline/chunk_service.h"

namespace roundtrip {

// With RunTaskCommand::expects_restarts, a reader tries an unreachable source for this long.
inline constexpr double kSourceRestartSeconds = 2;

class ChunkReader {
 public:
  ChunkReader(ChunkService& service, const RunTaskCommand& command, std::stop_token stop_token)
      : service_(service), command_(command), stop_token_(std::move(stop_token)) {}

  // See TaskRuntime::read_chunks. Throws kAborted after a stop request, and kUnavailable if no route to a
  // source supplies its chunks.
  void read_chunks(uint32_t input_index, uint32_t destination, const ChunkVisitor& visit);

  // After a failure: the node whose chunks must be computed again. Empty if this node may be at fault.
  const std::string& get_failed_source() const { return failed_source_; }
  // Thread-safe. Nothing unless read_chunks is waiting.
  std::optional<ChunkWait> find_wait() const;

 private:
  class StreamMerger;

  void set_wait(std::optional<ChunkWait> wait);

  ChunkService& service_;
  const RunTaskCommand& command_;
  const std::stop_token stop_token_;
  std::string failed_source_;
  mutable std::mutex mutex_;
  std::optional<ChunkWait> wait_;
};

}  // namespace roundtrip
