// The chunks that have been computed again since an execution started, and their new nodes. Thread-safe.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "pipeline/pipeline.pb.h"

namespace roundtrip {

class ChunkLocations {
 public:
  struct Location {
    std::string node;
    size_t update_count = 0;  // the calls of add_moves, up to the one that named `node`
    uint64_t version = 0;     // ChunkMoves::version of that call
  };

  void add_moves(std::shared_ptr<const ChunkMoves> moves);
  // Nothing unless an update after `known` names the producer.
  std::optional<Location> find_newer_location(uint64_t stage_id, uint32_t producer,
                                              const Location& known) const;

 private:
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<const ChunkMoves>> updates_;
};

}  // namespace roundtrip
