#include "search/messages/path_store.h"

namespace roundtrip {
namespace {

// Both arguments ascend. The search is exponential, because the next edge is usually near the last one.
void select_edges_into(KeySpan targets, std::span<const uint64_t> edges, Array<uint64_t>& selected) {
  selected.clear();
  auto edge = edges.begin();
  for (const uint32_t target : targets) {
    const uint64_t first = pack_key(target, 0);
    ptrdiff_t step = 1;
    for (; step < edges.end() - edge && edge[step] < first; step *= 2) edge += step;
    for (edge = std::lower_bound(edge, edge + std::min(step, edges.end() - edge), first);
         edge != edges.end() && get_high_half(*edge) == target; ++edge)
      selected.push_back(*edge);
  }
}

}  // namespace

// Calls `visit(side, depth, layer)`.
void PathStore::visit_layers(auto visit) {
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= scope_.slice.depths[side]; ++depth)
      visit(side, depth, get_layer(side, depth));
  }
}

bool PathStore::try_add_edges(Direction side, unsigned depth, KeySpan targets, KeySpan sources,
                              Array<KeyEdge>& edges) {
  if (!scope_.try_allocate_edges(side, depth, targets, sizeof(KeyEdge))) return false;
  std::ranges::transform(targets, sources, edges.extend(targets.size()), pack_key);
  return true;
}

void PathStore::receive_edges(ListKind kind, Direction side, unsigned depth, Array<KeyEdge>& edges) {
  scope_.worker.lists.visit_list(scope_.get_list(kind, side, depth), /*is_kept=*/false,
                                 [&](const DecodedRuns& arrivals) {
                                   try_add_edges(side, depth, arrivals.keys, arrivals.sources, edges);
                                 });
}

// Paths from different senders may share all edges but their outermost.
void PathStore::receive_paths(Direction side, unsigned last_depth) {
  for (unsigned depth = 1; depth <= last_depth; ++depth) {
    Layer& layer = get_layer(side, depth);
    receive_edges(ListKind::kPathEdges, side, depth, layer.path_edges);
    if (depth == scope_.slice.depths[side] || layer.sorted_count == layer.path_edges.size()) continue;
    sort_unique_keys(layer.path_edges);
    layer.path_edges.shrink_to_fit();
    layer.sorted_count = layer.path_edges.size();
  }
}

// Sends `edges`, which ascend, to a list of `kind`, and then the edges that precede them in any path.
void PathStore::send_paths(uint32_t destination, ListKind kind, Direction side, unsigned depth,
                           std::span<const KeyEdge> edges) {
  CellWorker& worker = scope_.worker;
  for (Array<KeyEdge> earlier_edges;; edges = earlier_edges, kind = ListKind::kPathEdges) {
    worker.targets.resize(edges.size());
    worker.sources.resize(edges.size());
    std::ranges::transform(edges, worker.targets.begin(), get_high_half);
    std::ranges::transform(edges, worker.sources.begin(), get_low_half);
    worker.lists.send_keys(destination, scope_.get_list(kind, side, depth), worker.targets, worker.sources);
    if (--depth == 0 || scope_.home || scope_.is_implied(side, depth)) return;
    sort_unique_keys(worker.sources);
    select_edges_into(worker.sources, get_layer(side, depth).path_edges, earlier_edges);
  }
}

void PathStore::extend_paths(Direction side, unsigned depth) {
  Layer& layer = get_layer(side, depth);
  Array<KeyEdge> own_edges = std::move(layer.own_edges);
  if (own_edges.empty()) return;
  receive_paths(side, depth - 1);
  sort_keys(own_edges);
  scope_.keys.visit_owners(own_edges, get_high_half, [&](uint32_t owner, std::span<const KeyEdge> edges) {
    if (owner != scope_.worker.partition.index)
      return send_paths(owner, ListKind::kPathEdges, side, depth, edges);
    if (scope_.worker.memory.try_allocate(edges.size_bytes(), scope_.slice.get_position(side, depth)))
      layer.path_edges.append(edges);
  });
}

void PathStore::collect_half_paths(KeySpan meetings) {
  for (const Direction side : kDirections) receive_paths(side, scope_.slice.depths[side]);
  visit_layers([&](Direction side, unsigned depth, Layer& layer) {
    if (depth == scope_.slice.depths[side]) {
      layer.meeting_edges = std::move(layer.path_edges);
    } else if (!layer.path_edges.empty()) {
      select_edges_into(meetings, layer.path_edges, layer.meeting_edges);
      scope_.worker.memory.try_allocate(layer.meeting_edges.size_bytes(), Slice::kMeetingPosition);
    }
  });
  // Separating the start vertices copies the edges twice, and the crossing phase copies them once more.
  const size_t copy_count = (scope_.has_one_start ? 0 : 2) + (scope_.home ? 1 : 0);
  scope_.worker.memory.try_allocate(copy_count * get_memory_bytes(), Slice::kMeetingPosition);
}

// By meeting vertex, or if that is one hub, by the vertex at the least divided position.
std::vector<Slice> PathStore::divide_among_workers() const {
  const std::span classes = std::span(scope_.slice.classes).first(scope_.slice.get_position_count());
  const auto widest = std::ranges::max_element(classes, {}, &VertexClass::get_key_count) - classes.begin();
  const bool is_one_hub = classes[Slice::kMeetingPosition].get_key_count() == 1;
  return scope_.slice.split_evenly(is_one_hub ? widest : Slice::kMeetingPosition,
                                   scope_.worker.partition.layout.partition_count());
}

