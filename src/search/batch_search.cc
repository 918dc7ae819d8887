#include "search/batch_search.h"

#include <cmath>

#include "base/compute_pool.h"

namespace roundtrip {
namespace {

// The starts of a batch are cheap to search again, so the collector may defer them whenever time is up.
constexpr double kBlockingTime = 0;
constexpr double kElapsedTimeSlicesMax = 2;
// An edge into a layer may become a node of the LayeredGraph, which takes this much more memory than others.
constexpr uint64_t kInnerEdgeExtraUnits = 2;

// Appends each vertex above `start` once, and returns how many `neighbors` are above it. `slots` is scratch.
size_t append_distinct(std::span<const Vertex> neighbors, Vertex start, Array<Vertex>& slots,
                       Array<Vertex>& vertices) {
  // Collisions cost mispredicted branches, so a table that fits the caches is kept sparse.
  constexpr size_t kCachedSlotCount = size_t{1} << 15;
  const size_t slot_count_min =
      std::max(2 * neighbors.size(), std::min(8 * neighbors.size(), kCachedSlotCount));
  slots.assign(std::bit_ceil(slot_count_min + 2), 0);  // no vertex above `start` is 0
  const unsigned shift = 32 - std::countr_zero(slots.size());
  const size_t slot_mask = slots.size() - 1;
  Vertex* const table = slots.data();
  Vertex* end = vertices.extend(neighbors.size());
  size_t edge_count = 0;
  for (const Vertex vertex : neighbors) {
    if (vertex <= start) continue;
    ++edge_count;
    size_t index = hash_vertex(vertex) >> shift;
    while (table[index] != 0 && table[index] != vertex) index = (index + 1) & slot_mask;
    *end = vertex;
    end += std::exchange(table[index], vertex) == 0 ? 1 : 0;
  }
  vertices.resize(end - vertices.data());
  return edge_count;
}

}  // namespace

BatchSearch::BatchSearch(PartitionClient& partitions, const GraphLayout& layout, const SearchLimits& limits,
                         TaskStack& tasks, CycleCollector& collector)
    : reader_(partitions, layout),
      codec_(layout.vertex_count()),
      partition_count_(layout.partition_count()),
      limits_(limits),
      tasks_(tasks),
      collector_(collector),
      finder_(codec_) {
  const double degree = static_cast<double>(layout.edge_count()) / static_cast<double>(layout.vertex_count());
  const double neighbors_per_start = std::pow(degree, limits.search_depth / 2.0);
  set_start_count(neighbors_per_start, neighbors_per_start / degree);
}

void BatchSearch::set_start_count(double neighbors_per_start, double vertices_per_start) {
  start_count_ = static_cast<uint32_t>(
      std::max(1.0, std::min(static_cast<double>(limits_.inner_neighbor_count_target) / neighbors_per_start,
                             static_cast<double>(limits_.inner_row_count_target) /
                                 (vertices_per_start + limits_.search_depth))));
}

std::span<BatchSearch::Layer> BatchSearch::get_layers(const Search& search, Direction direction) {
  const size_t side = size_t{search.start - first_start_} * 2 + direction;
  return {&layers_[side * (limits_.search_depth - 1)], search.sides[direction].depth};
}

FetchedLayer BatchSearch::get_fetched_layer(Layer layer) const {
  return {{vertices_.data() + layer.first, layer.get_size()},
          layer.first < rows_.size() ? std::span(rows_).subspan(layer.first) : std::span(last_rows_)};
}

void BatchSearch::search_prefix(const SearchTask& range) {
  if (range.batch_start_count() != 0) start_count_ = range.batch_start_count();
  first_start_ = range.first_start();
  end_start_ = first_start_ + std::min(start_count_, range.end_start() - first_start_);
  start_searches();
  for (unsigned depth = 3; depth < limits_.search_depth; ++depth) {
    request_layers(searches_, false);
    read_inner_layers();
  }
  const double start_count = end_start_ - first_start_;
  set_start_count(static_cast<double>(neighbor_count_ + 1) / start_count,
                  static_cast<double>(rows_.size()) / start_count);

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
  const double row_count_max =
      std::min(static_cast<double>(limits_.last_row_count_target),
               static_cast<double>(limits_.last_neighbor_count_target) / (neighbors_per_row_ + 1));
  double row_count = 0;
  for (size_t count = 0; count < searches.size(); ++count) {
    const Search& search = searches[count];
    row_count += static_cast<double>(search.sides[search.select_side()].frontier_neighbor_count);
    if (count > 0 && row_count > row_count_max) return count;
  }
  return searches.size();
}

void BatchSearch::start_searches() {
  vertices_.clear();
  rows_.clear();
  searches_.clear();
  heavy_starts_.clear();
  neighbor_count_ = 0;
  layers_.resize(size_t{end_start_ - first_start_} * 2 * (limits_.search_depth - 1));
  for (Vertex start = first_start_; start < end_start_; ++start) {
    constexpr Side kRoot{.depth = 1, .walk_count = 1};
    const Search search{start, {kRoot, kRoot}, kForward};
    for (const Direction direction : {kBackward, kForward}) {
      const auto index = static_cast<uint32_t>(vertices_.size());
      get_layers(search, direction)[0] = {index, index + 1};
      vertices_.push_back(start);
      reader_.request_row(start, direction);
    }
    searches_.push_back(search);
  }
  read_inner_layers();
}

// Runs the last round of some searches, collects their cycles, and releases that round's memory.
void BatchSearch::finish_searches(std::span<const Search> searches) {
  const size_t inner_vertex_count = vertices_.size();
  const size_t inner_fetch_count = reader_.get_retained_fetch_count();
  Array<Search> chunk(searches);
  const bool has_last_round = limits_.search_depth > 2;
  if (has_last_round) {
    request_layers(chunk, true);
    fetch_layers();
  }
  uint64_t flush_count = collector_.get_flush_count();
  for (Search& search : chunk) {
    last_rows_.clear();
    const uint32_t omitted_size = has_last_round ? read_layer(search, search.extended_side, last_rows_) : 0;
    const Outcome outcome = check_search(search, omitted_size, &search == chunk.data());
    if (outcome == Outcome::kEndsBatch) break;
    if (outcome == Outcome::kContinues) collect_cycles(search);
    ComputePool::run_pending_jobs();
    if (std::exchange(flush_count, collector_.get_flush_count()) != collector_.get_flush_count() &&
        tasks_.get_elapsed() > kElapsedTimeSlicesMax) {
      end_start_ = search.start + 1;
      break;
    }
  }
  vertices_.resize(inner_vertex_count);
  reader_.release_rows(inner_fetch_count);
}

// Adds a layer to one side of each search. Marks the searches that are too large as heavy, and ends the batch
// before the first one that does not fit.
void BatchSearch::request_layers(Array<Search>& searches, bool is_last_round) {
  const size_t row_count_max = is_last_round ? limits_.last_row_count_max : limits_.inner_row_count_max;
  const size_t first_row = is_last_round ? vertices_.size() : 0;
  size_t kept_count = 0;
  for (Search& search : searches) {
    search.extended_side = search.select_side();
    const uint64_t new_row_count = search.sides[search.extended_side].frontier_neighbor_count;
    if (vertices_.size() - first_row + new_row_count > row_count_max) {
      if (kept_count > 0 && new_row_count < row_count_max / 4) {
        end_start_ = search.start;
        break;
      }
      heavy_starts_.push_back(search.start);
      continue;
    }
    if (is_last_round && partition_count_ > 1) {
      request_filtered_layer(search);
    } else {
      request_layer(search);
    }
    searches[kept_count++] = search;
    ComputePool::run_pending_jobs();
  }
  searches.resize(kept_count);
}

void BatchSearch::request_layer(Search& search) {
  const Direction direction = search.extended_side;
  Side& side = search.sides[direction];
  neighbors_.clear();
  append_neighbors(codec_, get_fetched_layer(get_layers(search, direction).back()),
                   side.frontier_neighbor_count, neighbors_);
  const auto first = static_cast<uint32_t>(vertices_.size());
  const size_t edge_count = append_distinct(neighbors_, search.start, vertex_slots_, vertices_);
  reader_.request_rows(std::span(vertices_).subspan(first), direction);
  side.walk_count *=
      static_cast<float>(edge_count) / static_cast<float>(std::max<size_t>(neighbors_.size(), 1));
  ++side.depth;
  get_layers(search, direction).back() = {first, static_cast<uint32_t>(vertices_.size())};
}

// The other side is complete in the last round, so the partitions can drop the neighbors that miss it.
void BatchSearch::request_filtered_layer(Search& search) {
  const Direction other = get_opposite(search.extended_side);
  const uint64_t other_count = search.sides[other].neighbor_count;
  const double fetched_bytes =
      static_cast<double>(search.sides[search.extended_side].frontier_neighbor_count) * neighbors_per_row_ *
      codec_.get_width() / partition_count_;
  const VertexFilter::Shape shape = VertexFilter::select_shape(other_count, fetched_bytes);
  if (shape.size_bytes == 0) return request_layer(search);
  reader_.begin_filtered_requests();
  request_layer(search);
  neighbors_.clear();
  for (const Layer layer : get_layers(search, other))
    append_neighbors(codec_, get_fetched_layer(layer), other_count - neighbors_.size(), neighbors_);
  reader_.end_filtered_requests(build_filter(neighbors_, shape, 0, filter_words_));
}

void BatchSearch::fetch_layers() {
  const size_t free_count =
      limits_.batch_neighbor_count_max - std::min(neighbor_count_, limits_.batch_neighbor_count_max * 2 / 3);
  partition_share_ = static_cast<uint32_t>(free_count / partition_count_);
  reader_.fetch_rows({.min_vertex = first_start_, .neighbor_count_max = partition_share_});
}

// Fetches and keeps the requested rows, and drops the searches that end.
void BatchSearch::read_inner_layers() {
  fetch_layers();
  const size_t old_row_count = rows_.size();
  size_t kept_count = 0;
  uint64_t fetched_count = 0;
  for (Search& search : searches_) {
    uint32_t omitted_size = 0;
    const auto read_side = [&](Direction direction) {
      omitted_size = std::max(omitted_size, read_layer(search, direction, rows_));
      fetched_count += std::min<uint64_t>(search.sides[direction].frontier_neighbor_count,
                                          limits_.start_neighbor_count_max);
    };
    if (old_row_count == 0) read_side(kBackward);
    read_side(search.extended_side);
    const Outcome outcome = check_search(search, omitted_size, kept_count == 0);
    if (outcome == Outcome::kEndsBatch) break;
    if (outcome == Outcome::kContinues) searches_[kept_count++] = search;
  }
  searches_.resize(kept_count);
  vertices_.resize(rows_.size());
  neighbor_count_ += fetched_count;
  neighbors_per_row_ =
      static_cast<double>(fetched_count) / static_cast<double>(rows_.size() - old_row_count + 1);
}

// Appends the frontier's rows to `rows` and adds them to the side's counts. Returns the size of the largest
// row that was omitted, or 0.
uint32_t BatchSearch::read_layer(Search& search, Direction direction, Array<Row>& rows) {
  const Layer frontier = get_layers(search, direction).back();
  const RowTotals totals = reader_.read_rows({rows.extend(frontier.get_size()), frontier.get_size()});
  Side& side = search.sides[direction];
  side.walk_count *=
      static_cast<float>(totals.neighbor_count) / static_cast<float>(std::max(frontier.get_size(), 1U));
  side.frontier_neighbor_count = totals.neighbor_count;
  side.neighbor_count += totals.neighbor_count;
  return totals.omitted_size_max;
}

// A search ends if it cannot close a cycle, or is heavy. The batch ends before one whose rows did not fit.
BatchSearch::Outcome BatchSearch::check_search(const Search& search, uint32_t omitted_size, bool is_first) {
  uint64_t unit_count = 0;
  for (const Side& side : search.sides) {
    if (side.neighbor_count == 0) return Outcome::kEnds;
    unit_count +=
        side.neighbor_count + kInnerEdgeExtraUnits * (side.neighbor_count - side.frontier_neighbor_count);
  }
  const bool is_light = unit_count <= limits_.start_neighbor_count_max;
  if (is_light && omitted_size == 0) return Outcome::kContinues;
  if (!is_light || is_first || omitted_size > partition_share_ / 2) {
    heavy_starts_.push_back(search.start);
    return Outcome::kEnds;
  }
  end_start_ = search.start;
  return Outcome::kEndsBatch;
}

void BatchSearch::collect_cycles(const Search& search) {
  for (const Direction direction : kDirections) {
    fetched_sides_[direction].clear();
    for (const Layer layer : get_layers(search, direction))
      fetched_sides_[direction].push_back(get_fetched_layer(layer));
  }
  const auto& [forward, backward] = search.sides;
  if (!finder_.try_find_meetings(fetched_sides_, {forward.neighbor_count, backward.neighbor_count}, graph_,
                                 matches_))
    return;
  const Direction smaller = forward.neighbor_count < backward.neighbor_count ? kForward : kBackward;
  collector_.collect_cycles({search.start, limits_.search_depth, forward.depth, 0, smaller}, graph_, matches_,
                            kBlockingTime);
}

}  // namespace roundtrip
