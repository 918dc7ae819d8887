// Encodes chosen groups of a CycleGraph, and only the nodes and accounts that they use, as one block.
#pragma once

#include "graph/account.h"
#include "results/cycle_graph.h"

namespace roundtrip {

class BlockEncoder {
 public:
  // The vertices of `graph` are indexes into `accounts`. Both must outlive finish_block.
  void start_block(const CycleGraph& graph, const AccountList& accounts);
  void add_group(const CycleGraph::Group& group);
  // Empty if no group was added. Valid until the next call.
  ByteSpan finish_block();

 private:
  uint64_t number_account(uint32_t account);
  void encode_node(uint32_t node_index);
  void encode_nodes(std::span<const uint32_t> node_indexes);

  const CycleGraph* graph_ = nullptr;
  const AccountList* accounts_ = nullptr;
  Array<uint32_t> account_numbers_;
  Array<uint32_t> node_numbers_;
  uint32_t node_count_ = 0;
  Vertex start_ = kNoVertex;
  AccountList used_accounts_;
  Buffer records_;
  Buffer block_;
};

}  // namespace roundtrip
