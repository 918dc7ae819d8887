#include "search/cycle_collector.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/sort.h"

namespace roundtrip {
namespace {

// The size of a block counts 1 for each path and reference, and this for each node and group, which bring an
// account.
constexpr double kAccountUnits = 4;
constexpr unsigned kExpandedDepthMin = 4;
constexpr double kNodeChunkCountMax = 256;
constexpr size_t kScratchBytesPerUnit = 8;

// Sorted matches visit the nodes in random order. This loads the nodes two chunks ahead of the merge, and
// their predecessors one chunk ahead.
class NodePrefetcher {
 public:
  NodePrefetcher(const LayeredGraph& graph, std::span<const Match> matches)
      : graph_(graph), matches_(matches) {}

  void advance_to(const Match* match) {
    const auto position = static_cast<size_t>(match - matches_.data());
    if (position + 2 * kChunkSize <= node_end_) return;
    const size_t predecessor_begin = std::max(position, predecessor_end_);
    predecessor_end_ = std::min(node_end_, matches_.size());
    for (size_t i = predecessor_begin; i < predecessor_end_; ++i) graph_.prefetch_predecessor(get_node(i));
    const size_t node_begin = std::max(position, node_end_);
    node_end_ = position + 3 * kChunkSize;
    for (size_t i = node_begin; i < std::min(node_end_, matches_.size()); ++i)
      __builtin_prefetch(&get_node(i));
  }

 private:
  static constexpr size_t kChunkSize = 64;

  const LayeredGraph::Node& get_node(size_t position) const {
    return graph_.get_node(get_node_index(matches_[position]));
  }

  const LayeredGraph& graph_;
  std::span<const Match> matches_;
  size_t node_end_ = 0;
  size_t predecessor_end_ = 0;
};

// A walk adds at most `depth` nodes to a block.
double get_walk_units(unsigned depth) { return (kAccountUnits + 2) * depth + 1; }

// Removes and returns the leading matches of `meeting`.
std::span<const Match> take_matches(std::span<const Match>& matches, Vertex meeting) {
  size_t count = 1;
  while (count < matches.size() && get_meeting_vertex(matches[count]) == meeting) ++count;
  return std::exchange(matches, matches.subspan(count)).first(count);
}

}  // namespace

bool CycleCollector::collect_cycles(const Slice& slice, LayeredGraph& graph,
                                    std::array<Array<Match>, 2>& matches, double blocking_time) {
  slice_ = &slice;
  graph_ = &graph;
  rewriter_.attach_graph(graph);
  for (Array<Match>& side : matches) sort_keys(side);
  const TaskStack::Clock::time_point start_time = TaskStack::Clock::now();
  const Vertex first_meeting = std::max(slice.start, slice.first_meeting_vertex);
  uint64_t checked_flush_count = flush_count_;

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
    if (std::exchange(checked_flush_count, flush_count_) != flush_count_) {
      const auto remaining_count = static_cast<double>(forward.size() + backward.size());
      const auto done_count = static_cast<double>(matches[0].size() + matches[1].size()) - remaining_count;
      if (tasks_.try_defer_remainder(slice, meeting, blocking_time, tasks_.get_elapsed_since(start_time),
                                     remaining_count / done_count)) {
        break;
      }
    }
    prefetchers[kForward].advance_to(forward.data());
    prefetchers[kBackward].advance_to(backward.data());
    collect_meeting(meeting, take_matches(forward, meeting), take_matches(backward, meeting));
  }
  discard_scratch_nodes();
  return forward.empty() || backward.empty();
}

void CycleCollector::list_nodes(std::span<const Match> matches, std::vector<NodeList>& lists) const {
  lists.clear();
  for (const Match& match : matches) {
    const LayeredGraph::Node& node = graph_->get_node(get_node_index(match));
    if (lists.empty() || lists.back().depth != node.depth) lists.push_back({{&match, 0}, node.depth, 0, 0});
    NodeList& list = lists.back();
    list.matches = {list.matches.data(), list.matches.size() + 1};
    list.walk_count += node.walk_count;
    list.node_walk_count_max = std::max<double>(list.node_walk_count_max, node.walk_count);
  }
}

// A cycle splits after min(forward_depth, length - 1) edges: the head has full length, or the tail has one
// edge.
bool CycleCollector::is_requested_pair(const NodeList& heads, const NodeList& tails) const {
  const unsigned length = heads.depth + tails.depth + 2;
  return (heads.depth + 1 == slice_->forward_depth || tails.depth == 0) && length >= request_.min_length() &&
         length <= request_.max_length();
}

