#include "results/block_encoder.h"

#include "results/block_format.h"

namespace roundtrip {
namespace {

constexpr uint32_t kUnnumbered = UINT32_MAX;
// Each index has at most 32 bits.
constexpr size_t kReferenceBytesMax = 5;
constexpr size_t kGroupBytesMax = 10;

}  // namespace

void BlockEncoder::start_block(const CycleGraph& graph, const AccountList& accounts) {
  graph_ = &graph;
  accounts_ = &accounts;
  account_numbers_.assign(accounts.size(), kUnnumbered);
  used_account_indexes_.resize(accounts.size());
  used_account_count_ = 0;
  node_numbers_.assign(graph.nodes.size(), kUnnumbered);
  group_count_ = 0;
  start_ = kNoVertex;
  lengths_ = 0;
  records_.resize(graph.references.size() * kReferenceBytesMax + graph.groups.size() * kGroupBytesMax);
  bits_ = BitWriter(records_.data());
}

// Writes the `prefix_width` bits of `prefix`, and then the format's `account`.
inline void BlockEncoder::encode_account(uint32_t account, uint64_t prefix, unsigned prefix_width) {
  if (const uint64_t number = account_numbers_[account]; number != kUnnumbered) {
    return bits_.write_bits(prefix | (number << 1 | 1) << prefix_width,
                            prefix_width + 1 + std::bit_width(used_account_count_));
  }
  used_account_indexes_[used_account_count_] = account;
  account_numbers_[account] = used_account_count_++;
  bits_.write_bits(prefix, prefix_width + 1);
}

// `depth` is at least 1, and `layer_sizes` are those of the nodes' direction.
void BlockEncoder::encode_nodes(std::span<const uint32_t> node_indexes, unsigned depth,
                                uint32_t* layer_sizes) {
  for (const uint32_t& node_index : node_indexes) {
    const uint64_t is_last = &node_index == &node_indexes.back();
    if (const uint64_t number = node_numbers_[node_index]; number != kUnnumbered) {
      bits_.write_bits(number << 2 | is_last, 2 + std::bit_width(layer_sizes[depth]));
      continue;
    }
    node_numbers_[node_index] = layer_sizes[depth]++;
    const CycleGraph::Node& node = graph_->nodes[node_index];
    encode_account(node.vertex, 2 | is_last, 2);
    if (depth > 1) encode_nodes(graph_->get_predecessors(node), depth - 1, layer_sizes);
  }
}

void BlockEncoder::add_group(const CycleGraph::Group& group) {
  ++group_count_;
  if (std::exchange(start_, group.start) != group.start) {
    encode_account(start_, 1, 1);
    layer_sizes_ = {};
  } else {
    bits_.write_bits(0, 1);
  }
  const std::array sides = {graph_->get_heads(group), graph_->get_tails(group)};
  const auto get_length = [&](Direction direction) {
    return group.is_self_loop() ? 0U : graph_->nodes[sides[direction][0]].depth + 1U;
  };
  const std::array half_lengths = {get_length(kForward), get_length(kBackward)};
  const unsigned lengths = half_lengths[kForward] | half_lengths[kBackward] << kHalfLengthBits;
  const unsigned is_changed = std::exchange(lengths_, lengths) != lengths;
  bits_.write_bits(is_changed * (lengths << 1 | 1), 1 + is_changed * 2 * kHalfLengthBits);
  if (group.is_self_loop()) return;
  encode_account(group.meeting, 0, 0);
  for (const Direction direction : kDirections) {
    const unsigned depth = half_lengths[direction] - 1;
    if (depth > 0) encode_nodes(sides[direction], depth, layer_sizes_[direction].data());
  }
}

ByteSpan BlockEncoder::finish_block() {
  if (group_count_ == 0) return {};
  used_accounts_.clear();
  for (uint32_t number = 0; number < used_account_count_; ++number) {
    used_accounts_.push_back((*accounts_)[used_account_indexes_[number]]);
  }
  block_.resize(sizeof(BlockHeader));
  used_accounts_.append_encoded(block_);
  append_varint(block_, group_count_);
  block_.append({records_.data(), bits_.get_end()});
  write_block_header(block_);
  return block_;
}

}  // namespace roundtrip
