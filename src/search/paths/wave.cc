#include "search/paths/wave.h"

namespace roundtrip {

Wave make_wave(const CycleGraph& graph) {
  Wave wave;
  std::array<std::array<uint32_t, kEntryDepthMax + 1>, 2> layer_offsets{};
  const auto take_list = [&](const Reference*& reference, Direction side, unsigned depth) {
    std::vector<uint32_t> indexes;
    do {
      indexes.push_back(layer_offsets[side][depth] + get_entry_index(*reference));
    } while (!is_list_end(*reference++));
    return indexes;
  };
  for (const Direction side : kDirections) {
    for (unsigned depth = 0; depth <= graph.get_depth(side); ++depth) {
      layer_offsets[side][depth] = static_cast<uint32_t>(wave.nodes.size());
      const Reference* reference = graph.layers[side][depth].predecessors.data();
      for (const Vertex vertex : graph.get_vertices(side, depth))
        wave.add_node(vertex, depth, side,
                      depth == 0 ? std::vector<uint32_t>() : take_list(reference, side, depth - 1));
    }
  }
  for (const uint32_t index : graph.self_loops)
    wave.add_group(graph.starts[index], graph.starts[index], {}, {});
  for (const CycleGraph::PairingSet& set : graph.pairing_sets) {
    const Reference* head = set.entries[kForward].data();
    const Reference* tail = set.entries[kBackward].data();
    for (size_t i = 0; i < set.meetings.size(); ++i) {
      wave.add_group(graph.starts[set.start_indexes[i]], set.meetings[i],
                     take_list(head, kForward, set.depths[kForward]),
                     take_list(tail, kBackward, set.depths[kBackward]));
    }
  }
  std::ranges::stable_sort(wave.groups, {}, &Wave::Group::start);
  return wave;
}

CycleGraph make_cycle_graph(const Wave& wave) {
  CycleGraph graph;
  Array<uint32_t> layer_indexes;
  const auto convert_list = [&](std::span<const uint32_t> list) {
    std::vector<uint32_t> indexes;
    for (const uint32_t index : list) indexes.push_back(layer_indexes[index]);
    return indexes;
  };
  for (const Wave::Node& entry : wave.nodes) {
    layer_indexes.push_back(entry.depth == 0 ? graph.add_start(entry.vertex)
                                             : graph.add_entry(entry.vertex, entry.direction, entry.depth,
                                                               convert_list(wave.get_predecessors(entry))));
  }
  for (uint32_t start_index = 0; const Wave::Group& pairing : wave.groups) {
    while (graph.starts[start_index] != pairing.start) ++start_index;
    if (pairing.is_self_loop()) {
      graph.self_loops.push_back(start_index);
      continue;
    }
    const std::span heads = wave.get_heads(pairing);
    const std::span tails = wave.get_tails(pairing);
    graph.add_pairing(start_index, pairing.meeting, {wave.nodes[heads[0]].depth, wave.nodes[tails[0]].depth},
                      convert_list(heads), convert_list(tails));
  }
  return graph;
}

}  // namespace roundtrip
