#include "scc/scc.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <optional>

#include "graph/digest.h"
#include "results/component_table.h"
#include "scc/checkpoint_name.h"
#include "unit/support/error_code.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/scc_requests.h"
#include "unit/support/test_graphs.h"
#include "unit/support/worker_group.h"

namespace roundtrip {
namespace {

struct SccOptions {
  uint32_t worker_count = 4;
  std::optional<uint64_t> gather_edge_limit = 0;
  uint64_t (*get_memory_bytes)(const GraphShard&) = nullptr;
  uint32_t extra_shard_count = 0;  // beyond one per worker
  bool writes_checkpoints = false;
  std::optional<SccCheckpoint> checkpoint;
};

using ComponentsByAccount = std::map<std::string, Component>;

ComponentsByAccount label_expected_components(const TestGraph& graph) {
  const std::vector<uint32_t> roots = find_expected_components(graph);
  std::vector<Component> components(graph.vertex_count);
  for (uint32_t vertex = 0; vertex < graph.vertex_count; ++vertex) {
    Component& component = components[roots[vertex]];
    const std::string id = graph.make_account_id(vertex);
    if (component.size++ == 0 ||
        std::pair(id.size(), id) < std::pair(component.label.size(), component.label)) {
      component.label = id;
    }
  }
  ComponentsByAccount result;
  for (uint32_t vertex = 0; vertex < graph.vertex_count; ++vertex) {
    result[graph.make_account_id(vertex)] = components[roots[vertex]];
  }
  return result;
}

void check_totals(const ComponentTotals& totals, const ComponentsByAccount& expected) {
  uint64_t component_count = 0;
  uint64_t largest_size = 0;
  uint64_t digest = 0;
  for (const auto& [account, component] : expected) {
    component_count += account == component.label;
    largest_size = std::max(largest_size, component.size);
    digest += digest_edge(digest_account(AccountView::parse_text(account)),
                          digest_account(AccountView::parse_text(component.label)));
  }
  EXPECT_EQ(totals.account_count(), expected.size());
  EXPECT_EQ(totals.component_count(), component_count);
  EXPECT_EQ(totals.largest_component_size(), largest_size);
  EXPECT_EQ(totals.component_digest(), digest);
}

ComponentsByAccount read_components(BlobSource& blobs, std::span<const SccResult> results) {
  ComponentsByAccount components;
  for (const SccResult& result : results) {
    visit_component_rows(blobs, result.component_table(), [&](std::span<const ComponentRow> rows) {
      for (const ComponentRow& row : rows) {
        components[row.account.to_string()] = {row.label.to_string(), row.component_size};
      }
    });
  }
  return components;
}

// Runs the phase, and compares the component table and the totals with the oracle.
WorkerGroupTotals check_shards(const TestGraph& graph, std::span<const GraphShard> shards, BlobAccess& blobs,
                               const SccOptions& options) {
  std::vector<SccResult> results(shards.size());
  const WorkerGroupTotals totals =
      run_worker_group({.worker_count = options.worker_count}, blobs, [&](WorkerContext& context) {
        SccRequest request = make_scc_request(context.exchange, shards);
        if (options.gather_edge_limit) request.set_gather_edge_limit(*options.gather_edge_limit);
        if (options.writes_checkpoints) request.set_checkpoint_interval_seconds(0);
        if (options.checkpoint) *request.mutable_checkpoint() = *options.checkpoint;
        GraphShard sizes;
        for (const auto& [index, shard] : request.shards()) add_shard_sizes(shard, sizes);
        if (options.get_memory_bytes != nullptr) context.memory_bytes = options.get_memory_bytes(sizes);
        store_scc_results(run_scc(context, request), results);
      });
  const ComponentsByAccount expected = label_expected_components(graph);
  EXPECT_TRUE(read_components(blobs, results) == expected);
  check_totals(merge_scc_results(results), expected);
  return totals;
}

WorkerGroupTotals check_scc(const TestGraph& graph, const SccOptions& options) {
  MemoryBlobs blobs;
  return check_shards(graph, write_shards(graph, options.worker_count + options.extra_shard_count, blobs),
                      blobs, options);
}

// Dense components of any size, two-way chains and paths, which random edges join into larger components.
TestGraph make_mixed_graph(uint64_t seed) {
  std::mt19937_64 random(seed);
  TestGraph graph = make_random_graph(1 + random() % 300, random() % 2000, random(), seed % 2 == 0);
  for (int i = 0; i < 4; ++i) {
    graph.append_graph(make_random_graph(1 + random() % 80, random() % 400, random()));
    graph.append_graph(make_grid(1 + random() % 150, 1 + random() % 2, Links::kTwoWay, Links::kOneWay));
    graph.append_graph(make_chain({1}, 1 + random() % 400));
  }
  for (uint64_t i = random() % 40; i > 0; --i) {
    graph.edges.emplace_back(random() % graph.vertex_count, random() % graph.vertex_count);
  }
  return graph;
}

TEST(SccTest, AcceptsAnEmptyGraph) {
  check_scc({}, {.gather_edge_limit = std::nullopt});
  check_scc({}, {});
}

TEST(SccTest, AcceptsMoreWorkersThanVertices) {
  for (const uint32_t worker_count : {7, 40, 260}) {
    check_scc({5, {{0, 1}, {1, 2}, {2, 0}, {2, 3}, {4, 4}}}, {.worker_count = worker_count});
  }
}

TEST(SccTest, MatchesOracleOnRandomGraphs) {
  const std::array<std::optional<uint64_t>, 4> gather_limits = {0, 0, 40, std::nullopt};
  for (uint64_t seed = 0; seed < 240; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint32_t vertex_count = 1 + random() % (seed % 2 == 0 ? 30 : 600);
    const TestGraph graph =
        make_random_graph(vertex_count, random() % (vertex_count * 4), seed, seed % 3 == 0);
    check_scc(graph, {.worker_count = static_cast<uint32_t>(1 + random() % 8),
                      .gather_edge_limit = gather_limits[random() % gather_limits.size()],
                      .extra_shard_count = static_cast<uint32_t>(random() % 12)});
  }
}

// Many dense components, which the core does not take, linked at random by long paths.
TEST(SccTest, MatchesOracleOnLinkedCommunities) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TestGraph graph;
    for (int i = 0; i < 25; ++i) graph.append_graph(make_random_graph(5 + random() % 40, 300, random()));
    const uint32_t community_vertex_count = graph.vertex_count;
    for (int i = 0; i < 40; ++i) {
      const uint32_t first = graph.append_graph(make_chain({1}, 1 + random() % 100));
      graph.edges.emplace_back(random() % community_vertex_count, first);
      graph.edges.emplace_back(graph.vertex_count - 1, random() % community_vertex_count);
    }
    check_scc(graph, {.worker_count = static_cast<uint32_t>(1 + seed % 6)});
  }
}

