// A seeded directed power-law graph (the Chung-Lu model). Every edge is a pure function of the options and
// its index, so any thread on any machine can produce any share of the graph. As in real transfer data,
// edges may repeat and may be self-loops.
#pragma once

#include <cstdint>
#include <vector>

namespace roundtrip {

struct GraphModelOptions {
  uint64_t seed = 1;
  // Vertices are drawn from [0, vertex_count); one that no edge draws is not in the graph. At most 2^32.
  uint64_t vertex_count = 100'000;
  // Power-law edges, reciprocal ones included, before deduplication. The hub's edges are extra.
  uint64_t edge_count = 1'000'000;
  // The share of vertices of degree d is proportional to d^-exponent. Greater than 2.
  double exponent = 2.5;
  // The share of edges whose target is drawn from the same ranking as the sources, in [0, 1]. At 1 the
  // largest senders are the largest receivers, which multiplies the cycle count.
  double correlation = 0.02;
  // The share of edges whose reverse is an edge too, in [0, 1].
  double reciprocity = 0.0;
  // Edges between uniformly drawn vertices and one more vertex, whose number is vertex_count.
  uint64_t hub_out_degree = 0;
  uint64_t hub_in_degree = 0;

  // Each community is an interval of vertices with a power law of its own.
  uint64_t community_count = 1;
  // The share of edges whose target's community is drawn independently of the source's, in [0, 1].
  double mixing = 0.25;
  // The size of community i, from 1, is proportional to i^-community_skew. Not negative.
  double community_skew = 0;
  // Unless 0, the first community's share of the vertices, in [0, 1]. The others divide the rest.
  double largest_community_share = 0;
  // The communities' mean degrees differ by up to this factor. At least 1.
  double density_ratio = 1;
};

struct GeneratedEdge {
  uint64_t source;
  uint64_t target;
  bool operator==(const GeneratedEdge&) const = default;
};

class GraphModel {
 public:
  // Throws Error(kInvalidInput), naming the option, when a value is out of range.
  explicit GraphModel(const GraphModelOptions& options);

  // The power-law edges and the hub's.
  uint64_t get_edge_count() const;
  GeneratedEdge draw_edge(uint64_t index) const;

 private:
  // The bijection of a community that maps a rank to (rank * multiplier + offset) % vertex_count.
  struct Ranking {
    uint64_t multiplier;
    uint64_t offset;
  };
  struct Community {
    uint64_t first_vertex;
    uint64_t vertex_count;
    double weight_total;
    double edge_weight_end;  // the sum over this community and the earlier ones
    Ranking source_ranking;
    Ranking target_ranking;
  };
  enum class Stream : uint8_t { kRanking, kSource, kTarget, kCorrelation, kReciprocity, kHub, kCount };

  uint64_t draw_bits(Stream stream, uint64_t index) const;
  double draw_fraction(Stream stream, uint64_t index) const;
  Ranking draw_ranking(uint64_t index, uint64_t vertex_count) const;
  const Community& draw_community(Stream stream, uint64_t index) const;
  uint64_t draw_vertex(const Community& community, const Ranking& ranking, Stream stream,
                       uint64_t index) const;
  GeneratedEdge draw_power_law_edge(uint64_t index) const;

  GraphModelOptions options_;
  double weight_power_;
  std::vector<Community> communities_;
};

}  // namespace roundtrip
