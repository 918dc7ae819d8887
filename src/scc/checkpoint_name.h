// The names of checkpoint blobs. The coordinator finds checkpoints by these alone, in the nodes' inventories.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace roundtrip {

struct CheckpointName {
  uint64_t sequence = 0;
  // Absent in the name of a manifest.
  std::optional<uint32_t> worker_index;
};

std::string format_checkpoint_name(const CheckpointName& name);
// Returns nothing for any other blob, a checkpoint of another format version included.
std::optional<CheckpointName> try_parse_checkpoint_name(const std::string& text);

}  // namespace roundtrip
