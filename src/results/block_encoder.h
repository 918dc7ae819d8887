// Encodes chosen groups of a CycleGraph, and only the nodes and accounts that they use, as one block.
#pragma once

#include "graph/account.h"
#include "results/bit_stream.h"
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
  void encode_account(uint32_t account, uint64_t prefix, unsigned prefix_width);
  void encode_nodes(std::span<const uint32_t> node_indexes, unsigned depth, uint32_t* layer_sizes);

  const CycleGraph* graph_ = nullptr;
  const AccountList* accounts_ = nullptr;
  Array<uint32_t> account_numbers_;
  Array<uint32_t> used_account_indexes_;  // by number
  uint32_t used_account_count_ = 0;
  Array<uint32_t> node_numbers_;
  std::array<std::array<uint32_t, kCycleLengthMax>, 2> layer_sizes_{};  // by Direction and depth
  size_t group_count_ = 0;
  Vertex start_ = kNoVertex;
  unsigned lengths_ = 0;  // the previous group's field
  Buffer records_;
  BitWriter bits_;
  AccountList used_accounts_;
  Buffer block_;
};

}  // namespace roundtrip
