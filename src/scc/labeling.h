#pragma once

#include <vector>

#include "scc/scc.pb.h"
#include "scc/worker.h"

namespace roundtrip {

// The components of one shard's accounts, in the form that write_component_table takes.
struct ShardComponents {
  Array<uint32_t> component_indexes;  // by local index; kSingletonComponent, or an index into the next two
  AccountList labels;
  Array<uint64_t> sizes;
};

// Finds each component's size and label, its smallest account, at the owner of its representative. The IDs of
// one shard at a time are in memory, and those of accounts that are alone in their components are not sent.
class ComponentLabeler {
 public:
  // Collective. Sets the component count and the largest component of `result`, over the components that this
  // worker represents. Throws kOutOfMemory.
  ComponentLabeler(SccWorker& worker, const ShardLayout& layout, SccResult& result);

  // For the local shards, in order.
  ShardComponents read_next_shard();

 private:
  const SccWorker& worker_;
  std::span<const LocalShard> shards_;
  size_t next_shard_ = 0;
  // By shard: the sorted (representative, local index) of the accounts that share their components.
  std::vector<Array<uint64_t>> member_keys_;
  std::vector<Buffer> replies_;
  std::vector<ByteReader> reply_readers_;
};

}  // namespace roundtrip