// The two chunks of a group add at most half a block.
double CycleCollector::get_chunk_walk_count_max(unsigned depth) const {
  return static_cast<double>(limits_.block_size_max) / 4 / get_walk_units(depth);
}

void CycleCollector::collect_meeting(Vertex meeting, std::span<const Match> forward,
                                     std::span<const Match> backward) {
  list_nodes(forward, lists_[kForward]);
  list_nodes(backward, lists_[kBackward]);
  if (meeting == slice_->start) {
    if (lists_[kForward][0].depth == 0 && lists_[kBackward][0].depth == 0 && request_.min_length() <= 1) {
      block_.add_group(meeting, meeting, {}, {});
      block_size_ += kAccountUnits;
    }
    return;
  }
  if (rewriter_.get_scratch_bytes() > limits_.block_size_max * kScratchBytesPerUnit) discard_scratch_nodes();
  Load load = measure_load();
  if (load.pair_count > limits_.block_pair_count_target || load.node_chunk_count > 1) {
    for (const Direction direction : {kForward, kBackward}) expand_walks(direction);
    load = measure_load();
    const double excess = std::max(load.pair_count / limits_.meeting_pair_count_max,
                                   load.node_chunk_count / kNodeChunkCountMax);
    if (excess > 1 && try_defer_meeting(meeting, excess)) return;
  }
  for (const NodeList& heads : lists_[kForward]) {
    for (const NodeList& tails : lists_[kBackward]) {
      if (is_requested_pair(heads, tails))
        add_groups(meeting, divide_nodes(heads, kForward), divide_nodes(tails, kBackward));
    }
  }
}

CycleCollector::Load CycleCollector::measure_load() const {
  Load load;
  for (const NodeList& heads : lists_[kForward]) {
    for (const NodeList& tails : lists_[kBackward]) {
      if (!is_requested_pair(heads, tails)) continue;
      load.pair_count += heads.walk_count * tails.walk_count;
      load.node_chunk_count =
          std::max({load.node_chunk_count, heads.node_walk_count_max / get_chunk_walk_count_max(heads.depth),
                    tails.node_walk_count_max / get_chunk_walk_count_max(tails.depth)});
    }
  }
  return load;
}

// Replaces the side's lists with its simple half paths, if those are far fewer than its walks.
void CycleCollector::expand_walks(Direction direction) {
  std::vector<NodeList>& lists = lists_[direction];
  if (lists.back().depth < kExpandedDepthMin) return;
  double walk_count = 0;
  for (const NodeList& list : lists) walk_count += list.walk_count;
  const auto step_count_max = static_cast<size_t>(
      std::min(walk_count / 2, static_cast<double>(limits_.block_size_max) / kExpandedDepthMin));
  Array<Match>& expanded = expanded_matches_[direction];
  expanded.clear();
  if (rewriter_.try_expand_simple_paths({lists.front().matches.begin(), lists.back().matches.end()},
                                        step_count_max, expanded)) {
    list_nodes(expanded, lists);
  }
}

// Returns an equivalent list in which every node fits a chunk.
CycleCollector::NodeList CycleCollector::divide_nodes(NodeList list, Direction direction) {
  const double walk_count_max = get_chunk_walk_count_max(list.depth);
  if (list.node_walk_count_max <= walk_count_max) return list;
  Array<Match>& divided = divided_matches_[direction];
  divided.clear();
  for (const Match match : list.matches) rewriter_.divide_match(match, walk_count_max, divided);
  list.matches = divided;
  return list;
}

// Pushes the cycles of one meeting vertex as slices, split at the position that has the most nodes on the
// side that has the most walks. Fails only if no position has two vertices, which leaves one walk per length.
bool CycleCollector::try_defer_meeting(Vertex meeting, double child_count) {
  std::array<VertexClass, kCycleLengthMax> vertices;
  vertices.fill(kNoVertices);
  std::array<size_t, kCycleLengthMax> node_counts{};
  std::array<double, kCycleLengthMax> side_walk_counts{};
  for (const Direction direction : {kForward, kBackward}) {
    boost::unordered_flat_set<uint32_t> visited;
    std::vector<uint32_t> pending;
    double walk_count = 0;
    for (const NodeList& list : lists_[direction]) {
      walk_count += list.walk_count;
      for (const Match match : list.matches) pending.push_back(get_node_index(match));
    }
    while (!pending.empty()) {
      const uint32_t index = pending.back();
      pending.pop_back();
      const LayeredGraph::Node& node = graph_->get_node(index);
      if (node.depth == 0 || !visited.insert(index).second) continue;
      const unsigned position = slice_->get_position(direction, node.depth);
      vertices[position].add_vertex(node.vertex);
      ++node_counts[position];
      side_walk_counts[position] = walk_count;
      graph_->visit_predecessors(node, [&](uint32_t predecessor) { pending.push_back(predecessor); });
    }
  }
  const auto get_priority = [&](unsigned position) {
    return std::tuple(vertices[position].is_divisible(), side_walk_counts[position], node_counts[position]);
  };
  unsigned best_position = 0;
  for (unsigned position = 1; position + 1 < slice_->search_depth; ++position) {
    if (get_priority(position) > get_priority(best_position)) best_position = position;
  }
  if (!vertices[best_position].is_divisible()) return false;
  Slice single_meeting = *slice_;
  single_meeting.classes[slice_->get_meeting_position()] = VertexClass::from_vertex(meeting);
  tasks_.push_slices(
      single_meeting.split(best_position, vertices[best_position],
                           std::min(child_count, static_cast<double>(node_counts[best_position]))));
  return true;
}