TEST(SccTest, MatchesOracleOnGridsWithMissingEdges) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Links links = std::array{Links::kTwoWay, Links::kAlternating, Links::kOneWay}[seed % 3];
    TestGraph graph = make_grid(90, 40, links, links, seed % 2 == 0);
    std::erase_if(graph.edges, [&](const auto&) { return random() % 24 < seed; });
    check_scc(graph, {.worker_count = 3});
  }
}

TEST(SccTest, MatchesOracleOnMixedGraphs) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    check_scc(make_mixed_graph(seed), {.worker_count = 2 + seed % 17});
  }
}

// Half of a component's vertices merge long before the others, whose edges then all lead to one vertex.
TEST(SccTest, ContractsComponentsLargerThanAWorkerWithTheMinimumMemory) {
  TestGraph graph;
  for (uint64_t seed = 0; seed < 3; ++seed) graph.append_graph(make_random_graph(20000, 600000, seed));
  check_scc(graph, {.worker_count = 16, .get_memory_bytes = estimate_scc_memory_bytes});
}

// Gives each attempt its own blob names.
class AttemptBlobs : public BlobAccess {
 public:
  AttemptBlobs(MemoryBlobs& blobs, std::string prefix) : blobs_(blobs), prefix_(std::move(prefix)) {}

  void read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) override {
    blobs_.read_range(blob, offset, output);
  }
  std::unique_ptr<BlobWriter> create_blob(std::string_view name, BlobLifetime lifetime) override {
    const std::optional<CheckpointName> checkpoint = try_parse_checkpoint_name(std::string(name));
    if (checkpoint && !checkpoint->worker_index)
      return std::make_unique<ManifestWriter>(manifests.emplace_back());
    return blobs_.create_blob(prefix_ + std::string(name), lifetime);
  }

  std::deque<SccCheckpoint> manifests;

 private:
  struct ManifestWriter : BlobWriter {
    explicit ManifestWriter(SccCheckpoint& output) : manifest(output) {}
    void append(ByteSpan bytes) override { EXPECT_TRUE(manifest.MergeFromString(as_text(bytes))); }
    BlobRef finish() override { return {}; }

    SccCheckpoint& manifest;
  };

  MemoryBlobs& blobs_;
  std::string prefix_;
};

