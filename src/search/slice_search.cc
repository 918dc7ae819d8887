#include "search/slice_search.h"

#include <optional>

#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr double kOverflowChildCount = 2;
constexpr size_t kPrefetchDistance = 24;
constexpr size_t kUnfilteredCountMax = 128;

// The meeting vertex that has at least about a quarter of `matches`, if there is one. Halving a class until
// such a vertex is alone would take a run for each bit.
std::optional<Vertex> find_dominant_vertex(std::span<const Match> matches) {
  constexpr size_t kSampleCount = 64;
  if (matches.size() < kSampleCount) return std::nullopt;
  std::array<Vertex, kSampleCount> samples{};
  for (size_t i = 0; i < kSampleCount; ++i)
    samples[i] = get_meeting_vertex(matches[i * matches.size() / kSampleCount]);
  for (const Vertex vertex : samples) {
    if (static_cast<size_t>(std::ranges::count(samples, vertex)) >= kSampleCount / 4) return vertex;
  }
  return std::nullopt;
}

}  // namespace

void SliceSearch::search_slice(const Slice& slice) {
  const TaskStack::Clock::time_point start_time = TaskStack::Clock::now();
  slice_ = slice;
  usage_ = {};
  // Arrays keep their capacity, and slices differ in which of them is large.
  graph_ = {};
  matches_ = {};
  const Direction smaller = slice.smaller_side;
  const Direction larger = get_opposite(smaller);
  if (!try_search_side(smaller)) return split_slice(smaller);
  if (matches_[smaller].empty()) return;
  filter_.assign(matches_[smaller]);
  if (!try_search_side(larger)) return split_slice(larger);
  if (!filter_.try_intersect(matches_[larger], matches_[smaller])) return;
  collector_.collect_cycles(slice_, graph_, matches_, tasks_.get_elapsed_since(start_time));
}

size_t SliceSearch::get_state_bytes() const {
  return candidates_.size_bytes() * 3 / 2 + arrivals_.size_bytes() + graph_.get_memory_bytes() +
         layer_index_.get_memory_bytes() + matches_[kForward].size_bytes() + matches_[kBackward].size_bytes();
}

// Calls `visit(parent_index, vertex)` for each edge from a layer to the next that the slice admits.
template <class Visitor>
bool SliceSearch::try_visit_edges(Direction direction, uint32_t first_node, uint32_t end_node,
                                  Visitor visit) {
  const unsigned position = slice_.get_position(direction, graph_.get_node(first_node).depth + 1);
  const VertexCodec codec = layer_stream_.get_codec();
  return layer_stream_.visit_rows(
      end_node - first_node, [&](size_t index) { return graph_.get_node(first_node + index).vertex; },
      direction, slice_.start + 1, slice_.classes[position],
      [&](size_t index, Row row) {
        for (uint32_t i = 0; i < row.size; ++i) {
          const Vertex vertex = codec.load_vertex(row.neighbors, i);
          usage_[position].vertices.add_vertex(vertex);
          if (!visit(static_cast<uint32_t>(first_node + index), vertex)) return false;
        }
        return true;
      });
}

bool SliceSearch::try_search_side(Direction direction) {
  const unsigned side_depth = slice_.get_depth(direction);
  uint32_t first_node = graph_.add_root(slice_.start);
  for (unsigned depth = 0;; ++depth) {
    const auto end_node = static_cast<uint32_t>(graph_.get_node_count());
    if (first_node == end_node) return true;
    if (slice_.admits_length(direction, depth + 1) &&
        !try_match_nodes(direction, graph_, first_node, end_node)) {
      return false;
    }
    if (depth + 1 == side_depth) return true;
    layer_index_ = {};
    if (depth + 2 == side_depth) {
      const double slice_count = 1 / slice_.classes[slice_.get_meeting_position()].get_fraction();
      const double layer_size = slice_.layer_sizes[direction] *
                                slice_.classes[slice_.get_position(direction, depth + 1)].get_fraction();
      return costs_.prefers_bottom_up(layer_size, slice_count)
                 ? try_match_bottom_up(direction, first_node, end_node)
                 : try_match_top_down(direction, first_node, end_node);
    }
    const size_t old_bytes = graph_.get_memory_bytes();
    const bool fits = try_visit_edges(direction, first_node, end_node, [&](uint32_t parent, Vertex vertex) {
      graph_.add_edge(parent, graph_.get_node(parent), vertex, layer_index_);
      return is_within_limit();
    });
    // An inner layer counts double: its index is as large, and no split of an outer position shrinks it.
    usage_[slice_.get_position(direction, depth + 1)].bytes += 2 * (graph_.get_memory_bytes() - old_bytes);
    layer_index_ = {};
    if (!fits) return false;
    first_node = end_node;
  }
}

