#include "search/batch_search.h"

#include <cmath>

#include "base/compute_pool.h"
#include "search/row_filter.h"

namespace roundtrip {
namespace {

constexpr size_t kPrefetchDistance = 8;
// The starts of a batch are cheap to search again, so the collector may defer them whenever time is up.
constexpr double kBlockingTime = 0;
constexpr double kElapsedTimeSlicesMax = 2;

}  // namespace

BatchSearch::BatchSearch(PartitionClient& partitions, const GraphLayout& layout, const SearchLimits& limits,
                         TaskStack& tasks, CycleCollector& collector)
    : reader_(partitions, layout),
      codec_(layout.vertex_count()),
      partition_count_(layout.partition_count()),
      limits_(limits),
      tasks_(tasks),
      collector_(collector),
      filter_(layout.vertex_count()) {
  const double degree = static_cast<double>(layout.edge_count()) / static_cast<double>(layout.vertex_count());
  const double neighbors_per_start = std::pow(degree, limits.search_depth / 2.0);
  set_start_count(neighbors_per_start, neighbors_per_start / degree);
}

void BatchSearch::set_start_count(double neighbors_per_start, double nodes_per_start) {
  start_count_ = static_cast<uint32_t>(
      std::max(1.0, std::min(static_cast<double>(limits_.inner_neighbor_count_target) / neighbors_per_start,
                             static_cast<double>(limits_.inner_node_count_target) /
                                 (nodes_per_start + limits_.search_depth))));
}

std::span<BatchSearch::Layer> BatchSearch::get_layers(const Search& search, Direction direction) {
  const size_t side = size_t{search.start - first_start_} * 2 + direction;
  return {&layers_[side * (limits_.search_depth - 1)], search.sides[direction].depth};
}

void BatchSearch::search_prefix(const SearchTask& range) {
  if (range.batch_start_count() != 0) start_count_ = range.batch_start_count();
  first_start_ = range.first_start();
  end_start_ = first_start_ + std::min(start_count_, range.end_start() - first_start_);
  start_searches();
  for (unsigned depth = 3; depth < limits_.search_depth; ++depth) extend_searches(searches_, false);
  const double start_count = end_start_ - first_start_;
  set_start_count(static_cast<double>(neighbor_count_ + 1) / start_count,
                  static_cast<double>(graph_.get_node_count()) / start_count);

  // Tasks that the collector pushes must end up above the rest of the range, which is known only afterwards.
  const size_t stack_position = tasks_.get_tasks().size();
  for (std::span<const Search> rest = searches_; !rest.empty() && rest[0].start < end_start_;) {
    const size_t count = count_chunk_searches(rest);
    finish_searches(rest.first(count));
    rest = rest.subspan(count);
  }
  reader_.release_rows();
  if (end_start_ < range.end_start()) {
    SearchTask rest = range;
    rest.set_first_start(end_start_);
    rest.set_batch_start_count(start_count_);
    tasks_.insert_task(stack_position, rest);
  }
  for (const Vertex start : heavy_starts_) {
    if (start < end_start_) tasks_.push_slices({{.start = start, .search_depth = limits_.search_depth}});
  }
}

// The leading searches, at least one, whose last round is expected to fit.
size_t BatchSearch::count_chunk_searches(std::span<const Search> searches) const {
  const double node_count_max =
      std::min(static_cast<double>(limits_.last_node_count_target),
               static_cast<double>(limits_.last_neighbor_count_target) / (neighbors_per_row_ + 1));
  double node_count = 0;
  for (size_t count = 0; count < searches.size(); ++count) {
    const Search& search = searches[count];
    node_count += static_cast<double>(search.sides[search.select_side()].frontier_neighbor_count);
    if (count > 0 && node_count > node_count_max) return count;
  }
  return searches.size();
}

// Runs the last round of some searches, collects their cycles, and releases that round's memory.
void BatchSearch::finish_searches(std::span<const Search> searches) {
  const LayeredGraph::Size inner_size = graph_.get_size();
  const size_t inner_fetch_count = reader_.get_retained_fetch_count();
  Array<Search> chunk(searches);
  if (limits_.search_depth > 2) extend_searches(chunk, true);
  uint64_t flush_count = collector_.get_flush_count();
  for (const Search& search : chunk) {
    match_sides(search);
    ComputePool::run_pending_jobs();
    if (std::exchange(flush_count, collector_.get_flush_count()) != collector_.get_flush_count() &&
        tasks_.get_elapsed() > kElapsedTimeSlicesMax) {
      end_start_ = search.start + 1;
      break;
    }
  }
  graph_.truncate(inner_size);
  rows_.resize(inner_size.node_count);
  reader_.release_rows(inner_fetch_count);
}

void BatchSearch::start_searches() {
  graph_.clear();
  rows_.clear();
  searches_.clear();
  heavy_starts_.clear();
  neighbor_count_ = 0;
  layers_.resize(size_t{end_start_ - first_start_} * 2 * (limits_.search_depth - 1));
  for (Vertex start = first_start_; start < end_start_; ++start) {
    const Search search{start, {Side{.depth = 1}, Side{.depth = 1}}, kForward};
    for (const Direction direction : {kForward, kBackward}) {
      const uint32_t root = graph_.add_root(start);
      get_layers(search, direction)[0] = {root, root + 1};
      reader_.request_row(start, direction);
    }
    searches_.push_back(search);
  }
  fetch_frontiers(searches_, false);
}

void BatchSearch::extend_searches(Array<Search>& searches, bool is_last_round) {
  const size_t node_count_max =
      is_last_round ? limits_.batch_node_count_max : limits_.batch_node_count_max / 2;
  size_t kept_count = 0;
  for (Search& search : searches) {
    search.extended_side = search.select_side();
    const uint64_t new_node_count = search.sides[search.extended_side].frontier_neighbor_count;
    if (graph_.get_memory_bytes() / sizeof(LayeredGraph::Node) + new_node_count > node_count_max) {
      if (kept_count > 0 && new_node_count < node_count_max / 4) {
        end_start_ = search.start;
        break;
      }
      heavy_starts_.push_back(search.start);
      continue;
    }
    if (is_last_round && partition_count_ > 1) {
      extend_side_with_filter(search, search.extended_side);
    } else {
      extend_side(search, search.extended_side);
    }
    searches[kept_count++] = search;
    ComputePool::run_pending_jobs();
  }
  searches.resize(kept_count);
  fetch_frontiers(searches, is_last_round);
}

void BatchSearch::extend_side(Search& search, Direction direction) {
  const Layer frontier = get_layers(search, direction).back();
  const auto first_node = static_cast<uint32_t>(graph_.get_node_count());
  const VertexCodec codec = codec_;
  const Vertex start = search.start;
  layer_index_.reset(2 * search.sides[direction].frontier_neighbor_count);
  for (uint32_t index = frontier.first_node; index < frontier.end_node; ++index) {
    if (index + kPrefetchDistance < rows_.size())
      __builtin_prefetch(rows_[index + kPrefetchDistance].neighbors);
    const LayeredGraph::Node parent = graph_.get_node(index);
    const Row row = rows_[index];
    for (uint32_t i = 0; i < row.size; ++i) {
      const Vertex vertex = codec.load_vertex(row.neighbors, i);
      if (vertex > start && graph_.add_edge(index, parent, vertex, layer_index_)) {
        reader_.request_row(vertex, direction);
      }
    }
  }
  ++search.sides[direction].depth;
  get_layers(search, direction).back() = {first_node, static_cast<uint32_t>(graph_.get_node_count())};
}

// Adds the frontier's rows to the side's counts. Returns the size of the largest row that was omitted, or 0.
uint32_t BatchSearch::measure_frontier(Search& search, Direction direction) {
  const Layer frontier = get_layers(search, direction).back();
  uint64_t neighbor_count = 0;
  float walk_count = 0;
  uint32_t omitted_size_max = 0;
  for (uint32_t index = frontier.first_node; index < frontier.end_node; ++index) {
    neighbor_count += rows_[index].size;
    walk_count += graph_.get_node(index).walk_count * static_cast<float>(rows_[index].size);
    if (rows_[index].is_omitted()) omitted_size_max = std::max(omitted_size_max, rows_[index].size);
  }
  search.sides[direction].frontier_walk_count = walk_count;
  search.sides[direction].frontier_neighbor_count = neighbor_count;
  search.sides[direction].neighbor_count += neighbor_count;
  return omitted_size_max;
}

// Fetches the requested rows. Drops the searches that cannot close a cycle, marks those that are too large as
// heavy, and ends the batch before the first one whose rows did not fit.
void BatchSearch::fetch_frontiers(Array<Search>& searches, bool is_last_round) {
  const size_t free_count =
      limits_.batch_neighbor_count_max - std::min(neighbor_count_, limits_.batch_neighbor_count_max * 2 / 3);
  const auto partition_share = static_cast<uint32_t>(free_count / partition_count_);
  const size_t old_row_count = rows_.size();
  reader_.fetch_rows({.min_vertex = first_start_, .neighbor_count_max = partition_share}, rows_);
  size_t kept_count = 0;
  uint64_t fetched_count = 0;
  for (Search& search : searches) {
    const uint64_t old_count = search.get_neighbor_count();
    const uint32_t root_omitted_size = old_row_count == 0 ? measure_frontier(search, kBackward) : 0;
    const uint32_t omitted_size = std::max(root_omitted_size, measure_frontier(search, search.extended_side));
    fetched_count +=
        std::min<uint64_t>(search.get_neighbor_count() - old_count, limits_.start_neighbor_count_max);
    if (search.sides[kForward].neighbor_count == 0 || search.sides[kBackward].neighbor_count == 0) continue;
    const bool is_light = search.get_neighbor_count() <= limits_.start_neighbor_count_max;
    if (is_light && omitted_size == 0) {
      searches[kept_count++] = search;
    } else if (!is_light || kept_count == 0 || omitted_size > partition_share / 2) {
      heavy_starts_.push_back(search.start);
    } else {
      end_start_ = search.start;
      break;
    }
  }
  searches.resize(kept_count);
  if (is_last_round) return;
  neighbor_count_ += fetched_count;
  neighbors_per_row_ =
      static_cast<double>(fetched_count) / static_cast<double>(rows_.size() - old_row_count + 1);
}

// Calls `visit(vertex, node_index)` for every edge out of every layer of one side.
template <class Visitor>
void BatchSearch::scan_rows(const Search& search, Direction direction, Visitor visit) {
  const VertexCodec codec = codec_;
  const Row* rows = rows_.data();
  const size_t row_count = rows_.size();
  for (const Layer layer : get_layers(search, direction)) {
    for (size_t index = layer.first_node; index < layer.end_node; ++index) {
      if (index + kPrefetchDistance < row_count)
        __builtin_prefetch(rows[index + kPrefetchDistance].neighbors);
      const uint8_t* end = rows[index].neighbors + size_t{rows[index].size} * codec.get_width();
      for (const uint8_t* next = rows[index].neighbors; next != end; next += codec.get_width()) {
        visit(codec.load_vertex(next), index);
      }
    }
  }
}

// The other side is complete in the last round, so the partitions can drop the neighbors that miss it.
void BatchSearch::extend_side_with_filter(Search& search, Direction direction) {
  const Direction other = get_opposite(direction);
  const double fetched_bytes = static_cast<double>(search.sides[direction].frontier_neighbor_count) *
                               neighbors_per_row_ * codec_.get_width() / partition_count_;
  row_filter_.assign(RowFilter::select_size_bytes(search.sides[other].neighbor_count, fetched_bytes), 0);
  if (row_filter_.empty()) return extend_side(search, direction);
  scan_rows(search, other,
            [words = std::span(row_filter_)](Vertex vertex, size_t) { RowFilter::insert(words, vertex); });
  reader_.begin_filtered_requests();
  extend_side(search, direction);
  reader_.end_filtered_requests(row_filter_);
}

void BatchSearch::list_matches(const Search& search, Direction direction) {
  Array<Match>& matches = matches_[direction];
  matches.resize(search.sides[direction].neighbor_count);
  Match* end = matches.data();
  scan_rows(search, direction, [&end, filter = filter_.get_view()](Vertex vertex, size_t node_index) {
    *end = make_match(vertex, node_index);
    end += filter.contains(vertex) ? 1 : 0;
  });
  matches.resize(end - matches.data());
}

void BatchSearch::match_sides(const Search& search) {
  const bool forward_is_smaller =
      search.sides[kForward].neighbor_count < search.sides[kBackward].neighbor_count;
  const Direction smaller = forward_is_smaller ? kForward : kBackward;
  const Direction larger = get_opposite(smaller);
  filter_.reset(search.sides[smaller].neighbor_count);
  matches_[smaller].resize(search.sides[smaller].neighbor_count);
  scan_rows(search, smaller,
            [end = matches_[smaller].data(), filter = filter_.get_view()](Vertex vertex,
                                                                          size_t node_index) mutable {
              *end++ = make_match(vertex, node_index);
              filter.insert(vertex);
            });
  list_matches(search, larger);
  if (!filter_.try_intersect(matches_[larger], matches_[smaller])) return;
  const Slice slice{search.start, limits_.search_depth, search.sides[kForward].depth, 0, smaller};
  collector_.collect_cycles(slice, graph_, matches_, kBlockingTime);
}

}  // namespace roundtrip
