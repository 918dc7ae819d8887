#include "search/messages/search_share.h"

#include <cmath>

#include "base/sort.h"

namespace roundtrip {
namespace {

// An edge is stored in its layer, and as a key at its target's owner.
constexpr size_t kBytesPerEdge = 9;
// An edge of an inner layer brings a row of the next. A meeting edge brings an inner edge, and is copied
// once.
constexpr size_t kBytesPerInnerEdge = 24;
constexpr double kBytesPerMeetingEdge = 14;
// A first attempt to read or select edges may keep this many beyond its estimate. If there are more, it only
// counts them.
constexpr size_t kUnreservedEdgeCount = 1 << 16;
constexpr size_t kReservedEdgesPerRow = 24;
// The memory of a row, relative to that of an edge.
constexpr size_t kRowWeight = 3;

}  // namespace

SearchShare::SearchShare(ShareContext& context, PathContext& path_context, const Slice& slice,
                         bool has_one_start, Array<uint32_t> start_keys)
    : context_(context),
      slice_(slice),
      has_one_start_(has_one_start),
      start_keys_(std::move(start_keys)),
      layers_(context.partition.layout.partition_count(), context.budget),
      paths_(path_context, slice_, has_one_start) {
  for (const Direction side : kDirections) sides_[side].resize(slice.depths[side] + 1);
}

// Calls `visit(side, depth)` for each side that has a layer at `level`.
void SearchShare::visit_level(unsigned level, auto visit) const {
  for (const Direction side : kDirections) {
    if (level < slice_.depths[side]) visit(side, slice_.depths[side] - level);
  }
}

void SearchShare::run_step(unsigned step, unsigned level_count, RecordSender& sender) {
  if (step < level_count) return expand_level(level_count - 1 - step, sender);
  if (step == level_count) return intersect_sides(sender);
  if (step <= 2 * level_count) unblock_level(step - level_count - 1, sender);
  if (step < 2 * level_count) return;
  const unsigned level = get_step_count(level_count) - 1 - step;
  if (level == 0) return paths_.send_half_paths(sender);
  visit_level(level, [&](Direction side, unsigned depth) { paths_.extend_paths(side, depth, sender); });
}

size_t SearchShare::receive_record(uint32_t sender, const SearchRecord& record) {
  const RecordTag tag = record.tag;
  if (tag.depth > slice_.depths[tag.side])
    throw Error(ErrorCode::kCorrupt, "a record has depth {}, but its side has {}", unsigned{tag.depth},
                slice_.depths[tag.side]);
  const GraphLayout& layout = context_.partition.layout;
  Depth& state = sides_[tag.side][tag.depth];
  if (tag.kind == RecordKind::kFrontierKeys) {
    const size_t bytes = state.arrivals.get_memory_bytes();
    state.arrivals.add_keys(
        sender, [&](Array<uint32_t>& keys) { record.append_keys(layout, context_.partition.index, keys); });
    return state.arrivals.get_memory_bytes() - bytes;
  }
  if (tag.kind != RecordKind::kUnblockedKeys) return paths_.receive_edges(record);
  const size_t size = state.unblocked.size();
  record.append_keys(layout, sender, state.unblocked);
  const std::span added = std::span(state.unblocked).subspan(size);
  for (const uint32_t count = layout.partition_count(); uint32_t& key : added) key = key * count + sender;
  return added.size_bytes();
}

// ---- Expand ----

void SearchShare::expand_level(unsigned level, RecordSender& sender) {
  marks_.push_back(layers_.get_mark());
  const size_t initial_bytes = get_memory_bytes();
  std::array<size_t, 2> edge_counts{};
  visit_level(level, [&](Direction side, unsigned depth) {
    edge_counts[side] = read_layer(side, depth, context_.sort_key_count_max);
  });
  const size_t edge_count = edge_counts[kForward] + edge_counts[kBackward];
  if (edge_count == 0 || !context_.try_reserve(initial_bytes + edge_count * kBytesPerEdge,
                                               initial_bytes + project_bytes(level, edge_counts)))
    return;
  visit_level(level, [&](Direction side, unsigned depth) {
    if (edge_counts[side] > context_.sort_key_count_max) read_layer(side, depth, edge_counts[side]);
    if (edge_counts[side] > 0) send_frontier(side, depth, sender);
  });
}

// Returns the edges of the layer, and stores it unless they exceed `edge_count_max`.
size_t SearchShare::read_layer(Direction side, unsigned depth, size_t edge_count_max) {
  const GraphPartition& partition = context_.partition;
  const uint32_t partition_count = partition.layout.partition_count();
  PartitionRows rows;
  Array<uint32_t>& keys = rows.requests[side].keys;
  keys.append(depth == 1 ? start_keys_ : sides_[side][depth - 1].arrivals.get_keys());
  if (depth > 1 && !keys.empty()) {
    sort_unique_keys(keys);
    if (depth == 2 && slice_.start % partition_count == partition.index)  // a self-loop is not extended
      keys.resize(std::ranges::remove(keys, slice_.start / partition_count).begin() - keys.begin());
  }
  if (keys.empty()) return 0;

  const RowOptions options{slice_.start + (depth == 1 ? 0 : 1), slice_.get_class(side, depth),
                           static_cast<uint32_t>(edge_count_max)};
  rows.memory.reserve(std::min(keys.size() * kReservedEdgesPerRow, edge_count_max) * sizeof(Vertex));
  const size_t edge_count = read_rows(partition, side, keys, {}, options, kUnpackedBitCount, rows.memory);
  const unsigned position = slice_.get_position(side, depth);
  raise_weight(layer_weights_, position, edge_count);
  if (depth > 1) raise_weight(layer_weights_, slice_.get_position(side, depth - 1), kRowWeight * keys.size());
  if (edge_count == 0 || edge_count > edge_count_max) return edge_count;

  rows.memory.shrink_to_fit();
  RowSet row_set{edge_count,
                 {rows.memory.data(), static_cast<uint32_t>(edge_count)},
                 RowEndCursor(&rows.memory[edge_count * sizeof(Vertex)])};
  sides_[side][depth].layer = layers_.add_layer(kNoLayer);
  layers_.add_rows(sides_[side][depth].layer, partition.index, keys, row_set);
  layers_.keep_rows(std::move(rows));
  return edge_count;
}

// A search that will not fit should find out before it has sent much.
size_t SearchShare::project_bytes(unsigned level, std::array<size_t, 2> edge_counts) const {
  const size_t edge_count = edge_counts[kForward] + edge_counts[kBackward];
  if (level > 0) return edge_count * kBytesPerInnerEdge;
  const GraphLayout& layout = context_.partition.layout;
  const double class_size = static_cast<double>(layout.vertex_count()) / layout.partition_count() *
                            slice_.classes[Slice::kMeetingPosition].get_fraction();
  double meeting_edge_count = 0;
  for (const Direction side : kDirections)
    meeting_edge_count -= static_cast<double>(edge_counts[side]) *
                          std::expm1(-static_cast<double>(edge_counts[get_opposite(side)]) / class_size);
  return edge_count * kBytesPerEdge + static_cast<size_t>(meeting_edge_count * kBytesPerMeetingEdge);
}

// Remote keys are sorted, which groups them by owner, removes duplicates and shortens their code. Local ones
// need none of that.
void SearchShare::send_frontier(Direction side, unsigned depth, RecordSender& sender) {
  const FrontierKeys& frontier_keys = context_.frontier_keys;
  const uint32_t own_index = context_.partition.index;
  Array<uint32_t>& remote_keys = context_.sort_keys;
  const auto send_remote_keys = [&] {
    sort_keys(remote_keys);
    for (std::span<const uint32_t> rest = remote_keys; !rest.empty();) {
      const uint32_t owner = frontier_keys.find_partition(rest[0]);
      context_.keys.clear();
      frontier_keys.take_keys(rest, owner, context_.keys);
      sender.send_keys(owner, make_record_tag(RecordKind::kFrontierKeys, side, depth), context_.keys);
    }
    remote_keys.clear();
  };
  // A worker usually receives about as many keys as it sends, and the intersection appends the inner ones.
  const size_t expected_count =
      std::min<size_t>(layers_[sides_[side][depth].layer].edge_count, context_.sort_key_count_max);
  sides_[side][depth].arrivals.reserve(expected_count * 3 / 2, context_.partition.layout.partition_count());
  sides_[side][depth].arrivals.add_keys(own_index, [&](Array<uint32_t>& local_keys) {
    if (depth == 1 && slice_.start == 0 && own_index == 0)
      local_keys.push_back(0);  // has no sort key, but may have a self-loop
    layers_.visit_targets(sides_[side][depth].layer, [&](uint32_t, std::span<const Vertex> targets) {
      const size_t size = local_keys.size();
      frontier_keys.append_sort_keys(targets, 0, {own_index, own_index + 1}, local_keys);
      for (const uint32_t first = frontier_keys.get_first_sort_key(own_index);
           uint32_t& key : std::span(local_keys).subspan(size))
        key -= first;
      frontier_keys.append_sort_keys(targets, 0, {own_index + 1, own_index},
                                     remote_keys);  // the range wraps around
      if (remote_keys.size() >= context_.sort_key_count_max) send_remote_keys();
    });
  });
  send_remote_keys();
}

// ---- Intersect ----

// A false positive travels on as a path, so a small filter gets many words per value.
const VertexFilter& SearchShare::build_filter(std::span<const uint32_t> values, unsigned seed) {
  context_.filter.reset(std::clamp<size_t>(8192, values.size(), 4 * values.size()), seed);
  context_.filter.insert_vertices(values);
  return context_.filter.get_filter();
}

void SearchShare::intersect_sides(RecordSender& sender) {
  std::array<ArrivalList, 2> lists;
  for (const Direction side : kDirections) {
    lists[side] = std::exchange(sides_[side].back().arrivals, {});
    for (const Depth& state : sides_[side]) lists[side].add_list(state.arrivals);
  }
  Direction side =
      lists[kForward].get_keys().size() < lists[kBackward].get_keys().size() ? kForward : kBackward;
  for (unsigned seed = 0; seed < VertexFilter::kSeedCount; ++seed, side = get_opposite(side)) {
    if (lists[side].get_keys().empty()) return;
    lists[get_opposite(side)].retain_keys(build_filter(lists[side].get_keys(), seed));
    context_.budget.poll_node();
  }
  for (const Direction direction : kDirections) send_unblocked(lists[direction], direction, 0, sender);
}

// ---- Unblock ----

void SearchShare::send_unblocked(const ArrivalList& arrivals, Direction side, unsigned depth,
                                 RecordSender& sender) {
  const uint32_t partition_count = context_.partition.layout.partition_count();
  arrivals.visit_runs([&](uint32_t origin, std::span<const uint32_t> keys) {
    if (origin != context_.partition.index)
      return sender.send_keys(origin, make_record_tag(RecordKind::kUnblockedKeys, side, depth), keys);
    std::ranges::transform(keys, sides_[side][depth].unblocked.extend(keys.size()),
                           [&](uint32_t key) { return key * partition_count + origin; });
  });
}

// Selects the edges whose targets pass the context's filter.
bool SearchShare::try_select_edges(Direction side, unsigned depth, VertexClass target_class,
                                   Array<LayerEdge>& edges) {
  const LayerId layer = sides_[side][depth].layer;
  if (layer == kNoLayer) return true;
  const auto select_edges = [&](size_t count_max) {
    edges.clear();
    const size_t count = layers_.append_edges(layer, slice_.start,
                                              {target_class, context_.filter.get_filter()}, count_max, edges);
    layers_.resolve_sources(layer, edges);
    return count;
  };
  const size_t count = select_edges(kUnreservedEdgeCount + context_.sort_key_count_max);
  if (count == edges.size()) return true;
  edges = {};
  return context_.try_reserve(get_memory_bytes() + count * sizeof(LayerEdge), 0) &&
         select_edges(count) == count;
}

bool SearchShare::try_select_meeting_edges(Direction side) {
  Array<Vertex> meetings = std::move(sides_[side][0].unblocked);
  if (slice_.meeting_modulus > 1)
    meetings.resize(std::ranges::remove_if(
                        meetings, [this](Vertex vertex) { return !slice_.has_meeting_residue(vertex); })
                        .begin() -
                    meetings.begin());
  if (meetings.empty()) return true;
  build_filter(std::exchange(meetings, {}), 0);
  for (unsigned depth = 1; depth <= slice_.depths[side]; ++depth) {
    const std::optional<VertexClass> meeting_class = slice_.find_meeting_class(side, depth);
    if (meeting_class &&
        !try_select_edges(side, depth, *meeting_class, paths_.get_own_edges(side, depth).meeting_edges))
      return false;
  }
  return true;
}

// Replaces the layers at `level` with their unblocked edges, and unblocks the sources of those.
void SearchShare::unblock_level(unsigned level, RecordSender& sender) {
  bool fits = true;
  visit_level(level, [&](Direction side, unsigned depth) {
    PathStore::OwnEdges& edges = paths_.get_own_edges(side, depth);
    if (level == 0) {
      fits = fits && try_select_meeting_edges(side);
    } else if (!sides_[side][depth].unblocked.empty()) {
      build_filter(std::exchange(sides_[side][depth].unblocked, {}), 0);
      fits = fits && try_select_edges(side, depth, {}, edges.inner_edges);
    }
    ArrivalList arrivals = std::exchange(sides_[side][depth - 1].arrivals, {});
    if (!fits || !paths_.has_inner_edges(depth - 1) ||
        (edges.meeting_edges.empty() && edges.inner_edges.empty()))
      return;
    const Divider divider(context_.partition.layout.partition_count());
    Array<uint32_t> keys;
    for (const Array<LayerEdge>* list : {&edges.meeting_edges, &edges.inner_edges}) {
      for (Vertex previous = kNoVertex; const LayerEdge edge : *list) {
        if (std::exchange(previous, get_source(edge)) != get_source(edge))
          keys.push_back(divider.get_quotient(previous));
      }
    }
    arrivals.retain_keys(build_filter(keys, 1));
    send_unblocked(arrivals, side, depth - 1, sender);
  });
  if (marks_.empty()) return;  // The share was created by a record of a later level.
  layers_.release_layers(marks_.back());
  marks_.pop_back();
}

// ---- Memory ----

size_t SearchShare::get_memory_bytes() const {
  size_t bytes = layers_.get_memory_bytes() + paths_.get_memory_bytes();
  for (const std::vector<Depth>& side : sides_) {
    for (const Depth& state : side) bytes += state.arrivals.get_memory_bytes() + state.unblocked.size_bytes();
  }
  return bytes;
}

unsigned SearchShare::select_split_position() const {
  PositionWeights weights = layer_weights_;
  paths_.raise_weights(weights);
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= slice_.depths[side]; ++depth)
      raise_weight(weights, slice_.get_position(side, depth),
                   1 + sides_[side][depth].arrivals.get_keys().size());
  }
  for (unsigned position = 0; position < slice_.get_position_count(); ++position) {
    if (slice_.classes[position].get_key_count() == 1) weights[position] = 0;
  }
  return std::ranges::max_element(weights) - weights.begin();
}

}  // namespace roundtrip
