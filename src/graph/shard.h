// The ingested graph. Each of S shards has its accounts, and the in-edges of those accounts. The
// account at local index i of shard s is the vertex i * S + s, which must be below kNoVertex. Both blobs of
// a shard are frame streams (graph/frame_stream.h).
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/divider.h"
#include "graph/account_frames.h"
#include "graph/edge_frame.h"
#include "graph/frame_stream.h"
#include "graph/graph.pb.h"
#include "graph/packed_key.h"
#include "graph/vertex.h"

namespace roundtrip {

class VertexNumbering {
 public:
  explicit VertexNumbering(uint32_t shard_count) : divider_(shard_count) {}

  uint32_t get_shard_count() const { return divider_.get_divisor(); }
  Vertex make_vertex(uint32_t local_index, uint32_t shard) const {
    return local_index * get_shard_count() + shard;
  }
  uint32_t get_shard(Vertex vertex) const { return divider_.get_remainder(vertex); }
  uint32_t get_local_index(Vertex vertex) const { return divider_.get_quotient(vertex); }

 private:
  Divider divider_;
};

// `target_index` is a local index. Keys sort by target.
inline uint64_t make_in_edge_key(uint32_t target_index, uint32_t source_ordinal) {
  return pack_key(target_index, source_ordinal);
}

// Writes one shard and buffers under a megabyte. Accounts and edges may be appended in any interleaving.
class ShardWriter {
 public:
  ShardWriter(BlobAccess& blobs, uint32_t shard_index, OrdinalLayout layout = {});

  // Appends the account with the next local index.
  void append_account(AccountView account) { account_writer_.append_account(account); }
  // The keys are from make_in_edge_key, and their targets never decrease. The sources of one target are
  // distinct, and take the least space if they ascend; a self-loop is an ordinary edge.
  void append_in_edges(std::span<const uint64_t> keys);
  // The blobs may still be syncing: see BlobWriter::defer_sync.
  GraphShard finish();

 private:
  static constexpr size_t kFrameEdgeCount = size_t{1} << 15;

  void flush_edges();

  OrdinalLayout layout_;
  std::unique_ptr<BlobWriter> account_blob_;
  std::unique_ptr<BlobWriter> edge_blob_;
  AccountFrameWriter account_writer_;
  FrameWriter edge_writer_;
  Array<uint64_t> runs_;  // each target of the frame, and the index of its first source
  Array<Vertex> sources_;
  Buffer frame_;
  uint32_t last_target_ = 0;
  GraphShard shard_;
};

// The readers stream the blob through about two megabytes, and throw kCorrupt or what `blobs` throws.

// The accounts are in the order of their local indexes.
void scan_accounts(BlobSource& blobs, const GraphShard& shard, const AccountRunVisitor& visit);
AccountList load_accounts(BlobSource& blobs, const GraphShard& shard);

// Edge i is sources[i] -> the vertex with local index targets[i].
using InEdgeVisitor = std::function<void(std::span<const uint32_t> targets, std::span<const Vertex> sources)>;
// Calls `visit` with consecutive runs of edges, ascending by target. A target's edges may span runs.
void scan_in_edges(BlobSource& blobs, const GraphShard& shard, const InEdgeVisitor& visit);

}  // namespace roundtrip
