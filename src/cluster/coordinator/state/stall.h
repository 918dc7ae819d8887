// Explains why a running job waits.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/error.h"
#include "cluster/coordinator/state/blob_catalog.h"

namespace roundtrip {

// Why a running job makes no progress. It is not stored, and ends by itself with its cause.
struct Stall {
  ErrorCode code = ErrorCode::kUnavailable;
  std::string reason;
  std::set<uint32_t> missing_partitions;
  std::set<std::string> missing_nodes;
  bool is_disk_projection = false;  // which `resume` overrides
};

// A stall that names the nodes that are down.
Stall make_node_stall(const Membership& membership, ErrorCode code, std::string reason);

// Describes the blobs that have no copy on a node that is up.
class MissingBlobs {
 public:
  explicit MissingBlobs(const BlobCatalog& catalog) : catalog_(catalog) {}

  // Has the signature of a BlobVisitor.
  void operator()(const BlobRef& blob, BlobKind kind, uint32_t partition_index);
  // Nothing if every blob is reachable.
  std::optional<Stall> make_stall() const;

 private:
  const BlobCatalog& catalog_;
  Stall stall_;
  std::vector<std::string> other_blob_ids_;
};

}  // namespace roundtrip