// Removes and returns at least one leading match, and more while their walks stay within `walk_count_max`.
std::span<const Match> CycleCollector::take_chunk(std::span<const Match>& matches, double walk_count_max,
                                                  double& walk_count) const {
  size_t count = 0;
  for (walk_count = 0; count < matches.size(); ++count) {
    const double node_walk_count = graph_->get_node(get_node_index(matches[count])).walk_count;
    if (count > 0 && walk_count + node_walk_count > walk_count_max) break;
    walk_count += node_walk_count;
  }
  return std::exchange(matches, matches.subspan(count)).first(count);
}

void CycleCollector::add_groups(Vertex meeting, const NodeList& heads, const NodeList& tails) {
  for (std::span<const Match> remaining_heads = heads.matches; !remaining_heads.empty();) {
    double head_walk_count = 0;
    const std::span head_chunk =
        take_chunk(remaining_heads, get_chunk_walk_count_max(heads.depth), head_walk_count);
    const double tail_walk_count_max =
        std::min(get_chunk_walk_count_max(tails.depth), limits_.block_pair_count_target / head_walk_count);
    for (std::span<const Match> remaining_tails = tails.matches; !remaining_tails.empty();) {
      double tail_walk_count = 0;
      const std::span tail_chunk = take_chunk(remaining_tails, tail_walk_count_max, tail_walk_count);
      const double size_max =
          head_walk_count * get_walk_units(heads.depth) + tail_walk_count * get_walk_units(tails.depth);
      if (block_size_ + size_max > static_cast<double>(limits_.block_size_max)) flush_block();
      for (const Match match : head_chunk) node_stack_.push_back(copy_node(get_node_index(match), kForward));
      for (const Match match : tail_chunk) node_stack_.push_back(copy_node(get_node_index(match), kBackward));
      block_.add_group(slice_->start, meeting, std::span(node_stack_).first(head_chunk.size()),
                       std::span(node_stack_).subspan(head_chunk.size()));
      block_size_ += kAccountUnits + static_cast<double>(node_stack_.size());
      block_pair_count_ += head_walk_count * tail_walk_count;
      node_stack_.clear();
      if (block_size_ >= static_cast<double>(limits_.block_size_target) ||
          block_pair_count_ >= limits_.block_pair_count_target) {
        flush_block();
      }
    }
  }
}

// Returns the node's index in the block.
uint32_t CycleCollector::copy_node(uint32_t index, Direction direction) {
  LayeredGraph::Node& node = graph_->get_node(index);
  if (node.copy_index != LayeredGraph::kNotCopied) return node.copy_index;
  const size_t first = node_stack_.size();
  graph_->visit_predecessors(
      node, [&](uint32_t predecessor) { node_stack_.push_back(copy_node(predecessor, direction)); });
  node.copy_index =
      block_.add_node(node.vertex, node.depth, direction, std::span(node_stack_).subspan(first));
  block_size_ += kAccountUnits + node.walk_count + static_cast<double>(node_stack_.size() - first);
  node_stack_.resize(first);
  copied_nodes_.push_back(index);
  return node.copy_index;
}

void CycleCollector::forget_copies() {
  for (const uint32_t index : copied_nodes_) graph_->get_node(index).copy_index = LayeredGraph::kNotCopied;
  copied_nodes_.clear();
}

void CycleCollector::discard_scratch_nodes() {
  forget_copies();
  rewriter_.discard_nodes();
}

void CycleCollector::flush_block() {
  forget_copies();
  run_path_pass_(block_);
  block_.clear();
  block_size_ = 0;
  block_pair_count_ = 0;
  ++flush_count_;
}

}  // namespace roundtrip
