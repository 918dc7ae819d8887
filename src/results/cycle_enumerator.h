// Expands a CycleGraph into half paths, and counts the cycles that they form. The writer and every reader of
// a segment use it.
#pragma once

#include "graph/account.h"
#include "results/half_path_join.h"

namespace roundtrip {

class CycleEnumerator {
 public:
  // The vertices of `graph` are indexes into `accounts`, which are distinct. `graph` must outlive its use
  // here. Throws kCorrupt if the graph has more than kBlockPathCountMax paths.
  void load_graph(const CycleGraph& graph, const AccountList& accounts);
  const PathCodec& get_codec() const { return codec_; }

  // The simple heads and tails, by Direction, of a group that is not a self-loop. Valid until the next call.
  const std::array<HalfPaths, 2>& expand_group(const CycleGraph::Group& group);
  JoinTotals count_cycles(const CycleGraph::Group& group);

 private:
  struct NodePaths {
    uint64_t account_digest;
    uint32_t first_path;
    uint32_t path_count;
  };

  // One more edge at the end of some paths.
  struct Extension {
    uint32_t account;
    Direction direction;
    size_t word;     // of the new field
    uint64_t field;  // 0 to store no account
  };

  unsigned sort_nodes_by_depth();
  size_t expand_first_layers();
  // kStride is the codec's stride, or 0 if that is known only at run time.
  template <size_t kStride>
  void expand_nodes();
  template <size_t kStride>
  void expand_side(std::span<const uint32_t> nodes, uint32_t meeting, Direction direction);
  template <size_t kStride>
  size_t extend_paths(std::span<const uint32_t> nodes, Extension extension, Array<uint64_t>& target,
                      size_t target_count, size_t& candidate_count);

  const CycleGraph* graph_ = nullptr;
  PathCodec codec_;
  Array<uint64_t> account_digests_;
  std::array<Array<uint32_t>, kCycleLengthMax> layers_;  // node indexes by depth
  Array<NodePaths> node_paths_;
  Array<uint64_t> path_words_;
  std::array<HalfPaths, 2> half_paths_;
  Array<uint64_t> patterns_;
};

}  // namespace roundtrip
