#include "results/cycle_enumerator.h"

#include "graph/digest.h"
#include "results/account_digests.h"

namespace roundtrip {
namespace {

[[noreturn, gnu::noinline]] void throw_too_many_paths() {
  throw Error(ErrorCode::kCorrupt, "segment block has more than {} paths", kBlockPathCountMax);
}

// Swaps with a mask, because the direction of consecutive nodes is not predictable.
uint64_t digest_step(Direction direction, uint64_t nearer_digest, uint64_t farther_digest) {
  const uint64_t swap = (nearer_digest ^ farther_digest) & -uint64_t{direction == kBackward};
  return digest_edge(nearer_digest ^ swap, farther_digest ^ swap);
}

}  // namespace

// Writes the simple extensions of the paths of `nodes` after the first `target_count` paths of `target`, and
// returns the new count. `target` may be `path_words_`.
template <size_t kStride>
[[gnu::always_inline]] inline size_t CycleEnumerator::extend_paths(std::span<const uint32_t> nodes,
                                                                   Extension extension,
                                                                   Array<uint64_t>& target,
                                                                   size_t target_count) {
  const size_t stride = kStride != 0 ? kStride : codec_.get_stride();
  const size_t field_word = kStride == PathCodec::kStrideMin ? 1 : extension.word;
  const uint64_t pattern = codec_.make_pattern(extension.account);
  const uint64_t account_digest = account_digests_[extension.account];
  for (const uint32_t node : nodes) {
    const NodePaths paths = node_paths_[node];
    candidate_count_ += paths.path_count;
    if (candidate_count_ > kBlockPathCountMax) throw_too_many_paths();
    target.resize((target_count + paths.path_count + kJoinLaneCountMax) * stride);
    const uint64_t step = digest_step(extension.direction, paths.account_digest, account_digest);
    const uint64_t* source = path_words_.data() + paths.first_path * stride;
    for (const uint64_t* end = source + paths.path_count * stride; source != end; source += stride) {
      uint64_t* const path = target.data() + target_count * stride;
      uint64_t matches = 0;
      for (size_t word = 1; word < stride; ++word) {
        matches |= codec_.match_pattern(source[word], pattern);
        path[word] = source[word] | (word == field_word ? extension.field : 0);
      }
      path[0] = source[0] + step;
      target_count += matches == 0;
    }
  }
  return target_count;
}

template <size_t kStride>
void CycleEnumerator::expand_nodes() {
  path_words_.reserve(2 * graph_->nodes.size() * codec_.get_stride());
  path_words_.assign(codec_.get_stride(), 0);  // the path of every root
  node_paths_.resize(graph_->nodes.size());
  candidate_count_ = 0;
  size_t path_count = 1;
  for (NodePaths* paths = node_paths_.data(); const CycleGraph::Node& node : graph_->nodes) {
    if (node.depth == 0) {
      *paths++ = {account_digests_[node.vertex], 0, 1};
      continue;
    }
    const auto [word, shift] = codec_.get_position(node.depth);
    const Extension extension{node.vertex, node.direction, word, (uint64_t{node.vertex} + 1) << shift};
    const size_t first_path = path_count;
    path_count = extend_paths<kStride>(graph_->get_predecessors(node), extension, path_words_, path_count);
    *paths++ = {account_digests_[node.vertex], static_cast<uint32_t>(first_path),
                static_cast<uint32_t>(path_count - first_path)};
  }
}

void CycleEnumerator::load_graph(const CycleGraph& graph, const AccountList& accounts) {
  graph_ = &graph;
  digest_accounts(accounts, account_digests_);
  uint8_t depth_max = 0;
  for (const CycleGraph::Node& node : graph.nodes) depth_max = std::max(depth_max, node.depth);
  codec_ = PathCodec(static_cast<uint32_t>(accounts.size()), depth_max);
  codec_.get_stride() == PathCodec::kStrideMin ? expand_nodes<PathCodec::kStrideMin>() : expand_nodes<0>();
}

template <size_t kStride>
[[gnu::always_inline]] inline void CycleEnumerator::expand_side(std::span<const uint32_t> nodes,
                                                                uint32_t meeting, Direction direction) {
  HalfPaths& half_paths = half_paths_[direction];
  half_paths.depth = graph_->nodes[nodes[0]].depth;
  candidate_count_ = 0;
  half_paths.count = extend_paths<kStride>(nodes, {meeting, direction, 0, 0}, half_paths.words, 0);
}

const std::array<HalfPaths, 2>& CycleEnumerator::expand_group(const CycleGraph::Group& group) {
  if (codec_.get_stride() == PathCodec::kStrideMin) {
    expand_side<PathCodec::kStrideMin>(graph_->get_heads(group), group.meeting, kForward);
    expand_side<PathCodec::kStrideMin>(graph_->get_tails(group), group.meeting, kBackward);
  } else {
    expand_side<0>(graph_->get_heads(group), group.meeting, kForward);
    expand_side<0>(graph_->get_tails(group), group.meeting, kBackward);
  }
  return half_paths_;
}

JoinTotals CycleEnumerator::count_cycles(const CycleGraph::Group& group) {
  if (group.is_self_loop()) {
    return {1, mix_bits(digest_edge(account_digests_[group.start], account_digests_[group.start]))};
  }
  const auto& [heads, tails] = expand_group(group);
  return join_half_paths(codec_, heads, tails, patterns_);
}

}  // namespace roundtrip