TEST(SccTest, ContinuesFromEveryCheckpointWithOtherWorkers) {
  size_t ordered_count = 0;
  for (uint32_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    const TestGraph graph = make_mixed_graph(seed);
    MemoryBlobs blobs;
    const std::vector<GraphShard> shards = write_shards(graph, 9, blobs);
    AttemptBlobs first(blobs, "first-");
    check_shards(graph, shards, first, {.worker_count = 5, .writes_checkpoints = true});
    for (uint32_t i = 0; i < first.manifests.size(); ++i) {
      ordered_count += first.manifests[i].has_positions() ? 1 : 0;
      AttemptBlobs next(blobs, fmt::format("next-{}-", i));
      check_shards(
          graph, shards, next,
          {.worker_count = 1 + (seed + i) % 9, .writes_checkpoints = true, .checkpoint = first.manifests[i]});
      // A checkpoint without positions would mean that the core was searched again.
      EXPECT_TRUE(std::ranges::all_of(next.manifests, &SccCheckpoint::has_positions));
      // After the last one, only the ring of the proxies is left.
      EXPECT_TRUE(i + 1 < first.manifests.size() || next.manifests.size() <= 1);
    }
  }
  EXPECT_GT(ordered_count, 32);
}

TEST(SccTest, StartsAgainIfOneSectionOfTheCheckpointIsUnreadable) {
  const TestGraph graph = make_mixed_graph(1);
  MemoryBlobs blobs;
  const std::vector<GraphShard> shards = write_shards(graph, 4, blobs);
  AttemptBlobs first(blobs, "first-");
  check_shards(graph, shards, first, {.writes_checkpoints = true});
  first.manifests.back().mutable_sections()->at(2).mutable_blob()->set_id("missing");
  check_shards(graph, shards, blobs, {.checkpoint = first.manifests.back()});
}

// Each vertex has edges to 10 of the next 99.
TestGraph make_banded_graph(uint32_t vertex_count) {
  std::mt19937_64 random(vertex_count);
  TestGraph graph{vertex_count};
  for (uint32_t i = 0; i < 10 * vertex_count; ++i) {
    const uint32_t target = i / 10 + 1 + random() % 99;
    if (target < vertex_count) graph.edges.emplace_back(i / 10, target);
  }
  return graph;
}

struct DeepGraphCase {
  std::string name;
  std::function<TestGraph()> make_graph;
};

class DeepGraphTest : public testing::TestWithParam<DeepGraphCase> {};

// A method that is bound by the diameter needs thousands of rounds on each of these graphs.
TEST_P(DeepGraphTest, NeedsFewRoundsWithoutGathering) {
  constexpr uint32_t kWorkerCount = 3;
  constexpr uint64_t kRoundCountMax = 1500;
  const WorkerGroupTotals totals = check_scc(GetParam().make_graph(), {.worker_count = kWorkerCount});
  // Every round or reduction has at least one packet between each pair of workers.
  EXPECT_LT(totals.packet_count, kRoundCountMax * kWorkerCount * kWorkerCount * 2);
}

TEST_P(DeepGraphTest, MatchesOracleWhenTheRemainderIsGathered) {
  check_scc(GetParam().make_graph(), {.worker_count = 5, .gather_edge_limit = 3000});
}

INSTANTIATE_TEST_SUITE_P(
    Families, DeepGraphTest,
    testing::Values(
        DeepGraphCase{"Ring", [] { return make_chain({1}, 30000, true); }},
        DeepGraphCase{"Banded", [] { return make_banded_graph(60000); }},
        DeepGraphCase{"Path", [] { return make_chain({1}, 30000); }},
        DeepGraphCase{"TwoWayChain", [] { return make_grid(30000, 1, Links::kTwoWay, Links::kNone); }},
        DeepGraphCase{"ChainOfTwoCycles", [] { return make_chain(make_clique(2), 15000); }},
        DeepGraphCase{"ChainOfCliques", [] { return make_chain(make_clique(10), 3000); }},
        DeepGraphCase{"TwoWayLadder", [] { return make_grid(15000, 2, Links::kTwoWay, Links::kTwoWay); }},
        DeepGraphCase{"OpposedLadder",
                      [] { return make_grid(15000, 2, Links::kAlternating, Links::kTwoWay); }},
        DeepGraphCase{"AcyclicLadder", [] { return make_grid(15000, 2, Links::kOneWay, Links::kOneWay); }},
        DeepGraphCase{"WideRing", [] { return make_grid(8000, 4, Links::kOneWay, Links::kTwoWay, true); }}),
    [](const auto& parameter) { return parameter.param.name; });

// The sample of in-edges rarely has the one edge into a community, and most communities have no pivot.
TEST(SccTest, MatchesOracleOnARingOfCommunities) {
  for (const bool is_closed : {true, false}) {
    check_scc(make_chain(make_clique(30), 12, is_closed), {.worker_count = 3});
  }
}