void PathStore::share_half_paths() {
  const std::vector<Slice> parts = divide_among_workers();
  visit_layers([&](Direction side, unsigned depth, Layer& layer) {
    Array<KeyEdge> edges = std::move(layer.meeting_edges);
    sort_keys(edges);
    Array<Vertex> meetings;
    for (const KeyEdge edge : edges) meetings.push_back(scope_.keys.get_vertex(get_high_half(edge)));
    for (uint32_t worker = 0; worker < parts.size(); ++worker) {
      Array<KeyEdge> selected;
      for (size_t i = 0; i < edges.size(); ++i) {
        if (parts[worker].classes[Slice::kMeetingPosition].contains(meetings[i]))
          selected.push_back(edges[i]);
      }
      send_paths(worker, ListKind::kSharedEdges, side, depth, selected);
    }
  });
}

void PathStore::receive_shared_paths() {
  for (const Direction side : kDirections) receive_paths(side, scope_.slice.depths[side]);
  visit_layers([&](Direction side, unsigned depth, Layer& layer) {
    receive_edges(ListKind::kSharedEdges, side, depth, layer.meeting_edges);
  });
}

void PathStore::send_edges_home(Direction side, unsigned depth) {
  Layer& layer = get_layer(side, depth);
  Array<KeyEdge> edges = std::move(layer.own_edges);
  if (scope_.home == scope_.worker.partition.index) {
    layer.path_edges = std::move(edges);
  } else if (!edges.empty()) {
    sort_keys(edges);
    send_paths(scope_.home.value(), ListKind::kPathEdges, side, depth, edges);
  }
}

void PathStore::collect_edges_at_home() {
  for (const Direction side : kDirections) receive_paths(side, scope_.slice.depths[side]);
  std::array<Array<uint32_t>, 2> targets;
  visit_layers([&](Direction side, unsigned, const Layer& layer) {
    if (scope_.worker.memory.try_allocate(layer.path_edges.size() * sizeof(uint32_t),
                                          Slice::kMeetingPosition))
      std::ranges::transform(layer.path_edges, targets[side].extend(layer.path_edges.size()), get_high_half);
  });
  for (Array<uint32_t>& keys : targets) sort_unique_keys(keys);
  Array<uint32_t> meetings;
  std::ranges::set_intersection(targets[kForward], targets[kBackward], std::back_inserter(meetings));
  collect_half_paths(meetings);
}

// `edges` are those of all start vertices, so their layers are shifted to the depths of these.
void PathStore::write_starts_at_home(const PrunedEdges& edges, unsigned forward_depth, KeySpan start_keys) {
  Array<Vertex> starts;
  for (const uint32_t key : start_keys) starts.push_back(scope_.keys.get_vertex(key));
  Slice slice = scope_.slice;
  slice.depths = {forward_depth, scope_.search_depth - forward_depth};
  PrunedEdges shifted;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= slice.depths[side]; ++depth) {
      const PrunedLayer& layer = edges[side][depth + scope_.count_omitted_layers(side, forward_depth)];
      const auto is_kept = [&](LayerEdge edge) {
        return depth > 1 || std::ranges::binary_search(starts, get_source(edge));
      };
      auto& [meeting_edges, inner_edges] = shifted[side][depth];
      std::ranges::copy_if(layer.meeting_edges, std::back_inserter(meeting_edges), is_kept);
      std::ranges::copy_if(layer.inner_edges, std::back_inserter(inner_edges), is_kept);
    }
  }
  scope_.worker.joiner.write_starts(slice, shifted);
}

void PathStore::write_cycles(const StartKeys& start_keys) {
  PrunedEdges edges;
  std::array<size_t, 2> meeting_edge_counts{};
  // Several copies of the graph may have the same edge, and so may a home walk and a departed one.
  const bool has_duplicates = scope_.keys.get_copy_count() > 1 || scope_.home;
  const auto convert_edges = [has_duplicates, keys = scope_.keys](Array<KeyEdge> list) {
    for (KeyEdge& edge : list)
      edge = make_layer_edge(keys.get_vertex(get_low_half(edge)), keys.get_vertex(get_high_half(edge)));
    if (has_duplicates) sort_unique_keys(list);
    return list;
  };
  visit_layers([&](Direction side, unsigned depth, Layer& layer) {
    meeting_edge_counts[side] += layer.meeting_edges.size();
    edges[side][depth].meeting_edges = convert_edges(std::move(layer.meeting_edges));
    edges[side][depth].inner_edges = convert_edges(std::move(layer.path_edges));
  });
  if (std::ranges::min(meeting_edge_counts) == 0) return;
  if (scope_.home && !scope_.has_one_start) {
    for (unsigned depth = 1; depth < scope_.search_depth; ++depth) {
      if (!start_keys[depth].empty()) write_starts_at_home(edges, depth, start_keys[depth]);
    }
    return;
  }
  const GraphPartition& partition = scope_.worker.partition;
  Slice own_slice = scope_.slice;
  if (is_join_shared()) {
    own_slice = divide_among_workers().at(partition.index);
  } else if (!scope_.home) {
    own_slice.meeting_modulus = partition.layout.partition_count();
    own_slice.meeting_residue = partition.index;
  }
  scope_.has_one_start ? scope_.worker.joiner.write_cycles(own_slice, edges)
                       : scope_.worker.joiner.write_starts(own_slice, edges);
}

size_t PathStore::get_memory_bytes() const {
  size_t count = 0;
  for (const Layer& layer : layers_)
    count += layer.own_edges.size() + layer.path_edges.size() + layer.meeting_edges.size();
  return count * sizeof(KeyEdge);
}

}  // namespace roundtrip
