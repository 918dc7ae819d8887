#include "partition/partition_stages.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "generator/graph_model.h"
#include "graph/graph_piece.h"
#include "scc/scc.h"
#include "unit/support/graph_pieces.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/pipeline_runner.h"
#include "unit/support/scc_requests.h"
#include "unit/support/test_graphs.h"
#include "unit/support/worker_group.h"

namespace roundtrip {
namespace {

using AccountEdges = std::vector<std::pair<std::string, std::string>>;

// The stored pieces, indexed by rank.
struct RankedGraph {
  std::vector<std::string> accounts;
  std::array<std::vector<std::vector<Vertex>>, 2> rows;

  uint64_t get_degree_product(Vertex vertex) const {
    return rows[kForward][vertex].size() * rows[kBackward][vertex].size();
  }
  AccountEdges list_edges(Direction direction) const {
    AccountEdges edges;
    for (Vertex vertex = 0; vertex < accounts.size(); ++vertex) {
      for (const Vertex neighbor : rows[direction][vertex]) {
        edges.emplace_back(accounts.at(direction == kForward ? vertex : neighbor),
                           accounts.at(direction == kForward ? neighbor : vertex));
      }
    }
    std::ranges::sort(edges);
    return edges;
  }
};

RankedGraph read_ranked_graph(BlobSource& blobs, const PartitionResult& result) {
  const GraphLayout& layout = result.layout();
  RankedGraph graph{.accounts = std::vector<std::string>(layout.vertex_count())};
  for (auto& rows : graph.rows) rows.resize(layout.vertex_count());
  for (uint32_t index = 0; index < layout.partition_count(); ++index) {
    std::vector<BlobRef> pieces;
    for (const PieceRecord& piece : result.pieces()) {
      if (piece.index() % layout.partition_count() == index) pieces.push_back(piece.blob());
    }
    const GraphPartition partition =
        load_graph_partition(layout, index, blobs, pieces, make_serial_loop(pieces.size()));
    for (Vertex vertex = index; vertex < layout.vertex_count(); vertex += layout.partition_count()) {
      const uint32_t piece = vertex % layout.piece_count() / layout.partition_count();
      const uint32_t row = vertex / layout.piece_count();
      graph.accounts[vertex] = partition.accounts[partition.pieces[piece].first_account + row].to_string();
      for (const Direction direction : kDirections) {
        Array<Vertex> neighbors;
        append_loaded_row(partition, piece, direction, row, neighbors);
        graph.rows[direction][vertex].assign(neighbors.begin(), neighbors.end());
      }
    }
  }
  return graph;
}

AccountEdges list_expected_edges(const TestGraph& graph) {
  const std::vector<uint32_t> components = find_expected_components(graph);
  AccountEdges edges;
  for (const auto& [source, target] : graph.edges) {
    if (components[source] == components[target])
      edges.emplace_back(graph.make_account_id(source), graph.make_account_id(target));
  }
  std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
  return edges;
}

TestGraph generate_test_graph(const GraphModelOptions& options) {
  const GraphModel model(options);
  TestGraph graph{static_cast<uint32_t>(options.vertex_count + 1)};
  for (uint64_t index = 0; index < model.get_edge_count(); ++index) {
    const auto [source, target] = model.draw_edge(index);
    graph.edges.emplace_back(source, target);
  }
  return graph;
}

GraphLayout make_layout(uint32_t partition_count, uint32_t piece_count) {
  GraphLayout layout;
  layout.set_partition_count(partition_count);
  layout.set_piece_count(piece_count);
  return layout;
}

class PartitionTest : public testing::Test {
 protected:
  // Runs both phases. With `has_minimum_memory`, a task has 1 MiB at first.
  void run_phases(const TestGraph& graph, uint32_t worker_count, PartitionOptions options,
                  bool has_minimum_memory = false) {
    blobs = std::make_unique<MemoryBlobs>();
    const WorkerGroupOptions group{.worker_count = worker_count};
    const std::vector<GraphShard> shards = write_shards(graph, worker_count, *blobs);
    std::vector<SccResult> components(worker_count);
    run_worker_group(group, *blobs, [&](WorkerContext& context) {
      store_scc_results(run_scc(context, make_scc_request(context.exchange, shards)), components);
    });
    estimated_bytes = estimate_ranked_graph_bytes(shards, merge_scc_results(components));

    options.shape = {worker_count, worker_count, has_minimum_memory ? 1 << 20 : 64U << 20, 1 << 30};
    PipelineRunner runner(list_partition_programs(), *blobs, options.shape);
    if (has_minimum_memory) runner.batch_bytes /= 4;
    const std::vector<StageResults> stages =
        runner.run_stages(make_partition_planner(shards, components, options));
    stage_count = stages.size();
    result = merge_partition_stages(stages);
    ranked = read_ranked_graph(*blobs, result);
  }