bool SliceSearch::try_list_candidates(Direction direction) {
  const VertexClass meeting_class = slice_.classes[slice_.get_meeting_position()];
  const MeetingFilter::View filter = filter_.get_view();
  Array<Vertex> meetings;
  for (Vertex vertex = std::max(slice_.start + 1, slice_.first_meeting_vertex); vertex < vertex_count_;
       ++vertex) {
    if (!meeting_class.contains(vertex)) [[likely]] {
      continue;
    }
    if (direction == slice_.smaller_side || filter.contains(vertex)) meetings.push_back(vertex);
  }
  const unsigned layer_position = slice_.get_position(direction, slice_.get_depth(direction) - 1);
  const VertexCodec codec = meeting_stream_.get_codec();
  return meeting_stream_.visit_rows(
      meetings.size(), [&](size_t index) { return meetings[index]; }, get_opposite(direction),
      slice_.start + 1, slice_.classes[layer_position],
      [&](size_t index, Row row) {
        Match* candidates = candidates_.extend(row.size);
        for (uint32_t i = 0; i < row.size; ++i)
          candidates[i] = make_match(codec.load_vertex(row.neighbors, i), meetings[index]);
        return is_within_limit();
      });
}

bool SliceSearch::try_match_bottom_up(Direction direction, uint32_t first_parent, uint32_t end_parent) {
  const size_t old_bytes = get_state_bytes();
  MeetingFilter layer_filter(vertex_count_);
  bool fits = try_list_candidates(direction);
  if (fits) {
    layer_filter.assign(candidates_);
    size_t filtered_count = 0;
    fits = try_visit_edges(direction, first_parent, end_parent, [&](uint32_t parent, Vertex vertex) {
      arrivals_.push_back(make_match(vertex, parent));
      if (arrivals_.size() < filtered_count + kUnfilteredCountMax) return true;
      layer_filter.remove_absent(arrivals_, filtered_count);
      filtered_count = arrivals_.size();
      return is_within_limit();
    });
  }
  if (fits && layer_filter.try_intersect(arrivals_, candidates_)) {
    candidates_.shrink_to_fit();
    sort_keys(candidates_);
    sort_keys(arrivals_);
    add_outermost_layer(direction);
  }
  usage_[slice_.get_meeting_position()].bytes += get_state_bytes() - old_bytes;
  for (size_t i = 0; !fits && i < candidates_.size(); ++i) {
    // For split_slice, which judges by the matches.
    usage_[slice_.get_position(direction, slice_.get_depth(direction) - 1)].vertices.add_vertex(
        get_meeting_vertex(candidates_[i]));
    candidates_[i] = make_match(get_node_index(candidates_[i]), 0);
  }
  if (!fits) matches_[direction] = std::move(candidates_);
  candidates_ = {};
  arrivals_ = {};
  return fits && is_within_limit();
}

// Merges the sorted arrivals and candidates into nodes and matches.
void SliceSearch::add_outermost_layer(Direction direction) {
  const Match* arrival = arrivals_.begin();
  Match* matches_end = candidates_.begin();
  for (const Match* candidate = candidates_.begin();
       candidate != candidates_.end() && arrival != arrivals_.end();) {
    const Vertex vertex = get_meeting_vertex(*candidate);
    if (vertex != get_meeting_vertex(*arrival)) {
      ++(vertex < get_meeting_vertex(*arrival) ? candidate : arrival);
      continue;
    }
    if (arrival + kPrefetchDistance < arrivals_.end())
      __builtin_prefetch(&graph_.get_node(get_node_index(arrival[kPrefetchDistance])));
    const uint32_t node = graph_.add_child(get_node_index(*arrival++), vertex);
    for (; arrival != arrivals_.end() && get_meeting_vertex(*arrival) == vertex; ++arrival) {
      graph_.merge_edge(node, get_node_index(*arrival), graph_.get_node(get_node_index(*arrival)).walk_count);
    }
    for (; candidate != candidates_.end() && get_meeting_vertex(*candidate) == vertex; ++candidate) {
      *matches_end++ = make_match(get_node_index(*candidate), node);
    }
  }
  arrivals_ = {};
  candidates_.resize(matches_end - candidates_.begin());
  candidates_.append(matches_[direction]);
  matches_[direction] = std::move(candidates_);
}

