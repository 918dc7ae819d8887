#pragma once

#include "scc/scc.pb.h"
#include "scc/worker.h"

namespace roundtrip {

// The components of one shard's accounts, in the form that write_component_table takes.
struct ShardComponents {
  Array<uint32_t> component_indexes;  // by local index; kSingletonComponent, or an index into the next two
  AccountList labels;
  Array<uint64_t> sizes;
};

// Finds each component's size and label, its smallest account, at the owner of its representative. Sets the
// component count and the largest component of `result`, over the components that this worker represents.
// `accounts` and the return value have one element per element of `shards`.
std::vector<ShardComponents> label_components(SccWorker& worker, std::span<const LocalShard> shards,
                                              std::span<const AccountList> accounts, SccResult& result);

}  // namespace roundtrip