  void check_result(const TestGraph& graph) const {
    const AccountEdges expected = list_expected_edges(graph);
    EXPECT_EQ(result.layout().edge_count(), expected.size());
    EXPECT_EQ(result.layout().piece_count() % result.layout().partition_count(), 0);
    EXPECT_EQ(std::set(ranked.accounts.begin(), ranked.accounts.end()).size(), ranked.accounts.size());
    for (const Direction direction : kDirections) {
      EXPECT_TRUE(ranked.list_edges(direction) == expected);
      for (const std::vector<Vertex>& row : ranked.rows[direction]) {
        ASSERT_FALSE(row.empty());
        ASSERT_TRUE(std::ranges::is_sorted(row, std::greater()));
      }
    }
    const uint32_t partition_count = result.layout().partition_count();
    double cut_edge_count = 0;
    for (Vertex vertex = 0; vertex < ranked.accounts.size(); ++vertex) {
      for (const Vertex target : ranked.rows[kForward][vertex])
        cut_edge_count += vertex % partition_count != target % partition_count;
    }
    EXPECT_NEAR(result.layout().cut_edge_share() * static_cast<double>(expected.size()), cut_edge_count,
                0.01);
    for (Vertex vertex = 1; vertex < ranked.accounts.size() && !result.layout().follows_communities();
         ++vertex) {
      ASSERT_GE(ranked.get_degree_product(vertex - 1) * 9 / 8, ranked.get_degree_product(vertex));
    }
    uint32_t previous_end = 0;
    for (const uint32_t end : result.plan().range_ends()) ASSERT_LT(std::exchange(previous_end, end), end);
    EXPECT_EQ(previous_end, result.layout().vertex_count());
  }

  std::unique_ptr<MemoryBlobs> blobs;
  uint64_t estimated_bytes = 0;
  size_t stage_count = 0;
  PartitionResult result;
  RankedGraph ranked;
};

TEST_F(PartitionTest, KeepsExactlyTheEdgesInsideComponents) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TestGraph graph;
    for (uint64_t i = 0; i <= seed % 4; ++i) {
      const uint32_t vertex_count = 1 + random() % (seed % 2 == 0 ? 20 : 500);
      const uint32_t first = graph.append_graph(
          make_random_graph(vertex_count, random() % (vertex_count * 4), random(), i % 2 == 0));
      for (int link = 0; link < 20 && first > 0; ++link) {
        graph.edges.emplace_back(random() % first, first + random() % vertex_count);
      }
    }
    run_phases(graph, 1 + random() % 8,
               {.partition_count = static_cast<uint32_t>(1 + random() % 12),
                .range_count = static_cast<uint32_t>(1 + random() % 50),
                .clustered_edge_count_min = seed % 3 == 0 ? 0 : UINT64_MAX});
    check_result(graph);
  }
}

TEST_F(PartitionTest, AcyclicGraphHasNoVerticesAndNoRanges) {
  for (const TestGraph& graph : {TestGraph{}, make_chain({1}, 10)}) {
    run_phases(graph, 3, {.partition_count = 2, .range_count = 8});
    EXPECT_EQ(result.layout().vertex_count(), 0);
    EXPECT_EQ(result.pieces_size(), 2);
    EXPECT_EQ(result.plan().range_ends_size(), 0);
    EXPECT_THAT(result.plan().estimated_cycle_count_by_length(), testing::Each(0.0));
  }
}

TEST_F(PartitionTest, RanksAnAccountThatHasOnlyASelfLoop) {
  const TestGraph graph{3, {{0, 1}, {1, 1}, {1, 2}}};
  run_phases(graph, 40, {.partition_count = 3});
  EXPECT_THAT(ranked.accounts, testing::ElementsAre(graph.make_account_id(1)));
  EXPECT_THAT(ranked.rows[kForward][0], testing::ElementsAre(0));
}

TEST_F(PartitionTest, RanksDoNotDependOnThePartitionCount) {
  const TestGraph graph = make_random_graph(3000, 9000, 5);
  run_phases(graph, 4, {.partition_count = 1});
  const std::vector<std::string> accounts = ranked.accounts;
  run_phases(graph, 4, {.partition_count = 7});
  EXPECT_EQ(ranked.accounts, accounts);
}

// The expected order is what `roundtrip ranks` of version 0.1.0 prints.
TEST_F(PartitionTest, BreaksTiesAsTheFirstReleaseDidWhateverTheOrderOfTheShard) {
  const TestGraph graph = make_clique(12);
  run_phases(graph, 1, {.original_layout = make_layout(1, 1)});
  std::vector<std::string> expected_accounts;
  for (const uint32_t vertex : {0, 8, 3, 5, 1, 6, 2, 7, 9, 11, 10, 4})
    expected_accounts.push_back(graph.make_account_id(vertex));
  EXPECT_EQ(ranked.accounts, expected_accounts);
}

