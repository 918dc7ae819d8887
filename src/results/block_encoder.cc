#include "results/block_encoder.h"

#include "results/block_format.h"

namespace roundtrip {
namespace {

constexpr uint32_t kUnnumbered = UINT32_MAX;

}  // namespace

void BlockEncoder::start_block(const CycleGraph& graph, const AccountList& accounts) {
  graph_ = &graph;
  accounts_ = &accounts;
  account_numbers_.assign(accounts.size(), kUnnumbered);
  node_numbers_.assign(graph.nodes.size(), kUnnumbered);
  node_count_ = 0;
  start_ = kNoVertex;
  used_accounts_.clear();
  records_.clear();
}

// Returns the value of the format's `account` field.
uint64_t BlockEncoder::number_account(uint32_t account) {
  if (account_numbers_[account] != kUnnumbered) return used_accounts_.size() - account_numbers_[account];
  account_numbers_[account] = static_cast<uint32_t>(used_accounts_.size());
  used_accounts_.push_back((*accounts_)[account]);
  return 0;
}

void BlockEncoder::encode_node(uint32_t node_index) {
  if (node_numbers_[node_index] != kUnnumbered) {
    return append_varint(records_, 2 * uint64_t{node_count_ - 1 - node_numbers_[node_index]});
  }
  const CycleGraph::Node& node = graph_->nodes[node_index];
  const uint64_t account = number_account(node.vertex);
  append_varint(records_, 4 * uint64_t{node.predecessor_count} + (account != 0 ? 3 : 1));
  if (account != 0) append_varint(records_, account);
  if (node.depth > 1) {
    for (const uint32_t predecessor : graph_->get_predecessors(node)) encode_node(predecessor);
  }
  node_numbers_[node_index] = node_count_++;
}

void BlockEncoder::encode_nodes(std::span<const uint32_t> node_indexes) {
  if (graph_->nodes[node_indexes[0]].depth == 0) return;
  append_varint(records_, node_indexes.size());
  for (const uint32_t node_index : node_indexes) encode_node(node_index);
}

void BlockEncoder::add_group(const CycleGraph::Group& group) {
  if (group.start != start_) {
    start_ = group.start;
    records_.push_back(kStartRecord);
    append_varint(records_, number_account(start_));
  }
  if (group.is_self_loop()) return records_.push_back(kSelfLoopRecord);
  const std::span heads = graph_->get_heads(group);
  const std::span tails = graph_->get_tails(group);
  records_.push_back((graph_->nodes[heads[0]].depth + 1) << 4 | (graph_->nodes[tails[0]].depth + 1));
  append_varint(records_, number_account(group.meeting));
  encode_nodes(heads);
  encode_nodes(tails);
}

ByteSpan BlockEncoder::finish_block() {
  if (records_.empty()) return {};
  block_.resize(sizeof(BlockHeader));
  used_accounts_.append_encoded(block_);
  block_.append(records_);
  const size_t payload_size = block_.size() - sizeof(BlockHeader);
  check_invariant(payload_size <= kBlockPayloadBytesMax, "a block's payload fits the format");
  BlockHeader header{.payload_size = static_cast<uint32_t>(payload_size)};
  store_unaligned(block_.data(), header);
  header.checksum = compute_block_checksum(block_);
  store_unaligned(block_.data(), header);
  return block_;
}

}  // namespace roundtrip
