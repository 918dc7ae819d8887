// A random block, and its cycles from a direct enumeration.
#pragma once

#include <random>
#include <set>

#include "graph/digest.h"
#include "results/segment_writer.h"

namespace roundtrip {

using Path = std::vector<Vertex>;
using Cycle = std::vector<std::string>;

struct BlockShape {
  unsigned head_depth;
  unsigned tail_depth;
  unsigned vertex_count;     // per start; few vertices make many walks repeat one
  unsigned self_loop_count;  // their accounts widen the fields of a path
  const char* id_prefix;     // of every second account
};

class RandomBlock {
 public:
  explicit RandomBlock(const BlockShape& shape) : shape_(shape) {
    for (Vertex start = 0; start < kStartCount; ++start) add_start(start);
    for (Vertex vertex = 0; vertex < shape.self_loop_count; ++vertex) {
      graph_.add_self_loop(vertex);
      add_expected_cycle({vertex});
    }
    SegmentWriter writer(
        [this](std::span<const Vertex> vertices, AccountList& accounts) {
          accounts.clear();
          for (const Vertex vertex : vertices) accounts.push_back(AccountView::parse_text(get_id(vertex)));
        },
        [this](ByteSpan block) { bytes.append(block); });
    writer.write_block(graph_);
    written_totals = writer.get_totals();
  }

  std::string get_id(Vertex vertex) const {
    return fmt::format("{}{}", vertex % 2 != 0 ? shape_.id_prefix : "",
                       mix_bits(~uint64_t{vertex}) >> (20 + vertex % 4));
  }

  Buffer bytes;
  CycleTotals written_totals;
  CycleTotals expected_totals;
  std::multiset<Cycle> expected_cycles;

 private:
  static constexpr Vertex kStartCount = 3;
  static constexpr unsigned kLayerSize = 7;
  static constexpr unsigned kPairingsPerStart = 12;

  Vertex draw_vertex() { return kStartCount + random_() % shape_.vertex_count; }

  std::vector<uint32_t> draw_entries(std::vector<uint32_t> layer, size_t count_max) {
    std::ranges::shuffle(layer, random_);
    layer.resize(1 + random_() % std::min(layer.size(), count_max));
    return layer;
  }

  void add_start(Vertex start) {
    std::array<std::vector<std::vector<uint32_t>>, 2> layers;
    for (const Direction direction : kDirections) {
      layers[direction] = {{graph_.add_start(start)}};
      for (unsigned depth = 1; depth <= (direction == kForward ? shape_.head_depth : shape_.tail_depth);
           ++depth) {
        layers[direction].emplace_back();
        for (unsigned i = 0; i < kLayerSize; ++i) {
          const std::vector predecessors = draw_entries(layers[direction][depth - 1], depth < 5 ? 3 : 1);
          predecessors_[direction][depth].push_back(predecessors);
          layers[direction][depth].push_back(graph_.add_entry(draw_vertex(), direction, depth, predecessors));
        }
      }
    }
    for (unsigned pairing = 0; pairing < kPairingsPerStart; ++pairing) {
      CycleGraph::Depths depths = {shape_.head_depth, shape_.tail_depth};
      for (unsigned& depth : depths) depth = pairing % 2 == 0 ? depth : random_() % (depth + 1);
      add_pairing(start, draw_vertex(), depths, draw_entries(layers[kForward][depths[kForward]], kLayerSize),
                  draw_entries(layers[kBackward][depths[kBackward]], kLayerSize));
    }
  }

  std::vector<Path> list_walks(Direction side, unsigned depth, std::span<const uint32_t> entries) const {
    std::vector<Path> walks;
    for (const uint32_t index : entries) {
      for (Path walk : depth == 0 ? std::vector<Path>(1)
                                  : list_walks(side, depth - 1, predecessors_[side][depth][index])) {
        walk.push_back(graph_.get_vertices(side, depth)[index]);
        walks.push_back(walk);
      }
    }
    return walks;
  }

  void add_pairing(Vertex start, Vertex meeting, CycleGraph::Depths depths, std::span<const uint32_t> heads,
                   std::span<const uint32_t> tails) {
    graph_.add_pairing(graph_.add_start(start), meeting, depths, heads, tails);
    for (const Path& head : list_walks(kForward, depths[kForward], heads)) {
      for (const Path& tail : list_walks(kBackward, depths[kBackward], tails)) {
        Path cycle = head;
        cycle.push_back(meeting);
        cycle.insert(cycle.end(), tail.rbegin(), tail.rend() - 1);
        if (std::set(cycle.begin(), cycle.end()).size() == cycle.size()) add_expected_cycle(cycle);
      }
    }
  }

  void add_expected_cycle(const Path& vertices) {
    Cycle cycle;
    for (const Vertex vertex : vertices) cycle.push_back(get_id(vertex));
    uint64_t edge_sum = 0;
    for (size_t i = 0; i < cycle.size(); ++i) {
      edge_sum += digest_edge(digest_account(AccountView::parse_text(cycle[i])),
                              digest_account(AccountView::parse_text(cycle[(i + 1) % cycle.size()])));
    }
    add_cycles(expected_totals, cycle.size(), 1, mix_bits(edge_sum));
    const auto get_shortlex_key = [](const std::string& id) { return std::pair(id.size(), id); };
    std::ranges::rotate(cycle, std::ranges::min_element(cycle, {}, get_shortlex_key));
    expected_cycles.insert(cycle);
  }

  BlockShape shape_;
  std::mt19937 random_{1};
  CycleGraph graph_;
  // By Direction, depth and entry.
  std::array<std::array<std::vector<std::vector<uint32_t>>, kEntryDepthMax + 1>, 2> predecessors_;
};

// They cover every encoding of paths.
inline std::vector<BlockShape> list_block_shapes() {
  return {{0, 0, 5, 0, ""},  {2, 2, 12, 2, ""},      {3, 1, 12, 0, "x"},   {1, 3, 12, 0, "common-prefix-"},
          {4, 3, 40, 0, ""}, {4, 0, 20, 66'000, ""}, {7, 7, 300, 600, ""}, {0, 14, 200, 5000, "x"}};
}

}  // namespace roundtrip