// Shard 0 has so many accounts that its last vertices are above 2^31. They lie on a cycle with a tail.
TEST(SccTest, HandlesVerticesAbove31Bits) {
  constexpr uint32_t kWorkerCount = 512;
  constexpr uint32_t kFirstIndex = (uint32_t{1} << 31) / kWorkerCount;
  const VertexNumbering numbering(kWorkerCount);
  MemoryBlobs blobs;
  std::vector<SccResult> results(kWorkerCount);
  run_worker_group({.worker_count = kWorkerCount, .memory_bytes = size_t{1} << 30}, blobs,
                   [&](WorkerContext& context) {
                     const uint32_t shard = context.exchange.get_worker_index();
                     ShardWriter writer(blobs, shard);
                     for (uint32_t index = 0; index < (shard == 0 ? kFirstIndex + 3 : 0); ++index) {
                       writer.append_account(AccountView::from_integer(index));
                     }
                     if (shard == 0) {
                       writer.append_in_edges(
                           {{make_in_edge_key(kFirstIndex, numbering.make_vertex(kFirstIndex + 1, 0))}});
                       writer.append_in_edges(
                           {{make_in_edge_key(kFirstIndex + 1, numbering.make_vertex(kFirstIndex, 0))}});
                       writer.append_in_edges(
                           {{make_in_edge_key(kFirstIndex + 2, numbering.make_vertex(kFirstIndex + 1, 0))}});
                     }
                     SccRequest request;
                     (*request.mutable_shards())[shard] = writer.finish();
                     request.set_gather_edge_limit(0);
                     store_scc_results(run_scc(context, request), results);
                   });
  const ComponentTotals totals = merge_scc_results(results);
  EXPECT_EQ(totals.component_count(), kFirstIndex + 2);
  EXPECT_EQ(totals.largest_component_size(), 2);
  EXPECT_EQ(totals.cyclic_edge_count(), 2);
}

TEST(SccTest, MatchesOracleWithTheMinimumMemory) {
  TestGraph graph = make_random_graph(20000, 120000, 1, true);
  graph.append_graph(make_random_graph(10000, 100000, 2));
  graph.append_graph(make_grid(20000, 3, Links::kTwoWay, Links::kTwoWay));
  check_scc(graph, {.worker_count = 2, .get_memory_bytes = estimate_scc_memory_bytes});
}

uint64_t get_bytes_min(const GraphShard& shard) { return get_scc_memory_bytes_min(shard, /*shard_count=*/1); }

TEST(SccTest, NeedsLessMemoryForAGraphWithACore) {
  const SccOptions options{.worker_count = 1, .get_memory_bytes = get_bytes_min};
  TestGraph graph = make_random_graph(20000, 1'000'000, 1);
  check_scc(graph, options);
  std::erase_if(graph.edges, [](const auto& edge) { return edge.first > edge.second; });
  EXPECT_EQ(catch_error_code([&] { check_scc(graph, options); }), ErrorCode::kOutOfMemory);
}

// Only the chain is left for the order refinement, so the other accounts need no rows there.
TEST(SccTest, RefinesWhatTheCoreLeavesWithTheMinimumMemory) {
  constexpr uint32_t kAccountCount = 100'000;
  TestGraph graph = make_random_graph(kAccountCount, 6 * kAccountCount, 1);
  graph.append_graph(make_grid(2000, 1, Links::kTwoWay, Links::kTwoWay));
  const auto get_memory_bytes = [](const GraphShard& shard) {
    EXPECT_LT(get_bytes_min(shard), (9 << 20) + 4 * shard.edge_count() + 46 * shard.account_count());
    return get_bytes_min(shard);
  };
  check_scc(graph, {.worker_count = 2, .get_memory_bytes = get_memory_bytes});
}

TEST(SccTest, NeedsMemoryForTheIdsOfOneShardAtATime) {
  GraphShard totals;
  totals.set_account_count(1'000'000);
  totals.set_edge_count(2'000'000);
  const uint64_t bytes_without_ids = get_scc_memory_bytes_min(totals, /*shard_count=*/8);
  totals.mutable_accounts()->set_size(65 * totals.account_count());
  EXPECT_EQ(get_scc_memory_bytes_min(totals, /*shard_count=*/8), bytes_without_ids);
  EXPECT_GT(get_scc_memory_bytes_min(totals, /*shard_count=*/1), totals.accounts().size());
}

TEST(SccTest, RefusesABudgetBelowTheMinimum) {
  MemoryBlobs blobs;
  SccRequest request;
  (*request.mutable_shards())[0] = write_shards(make_clique(5), 1, blobs)[0];
  const uint64_t needed_bytes = get_bytes_min(request.shards().at(0));
  try {
    run_worker_group({.memory_bytes = needed_bytes - 1}, blobs,
                     [&](WorkerContext& context) { run_scc(context, request); });
    FAIL() << "the phase accepted the budget";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kOutOfMemory);
    EXPECT_THAT(error.what(), testing::HasSubstr(std::to_string(needed_bytes)));
  }
}

}  // namespace
}  // namespace roundtrip
