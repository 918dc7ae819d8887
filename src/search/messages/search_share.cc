#include "search/messages/search_share.h"

#include <cmath>

#include "search/messages/batch_scheduler.h"

namespace roundtrip {
namespace {

// A meeting edge is stored by its sender and by its receiver, and brings inner edges.
constexpr double kBytesPerMeetingEdge = 16;
constexpr double kPriorRowCount = 1 << 16;
constexpr unsigned kDistinctDepthMax = 3;

// Removes the keys that do not pass `filter`, also those after the last run.
void retain_keys(const VertexFilter& filter, Arrivals& arrivals) {
  Array<uint32_t>& keys = arrivals.keys;
  Array<uint64_t> bits(keys.size() / 64 + 1);
  bits.back() = 0;
  keys.resize(test_vertices({.filter = filter}, keys, bits.data()));
  visit_set_bits(bits.data(), keys.size(), [&, end = keys.data()](uint32_t i) mutable { *end++ = keys[i]; });
  for (uint32_t word = 0, count = 0; Arrivals::Run& run : arrivals.runs) {
    for (; word < run.end / 64; ++word) count += std::popcount(bits[word]);
    run.end = count + std::popcount(bits[word] & ((uint64_t{1} << run.end % 64) - 1));
  }
}

}  // namespace

SearchShare::SearchShare(const SearchScope& scope, Array<uint32_t> start_keys)
    : scope_(scope),
      worker_(scope.worker),
      owned_keys_(scope.keys.get_owned_keys(worker_.partition.index)),
      start_key_(scope.keys.get_key(scope.slice.start, 0)),
      level_count_(std::ranges::max(scope.slice.depths)),
      path_level_count_(scope.has_one_start ? std::max(level_count_ - 1, 1U) : level_count_),
      start_keys_(std::move(start_keys)),
      cached_frontiers_(scope.get_depth_sum()),
      paths_(scope_) {}

// Calls `visit(side, depth)` for each side that has a layer at `level`.
void SearchShare::visit_level(unsigned level, auto visit) const {
  for (const Direction side : kDirections) {
    if (level < scope_.slice.depths[side]) visit(side, scope_.slice.depths[side] - level);
  }
}

void SearchShare::run_step(unsigned step) {
  const unsigned collection_step = level_count_ + 2 * path_level_count_;
  if (step + 1 < level_count_)
    return visit_level(level_count_ - 1 - step, std::bind_front(&SearchShare::expand_inner_layer, this));
  if (step + 1 == level_count_) return expand_outer_layers();
  if (step == level_count_) return intersect_sides();
  if (step <= level_count_ + path_level_count_) {
    visit_level(step - level_count_ - 1, [this](Direction side, unsigned depth) {
      const Array<uint32_t> sources = unblock_edges(side, depth);
      if (depth > 1) unblock_frontier(side, depth - 1, sources);
    });
    if (step < level_count_ + path_level_count_) return;
  }
  if (step < collection_step)
    return visit_level(collection_step - 1 - step, std::bind_front(&PathStore::extend_paths, &paths_));
  if (step > collection_step) return paths_.receive_shared_paths();
  paths_.collect_half_paths(std::exchange(meetings_, {}));
  if (paths_.is_join_shared()) paths_.share_half_paths();
}

// ---- Expand ----

// Passes this worker's distinct vertices at `depth` to `visit`, in ascending order. Each chunk takes one pass
// over the list.
void SearchShare::visit_frontier(Direction side, unsigned depth, const std::function<void(KeySpan)>& visit) {
  if (depth == 0) return visit(start_keys_);
  Array<uint32_t>& cached = cached_frontiers_[scope_.get_layer_index(side, depth)];
  if (!cached.empty()) return visit(cached);
  const size_t chunk_size = worker_.chunk_size;
  const ListId list = scope_.get_list(ListKind::kFrontier, side, depth);
  for (KeyRange range = owned_keys_;; range = {range.last + 1, owned_keys_.last}) {
    Array<uint32_t> keys;
    worker_.lists.visit_list(list, /*is_kept=*/true, [&](const Arrivals& arrivals) {
      append_keys_in_range(arrivals.keys, range, keys);
      if (keys.size() < 4 * chunk_size) return;
      sort_unique_keys(keys);
      if (keys.size() <= 3 * chunk_size) return;
      keys.resize(3 * chunk_size);
      range.last = keys.back();
    });
    if (keys.empty()) return;
    sort_unique_keys(keys);
    visit(keys);
    if (range.last != owned_keys_.last) continue;
    if (range.first == owned_keys_.first && keys.size() <= chunk_size) cached.append(keys);
    return;
  }
}

void SearchShare::read_layer(Direction side, unsigned depth, const std::function<void(LayerChunk&)>& visit) {
  visit_frontier(side, depth - 1, [&](KeySpan sources) {
    const bool has_self_loop = depth == 2 && sources[0] == start_key_;  // which is not extended
    read_layer_chunks(scope_, side, depth, sources.subspan(has_self_loop ? 1 : 0), visit);
  });
}

// Sends the targets in `range` of the chunks that `produce` passes to its argument.
void SearchShare::send_targets(Direction side, unsigned depth, KeyRange range, auto produce) {
  Array<uint32_t>& keys = worker_.targets;
  const auto flush_keys = [&] {
    sort_unique_keys(keys);
    scope_.keys.visit_owners(keys, std::identity(), [&](uint32_t owner, KeySpan owned) {
      worker_.lists.send_keys(owner, scope_.get_list(ListKind::kFrontier, side, depth), owned);
    });
    keys.clear();
  };
  keys.clear();
  produce([&](LayerChunk& chunk) {
    append_keys_in_range(chunk.get_targets(), range, keys);
    if (keys.size() >= worker_.chunk_size) flush_keys();
  });
  flush_keys();
}

// An inner layer is not stored. It is read again if an edge of it is unblocked.
void SearchShare::expand_inner_layer(Direction side, unsigned depth) {
  send_targets(side, depth, {0, UINT32_MAX}, [&](auto send_chunk) {
    read_layer(side, depth, [&](LayerChunk& chunk) {
      if (scope_.has_one_start || worker_.memory.try_expect(chunk.edge_count * Batch::kBytesPerEdge))
        send_chunk(chunk);
    });
  });
}

// Keeps the layers, which have most of the edges. Their local targets are neither sorted nor sent.
void SearchShare::expand_outer_layers() {
  std::array<double, 2> edge_counts{};
  visit_level(0, [&](Direction side, unsigned depth) {
    read_layer(side, depth, [&](LayerChunk& chunk) {
      const auto edge_count = static_cast<double>(chunk.edge_count);
      edge_counts[side] += edge_count;
      if (!scope_.has_one_start)
        worker_.edges_per_row = (kPriorRowCount * worker_.edges_per_row + edge_count) /
                                (kPriorRowCount + static_cast<double>(chunk.sources.size()));
      worker_.memory.try_allocate(chunk.sources.size_bytes(),
                                  scope_.slice.get_position(side, std::max(depth - 1, 1U)));
      if (scope_.try_allocate_edges(side, depth, chunk.get_targets(), sizeof(uint32_t)))
        outer_layers_[side].emplace_back(std::move(chunk)).rows.shrink_to_fit();
    });
  });
  const double key_count = 1 + (owned_keys_.last - owned_keys_.first) *
                                   scope_.slice.classes[Slice::kMeetingPosition].get_fraction();
  double bytes = 0;
  for (const Direction side : kDirections)
    bytes +=
        edge_counts[side] * (Batch::kBytesPerEdge -
                             kBytesPerMeetingEdge * std::expm1(-edge_counts[get_opposite(side)] / key_count));
  if (!worker_.memory.try_expect(static_cast<size_t>(bytes)) ||
      worker_.partition.layout.partition_count() == 1)
    return;
  visit_level(0, [&](Direction side, unsigned depth) {
    send_targets(side, depth, {owned_keys_.last + 1, owned_keys_.first - 1},
                 [&](auto send_chunk) { std::ranges::for_each(outer_layers_[side], send_chunk); });
  });
}

// ---- Intersect ----

// A false positive travels on as a path, so a small filter gets many words per key.
void SearchShare::reset_filter(size_t key_count, unsigned seed) {
  worker_.filter.reset(std::clamp<size_t>(4096, key_count, 16 * key_count), seed);
}

// This worker's vertices on one side that the slice admits as meeting vertices. Only those of other workers'
// outermost layers are in runs.
void SearchShare::collect_side(Direction side, Arrivals& all) {
  const ListId list = scope_.get_list(ListKind::kFrontier, side, scope_.slice.depths[side]);
  const auto try_add_keys = [&](size_t count) {
    if (worker_.memory.try_allocate(count * sizeof(uint32_t), Slice::kMeetingPosition)) return true;
    all.clear();
    return false;
  };
  if (try_add_keys(worker_.lists.get_key_count(list))) worker_.lists.read_list(list, all);
  for (LayerChunk& chunk : outer_layers_[side]) {
    const size_t size = all.keys.size();
    append_keys_in_range(chunk.get_targets(), owned_keys_, all.keys);
    try_add_keys(all.keys.size() - size);
  }
  Array<uint32_t>& inner_keys = worker_.targets;
  inner_keys.clear();
  for (unsigned depth = 1; depth < scope_.slice.depths[side]; ++depth) {
    const std::optional<VertexClass> admitted = scope_.slice.find_meeting_class(side, depth);
    if (!admitted) continue;
    visit_frontier(side, depth, [&](KeySpan keys) {
      const size_t size = inner_keys.size();
      inner_keys.append(keys);
      const auto is_excluded = [&](uint32_t key) { return !admitted->contains(scope_.keys.get_vertex(key)); };
      if (!admitted->contains_all())
        inner_keys.resize(std::remove_if(&inner_keys[size], inner_keys.end(), is_excluded) -
                          inner_keys.begin());
      // Many depths may have the same vertices.
      if (depth > kDistinctDepthMax && inner_keys.size() > worker_.chunk_size) sort_unique_keys(inner_keys);
      if (!try_add_keys(inner_keys.size() - std::min(size, inner_keys.size())))
        inner_keys.resize(std::min(size, inner_keys.size()));
    });
  }
  all.keys.append(inner_keys);
}

void SearchShare::intersect_sides() {
  if (scope_.slice.meeting_modulus == worker_.partition.layout.partition_count() &&
      !scope_.slice.has_meeting_residue(worker_.partition.index))
    return;
  std::array<Arrivals, 2>& sides = worker_.sides;
  for (const Direction side : kDirections) collect_side(side, sides[side]);
  const Direction smaller = sides[kForward].keys.size() < sides[kBackward].keys.size() ? kForward : kBackward;
  if (!worker_.memory.try_allocate(sides[smaller].keys.size_bytes() / 2, Slice::kMeetingPosition)) return;
  Direction side = smaller;
  for (unsigned seed = 0; seed < VertexFilter::kSeedCount; ++seed, side = get_opposite(side)) {
    if (sides[side].keys.empty()) return;
    reset_filter(sides[side].keys.size(), seed);
    worker_.filter.insert_vertices(sides[side].keys);
    retain_keys(worker_.filter.get_filter(), sides[get_opposite(side)]);
    worker_.lists.poll_round();
  }
  for (const Direction each : kDirections) send_unblocked(each, scope_.slice.depths[each], sides[each]);
  sort_unique_keys(sides[smaller].keys);
  meetings_.append(sides[smaller].keys);
}

// ---- Unblock ----

void SearchShare::send_unblocked(Direction side, unsigned depth, const Arrivals& arrivals) {
  for (uint32_t first = 0; const auto& [sender, end] : arrivals.runs) {
    worker_.lists.send_keys(sender, scope_.get_list(ListKind::kUnblocked, side, depth),
                            std::span(arrivals.keys).subspan(first, end - first));
    first = end;
  }
}

// Keeps this worker's edges at `depth` whose targets have been returned, and returns their sources.
Array<uint32_t> SearchShare::unblock_edges(Direction side, unsigned depth) {
  const bool is_outermost = depth == scope_.slice.depths[side];
  std::vector<LayerChunk> chunks = std::exchange(outer_layers_[side], {});
  const ListId list = scope_.get_list(ListKind::kUnblocked, side, depth);
  const size_t key_count = worker_.lists.get_key_count(list) + (is_outermost ? meetings_.size() : 0);
  Array<uint32_t> sources;
  if (key_count == 0 ||
      !worker_.memory.try_allocate(key_count * sizeof(uint32_t), scope_.slice.get_position(side, depth)))
    return sources;
  reset_filter(2 * key_count, 0);
  if (is_outermost) worker_.filter.insert_vertices(meetings_);
  worker_.lists.visit_list(list, /*is_kept=*/false,
                           [&](const Arrivals& arrivals) { worker_.filter.insert_vertices(arrivals.keys); });
  const auto select_edges = [&](LayerChunk& chunk) {
    chunk.select_edges(worker_.filter.get_filter());
    if (paths_.try_add_own_edges(side, depth, chunk.get_targets(), chunk.sources))
      sources.append({chunk.sources.begin(), std::ranges::unique(chunk.sources).begin()});
    chunk = {};
  };
  std::ranges::for_each(chunks, select_edges);
  if (!is_outermost) read_layer(side, depth, select_edges);
  return sources;
}

// Returns this worker's vertices at `depth` that are meeting vertices or among `sources` to their senders.
void SearchShare::unblock_frontier(Direction side, unsigned depth, KeySpan sources) {
  if (scope_.is_implied(side, depth)) {
    visit_frontier(side, depth, [&](KeySpan keys) {
      Array<uint32_t> meetings;
      std::ranges::set_intersection(keys, meetings_, std::back_inserter(meetings));
      paths_.add_first_edges(side, meetings, start_key_);
    });
  } else if (!sources.empty() || !meetings_.empty()) {
    reset_filter(sources.size() + meetings_.size(), 1);
    worker_.filter.insert_vertices(sources);
    worker_.filter.insert_vertices(meetings_);
    const ListId list = scope_.get_list(ListKind::kFrontier, side, depth);
    worker_.lists.visit_list(list, /*is_kept=*/false, [&](Arrivals& arrivals) {
      retain_keys(worker_.filter.get_filter(), arrivals);
      send_unblocked(side, depth, arrivals);
    });
  }
  cached_frontiers_[scope_.get_layer_index(side, depth)] = {};
}

size_t SearchShare::get_memory_bytes() const {
  size_t bytes = start_keys_.size_bytes() + meetings_.size_bytes() + paths_.get_memory_bytes();
  for (const Array<uint32_t>& frontier : cached_frontiers_) bytes += frontier.size_bytes();
  for (const std::vector<LayerChunk>& layer : outer_layers_) {
    for (const LayerChunk& chunk : layer) bytes += chunk.sources.size_bytes() + chunk.rows.size();
  }
  return bytes;
}

}  // namespace roundtrip