TEST_F(PartitionTest, ReproducesThePiecesOfTheFirstRelease) {
  run_phases(make_random_graph(3000, 30000, 5, true), 13, {.original_layout = make_layout(1, 2)});
  EXPECT_EQ(result.pieces(0).content_checksum(), 0xe65241367348866);
  EXPECT_EQ(result.pieces(1).content_checksum(), 0xf0de7923e7fc9795);
}

TEST_F(PartitionTest, ReproducesPiecesOfVersion2WithAndWithoutCommunities) {
  const TestGraph graph = generate_test_graph(
      {.vertex_count = 20'000, .edge_count = 300'000, .community_count = 5, .mixing = 0.2});
  GraphLayout layout = make_layout(4, 8);
  layout.set_groups_degrees(true);
  run_phases(graph, 3, {.original_layout = layout});
  EXPECT_EQ(result.pieces(5).content_checksum(), 0x3e642c9a7437dd01);
  layout.set_follows_communities(true);
  run_phases(graph, 3, {.original_layout = layout});
  EXPECT_EQ(result.pieces(5).content_checksum(), 0x2b49a39d9932751d);
}

// A change of these ranks needs a field in GraphLayout, so that stored jobs keep theirs.
TEST_F(PartitionTest, ReproducesTheRanksOfTheCurrentClustering) {
  GraphLayout layout = make_layout(6, 6);
  layout.set_groups_degrees(true);
  layout.set_follows_communities(true);
  layout.set_omits_local_out_edges(true);
  layout.set_label_partition_count(8);
  layout.set_packing_slack(0.11);
  run_phases(generate_test_graph({.vertex_count = 50'000, .edge_count = 300'000, .community_count = 11}), 3,
             {.original_layout = layout});
  EXPECT_TRUE(result.layout().follows_communities());
  EXPECT_EQ(result.pieces(5).content_checksum(), 0xd433bec15e0d4e5f);
}

TEST_F(PartitionTest, TakesThePartitionCountThatSuitsTheResultOfClustering) {
  for (const uint64_t community_count : {1, 5}) {
    const TestGraph graph = generate_test_graph(
        {.vertex_count = 20'000, .edge_count = 300'000, .community_count = community_count, .mixing = 0.2});
    run_phases(
        graph, 2,
        {.partition_count = 3, .community_partition_counts = {4, 5, 7}, .clustered_edge_count_min = 0});
    check_result(graph);
    EXPECT_EQ(result.layout().partition_count(), community_count == 1 ? 3 : 5);
    EXPECT_EQ(result.layout().omits_local_out_edges(), community_count > 1);
    const PartitionResult original = result;
    run_phases(graph, 2, {.original_layout = original.layout()});
    EXPECT_EQ(result.pieces(1).content_checksum(), original.pieces(1).content_checksum());
  }
}

TEST_F(PartitionTest, StoresEachPieceOnItsPreferredNodes) {
  const auto place_piece = [](uint32_t piece, const GraphLayout& layout) {
    return std::vector{fmt::format("a:{}", piece), fmt::format("b:{}", layout.piece_count())};
  };
  run_phases(make_clique(9), 2, {.partition_count = 24, .place_piece = place_piece});
  for (const PieceRecord& piece : result.pieces()) {
    EXPECT_THAT(piece.blob().replicas(),
                testing::ElementsAreArray(place_piece(piece.index(), make_layout(24, 24))));
  }
}

TEST_F(PartitionTest, ReportsTheHubAndGivesItARangeOfItsOwn) {
  constexpr uint32_t kVertexCount = 70000;
  TestGraph graph = make_random_graph(kVertexCount, 200000, 3);
  const uint32_t hub = graph.vertex_count++;
  for (uint32_t vertex = 0; vertex < kVertexCount; ++vertex) graph.add_two_way_edge(hub, vertex);
  run_phases(graph, 5, {.partition_count = 2, .range_count = 64});
  check_result(graph);
  const HeavyAccount& heaviest = result.plan().heavy_accounts(0);
  EXPECT_EQ(heaviest.account(), graph.make_account_id(hub));
  EXPECT_EQ(heaviest.in_degree(), kVertexCount);
  EXPECT_EQ(heaviest.out_degree(), kVertexCount);
  EXPECT_EQ(result.plan().heavy_accounts(7).account(),
            ranked.accounts[result.plan().heavy_accounts(7).vertex()]);
  EXPECT_EQ(result.plan().range_ends(0), 1);
  uint64_t memory_bytes = 0;
  for (const PieceRecord& piece : result.pieces()) memory_bytes += piece.memory_bytes();
  EXPECT_THAT(estimated_bytes, testing::AllOf(testing::Ge(memory_bytes), testing::Le(memory_bytes * 3 / 2)));
}

