#include "search/messages/home_walks.h"

#include "graph/packed_key.h"
#include "search/phases/cut_index.h"

namespace roundtrip {

HomeWalks::HomeWalks(const SearchScope& scope, const StartKeys& start_keys)
    : scope_(scope),
      worker_(scope.worker),
      home_keys_(scope.keys.get_owned_keys(worker_.partition.index)),
      start_keys_(start_keys),
      layers_(scope.get_depth_sum()) {}

void HomeWalks::store_chunk(Direction side, unsigned depth, LayerChunk& chunk) {
  if (chunk.try_allocate(scope_, side, depth))
    get_layer(side, depth).emplace_back(std::move(chunk)).rows.shrink_to_fit();
}

std::span<LayerChunk> HomeWalks::expand_layer(Direction side, unsigned depth) {
  Array<uint32_t> sources;
  for (unsigned forward_depth = 1; forward_depth < scope_.search_depth; ++forward_depth) {
    if (scope_.count_omitted_layers(side, forward_depth) == depth - 1)
      sources.append(start_keys_[forward_depth]);
  }
  if (depth > 1 && depth < scope_.slice.depths[side]) {
    for (LayerChunk& chunk : get_layer(side, depth - 1))
      append_keys_in_range(chunk.get_targets(), home_keys_, sources);
    sort_unique_keys(sources);
  }
  read_layer_chunks(scope_, side, depth, sources, [&](LayerChunk& chunk) {
    worker_.memory.try_expect(chunk.get_memory_bytes());
    store_chunk(side, depth, chunk);
  });
  return get_layer(side, depth);
}

// Appends the home's vertices among the targets at `depth` that pass `filter`.
void HomeWalks::append_reached_keys(Direction side, unsigned depth, const VertexFilter& filter,
                                    Array<uint32_t>& keys) {
  Array<uint64_t> bits;
  for (LayerChunk& chunk : get_layer(side, depth)) {
    const KeySpan targets = chunk.get_targets();
    bits.resize(targets.size() / 64 + 1);
    visit_set_bits(bits.data(), test_vertices({.filter = filter}, targets, bits.data()), [&](uint32_t index) {
      if (home_keys_.contains(targets[index])) keys.push_back(targets[index]);
    });
  }
}

// The edges into detours of the omitted rows, as the keys of their targets above those of their sources.
Array<uint64_t> HomeWalks::list_detour_edges(Direction side) {
  const SparseRows& detours = worker_.cut_index->get_detours(side);
  const unsigned depth = scope_.slice.depths[side];
  Array<uint32_t> sources;
  for (LayerChunk& chunk : get_layer(side, depth - 1)) {
    Array<uint32_t>& reached = worker_.targets;
    reached.clear();
    append_keys_in_range(chunk.get_targets(), home_keys_, reached);
    append_selected_keys(reached, scope_.keys.test_indexes(detours.get_filter(), reached), sources);
  }
  sort_unique_keys(sources);
  const VertexClass meeting_class = scope_.slice.get_meeting_class();
  Array<uint64_t> edges;
  Array<uint32_t> targets;
  const auto allocate_edges = [&] {
    if (!scope_.try_allocate_edges(side, depth, targets, sizeof(uint64_t) + sizeof(uint32_t))) edges.clear();
    targets.clear();
    worker_.lists.poll_round();
  };
  const KeySpace keys = scope_.keys;
  detours.visit_rows(
      sources, [keys](uint32_t source) { return keys.get_index(source); },
      [&](uint32_t source, Vertex detour) {
        if (detour <= scope_.slice.start || !meeting_class.contains(detour)) return;
        targets.push_back(keys.get_key(detour, keys.get_copy(source)));
        edges.push_back(pack_key(targets.back(), source));
        if (targets.size() >= worker_.chunk_size) allocate_edges();
      });
  allocate_edges();
  return edges;
}

void HomeWalks::request_detour_rows() {
  if (std::ranges::min(scope_.slice.depths) == 1) return;
  std::array edges = {list_detour_edges(kForward), list_detour_edges(kBackward)};
  for (const Direction side : kDirections) {
    worker_.reset_filter(2 * edges[get_opposite(side)].size(), /*seed=*/side);
    worker_.filter.insert_vertices(edges[get_opposite(side)], get_high_half);
    retain_vertices(worker_.filter.get_filter(), edges[side], get_high_half);
    std::ranges::transform(edges[side], requested_keys_[side].extend(edges[side].size()), get_low_half);
  }
}

std::span<LayerChunk> HomeWalks::expand_requested_rows(Direction side) {
  const unsigned depth = scope_.slice.depths[side];
  Array<uint32_t> sources = std::move(requested_keys_[side]);
  if (scope_.try_read_filter(scope_.get_list(ListKind::kRequested, side, depth), {},
                             scope_.slice.get_position(side, depth - 1))) {
    append_reached_keys(side, depth - 1, worker_.filter.get_filter(), sources);
  }
  sort_unique_keys(sources);
  std::vector<LayerChunk>& layer = get_layer(side, depth);
  const size_t old_size = layer.size();
  if (sources.empty()) return {};
  worker_.fill_filter({returned_keys_[get_opposite(side)]}, /*seed=*/0);
  read_layer_chunks(scope_, side, depth, sources, [&](LayerChunk& chunk) {
    chunk.retain_edges(worker_.filter.get_filter(), home_keys_.get_complement());
    if (chunk.edge_count > 0) store_chunk(side, depth, chunk);
  });
  return std::span(layer).subspan(old_size);
}

void HomeWalks::append_meeting_keys(Direction side, Array<uint32_t>& keys) {
  const Array<uint32_t> returned_keys = std::move(returned_keys_[get_opposite(side)]);
  if (returned_keys.empty()) return;
  worker_.fill_filter({returned_keys}, /*seed=*/2);
  const size_t size = keys.size();
  for (unsigned depth = 1; depth <= scope_.slice.depths[side]; ++depth)
    append_reached_keys(side, depth, worker_.filter.get_filter(), keys);
  worker_.memory.try_allocate((keys.size() - size) * sizeof(uint32_t), Slice::kMeetingPosition);
}

size_t HomeWalks::get_memory_bytes() const {
  size_t bytes = 0;
  for (const Direction side : kDirections)
    bytes += returned_keys_[side].size_bytes() + requested_keys_[side].size_bytes() +
             unblocked_sources_[side].size_bytes();
  for (const std::vector<LayerChunk>& layer : layers_) {
    for (const LayerChunk& chunk : layer) bytes += chunk.get_memory_bytes();
  }
  return bytes;
}

}  // namespace roundtrip
