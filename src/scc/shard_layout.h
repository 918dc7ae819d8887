// A worker holds any number of shards, whose accounts it concatenates in the order of the shard indexes. With
// W workers, the account at local index i of worker w is the vertex i * W + w. The stored vertices of
// graph/shard.h are translated when they are loaded.
#pragma once

#include <vector>

#include "exchange/exchange.h"
#include "graph/adjacency.h"
#include "scc/scc.pb.h"

namespace roundtrip {

struct LocalShard {
  uint32_t shard_index = 0;
  uint32_t first_index = 0;  // the worker's local index of the shard's first account
  GraphShard shard;

  // The shard's part of an array with one element per local index.
  template <class Values>
  auto select_values(Values& values) const {
    return std::span(values.data() + first_index, shard.account_count());
  }
};

class ShardLayout {
 public:
  // Collective. Throws kInvalidInput if the vertices do not fit 32 bits.
  ShardLayout(Exchange& exchange, const SccRequest& request);

  const std::vector<LocalShard>& get_local_shards() const { return local_shards_; }
  // The sums over the local shards.
  const GraphShard& get_local_totals() const { return local_totals_; }
  // Over all workers.
  uint32_t get_account_count_max() const { return account_count_max_; }

  Vertex translate_stored_vertex(Vertex stored_vertex) const {
    return first_vertices_[stored_numbering_.get_shard(stored_vertex)] +
           stored_numbering_.get_local_index(stored_vertex) * worker_count_;
  }
  // The inverse. Returns kNoVertex for a vertex without an account.
  Vertex find_stored_vertex(Vertex vertex) const;

  // Row i holds the sources of the edges into local index i. Throws kOutOfMemory for 2^32 edges or more.
  // Sets the elements of `has_self_loop`, by local index, that are true.
  Adjacency load_in_edges(BlobSource& blobs, std::vector<bool>& has_self_loop) const;

 private:
  struct ShardExtent {
    uint32_t shard_index;
    uint32_t account_count;
  };

  uint32_t worker_count_;
  VertexNumbering stored_numbering_{1};
  std::vector<std::vector<ShardExtent>> extents_by_worker_;
  std::vector<LocalShard> local_shards_;
  GraphShard local_totals_;
  uint32_t account_count_max_ = 0;
  std::vector<Vertex> first_vertices_;  // by shard index
};

}  // namespace roundtrip