bool SliceSearch::try_match_top_down(Direction direction, uint32_t first_parent, uint32_t end_parent) {
  chunk_.clear();
  const auto add_to_chunk = [&](uint32_t parent, Vertex vertex) {
    chunk_.add_edge(parent, graph_.get_node(parent), vertex, layer_index_);
    return chunk_.get_memory_bytes() < limits_.chunk_node_count_max * sizeof(LayeredGraph::Node) ||
           try_match_chunk(direction);
  };
  return try_visit_edges(direction, first_parent, end_parent, add_to_chunk) && try_match_chunk(direction);
}

bool SliceSearch::try_match_chunk(Direction direction) {
  context_.throw_if_cancelled();
  const auto node_count = static_cast<uint32_t>(chunk_.get_node_count());
  const bool fits = try_match_nodes(direction, chunk_, 0, node_count);
  chunk_.clear();
  layer_index_.reset(node_count);
  return fits;
}

// Adds the matches of nodes of `source`, which is the graph or the chunk. The graph gets a copy of each node
// of the chunk that has a match.
bool SliceSearch::try_match_nodes(Direction direction, const LayeredGraph& source, uint32_t first_node,
                                  uint32_t end_node) {
  const unsigned position = slice_.get_meeting_position();
  const VertexCodec codec = meeting_stream_.get_codec();
  const MeetingFilter::View filter = filter_.get_view();
  const bool is_filtered = direction != slice_.smaller_side;
  Array<Match>& matches = matches_[direction];
  const size_t old_bytes = graph_.get_memory_bytes() + matches.size_bytes();
  const bool fits = meeting_stream_.visit_rows(
      end_node - first_node, [&](size_t index) { return source.get_node(first_node + index).vertex; },
      direction, std::max(slice_.start, slice_.first_meeting_vertex), slice_.classes[position],
      [&](size_t index, Row row) {
        const size_t node_index = &source == &graph_ ? first_node + index : graph_.get_node_count();
        Match* const first = matches.extend(row.size);
        Match* end = first;
        for (uint32_t i = 0; i < row.size; ++i) {
          const Vertex vertex = codec.load_vertex(row.neighbors, i);
          *end = make_match(vertex, node_index);
          end += !is_filtered || filter.contains(vertex) ? 1 : 0;
        }
        matches.resize(end - matches.data());
        if (end != first && &source != &graph_) graph_.copy_node(source, source.get_node(first_node + index));
        return is_within_limit();
      });
  usage_[position].bytes += graph_.get_memory_bytes() + matches.size_bytes() - old_bytes;
  return fits;
}

// Splits at the position that holds the most state. If that is the meeting vertex and only one is left, its
// matches are many because of the vertices next to it.
void SliceSearch::split_slice(Direction overflowed_side) {
  const unsigned meeting_position = slice_.get_meeting_position();
  PositionUsage& meeting_usage = usage_[meeting_position];
  for (const Direction direction : {kForward, kBackward}) {
    for (const Match match : matches_[direction])
      meeting_usage.vertices.add_vertex(get_meeting_vertex(match));
  }
  if (const auto dominant = find_dominant_vertex(matches_[overflowed_side]);
      dominant && slice_.classes[meeting_position].is_divisible()) {
    return tasks_.push_slices(slice_.isolate_meeting_vertex(*dominant));
  }
  for (const Direction direction : {kForward, kBackward}) {
    if (meeting_usage.vertices.is_divisible() || slice_.get_depth(direction) < 2) continue;
    usage_[slice_.get_position(direction, slice_.get_depth(direction) - 1)].bytes +=
        direction == overflowed_side ? meeting_usage.bytes : 3 * matches_[direction].size_bytes();
  }
  const auto* largest = std::ranges::max_element(usage_, {}, [](const PositionUsage& usage) {
    return std::pair(usage.vertices.is_divisible(), usage.bytes);
  });
  if (!largest->vertices.is_divisible()) {
    throw Error(ErrorCode::kOutOfMemory, "a search of one path needs more than {} bytes",
                limits_.slice_state_bytes_max);
  }
  tasks_.push_slices(
      slice_.split(static_cast<unsigned>(largest - usage_.data()), largest->vertices, kOverflowChildCount));
}

}  // namespace roundtrip
