#include "results/cycle_enumerator.h"

#include "graph/digest.h"
#include "results/account_digests.h"

namespace roundtrip {
namespace {

constexpr size_t kPrefetchDistance = 12;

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
// returns the new count. `target` may be `path_words_`. Adds the paths that it tests to `candidate_count`.
template <size_t kStride>
[[gnu::always_inline]] inline size_t CycleEnumerator::extend_paths(std::span<const uint32_t> nodes,
                                                                   Extension extension,
                                                                   Array<uint64_t>& target,
                                                                   size_t target_count,
                                                                   size_t& candidate_count) {
  const size_t stride = kStride != 0 ? kStride : codec_.get_stride();
  const size_t field_word = kStride == PathCodec::kStrideMin ? 1 : extension.word;
  const uint64_t pattern = codec_.make_pattern(extension.account);
  const uint64_t account_digest = account_digests_[extension.account];
  for (const uint32_t node : nodes) {
    const NodePaths paths = node_paths_[node];
    candidate_count += paths.path_count;
    if (candidate_count > kBlockPathCountMax) throw_too_many_paths();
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

// Returns the greatest depth.
unsigned CycleEnumerator::sort_nodes_by_depth() {
  for (Array<uint32_t>& layer : layers_) layer.clear();
  uint8_t depth_max = 0;
  for (uint32_t index = 0; const CycleGraph::Node& node : graph_->nodes) {
    layers_[node.depth].push_back(index++);
    depth_max = std::max(depth_max, node.depth);
  }
  return depth_max;
}

// A root has the empty path, and a node of depth 1 has one path, of one edge. Returns the number of paths.
size_t CycleEnumerator::expand_first_layers() {
  for (const uint32_t index : layers_[0])
    node_paths_[index] = {account_digests_[graph_->nodes[index].vertex], 0, 1};
  const size_t stride = codec_.get_stride();
  if (layers_[1].size() > kBlockPathCountMax) throw_too_many_paths();
  path_words_.assign((1 + layers_[1].size()) * stride, 0);
  uint32_t path = 1;
  for (const uint32_t index : layers_[1]) {
    const CycleGraph::Node& node = graph_->nodes[index];
    const uint64_t digest = account_digests_[node.vertex];
    const uint64_t root_digest = node_paths_[graph_->references[node.first_reference]].account_digest;
    path_words_[path * stride] = digest_step(node.direction, root_digest, digest);
    path_words_[path * stride + 1] = uint64_t{node.vertex} + 1;
    node_paths_[index] = {digest, path++, 1};
  }
  return path;
}

template <size_t kStride>
void CycleEnumerator::expand_nodes() {
  path_words_.reserve(2 * graph_->nodes.size() * codec_.get_stride());
  node_paths_.resize(graph_->nodes.size());
  size_t path_count = expand_first_layers();
  size_t candidate_count = layers_[1].size();
  for (unsigned depth = 2; !layers_[depth].empty(); ++depth) {
    const auto [word, shift] = codec_.get_position(depth);
    const std::span<const uint32_t> layer = layers_[depth];
    for (size_t i = 0; i < layer.size(); ++i) {
      if (i + 2 * kPrefetchDistance < layer.size()) {
        __builtin_prefetch(&graph_->nodes[layer[i + 2 * kPrefetchDistance]]);
        const CycleGraph::Node& ahead = graph_->nodes[layer[i + kPrefetchDistance]];
        __builtin_prefetch(&account_digests_[ahead.vertex]);
        __builtin_prefetch(&node_paths_[graph_->references[ahead.first_reference]]);
      }
      const CycleGraph::Node& node = graph_->nodes[layer[i]];
      const Extension extension{node.vertex, node.direction, word, (uint64_t{node.vertex} + 1) << shift};
      const size_t first_path = path_count;
      path_count = extend_paths<kStride>(graph_->get_predecessors(node), extension, path_words_, path_count,
                                         candidate_count);
      node_paths_[layer[i]] = {account_digests_[node.vertex], static_cast<uint32_t>(first_path),
                               static_cast<uint32_t>(path_count - first_path)};
    }
  }
}

void CycleEnumerator::load_graph(const CycleGraph& graph, const AccountList& accounts) {
  graph_ = &graph;
  digest_accounts(accounts, account_digests_);
  codec_ = PathCodec(static_cast<uint32_t>(accounts.size()), sort_nodes_by_depth());
  codec_.get_stride() == PathCodec::kStrideMin ? expand_nodes<PathCodec::kStrideMin>() : expand_nodes<0>();
}

template <size_t kStride>
[[gnu::always_inline]] inline void CycleEnumerator::expand_side(std::span<const uint32_t> nodes,
                                                                uint32_t meeting, Direction direction) {
  HalfPaths& half_paths = half_paths_[direction];
  half_paths.depth = graph_->nodes[nodes[0]].depth;
  size_t candidate_count = 0;
  half_paths.count =
      extend_paths<kStride>(nodes, {meeting, direction, 0, 0}, half_paths.words, 0, candidate_count);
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