TEST_F(PartitionTest, PlacesEachCommunityInOnePartitionWithItsHubsFirst) {
  const TestGraph graph = generate_test_graph(
      {.vertex_count = 20'000, .edge_count = 300'000, .community_count = 5, .mixing = 0.2});
  run_phases(graph, 3, {.partition_count = 5, .range_count = 50, .clustered_edge_count_min = 0});
  check_result(graph);
  EXPECT_TRUE(result.layout().follows_communities());
  // The planted partitions cut 0.17, and random ones 0.8.
  EXPECT_LT(result.layout().cut_edge_share(), 0.2);
  for (Vertex vertex = 5; vertex < ranked.accounts.size() * 9 / 10; ++vertex) {
    ASSERT_GE(ranked.get_degree_product(vertex - 5) * 9 / 8, ranked.get_degree_product(vertex));
  }
  EXPECT_LT(result.plan().heavy_accounts(0).vertex(), 5);

  // As a recomputation on another cluster requires.
  const std::vector<std::string> accounts = ranked.accounts;
  GraphLayout layout = result.layout();
  layout.set_piece_count(15);
  run_phases(graph, 3, {.original_layout = layout}, true);
  EXPECT_TRUE(ranked.accounts == accounts);
}

TEST_F(PartitionTest, ExtendsTheLabelsOfASparseGraphUntilTheyConverge) {
  const TestGraph graph = generate_test_graph(
      {.vertex_count = 100'000, .edge_count = 400'000, .community_count = 4, .mixing = 0.25});
  run_phases(graph, 2, {.partition_count = 4, .clustered_edge_count_min = 0});
  GraphLayout layout = result.layout();
  layout.clear_label_partition_count();
  run_phases(graph, 2, {.original_layout = layout});
  EXPECT_LT(layout.cut_edge_share(), result.layout().cut_edge_share() - 0.01);
}

TEST_F(PartitionTest, BalancesUnequalCommunitiesOfWhichOneIsHalfTheGraph) {
  constexpr uint32_t kPartitionCount = 6;
  const TestGraph graph = generate_test_graph({.vertex_count = 40'000,
                                               .edge_count = 600'000,
                                               .community_count = 12,
                                               .mixing = 0.1,
                                               .community_skew = 1,
                                               .largest_community_share = 0.5,
                                               .density_ratio = 4});
  run_phases(graph, 4, {.partition_count = kPartitionCount});
  check_result(graph);
  EXPECT_LT(result.layout().cut_edge_share(), 0.68);
  std::array<double, kPartitionCount> edge_shares{};
  for (Vertex vertex = 0; vertex < ranked.accounts.size(); ++vertex) {
    edge_shares[vertex % kPartitionCount] += static_cast<double>(ranked.rows[kForward][vertex].size()) /
                                             static_cast<double>(result.layout().edge_count());
  }
  EXPECT_THAT(edge_shares, testing::Each(testing::Lt(1.08 / kPartitionCount)));
}

TEST_F(PartitionTest, StopsClusteringEarlyOrSkipsIt) {
  constexpr size_t kPlainStageCount = 7;
  const TestGraph graph = generate_test_graph({.vertex_count = 20'000, .edge_count = 300'000});
  run_phases(graph, 2, {.partition_count = 4, .clustered_edge_count_min = 0});
  EXPECT_FALSE(result.layout().follows_communities());
  EXPECT_THAT(stage_count, testing::AnyOf(kPlainStageCount + 2, kPlainStageCount + 3));
  for (const PartitionOptions& options :
       {PartitionOptions{.partition_count = 4}, PartitionOptions{.clustered_edge_count_min = 0},
        PartitionOptions{
            .partition_count = 4, .original_layout = make_layout(4, 4), .clustered_edge_count_min = 0}}) {
    run_phases(make_clique(30), 2, options);
    EXPECT_EQ(stage_count, kPlainStageCount);
    EXPECT_EQ(result.pieces_size(), options.partition_count);
  }
}

TEST_F(PartitionTest, BuildsMorePiecesWithLessMemory) {
  // The accounts alone are 20 MB a worker, which is more than its budget.
  TestGraph graph = make_chain(make_clique(2), 20000);
  graph.account_prefix.assign(1000, 'a');
  run_phases(graph, 2, {.partition_count = 3}, true);
  check_result(graph);
  EXPECT_GT(result.pieces_size(), 40);
}

}  // namespace
}  // namespace roundtrip
