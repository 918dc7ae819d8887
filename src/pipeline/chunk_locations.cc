#include "pipeline/chunk_locations.h"

#include <algorithm>

namespace roundtrip {

void ChunkLocations::add_moves(std::shared_ptr<const ChunkMoves> moves) {
  const std::lock_guard lock(mutex_);
  updates_.push_back(std::move(moves));
}

std::optional<ChunkLocations::Location> ChunkLocations::find_newer_location(uint64_t stage_id,
                                                                            uint32_t producer,
                                                                            const Location& known) const {
  const std::lock_guard lock(mutex_);
  for (size_t count = updates_.size(); count > known.update_count; --count) {
    const ChunkMoves& moves = *updates_[count - 1];
    for (const TaskInput& stage : moves.stages()) {
      if (stage.stage_id() != stage_id) continue;
      for (const TaskInput::Source& source : stage.sources()) {
        if (std::ranges::binary_search(source.producers(), producer))
          return Location{source.node(), count, moves.version()};
      }
    }
  }
  return std::nullopt;
}

}  // namespace roundtrip
