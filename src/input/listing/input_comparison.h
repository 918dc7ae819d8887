// Compares new listings, keyed by peer address, with the frozen input of a job. Pure.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// Whether a difference of the file at a path does not count. May be empty.
using IgnoredPathPredicate = std::function<bool(std::string_view path)>;

struct InputComparison {
  // By node: if not empty, list again with these ListInputRequest::hash_paths, and compare again.
  std::map<std::string, std::vector<std::string>> hash_paths;
  // The frozen files, with their current copies. A file without one keeps its frozen copies.
  InputSnapshot located_input;
  // Points into the frozen input: a file that no node has, unless a node without a listing may have it.
  const FrozenFile* missing_file = nullptr;
  std::vector<const FrozenFile*> missing_files;  // all such files
  // Such as "PATH was added", if a listed file is not known to equal a frozen one.
  std::string difference;
};

// A node-local file is identified by its content, on any node and under any name. Without a content hash, its
// size, sample hash and modification time must agree.
InputComparison compare_node_local_input(const InputSpec& spec, const InputSnapshot& input,
                                         const std::map<std::string, InputListing>& listings,
                                         const IgnoredPathPredicate& is_ignored = {});

// The path of a shared file that `listing` lacks, or empty.
std::string find_missing_path(const InputSnapshot& input, const InputListing& listing);

// Each is empty, or a sentence that names the first such file.
struct SharedDifferences {
  std::string added;
  std::string changed;    // or removed. The size or the modification time differs.
  std::string rewritten;  // it has another change token, as has a synchronized copy on another machine
};

// Ignores the change tokens that the frozen input lacks.
SharedDifferences compare_shared_input(const InputSnapshot& input, const InputListing& listing,
                                       const IgnoredPathPredicate& is_ignored = {});

// Whether one of `listings` or `digests` proves that no frozen file was written since it was listed.
bool is_proven_unchanged(const InputSnapshot& input, const std::map<std::string, InputListing>& listings,
                         std::span<const ListingDigest> digests, const IgnoredPathPredicate& is_ignored = {});
// Whether the node of `digest` lists the same paths as when the input was frozen, with other versions.
bool contradicts_frozen_digest(const InputSnapshot& input, const ListingDigest& digest);
// Null unless `node` listed the input when it was frozen.
const ListingDigest* find_frozen_digest(const InputSnapshot& input, const std::string& node);
// The nodes that listed shared input when it was frozen, first the one whose change tokens it has.
std::vector<std::string> list_listing_nodes(const InputSnapshot& input);

}  // namespace roundtrip
