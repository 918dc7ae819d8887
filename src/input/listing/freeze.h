// Turns the nodes' listings into the fixed set of distinct files that a job reads. Pure.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// Exactly one member is non-empty.
struct FreezeOutcome {
  std::optional<InputSnapshot> input;
  // By node: list again with these ListInputRequest::hash_paths, replace the node's listing, and freeze
  // again.
  std::map<std::string, std::vector<std::string>> hash_paths;
  // Expected files are missing: show this text, and list again later.
  std::string wait_reason;
};

// `node` is empty for shared input.
void add_file_copy(FrozenFile& file, const std::string& node, const ListedFile& listed);

// `listings` is keyed by peer address: that of every reachable node for node-local input, and that of any one
// node otherwise. Throws kInvalidInput if there are more distinct files than `spec` expects.
FreezeOutcome freeze_input(const InputSpec& spec, const std::map<std::string, InputListing>& listings);

}  // namespace roundtrip
