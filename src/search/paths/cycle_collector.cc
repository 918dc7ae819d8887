#include "search/paths/cycle_collector.h"

#include "base/sort.h"
#include "search/paths/meeting_split.h"

namespace roundtrip {
namespace {

constexpr unsigned kExpandedDepthMin = 4;
constexpr double kNodeChunkCountMax = 256;
constexpr size_t kScratchBytesPerUnit = 8;

// Sorted matches visit the nodes in random order. This loads the nodes a chunk or more ahead of the merge.
class NodePrefetcher {
 public:
  NodePrefetcher(const LayeredGraph& graph, std::span<const Match> matches)
      : graph_(graph), matches_(matches) {}

  void advance_to(const Match* match) {
    const auto position = static_cast<size_t>(match - matches_.data());
    if (position + kChunkSize <= end_) return;
    const size_t begin = std::max(position, end_);
    end_ = position + 2 * kChunkSize;
    for (size_t i = begin; i < std::min(end_, matches_.size()); ++i) {
      __builtin_prefetch(&graph_.get_node(get_node_index(matches_[i])));
    }
  }

 private:
  static constexpr size_t kChunkSize = 64;

  const LayeredGraph& graph_;
  std::span<const Match> matches_;
  size_t end_ = 0;
};

}  // namespace

bool CycleCollector::collect_cycles(const Slice& slice, LayeredGraph& graph,
                                    std::array<Array<Match>, 2>& matches, double blocking_time) {
  slice_ = &slice;
  graph_ = &graph;
  rewriter_.attach_graph(graph);
  builder_.attach_graph(graph, slice.start);
  for (Array<Match>& side : matches) sort_keys(side);
  const TaskStack::Clock::time_point start_time = TaskStack::Clock::now();
  const Vertex first_meeting = std::max(slice.start, slice.first_meeting_vertex);
  uint64_t checked_flush_count = get_flush_count();

  std::array prefetchers = {NodePrefetcher(graph, matches[kForward]),
                            NodePrefetcher(graph, matches[kBackward])};
  std::span<const Match> forward = matches[kForward];
  std::span<const Match> backward = matches[kBackward];
  while (!forward.empty() && !backward.empty()) {
    const Vertex meeting = get_meeting_vertex(forward[0]);
    const Vertex other = get_meeting_vertex(backward[0]);
    if (meeting != other || meeting < first_meeting) {
      forward = forward.subspan(meeting <= other ? 1 : 0);
      backward = backward.subspan(other <= meeting ? 1 : 0);
      continue;
    }
    if (std::exchange(checked_flush_count, get_flush_count()) != get_flush_count()) {
      const auto remaining_count = static_cast<double>(forward.size() + backward.size());
      const auto done_count = static_cast<double>(matches[0].size() + matches[1].size()) - remaining_count;
      if (tasks_.try_defer_remainder(slice, meeting, blocking_time, tasks_.get_time_since(start_time),
                                     remaining_count / done_count)) {
        break;
      }
    }
    prefetchers[kForward].advance_to(forward.data());
    prefetchers[kBackward].advance_to(backward.data());
    const size_t match_count = forward.size() + backward.size();
    take_node_lists(graph, forward, lists_[kForward]);
    take_node_lists(graph, backward, lists_[kBackward]);
    paired_match_count_ += match_count - forward.size() - backward.size();
    collect_meeting(meeting);
  }
  discard_scratch_nodes();
  return forward.empty() || backward.empty();
}

// A cycle splits after min(forward_depth, length - 1) edges: the head has full length, or the tail has one
// edge.
bool CycleCollector::is_requested_pair(const NodeList& heads, const NodeList& tails) const {
  const unsigned length = heads.depth + tails.depth + 2;
  return (heads.depth + 1 == slice_->forward_depth || tails.depth == 0) && length >= request_.min_length() &&
         length <= request_.max_length();
}

void CycleCollector::collect_meeting(Vertex meeting) {
  if (meeting == slice_->start) {
    if (lists_[kForward][0].depth == 0 && lists_[kBackward][0].depth == 0 && request_.min_length() <= 1) {
      builder_.add_self_loop();
    }
    return;
  }
  if (rewriter_.get_scratch_bytes() > limits_.block_size_max * kScratchBytesPerUnit) discard_scratch_nodes();
  Load load = measure_load();
  if (load.pair_count > limits_.block_pair_count_target || load.node_chunk_count > 1) {
    for (const Direction direction : kDirections) expand_walks(direction);
    load = measure_load();
    const double excess = std::max(load.pair_count / limits_.meeting_pair_count_max,
                                   load.node_chunk_count / kNodeChunkCountMax);
    if (excess > 1) {
      const std::vector<Slice> children = split_meeting_walks(*slice_, *graph_, meeting, lists_, excess);
      if (!children.empty()) return tasks_.push_slices(children);
    }
  }
  for (const NodeList& heads : lists_[kForward]) {
    for (const NodeList& tails : lists_[kBackward]) {
      if (is_requested_pair(heads, tails))
        builder_.add_groups(meeting, divide_nodes(heads, kForward), divide_nodes(tails, kBackward));
    }
  }
}

CycleCollector::Load CycleCollector::measure_load() const {
  Load load;
  for (const NodeList& heads : lists_[kForward]) {
    for (const NodeList& tails : lists_[kBackward]) {
      if (!is_requested_pair(heads, tails)) continue;
      load.pair_count += heads.walk_count * tails.walk_count;
      load.node_chunk_count = std::max(
          {load.node_chunk_count, heads.node_walk_count_max / builder_.get_chunk_walk_count_max(heads.depth),
           tails.node_walk_count_max / builder_.get_chunk_walk_count_max(tails.depth)});
    }
  }
  return load;
}

// Replaces the side's lists with its simple half paths, if those are far fewer than its walks.
void CycleCollector::expand_walks(Direction direction) {
  Array<NodeList>& lists = lists_[direction];
  if (lists.back().depth < kExpandedDepthMin) return;
  double walk_count = 0;
  for (const NodeList& list : lists) walk_count += list.walk_count;
  const auto step_count_max = static_cast<size_t>(
      std::min(walk_count / 2, static_cast<double>(limits_.block_size_max) / kExpandedDepthMin));
  Array<Match>& expanded = expanded_matches_[direction];
  expanded.clear();
  if (rewriter_.try_expand_simple_paths({lists[0].matches.begin(), lists.back().matches.end()},
                                        step_count_max, expanded)) {
    std::span<const Match> expanded_span = expanded;
    take_node_lists(*graph_, expanded_span, lists);
  }
}

// Returns an equivalent list in which every node fits a chunk.
NodeList CycleCollector::divide_nodes(NodeList list, Direction direction) {
  const double walk_count_max = builder_.get_chunk_walk_count_max(list.depth);
  if (list.node_walk_count_max <= walk_count_max) return list;
  Array<Match>& divided = divided_matches_[direction];
  divided.clear();
  for (const Match match : list.matches) rewriter_.divide_match(match, walk_count_max, divided);
  list.matches = divided;
  return list;
}

void CycleCollector::discard_scratch_nodes() {
  builder_.release_nodes();
  rewriter_.discard_nodes();
}

}  // namespace roundtrip
