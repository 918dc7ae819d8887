#include "generator/graph_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <vector>

#include "base/error.h"

namespace roundtrip {
namespace {

struct Degrees {
  std::vector<uint64_t> out;
  std::vector<uint64_t> in;
};

Degrees count_degrees(const GraphModelOptions& options) {
  const GraphModel model(options);
  Degrees degrees{std::vector<uint64_t>(options.vertex_count + 1),
                  std::vector<uint64_t>(options.vertex_count + 1)};
  for (uint64_t index = 0; index < model.get_edge_count(); ++index) {
    const GeneratedEdge edge = model.draw_edge(index);
    ++degrees.out.at(edge.source);
    ++degrees.in.at(edge.target);
  }
  return degrees;
}

TEST(GraphModel, DegreesFollowTheExponent) {
  for (const double exponent : {2.2, 2.5, 3.0}) {
    Degrees degrees = count_degrees({.vertex_count = 20'000, .edge_count = 1'000'000, .exponent = exponent});
    std::ranges::sort(degrees.out, std::greater());
    const double slope = std::log10(static_cast<double>(degrees.out[49]) / degrees.out[499]);
    EXPECT_NEAR(1 + 1 / slope, exponent, 0.1);
  }
}

TEST(GraphModel, CorrelationMakesTheLargestSenderAReceiver) {
  for (const double correlation : {0.0, 0.5, 1.0}) {
    const Degrees degrees = count_degrees({.edge_count = 400'000, .correlation = correlation});
    const size_t sender = std::ranges::max_element(degrees.out) - degrees.out.begin();
    EXPECT_NEAR(static_cast<double>(degrees.in[sender]) / degrees.out[sender], correlation, 0.1);
  }
}

TEST(GraphModel, ReciprocityIsTheShareOfEdgesWithAReverse) {
  for (const double reciprocity : {0.0, 0.3, 1.0}) {
    const GraphModel model({.edge_count = 20'000, .reciprocity = reciprocity});
    std::set<std::pair<uint64_t, uint64_t>> edges;
    for (uint64_t index = 0; index < model.get_edge_count(); ++index) {
      edges.emplace(model.draw_edge(index).source, model.draw_edge(index).target);
    }
    const double count =
        std::ranges::count_if(edges, [&](auto edge) { return edges.contains({edge.second, edge.first}); });
    EXPECT_NEAR(count / edges.size(), reciprocity, 0.02);
  }
}

TEST(GraphModel, HubHasTheRequestedDegrees) {
  const Degrees degrees = count_degrees({.edge_count = 100, .hub_out_degree = 700, .hub_in_degree = 30});
  EXPECT_EQ(degrees.out.back(), 700);
  EXPECT_EQ(degrees.in.back(), 30);
}

TEST(GraphModel, EveryVertexCanBeDrawn) {
  for (uint64_t vertex_count = 1; vertex_count <= 36; ++vertex_count) {
    const Degrees degrees =
        count_degrees({.vertex_count = vertex_count, .edge_count = 5000, .correlation = 0});
    EXPECT_EQ(std::ranges::count(degrees.out, 0), 1) << vertex_count;  // the hub
    EXPECT_EQ(std::ranges::count(degrees.in, 0), 1) << vertex_count;
  }
}

TEST(GraphModel, CommunitiesHaveTheRequestedSizesDensitiesAndMixing) {
  // The communities end at the vertices 499, 799 and 1000, and their densities are 4^0.5, 4^0.118 and
  // 4^0.736.
  const GraphModel model({.vertex_count = 1000,
                          .edge_count = 100'000,
                          .community_count = 3,
                          .mixing = 0.3,
                          .community_skew = 1,
                          .largest_community_share = 0.5,
                          .density_ratio = 4});
  constexpr double kEdgeShares[] = {0.524, 0.185, 0.291};
  const auto get_community = [](uint64_t vertex) { return (vertex >= 499) + (vertex >= 799); };
  double shares[3][3] = {};
  for (uint64_t index = 0; index < model.get_edge_count(); ++index) {
    const auto [source, target] = model.draw_edge(index);
    shares[get_community(source)][get_community(target)] += 1e-5;
  }
  for (int source = 0; source < 3; ++source) {
    for (int target = 0; target < 3; ++target) {
      EXPECT_NEAR(shares[source][target],
                  kEdgeShares[source] * (0.3 * kEdgeShares[target] + 0.7 * (source == target)), 0.005);
    }
  }
}

TEST(GraphModel, SeedSelectsTheGraph) {
  EXPECT_EQ(GraphModel({.seed = 1}).draw_edge(5), GraphModel({.seed = 1}).draw_edge(5));
  EXPECT_NE(GraphModel({.seed = 1}).draw_edge(5), GraphModel({.seed = 2}).draw_edge(5));
}

TEST(GraphModel, RefusesOptionsOutOfRange) {
  const GraphModelOptions invalid_options[] = {{.vertex_count = 0},
                                               {.vertex_count = (1ULL << 32) + 1},
                                               {.exponent = 2},
                                               {.exponent = NAN},
                                               {.correlation = 2},
                                               {.hub_in_degree = UINT64_MAX},
                                               {.reciprocity = -0.1},
                                               {.community_count = 0},
                                               {.vertex_count = 5, .community_count = 6},
                                               {.mixing = 2},
                                               {.community_skew = -1},
                                               {.largest_community_share = NAN},
                                               {.density_ratio = 0.5}};
  for (const GraphModelOptions& options : invalid_options) EXPECT_THROW(GraphModel{options}, Error);
}

}  // namespace
}  // namespace roundtrip
