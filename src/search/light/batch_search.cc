#include "search/light/batch_search.h"

#include "base/compute_pool.h"

namespace roundtrip {
namespace {

// The starts of a batch are cheap to search again, so the collector may defer them whenever time is up.
constexpr double kBlockingTime = 0;
constexpr double kElapsedTimeSlicesMax = 2;
// A search has a copy in the chunk of each round, which holds fewer and fewer of them.
constexpr size_t kSearchCopyCount = 3;
// The share that an inner round may take if the expectation is wrong, or for a single search.
constexpr double kInnerShareMax = 0.6;
// The share of the memory that the starts and their own rows take; and the share that a whole batch fills if
// its starts have so little work that it needs no chunks.
constexpr double kRootShare = 0.16;
constexpr double kBatchShare = 0.6;
// The share of the memory at which the MeetingQueue gets a round of its own.
constexpr double kQueueShareMax = 0.125;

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
    : partitions_(partitions),
      layout_(layout),
      reader_(partitions, layout),
      planner_(layout, limits),
      limits_(limits),
      tasks_(tasks),
      collector_(collector) {}

std::span<BatchSearch::Layer> BatchSearch::get_layers(const LightSearch& search, Direction direction) {
  const size_t side = size_t{search.start - first_start_} * 2 + direction;
  return {&layers_[side * (limits_.search_depth - 1)], search.sides[direction].depth};
}

FetchedLayer BatchSearch::get_fetched_layer(Layer layer, bool has_fingerprints) const {
  return {{vertices_.data() + layer.first, layer.get_size()},
          {layer.first < rows_.size() ? &rows_[layer.first] : last_rows_.data(), layer.get_size()},
          reader_.get_row_codec(has_fingerprints),
          reader_.has_single_partition() && !has_fingerprints};
}

// The result is valid until the next call for `direction`.
const FetchedSide& BatchSearch::load_fetched_side(const LightSearch& search, Direction direction) {
  FetchedSide& side = fetched_sides_[direction];
  side.neighbor_count = search.sides[direction].neighbor_count;
  side.has_fingerprints = search.sides[direction].has_fingerprints;
  side.layers.clear();
  const std::span layers = get_layers(search, direction);
  for (const Layer& layer : layers)
    side.layers.push_back(get_fetched_layer(layer, side.has_fingerprints && &layer == &layers.back()));
  return side;
}

size_t BatchSearch::get_bytes_per_start() const {
  return kSearchCopyCount * sizeof(LightSearch) + size_t{2} * (limits_.search_depth - 1) * sizeof(Layer);
}

size_t BatchSearch::get_free_bytes() const {
  const size_t used_bytes = reader_.get_retained_bytes() + rows_.size() * kInnerRowBytes +
                            (vertices_.size() - rows_.size()) * kLastRowBytes +
                            (end_start_ - first_start_) * get_bytes_per_start() + queue_.get_memory_bytes();
  const size_t bytes_max = limits_.batch_bytes_max + limits_.completion_bytes_max - reserved_bytes_;
  return bytes_max - std::min(used_bytes, bytes_max);
}

void BatchSearch::search_prefix(const SearchTask& range) {
  first_start_ = end_start_ = range.first_start();
  heavy_starts_.clear();
  fetched_bytes_ = 0;
  const unsigned round_count = limits_.search_depth - 2;
  const auto count_starts = [this](double share, double row_bytes_per_start) {
    return static_cast<size_t>(share * static_cast<double>(limits_.batch_bytes_max) /
                               (static_cast<double>(get_bytes_per_start()) + row_bytes_per_start));
  };
  const size_t default_start_count = count_starts(kRootShare, 2 * planner_.estimate_inner_row_bytes());
  const size_t start_count =
      std::clamp<size_t>(range.batch_start_count() == 0
                             ? default_start_count
                             : std::min<size_t>(range.batch_start_count(), count_starts(kBatchShare, 0)),
                         1, range.end_start() - first_start_);
  end_start_ += start_count;

  // Tasks that the collector pushes must end up above the rest of the range, which is known only afterwards.
  const size_t stack_position = tasks_.get_tasks().size();
  reserved_bytes_ = limits_.completion_bytes_max;
  const Array<LightSearch> searches = fetch_roots();
  reserved_bytes_ =
      std::max(completion_bytes_peak_, planner_.estimate_completion_bytes(searches, round_count));
  run_rounds(searches, round_count);
  flush_queue();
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
Array<LightSearch> BatchSearch::fetch_roots() {
  reader_.set_fingerprint_bit_count(0);
  layers_.resize(size_t{end_start_ - first_start_} * 2 * (limits_.search_depth - 1));
  for (Vertex start = first_start_; start < end_start_; ++start) {
    for (const Direction direction : kDirections) {
      vertices_.push_back(start);
      reader_.request_row(start, direction);
    }
  }
  fetch_layers(first_start_, false);
  Array<LightSearch> searches;
  for (Vertex start = first_start_; start < end_start_; ++start) {
    constexpr LightSearch::Side kRoot{.walk_count = 1, .depth = 1};
    LightSearch search{.start = start, .sides = {kRoot, kRoot}};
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
void BatchSearch::run_rounds(std::span<const LightSearch> searches, unsigned round_count) {
  const unsigned final_round_count = std::min(2U, limits_.search_depth - 2);
  if (round_count > 0 && round_count == final_round_count)
    planner_.tune_fingerprints(searches, round_count - 1);
  while (!searches.empty() && searches[0].start < end_start_) {
    if (round_count == 0) {
      find_meetings(searches[0]);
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
    const bool can_stop = round_count >= final_round_count;
    if (can_stop && !searches.empty() && tasks_.get_elapsed_time() > 1)
      end_start_ = std::min(end_start_, searches[0].start);
  }
}

// Adds a layer to a non-empty prefix of `searches`, completes them, and returns their number.
size_t BatchSearch::run_chunk(std::span<const LightSearch> searches, unsigned later_round_count) {
  const bool is_last_round = later_round_count == 0;
  Array<LightSearch> chunk = planner_.plan_chunk(searches, later_round_count, get_free_bytes());
  if (chunk.empty()) {
    admit_search(searches[0], false);
    return 1;
  }
  reader_.set_fingerprint_bit_count(planner_.get_fingerprint_bit_count(later_round_count));
  for (LightSearch& search : chunk) {
    if (search.filter_shape.size_bytes > 0) {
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
    LightSearch search = chunk[read_count];
    last_rows_.clear();
    const bool has_rows = try_read_layer(search, search.extended_side, is_last_round ? last_rows_ : rows_) &&
                          (!is_last_round || try_grow_reserve(search));
    // Earlier searches have taken the memory that it needs, so it begins the next chunk.
    if (!has_rows && is_light(search) && read_count > 0) break;
    neighbor_count += std::min<uint64_t>(search.sides[search.extended_side].frontier_neighbor_count,
                                         limits_.completion_bytes_max / kCompletionBytesPerEdge);
    if (!admit_search(search, has_rows)) continue;
    if (is_last_round) {
      find_meetings(search);
    } else {
      chunk[kept_count++] = search;
    }
  }
  if (!is_last_round) {
    vertices_.resize(rows_.size());
    planner_.record_inner_round(rows_.size() - old_row_count, neighbor_count);
    run_rounds({chunk.data(), kept_count}, later_round_count);
  }
  return read_count;
}

void BatchSearch::request_layer(LightSearch& search) {
  const Direction direction = search.extended_side;
  LightSearch::Side& side = search.sides[direction];
  neighbors_.clear();
  append_neighbors(get_fetched_layer(get_layers(search, direction).back(), false),
                   side.frontier_neighbor_count, neighbors_);
  const auto first = static_cast<uint32_t>(vertices_.size());
  const size_t edge_count = append_distinct(neighbors_, search.start, vertex_slots_, vertices_);
  reader_.request_rows(std::span(vertices_).subspan(first), direction, side.has_fingerprints);
  side.walk_count *=
      static_cast<float>(edge_count) / static_cast<float>(std::max<size_t>(neighbors_.size(), 1));
  ++side.depth;
  get_layers(search, direction).back() = {first, static_cast<uint32_t>(vertices_.size())};
}

// The other side is complete in the last round, so the partitions can drop the neighbors that miss it.
void BatchSearch::request_filtered_layer(LightSearch& search) {
  reader_.begin_filtered_requests();
  request_layer(search);
  const FetchedSide& other = load_fetched_side(search, get_opposite(search.extended_side));
  neighbors_.clear();
  for (const FetchedLayer& layer : other.layers)
    append_neighbors(layer, other.neighbor_count - neighbors_.size(), neighbors_);
  const VertexHash hash{.vertex_mask = other.layers.back().codec.get_mask()};
  reader_.end_filtered_requests(build_filter(neighbors_, search.filter_shape, hash, filter_words_));
}

// Also completes the searches of the queue.
void BatchSearch::fetch_layers(Vertex min_vertex, bool is_last_round) {
  const size_t free_bytes = get_free_bytes();
  const double bytes = static_cast<double>(free_bytes) * (is_last_round ? 1 : kInnerShareMax);
  queue_.request_targets(reader_);
  reader_.fetch_rows({.min_vertex = min_vertex,
                      .neighbor_bytes_max = static_cast<uint32_t>(bytes / layout_.partition_count())});
  queue_.read_targets(reader_);
  fetched_bytes_ += free_bytes - get_free_bytes() + (vertices_.size() - rows_.size()) * kInnerRowBytes;
  collect_cycles();
}

// Appends the frontier's rows to `rows` and adds them to the side's counts. Returns false if one was omitted.
bool BatchSearch::try_read_layer(LightSearch& search, Direction direction, Array<Row>& rows) {
  const Layer frontier = get_layers(search, direction).back();
  LightSearch::Side& side = search.sides[direction];
  const RowTotals totals =
      reader_.read_rows({rows.extend(frontier.get_size()), frontier.get_size()}, side.has_fingerprints);
  side.walk_count *=
      static_cast<float>(totals.neighbor_count) / static_cast<float>(std::max(frontier.get_size(), 1U));
  side.frontier_neighbor_count = totals.neighbor_count;
  side.neighbor_count += totals.neighbor_count;
  return !totals.has_omitted_row;
}

// Makes the reserve cover a search that has all its layers. Returns false if the memory is taken.
bool BatchSearch::try_grow_reserve(const LightSearch& search) {
  const size_t bytes = search.get_completion_bytes();
  if (!is_light(search) || (bytes > reserved_bytes_ && bytes - reserved_bytes_ > get_free_bytes()))
    return false;
  reserved_bytes_ = std::max(reserved_bytes_, bytes);
  completion_bytes_peak_ = std::max(completion_bytes_peak_, bytes);
  return true;
}

// Returns false if the search cannot close a cycle, or has been left to slices.
bool BatchSearch::admit_search(const LightSearch& search, bool has_rows) {
  if (search.sides[kForward].neighbor_count == 0 || search.sides[kBackward].neighbor_count == 0) return false;
  if (has_rows && is_light(search)) return true;
  heavy_starts_.push_back(search.start);
  return false;
}

void BatchSearch::find_meetings(const LightSearch& search) {
  ComputePool::run_pending_jobs();
  for (const Direction direction : kDirections)
    planner_.record_edges(load_fetched_side(search, direction).neighbor_count);
  finder_.find_meetings(fetched_sides_, queue_);
  const double queue_bytes_max = kQueueShareMax * static_cast<double>(limits_.batch_bytes_max);
  if (!queue_.has_unknown_targets() || static_cast<double>(queue_.get_memory_bytes()) > queue_bytes_max)
    flush_queue();
}

// Completes the searches of the queue now, with a round of their own if they need one.
void BatchSearch::flush_queue() {
  if (queue_.has_unknown_targets()) {
    GraphReader reader(partitions_, layout_);  // reader_ may have rows left to read
    queue_.request_targets(reader);
    reader.fetch_rows({});
    queue_.read_targets(reader);
  }
  collect_cycles();
}

// Empties the queue, and ends the batch after one of its searches if time is up.
void BatchSearch::collect_cycles() {
  for (const MeetingQueue::Search& search : queue_.get_searches()) {
    ComputePool::run_pending_jobs();
    queue_.build_graph(search, graph_, matches_);
    const uint64_t flush_count = collector_.get_flush_count();
    const uint64_t paired_match_count = collector_.get_paired_match_count();
    collector_.collect_cycles(
        {search.start, limits_.search_depth, search.depths[kForward], 0, search.smaller_side}, graph_,
        matches_, kBlockingTime);
    planner_.record_meeting_edges(collector_.get_paired_match_count() - paired_match_count);
    if (collector_.get_flush_count() != flush_count && tasks_.get_elapsed_time() > kElapsedTimeSlicesMax) {
      end_start_ = search.start + 1;
      break;
    }
  }
  queue_.clear();
}

}  // namespace roundtrip
