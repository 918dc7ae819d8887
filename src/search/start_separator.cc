#include "search/start_separator.h"

#include "base/sort.h"

namespace roundtrip {
namespace {

void sort_by_source(std::span<const LayerEdge> edges, Array<uint64_t>& sorted) {
  sorted.resize(edges.size());
  std::ranges::transform(edges, sorted.begin(), [](LayerEdge edge) { return std::rotl(edge, 32); });
  if (sorted.size() > 1) sort_keys(sorted);
}

void select_edges(std::span<const uint64_t> edges_by_source, std::span<const Vertex> sources,
                  Vertex min_target, Array<LayerEdge>& selected) {
  selected.clear();
  auto edge = edges_by_source.begin();
  for (const Vertex source : sources) {
    for (edge = std::lower_bound(edge, edges_by_source.end(), pack_key(source, 0));
         edge != edges_by_source.end() && get_high_half(*edge) == source; ++edge) {
      if (get_target(std::rotl(*edge, 32)) >= min_target) selected.push_back(std::rotl(*edge, 32));
    }
  }
}

}  // namespace

std::span<const Vertex> StartSeparator::assign_edges(const PrunedEdges& edges,
                                                     std::array<unsigned, 2> depths) {
  depths_ = depths;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= depths[side]; ++depth) {
      sort_by_source(edges[side][depth].meeting_edges, layers_[side][depth].meeting_edges_by_source);
      sort_by_source(edges[side][depth].inner_edges, layers_[side][depth].inner_edges_by_source);
    }
    sources_[side].clear();
    for (const std::span<const LayerEdge> list : edges[side][1].get_lists())
      std::ranges::transform(list, sources_[side].extend(list.size()), get_source);
    sort_unique_keys(sources_[side]);
  }
  starts_.clear();
  std::ranges::set_intersection(sources_[kForward], sources_[kBackward], std::back_inserter(starts_));
  return starts_;
}

PrunedEdges& StartSeparator::select_start(Vertex start) {
  for (const Direction side : kDirections) {
    Array<Vertex>& sources = sources_[side];
    sources.assign(1, start);
    for (unsigned depth = 1; depth <= depths_[side]; ++depth) {
      LayerCopy& layer = layers_[side][depth];
      PrunedLayer& selected = selected_[side][depth];
      select_edges(layer.meeting_edges_by_source, sources, depth == 1 ? start : start + 1,
                   selected.meeting_edges);
      select_edges(layer.inner_edges_by_source, sources, start + 1, selected.inner_edges);
      sources.resize(selected.inner_edges.size());
      std::ranges::transform(selected.inner_edges, sources.begin(), get_target);
      if (sources.size() > 1) sort_unique_keys(sources);
    }
  }
  return selected_;
}

}  // namespace roundtrip
