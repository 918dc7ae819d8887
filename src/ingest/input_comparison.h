// Compares new listings, keyed by peer address, with the frozen input of a job. Pure.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "ingest/ingest.pb.h"

namespace roundtrip {

struct InputComparison {
  // By node: if not empty, list again with these ListInputRequest::hash_paths, and compare again.
  std::map<std::string, std::vector<std::string>> hash_paths;
  // The frozen files, with their current copies. A file without one keeps its frozen copies.
  FrozenInput located_input;
  // Points into the frozen input: a file that no node has, unless a node without a listing may have it.
  const FrozenFile* missing_file = nullptr;
  // Such as "PATH was added", if a listed file is not known to equal a frozen one.
  std::string difference;
};

// A node-local file is identified by its content, on any node and under any name. Without a content hash, its
// size, sample hash and modification time must agree.
InputComparison compare_node_local_input(const InputSpec& spec, const FrozenInput& input,
                                         const std::map<std::string, InputListing>& listings);

// The path of a shared file that `listing` lacks, or empty.
std::string find_missing_path(const FrozenInput& input, const InputListing& listing);

// Names a shared file that was added, changed or removed according to the listing of `node`, or is empty.
std::string find_shared_difference(const FrozenInput& input, const std::string& node,
                                   const InputListing& listing);

}  // namespace roundtrip
