#include "search/messages/search_share.h"

#include <cmath>

#include "search/messages/batch_scheduler.h"
#include "search/phases/cut_index.h"

namespace roundtrip {
namespace {

// A meeting edge is stored by its sender and by its receiver, and brings inner edges.
constexpr double kBytesPerMeetingEdge = 16;
constexpr double kPriorRowCount = 1 << 16;
constexpr unsigned kDistinctDepthMax = 3;

// Removes the keys whose bits are 0, also those after the last run.
void retain_keys(const KeyBits& bits, DecodedRuns& arrivals) {
  Array<uint32_t>& keys = arrivals.keys;
  keys.resize(count_set_bits(bits));
  visit_set_bits(bits.data(), keys.size(), [&, end = keys.data()](uint32_t i) mutable { *end++ = keys[i]; });
  for (uint32_t word = 0, count = 0; DecodedRuns::Run& run : arrivals.runs) {
    for (; word < run.end / 64; ++word) count += std::popcount(bits[word]);
    run.end = count + std::popcount(bits[word] & ((uint64_t{1} << run.end % 64) - 1));
  }
}

}  // namespace

SearchShare::SearchShare(const SearchScope& scope, StartKeys start_keys)
    : scope_(scope),
      worker_(scope.worker),
      owned_keys_(scope.keys.get_owned_keys(worker_.partition.index)),
      start_key_(scope.keys.get_key(scope.slice.start, 0)),
      level_count_(std::ranges::max(scope.slice.depths)),
      path_level_count_(scope.has_one_start ? std::max(level_count_ - 1, 1U) : level_count_),
      start_keys_(std::move(start_keys)),
      cached_frontiers_(scope.get_depth_sum()),
      paths_(scope_) {
  if (scope.home == worker_.partition.index) home_walks_.emplace(scope_, start_keys_);
}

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
  if (scope_.home) return run_crossing_step(step - level_count_);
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

// `step` counts from the first after the expansion.
void SearchShare::run_crossing_step(unsigned step) {
  if (step == 0) {
    return_departed_walks();
    if (home_walks_) home_walks_->request_detour_rows();
  } else if (step == 1 && home_walks_) {
    visit_level(0, [this](Direction side, unsigned depth) {
      if (depth > 1) send_foreign_targets(side, depth, home_walks_->expand_requested_rows(side));
    });
  } else if (step == kRequestStepCount) {
    intersect_sides();
  } else if (step > kRequestStepCount) {
    visit_level(step - kRequestStepCount - 1, [this](Direction side, unsigned depth) {
      const Array<uint32_t> sources = unblock_edges(side, depth);
      if (depth > 1) unblock_frontier(side, depth - 1, sources);
      paths_.send_edges_home(side, depth);
    });
    // Only the home has edges of depth 1, so those of all other workers have arrived.
    if (home_walks_ && step == kRequestStepCount + level_count_) paths_.collect_edges_at_home();
  }
}

// ---- Expand ----

// Passes this worker's distinct vertices at `depth` to `visit`, in ascending order. Each chunk takes one pass
// over the list.
void SearchShare::visit_frontier(Direction side, unsigned depth, const std::function<void(KeySpan)>& visit) {
  if (depth == 0) return visit(scope_.home ? KeySpan() : start_keys_[scope_.slice.depths[kForward]]);
  Array<uint32_t>& cached = cached_frontiers_[scope_.get_layer_index(side, depth)];
  if (!cached.empty()) return visit(cached);
  const size_t chunk_size = worker_.chunk_size;
  const ListId list = scope_.get_list(ListKind::kFrontier, side, depth);
  for (KeyRange range = owned_keys_;; range = {range.last + 1, owned_keys_.last}) {
    Array<uint32_t> keys;
    worker_.lists.visit_list(list, /*is_kept=*/true, [&](const DecodedRuns& arrivals) {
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

// Sends each of the worker's `targets` to its owner, and empties them.
void SearchShare::flush_targets(ListId list) {
  sort_unique_keys(worker_.targets);
  scope_.keys.visit_owners(worker_.targets, std::identity(), [&](uint32_t owner, KeySpan owned) {
    worker_.lists.send_keys(owner, list, owned);
  });
  worker_.targets.clear();
}

// Sends the targets in `range` of the chunks that `produce` passes to its argument.
void SearchShare::send_targets(ListId list, KeyRange range, auto produce) {
  worker_.targets.clear();
  produce([&](LayerChunk& chunk) {
    append_keys_in_range(chunk.get_targets(), range, worker_.targets);
    if (worker_.targets.size() >= worker_.chunk_size) flush_targets(list);
  });
  flush_targets(list);
}

void SearchShare::send_foreign_targets(Direction side, unsigned depth, std::span<LayerChunk> layer) {
  if (worker_.partition.layout.partition_count() == 1) return;
  send_targets(scope_.get_list(ListKind::kFrontier, side, depth), owned_keys_.get_complement(),
               [&](auto send_chunk) { std::ranges::for_each(layer, send_chunk); });
}

// An inner layer is not stored. It is read again if an edge of it is unblocked.
void SearchShare::expand_inner_layer(Direction side, unsigned depth) {
  if (home_walks_) send_foreign_targets(side, depth, home_walks_->expand_layer(side, depth));
  send_targets(scope_.get_list(ListKind::kFrontier, side, depth), {0, UINT32_MAX}, [&](auto send_chunk) {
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
    if (home_walks_) send_foreign_targets(side, depth, home_walks_->expand_layer(side, depth));
    read_layer(side, depth, [&](LayerChunk& chunk) {
      const auto edge_count = static_cast<double>(chunk.edge_count);
      edge_counts[side] += edge_count;
      if (!scope_.has_one_start)
        worker_.edges_per_row = (kPriorRowCount * worker_.edges_per_row + edge_count) /
                                (kPriorRowCount + static_cast<double>(chunk.sources.size()));
      if (chunk.try_allocate(scope_, side, depth))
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
  if (!worker_.memory.try_expect(static_cast<size_t>(bytes))) return;
  visit_level(
      0, [&](Direction side, unsigned depth) { send_foreign_targets(side, depth, outer_layers_[side]); });
}

// ---- Intersect ----

bool SearchShare::has_meeting_vertices() const {
  return scope_.slice.meeting_modulus != worker_.partition.layout.partition_count() ||
         scope_.slice.has_meeting_residue(worker_.partition.index);
}

// This worker's vertices on one side that the slice admits as meeting vertices. Only those of other workers'
// outermost layers are in runs.
void SearchShare::collect_side(Direction side, DecodedRuns& all) {
  const ListId list = scope_.get_list(ListKind::kFrontier, side, scope_.slice.depths[side]);
  const auto try_add_keys = [&](size_t count) {
    if (worker_.memory.try_allocate(count * sizeof(uint32_t), Slice::kMeetingPosition)) return true;
    all.clear();
    return false;
  };
  if (try_add_keys(worker_.lists.get_key_count(list))) worker_.lists.read_list(list, all);
  const auto add_own_targets = [&](LayerChunk& chunk) {
    const size_t size = all.keys.size();
    append_keys_in_range(chunk.get_targets(), owned_keys_, all.keys);
    try_add_keys(all.keys.size() - size);
  };
  std::ranges::for_each(outer_layers_[side], add_own_targets);
  if (are_outer_layers_evicted_) read_layer(side, scope_.slice.depths[side], add_own_targets);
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

// Sends the home its vertices in the rows of `sources` on `side`.
void SearchShare::request_home_rows(Direction side, Array<uint32_t> sources) {
  const Direction opposite = get_opposite(side);
  const unsigned depth = scope_.slice.depths[opposite];
  if (depth == 1) return;
  sort_unique_keys(sources);
  const RowOptions targets{scope_.slice.start + 1, scope_.slice.get_class(opposite, depth - 1)};
  const ListId list = scope_.get_list(ListKind::kRequested, opposite, depth);
  if (home_walks_) {
    return send_targets(list, owned_keys_, [&](auto send_chunk) {
      read_row_chunks(scope_, side, targets, sources, send_chunk);
    });
  }
  const uint32_t home = scope_.home.value();
  const SparseRows& neighbors = worker_.cut_index->get_neighbors(side, home);
  const KeySpace keys = scope_.keys;
  const uint32_t start_index = keys.get_index(start_key_);
  worker_.targets.clear();
  neighbors.visit_rows(
      sources, [keys](uint32_t source) { return keys.get_index(source); },
      [&](uint32_t source, uint32_t index) {
        worker_.targets.push_back(keys.make_key(home, keys.get_copy(source), index));
        worker_.targets.resize(worker_.targets.size() - (index <= start_index));
        if (worker_.targets.size() >= worker_.chunk_size) flush_targets(list);
      });
  flush_targets(list);
}

// The return step of search/messages/home_walks.h. A requested row can only reach a vertex that has a
// neighbor at home, so the others are dropped unless they pass a filter of the opposite side now.
void SearchShare::return_departed_walks() {
  if (!has_meeting_vertices()) return;
  std::array<DecodedRuns, 2>& sides = worker_.sides;
  std::array<KeyBits, 2> returning_bits;
  for (const Direction side : kDirections) {
    collect_side(side, sides[side]);
    const KeySpan keys = sides[side].keys;
    Array<uint32_t> sources;
    if (home_walks_) {
      home_walks_->set_returned_keys(side, keys);
      sources.append(keys);
    } else {
      returning_bits[side] = scope_.keys.test_indexes(
          worker_.cut_index->get_neighbors(side, scope_.home.value()).get_filter(), keys);
      append_selected_keys(keys, returning_bits[side], sources);
    }
    if (!worker_.memory.try_allocate(2 * sources.size_bytes(), Slice::kMeetingPosition)) return;
    request_home_rows(side, std::move(sources));
  }
  const Direction smaller = sides[kForward].keys.size() < sides[kBackward].keys.size() ? kForward : kBackward;
  if (!worker_.memory.try_allocate(sides[smaller].keys.size_bytes() / 2, Slice::kMeetingPosition)) return;
  for (const Direction side : {get_opposite(smaller), smaller}) {
    DecodedRuns& all = sides[side];
    if (!home_walks_) {
      worker_.reset_filter(sides[get_opposite(side)].keys.size(), /*seed=*/side == smaller ? 1 : 2);
      worker_.filter.insert_vertices(sides[get_opposite(side)].keys);
      KeyBits bits = test_keys(worker_.filter.get_filter(), all.keys);
      std::ranges::transform(bits, returning_bits[side], bits.begin(), std::bit_or());
      retain_keys(bits, all);
    }
    candidates_[side].append(all);
  }
}

// The outermost keys that have arrived since the return step, and what that has left.
void SearchShare::restore_side(Direction side, DecodedRuns& all) {
  const ListId list = scope_.get_list(ListKind::kFrontier, side, scope_.slice.depths[side]);
  const size_t key_count = worker_.lists.get_key_count(list) + candidates_[side].keys.size();
  all.clear();
  if (!worker_.memory.try_allocate(key_count * sizeof(uint32_t), Slice::kMeetingPosition)) return;
  worker_.lists.read_list(list, all);
  all.append(std::exchange(candidates_[side], {}));
  if (home_walks_) home_walks_->append_meeting_keys(side, all.keys);
}

void SearchShare::intersect_sides() {
  if (!has_meeting_vertices()) return;
  std::array<DecodedRuns, 2>& sides = worker_.sides;
  for (const Direction side : kDirections)
    scope_.home ? restore_side(side, sides[side]) : collect_side(side, sides[side]);
  const Direction smaller = sides[kForward].keys.size() < sides[kBackward].keys.size() ? kForward : kBackward;
  if (!worker_.memory.try_allocate(sides[smaller].keys.size_bytes() / 2, Slice::kMeetingPosition)) return;
  Direction side = smaller;
  for (unsigned seed = 0; seed < VertexFilter::kSeedCount; ++seed, side = get_opposite(side)) {
    if (sides[side].keys.empty()) return;
    worker_.reset_filter(sides[side].keys.size(), seed);
    worker_.filter.insert_vertices(sides[side].keys);
    DecodedRuns& opposite = sides[get_opposite(side)];
    retain_keys(test_keys(worker_.filter.get_filter(), opposite.keys), opposite);
    worker_.lists.poll_round();
  }
  for (const Direction each : kDirections) send_unblocked(each, scope_.slice.depths[each], sides[each]);
  sort_unique_keys(sides[smaller].keys);
  meetings_.append(sides[smaller].keys);
}

// ---- Unblock ----

void SearchShare::send_unblocked(Direction side, unsigned depth, const DecodedRuns& arrivals) {
  for (uint32_t first = 0; const auto& [sender, end] : arrivals.runs) {
    worker_.lists.send_keys(sender, scope_.get_list(ListKind::kUnblocked, side, depth),
                            std::span(arrivals.keys).subspan(first, end - first));
    first = end;
  }
}

// Keeps this worker's edges at `depth` whose targets have been returned, and returns their sources. The home
// needs no message to return a vertex of a home walk.
Array<uint32_t> SearchShare::unblock_edges(Direction side, unsigned depth) {
  const bool is_outermost = depth == scope_.slice.depths[side];
  std::vector<LayerChunk> chunks = std::exchange(outer_layers_[side], {});
  std::vector<LayerChunk> home_chunks;
  Array<uint32_t> home_targets;
  if (home_walks_) {
    home_chunks = home_walks_->take_layer(side, depth);
    home_targets.swap(home_walks_->get_unblocked_sources(side));
  }
  Array<uint32_t> sources;
  if (!scope_.try_read_filter(scope_.get_list(ListKind::kUnblocked, side, depth),
                              {is_outermost || home_walks_ ? meetings_ : KeySpan(), home_targets},
                              scope_.slice.get_position(side, depth)))
    return sources;
  const auto select_edges = [&](Array<uint32_t>& selected_sources, LayerChunk& chunk) {
    chunk.select_edges(worker_.filter.get_filter());
    if (paths_.try_add_own_edges(side, depth, chunk.get_targets(), chunk.sources))
      selected_sources.append({chunk.sources.begin(), std::ranges::unique(chunk.sources).begin()});
    chunk = {};
  };
  for (LayerChunk& chunk : chunks) select_edges(sources, chunk);
  for (LayerChunk& chunk : home_chunks) select_edges(home_walks_->get_unblocked_sources(side), chunk);
  if (!is_outermost || are_outer_layers_evicted_)
    read_layer(side, depth, std::bind_front(select_edges, std::ref(sources)));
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
    worker_.fill_filter({sources, meetings_}, /*seed=*/1);
    const ListId list = scope_.get_list(ListKind::kFrontier, side, depth);
    worker_.lists.visit_list(list, /*is_kept=*/false, [&](DecodedRuns& arrivals) {
      retain_keys(test_keys(worker_.filter.get_filter(), arrivals.keys), arrivals);
      send_unblocked(side, depth, arrivals);
    });
  }
  cached_frontiers_[scope_.get_layer_index(side, depth)] = {};
}

size_t SearchShare::evict_outer_layers() {
  size_t bytes = 0;
  for (std::vector<LayerChunk>& layer : outer_layers_) {
    for (const LayerChunk& chunk : std::exchange(layer, {})) bytes += chunk.get_memory_bytes();
  }
  are_outer_layers_evicted_ |= bytes > 0;
  return bytes;
}

size_t SearchShare::get_memory_bytes() const {
  size_t bytes = meetings_.size_bytes() + paths_.get_memory_bytes();
  for (const Array<uint32_t>& keys : start_keys_) bytes += keys.size_bytes();
  for (const Array<uint32_t>& frontier : cached_frontiers_) bytes += frontier.size_bytes();
  for (const std::vector<LayerChunk>& layer : outer_layers_) {
    for (const LayerChunk& chunk : layer) bytes += chunk.get_memory_bytes();
  }
  for (const DecodedRuns& side : candidates_) bytes += side.keys.size_bytes() + side.runs.size_bytes();
  return bytes + (home_walks_ ? home_walks_->get_memory_bytes() : 0);
}

}  // namespace roundtrip
