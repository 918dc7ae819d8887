#include "search/batch_search.h"

#include "base/compute_pool.h"

namespace roundtrip {
namespace {

// The starts of a batch are cheap to search again, so the collector may defer them whenever time is up.
constexpr double kBlockingTime = 0;
constexpr double kElapsedTimeSlicesMax = 2;
// A search has a copy in the chunk of each round, which holds fewer and fewer of them.
constexpr size_t kSearchCopyCount = 3;
constexpr size_t kInnerRowBytes = 28;  // the vertex, its request and its Row
constexpr size_t kLastRowBytes = 16;   // the vertex, its request and its share of the filters
// The share of the free memory that a chunk is expected to take, by the number of later rounds.
constexpr std::array kChunkShares = {0.6, 0.33, 0.18, 0.1, 0.08, 0.04};
// A chunk grows by up to this factor if that saves a round for the remainder.
constexpr double kChunkGrowthMax = 1.35;
// The share that an inner round may take if the expectation is wrong, or for a single search.
constexpr double kInnerShareMax = 0.6;
// The share of the memory that the starts and their own rows take; and the share that a whole batch fills if
// its starts have so little work that it needs no chunks.
constexpr double kRootShare = 0.12;
constexpr double kBatchShare = 0.6;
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
      neighbors_per_row_(static_cast<double>(layout.edge_count()) /
                         static_cast<double>(layout.vertex_count())),
      finder_(codec_) {}

std::span<BatchSearch::Layer> BatchSearch::get_layers(const Search& search, Direction direction) {
  const size_t side = size_t{search.start - first_start_} * 2 + direction;
  return {&layers_[side * (limits_.search_depth - 1)], search.sides[direction].depth};
}

FetchedLayer BatchSearch::get_fetched_layer(Layer layer) const {
  return {{vertices_.data() + layer.first, layer.get_size()},
          {layer.first < rows_.size() ? &rows_[layer.first] : last_rows_.data(), layer.get_size()}};
}

size_t BatchSearch::get_start_bytes() const {
  return kSearchCopyCount * sizeof(Search) + size_t{2} * (limits_.search_depth - 1) * sizeof(Layer);
}

size_t BatchSearch::get_free_bytes() const {
  const size_t used_bytes = reader_.get_retained_bytes() + rows_.size() * kInnerRowBytes +
                            (vertices_.size() - rows_.size()) * kLastRowBytes +
                            (end_start_ - first_start_) * get_start_bytes();
  return limits_.batch_bytes_max - std::min(used_bytes, limits_.batch_bytes_max);
}

double BatchSearch::estimate_row_bytes(bool is_last_round) const {
  return static_cast<double>(is_last_round ? kLastRowBytes : kInnerRowBytes) +
         neighbors_per_row_ * codec_.get_width();
}

// The leading searches whose next layers are expected to fit; 0 if even the first one cannot.
size_t BatchSearch::count_chunk_searches(std::span<const Search> searches, unsigned later_round_count) const {
  const bool is_last_round = later_round_count == 0;
  const auto free_bytes = static_cast<double>(get_free_bytes());
  const double share = kChunkShares[std::min<size_t>(later_round_count, kChunkShares.size() - 1)];
  const double row_count_target =
      std::min(share * free_bytes, static_cast<double>(limits_.round_bytes_target)) /
      estimate_row_bytes(is_last_round);
  const double row_count_max =
      free_bytes / 2 / static_cast<double>(is_last_round ? kLastRowBytes : kInnerRowBytes);
  size_t count_at_target = 0;
  double row_count = 0;
  for (size_t index = 0; index < searches.size(); ++index) {
    const Search& search = searches[index];
    row_count += static_cast<double>(search.sides[search.select_side()].frontier_neighbor_count);
    if (row_count > row_count_max || (index > 0 && row_count > kChunkGrowthMax * row_count_target))
      return count_at_target;
    if (index == 0 || row_count <= row_count_target) count_at_target = index + 1;
  }
  return searches.size();
}

void BatchSearch::search_prefix(const SearchTask& range) {
  first_start_ = end_start_ = range.first_start();
  heavy_starts_.clear();
  fetched_bytes_ = 0;
  const unsigned round_count = limits_.search_depth - 2;
  const auto count_starts = [this](double share, double row_bytes_per_start) {
    return static_cast<size_t>(share * static_cast<double>(limits_.batch_bytes_max) /
                               (static_cast<double>(get_start_bytes()) + row_bytes_per_start));
  };
  const size_t default_start_count = count_starts(kRootShare, 2 * estimate_row_bytes(false));
  const size_t start_count =
      std::clamp<size_t>(range.batch_start_count() == 0
                             ? default_start_count
                             : std::min<size_t>(range.batch_start_count(), count_starts(kBatchShare, 0)),
                         1, range.end_start() - first_start_);
  end_start_ += start_count;

  // Tasks that the collector pushes must end up above the rest of the range, which is known only afterwards.
  const size_t stack_position = tasks_.get_tasks().size();
  run_rounds(fetch_roots(), round_count);
  vertices_.clear();
  rows_.clear();
  reader_.release_rows();
  if (end_start_ < range.end_start()) {
    SearchTask rest = range;
    rest.set_first_start(end_start_);
    const size_t done_count = end_start_ - first_start_;
    const size_t full_count = std::max(
        default_start_count,
        count_starts(kBatchShare, static_cast<double>(fetched_bytes_) / static_cast<double>(done_count)));
    rest.set_batch_start_count(static_cast<uint32_t>(done_count < start_count ? done_count : full_count));
    tasks_.insert_task(stack_position, rest);
  }
  for (const Vertex start : heavy_starts_) {
    if (start < end_start_) tasks_.push_slices({{.start = start, .search_depth = limits_.search_depth}});
  }
}

// Returns the searches that go on, and ends the batch before the first start whose rows did not fit.
Array<BatchSearch::Search> BatchSearch::fetch_roots() {
  layers_.resize(size_t{end_start_ - first_start_} * 2 * (limits_.search_depth - 1));
  for (Vertex start = first_start_; start < end_start_; ++start) {
    for (const Direction direction : kDirections) {
      vertices_.push_back(start);
      reader_.request_row(start, direction);
    }
  }
  fetch_layers(first_start_, false);
  Array<Search> searches;
  for (Vertex start = first_start_; start < end_start_; ++start) {
    constexpr Side kRoot{.depth = 1, .walk_count = 1};
    Search search{start, {kRoot, kRoot}, kForward};
    bool has_rows = true;
    for (const Direction direction : kDirections) {
      const auto index = static_cast<uint32_t>(rows_.size());
      get_layers(search, direction)[0] = {index, index + 1};
      has_rows = try_read_layer(search, direction, rows_) && has_rows;
    }
    if (!has_rows && is_light(search) && start > first_start_) {
      end_start_ = start;
    } else if (admit_search(search, has_rows)) {
      searches.push_back(search);
    }
  }
  vertices_.resize(rows_.size());
  return searches;
}

// Completes `searches`, or those before `end_start_` if time is up.
void BatchSearch::run_rounds(std::span<const Search> searches, unsigned round_count) {
  while (!searches.empty() && searches[0].start < end_start_) {
    if (round_count == 0) {
      collect_cycles(searches[0]);
      searches = searches.subspan(1);
      continue;
    }
    const size_t vertex_count = vertices_.size();
    const size_t fetch_count = reader_.get_retained_fetch_count();
    searches = searches.subspan(run_chunk(searches, round_count - 1));
    vertices_.resize(vertex_count);
    rows_.resize(vertex_count);
    reader_.release_rows(fetch_count);
    // Stopping discards what the enclosing chunks have fetched for the other searches, so it waits for the
    // end of a chunk of the largest inner round.
    const bool can_stop = round_count >= std::min(2U, limits_.search_depth - 2);
    if (can_stop && !searches.empty() && tasks_.get_elapsed() > 1)
      end_start_ = std::min(end_start_, searches[0].start);
  }
}

// Adds a layer to a non-empty prefix of `searches`, completes them, and returns their number.
size_t BatchSearch::run_chunk(std::span<const Search> searches, unsigned later_round_count) {
  const bool is_last_round = later_round_count == 0;
  Array<Search> chunk(searches.first(count_chunk_searches(searches, later_round_count)));
  if (chunk.empty()) {
    admit_search(searches[0], false);
    return 1;
  }
  for (Search& search : chunk) {
    search.extended_side = search.select_side();
    if (is_last_round && partition_count_ > 1) {
      request_filtered_layer(search);
    } else {
      request_layer(search);
    }
    ComputePool::run_pending_jobs();
  }
  fetch_layers(chunk[0].start, is_last_round);
  size_t read_count = 0;
  size_t kept_count = 0;
  uint64_t neighbor_count = 0;
  const size_t old_row_count = rows_.size();
  for (; read_count < chunk.size() && chunk[read_count].start < end_start_; ++read_count) {
    Search search = chunk[read_count];
    last_rows_.clear();
    const bool has_rows = try_read_layer(search, search.extended_side, is_last_round ? last_rows_ : rows_);
    // Earlier searches have taken the room for its rows, so it begins the next chunk.
    if (!has_rows && is_light(search) && read_count > 0) break;
    neighbor_count += std::min<uint64_t>(search.sides[search.extended_side].frontier_neighbor_count,
                                         limits_.start_neighbor_count_max);
    if (!admit_search(search, has_rows)) continue;
    if (is_last_round) {
      collect_cycles(search);
    } else {
      chunk[kept_count++] = search;
    }
  }
  if (!is_last_round) {
    vertices_.resize(rows_.size());
    neighbors_per_row_ =
        static_cast<double>(neighbor_count) / static_cast<double>(rows_.size() - old_row_count + 1);
    run_rounds({chunk.data(), kept_count}, later_round_count);
  }
  return read_count;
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

void BatchSearch::fetch_layers(Vertex min_vertex, bool is_last_round) {
  const size_t free_bytes = get_free_bytes();
  const double bytes = static_cast<double>(free_bytes) * (is_last_round ? 1 : kInnerShareMax);
  const auto partition_share = static_cast<uint32_t>(bytes / codec_.get_width() / partition_count_);
  reader_.fetch_rows({.min_vertex = min_vertex, .neighbor_count_max = partition_share});
  fetched_bytes_ += free_bytes - get_free_bytes() + (vertices_.size() - rows_.size()) * kInnerRowBytes;
}

// Appends the frontier's rows to `rows` and adds them to the side's counts. Returns false if one was omitted.
bool BatchSearch::try_read_layer(Search& search, Direction direction, Array<Row>& rows) {
  const Layer frontier = get_layers(search, direction).back();
  const RowTotals totals = reader_.read_rows({rows.extend(frontier.get_size()), frontier.get_size()});
  Side& side = search.sides[direction];
  side.walk_count *=
      static_cast<float>(totals.neighbor_count) / static_cast<float>(std::max(frontier.get_size(), 1U));
  side.frontier_neighbor_count = totals.neighbor_count;
  side.neighbor_count += totals.neighbor_count;
  return !totals.has_omitted_row;
}

bool BatchSearch::is_light(const Search& search) const {
  uint64_t unit_count = 0;
  for (const Side& side : search.sides)
    unit_count +=
        side.neighbor_count + kInnerEdgeExtraUnits * (side.neighbor_count - side.frontier_neighbor_count);
  return unit_count <= limits_.start_neighbor_count_max;
}

// Returns false if the search cannot close a cycle, or has been left to slices.
bool BatchSearch::admit_search(const Search& search, bool has_rows) {
  if (search.sides[kForward].neighbor_count == 0 || search.sides[kBackward].neighbor_count == 0) return false;
  if (has_rows && is_light(search)) return true;
  heavy_starts_.push_back(search.start);
  return false;
}

void BatchSearch::collect_cycles(const Search& search) {
  for (const Direction direction : kDirections) {
    fetched_sides_[direction].clear();
    for (const Layer layer : get_layers(search, direction))
      fetched_sides_[direction].push_back(get_fetched_layer(layer));
  }
  ComputePool::run_pending_jobs();
  const auto& [forward, backward] = search.sides;
  if (!finder_.try_find_meetings(fetched_sides_, {forward.neighbor_count, backward.neighbor_count}, graph_,
                                 matches_))
    return;
  const Direction smaller = forward.neighbor_count < backward.neighbor_count ? kForward : kBackward;
  const uint64_t flush_count = collector_.get_flush_count();
  collector_.collect_cycles({search.start, limits_.search_depth, forward.depth, 0, smaller}, graph_, matches_,
                            kBlockingTime);
  if (collector_.get_flush_count() != flush_count && tasks_.get_elapsed() > kElapsedTimeSlicesMax)
    end_start_ = search.start + 1;
}

}  // namespace roundtrip
