#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "search/query/partition_query.h"
#include "search/slice.h"
#include "search_oracle.h"

namespace roundtrip {
namespace {

EdgeSet make_complete_graph(Vertex vertex_count) {
  EdgeSet edges;
  for (Vertex i = 0; i < vertex_count * vertex_count; ++i) edges.emplace(i / vertex_count, i % vertex_count);
  return edges;
}

// The parameter is send_paths.
class SearchTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(BothStrategies, SearchTest, testing::Bool());

TEST_P(SearchTest, MatchesBruteForceOnRandomGraphs) {
  for (unsigned seed = 0; seed < 160; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const unsigned max_length = 1 + seed % kCycleLengthMax;
    const auto vertex_count = static_cast<Vertex>(1 + random() % (max_length < 7 ? 400 : 24));
    const EdgeSet edges = make_random_graph(random, vertex_count, 1 + random() % (3 * size_t{vertex_count}));
    expect_exact_search(edges, vertex_count,
                        {.max_length = max_length,
                         .min_length = seed % 7 == 0 ? 1 + static_cast<unsigned>(random() % max_length) : 1,
                         .partition_count = 1 + static_cast<uint32_t>(random() % 8),
                         .send_paths = GetParam()});
  }
}

TEST_P(SearchTest, SlicesPartitionTheCycles) {
  size_t slice_task_count = 0;
  for (unsigned seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const unsigned max_length = 1 + seed % 8;
    const auto vertex_count = static_cast<Vertex>(8 + random() % (max_length < 5 ? 300 : 16));
    const EdgeSet edges =
        make_random_graph(random, vertex_count, (max_length < 5 ? 9 : 3) * size_t{vertex_count});
    slice_task_count += expect_exact_search(edges, vertex_count,
                                            {.max_length = max_length,
                                             .partition_count = 1 + seed % 3,
                                             .send_paths = GetParam(),
                                             .memory_bytes = kTinyMemoryBytes / 4,
                                             .quantum_seconds = seed % 4 == 0 ? 1e-9 : 3600})
                            .slice_task_count;
  }
  // A cell runs its slices itself for as long as it has time.
  EXPECT_GT(slice_task_count, GetParam() ? 25 : 100);
}

TEST(BatchSearchTest, FiltersPerPartitionKeepEveryCycleAndSaveBytesWithCommunities) {
  constexpr Vertex kPartitionCount = 7;
  constexpr Vertex kCommunitySize = 1500;
  constexpr Vertex kVertexCount = kPartitionCount * kCommunitySize;
  std::mt19937_64 random(1);
  EdgeSet edges;
  for (Vertex index = 0; index < 8 * kVertexCount; ++index) {
    const Vertex source = index % kVertexCount;
    const Vertex partition = (random() % 4 == 0 ? random() : source) % kPartitionCount;
    edges.emplace(source, random() % kCommunitySize * kPartitionCount + partition);
  }
  SearchOptions options{.max_length = 4, .partition_count = kPartitionCount};
  const size_t plain_bytes = search_graph(edges, kVertexCount, options).wire_bytes;
  options.cut_edge_share = 0.25;
  EXPECT_LT(expect_exact_search(edges, kVertexCount, options).wire_bytes, plain_bytes * 0.95);
}

TEST(BatchSearchTest, StridedTasksPartitionTheCycles) {
  for (unsigned seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto vertex_count = static_cast<Vertex>(8 + random() % (seed % 3 == 0 ? 300 : 2000));
    SearchOptions options{.max_length = 4, .partition_count = 2 + seed % 5};
    if (seed % 3 == 0) options.memory_bytes = kTinyMemoryBytes;
    if (seed % 2 == 0) options.quantum_seconds = 1e-9;
    for (uint32_t partition = 0; partition < options.partition_count; ++partition) {
      SearchTask& task = options.tasks.emplace_back();
      task.set_first_start(partition);
      task.set_end_start(vertex_count);
      task.set_start_stride(options.partition_count);
    }
    EdgeSet edges = make_random_graph(random, vertex_count, 600);
    for (Vertex vertex = 2; vertex < vertex_count; ++vertex)
      edges.insert({{vertex - 1, vertex}, {vertex, vertex - 2}});
    expect_exact_search(edges, vertex_count, options);
  }
}

// Between the extremes, rounds are divided into chunks, chunks overflow, and time runs out between them.
TEST(BatchSearchTest, IsExactAtEveryMemorySize) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto vertex_count = static_cast<Vertex>(200 + random() % 300);
    expect_exact_search(make_random_graph(random, vertex_count, 3 * size_t{vertex_count}), vertex_count,
                        {.max_length = 2 + seed / 10,
                         .partition_count = 1 + static_cast<uint32_t>(random() % 40),
                         .memory_bytes = kTinyMemoryBytes << (2 + seed % 3),
                         .quantum_seconds = seed % 4 == 0 ? 1e-9 : 3600});
  }
}

// The pieces have padded sections. With few partitions the last fetch carries filters.
TEST(BatchSearchTest, IsExactWithPaddedRowsAndFiltersOnEveryInstructionSet) {
  constexpr Vertex kVertexCount = 9'000;
  std::mt19937_64 random(1);
  EdgeSet edges;
  for (Vertex source = 0; source < kVertexCount; ++source) {
    for (size_t i = random() % 2; i < 7; ++i)
      edges.emplace(source, i == 1 && source % 50 == 0 ? 0 : random() % kVertexCount);
  }
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (const uint32_t partition_count : {1, 2, 24})
      expect_exact_search(edges, kVertexCount, {.max_length = 4, .partition_count = partition_count});
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST_P(SearchTest, HandlesRanksAbove31Bits) {
  constexpr Vertex kVertexCount = 24;
  std::mt19937_64 random(1);
  const EdgeSet edges = make_random_graph(random, kVertexCount, 3 * kVertexCount);
  for (const Vertex first_rank : {(Vertex{1} << 31) - kVertexCount / 2, kNoVertex - kVertexCount}) {
    for (const size_t memory_bytes : {kSearchMemoryBytesMin, kTinyMemoryBytes}) {
      const SearchOptions options{
          .send_paths = GetParam(), .memory_bytes = memory_bytes, .first_rank = first_rank};
      EXPECT_GT(expect_exact_search(edges, kVertexCount, options).cycles.size(), 100);
    }
  }
}

TEST_P(SearchTest, SlicesAreExactAtEveryForwardDepthAndPosition) {
  for (unsigned seed = 0; seed < 36; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto vertex_count = static_cast<Vertex>(8 + random() % (seed % 6 < 4 ? 30 : 6));
    EdgeSet edges = make_random_graph(random, vertex_count, 3 * size_t{vertex_count});
    edges.insert({{0, 0}, {1, 1}});
    SearchOptions options{.max_length = 1 + seed % 6,
                          .partition_count = 1 + seed / 6 % 2,
                          .send_paths = GetParam(),
                          .memory_bytes = seed % 5 == 0 ? kSearchMemoryBytesMin : kTinyMemoryBytes,
                          .quantum_seconds = seed % 4 == 0 ? 1e-9 : 3600};
    options.tasks = make_slices(edges, options.max_length, seed);
    expect_exact_search(edges, vertex_count, options);
  }
}

// The queries of one batch take longer than a quantum, however few start vertices it has.
TEST(BatchSearchTest, SlowQueriesDoNotDivideARangeIntoSingleSearches) {
  constexpr Vertex kVertexCount = 300;
  std::mt19937_64 random(1);
  const SearchOptions options{
      .max_length = 4, .quantum_seconds = 0.1, .query_latency = std::chrono::milliseconds(50)};
  EXPECT_LT(
      expect_exact_search(make_random_graph(random, kVertexCount, 900), kVertexCount, options).attempt_count,
      40);
}

TEST(SliceTest, ReversedSlicesAreExactAtEveryModulusAndMemorySize) {
  constexpr Vertex kVertexCount = 70;
  for (unsigned seed = 0; seed < 36; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const EdgeSet edges = make_random_graph(random, kVertexCount, 260);
    SearchOptions options{.max_length = 1 + seed % 7,
                          .partition_count = 1 + seed % 4,
                          .memory_bytes = seed % 5 < 2 ? kTinyMemoryBytes : kSearchMemoryBytesMin};
    for (SearchTask task : make_slices(edges, options.max_length, seed % 12)) {
      task.mutable_slice()->set_is_reversed(true);
      task.mutable_slice()->set_meeting_modulus(1 + seed % 3);
      for (uint32_t residue = 0; residue < task.slice().meeting_modulus(); ++residue)
        options.tasks.emplace_back(task).mutable_slice()->set_meeting_residue(residue);
    }
    expect_exact_search(edges, kVertexCount, options);
  }
}

// The slice's partition is remote, and the row of its first meeting vertex exceeds the memory for rows.
TEST(SliceTest, OneLongRowDoesNotShrinkTheLaterBatchesOfAReversedSlice) {
  constexpr Vertex kVertexCount = 30'000;
  EdgeSet edges = {{0, 2}, {1, 3}, {3, 0}};
  for (Vertex vertex = 4; vertex < kVertexCount; ++vertex) edges.emplace(vertex, 1);
  edges.emplace(2, 1);
  const Slice slice{.depths = {2, 2}, .meeting_modulus = 3, .meeting_residue = 1, .is_reversed = true};
  for (Vertex vertex = 5; vertex < 9; ++vertex) edges.emplace(vertex, 0);  // The forward side is read first.
  const SearchOutcome outcome = expect_exact_search(
      edges, kVertexCount, {.max_length = 4, .memory_bytes = 200'000, .tasks = {slice.to_task()}});
  EXPECT_EQ(outcome.cycles.size(), 1);
  EXPECT_LT(outcome.row_query_count, 200);
}

TEST(SliceTest, ReversesTheSlicesOfAHubThatReachesTheWholeGraph) {
  constexpr Vertex kVertexCount = 4000;
  std::mt19937_64 random(1);
  EdgeSet edges;
  for (Vertex vertex = 1; vertex < kVertexCount; ++vertex) {
    edges.emplace(0, vertex);
    if (vertex % 7 == 0) edges.emplace(vertex, 0);
    for (unsigned i = 0; i < 3; ++i) edges.emplace(vertex, 1 + random() % (kVertexCount - 1));
  }
  EXPECT_GT(expect_exact_search(edges, kVertexCount, {.memory_bytes = 150'000}).residue_task_count, 0);
}

// Every cycle passes through vertex 0. Its slices have many parts, and their time is always up.
TEST(SliceTest, DefersItsRemainderExactlyOnce) {
  constexpr Vertex kVertexCount = 400;
  std::mt19937_64 random(1);
  EdgeSet edges;
  for (Vertex i = 1; i < kVertexCount; ++i) {
    if (i % 4 == 0) edges.insert({{0, i}, {i - 1, 0}});
    for (unsigned j = 0; j < 4; ++j) edges.emplace(i, std::min<Vertex>(i + 1 + random() % 40, kVertexCount));
  }
  for (const size_t memory_kib : {20, 40, 80, 160, 320}) {
    SearchOptions options{.partition_count = 1, .memory_bytes = memory_kib << 10, .quantum_seconds = 1e-9};
    options.tasks = {Slice{0, {3, 3}}.to_task()};
    expect_exact_search(edges, kVertexCount + 1, options);
  }
}

// Long rows, a frontier of many passes, and a layer whose edges have one target: 0 -> a -> b -> 1 -> 0, and a
// -> 1.
TEST(SliceTest, DividesLongRowsAndTheEdgesIntoOneVertex) {
  constexpr Vertex kWidth = 20'000;
  EdgeSet edges = {{1, 0}};
  for (Vertex i = 0; i < kWidth; ++i) {
    edges.insert({{0, 2 + i % 7}, {2 + i % 7, 9 + i}, {9 + i, 1}, {2 + i % 7, 1}});
    if (i % 3 == 0) edges.emplace(2 + i % 5, 9 + i);
  }
  for (const size_t memory_bytes : {size_t{100} << 10, kSearchMemoryBytesMin}) {
    for (const unsigned forward_depth : {2, 3}) {
      SearchOptions options{.max_length = 4, .partition_count = 2, .memory_bytes = memory_bytes};
      options.tasks = {Slice{0, {forward_depth, 4 - forward_depth}}.to_task()};
      EXPECT_LT(expect_exact_search(edges, 9 + kWidth, options).slice_task_count, 200);
    }
  }
}

// These graphs make the published path-dependent blocking rules lose a cycle under some vertex order.
TEST_P(SearchTest, FindsTheCyclesThatPathDependentBlockingLoses) {
  const std::vector<std::pair<unsigned, EdgeSet>> cases = {
      {4, {{0, 2}, {0, 3}, {1, 2}, {2, 0}, {2, 1}, {3, 1}}},
      {5, {{0, 3}, {0, 4}, {1, 0}, {1, 2}, {2, 3}, {2, 4}, {3, 0}, {3, 2}, {4, 1}}},
      {6, {{0, 1}, {1, 2}, {1, 4}, {2, 0}, {2, 5}, {3, 0}, {3, 5}, {4, 3}, {5, 2}, {5, 4}}},
      {6, {{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}, {5, 0}, {0, 2}}}};
  for (const auto& [max_length, edges] : cases) {
    // One copy of the graph for each order.
    std::array<Vertex, 6> ranks = {0, 1, 2, 3, 4, 5};
    EdgeSet copies;
    Vertex offset = 0;
    do {
      for (const auto& [source, target] : edges)
        copies.emplace(offset + ranks[source], offset + ranks[target]);
      offset += ranks.size();
    } while (std::ranges::next_permutation(ranks).found);
    for (const bool splits_phases : {false, true}) {
      expect_exact_search(
          copies, offset,
          {.max_length = max_length, .send_paths = GetParam(), .splits_phases = splits_phases});
    }
  }
}

// Hubs of arbitrary ranks whose neighbors pay them back, so that nearly all closed walks repeat a hub.
TEST_P(SearchTest, IsExactAroundReciprocalHubs) {
  for (unsigned seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    constexpr Vertex kVertexCount = 500;
    std::vector<Vertex> hubs(2 + seed % 4);
    for (Vertex& hub : hubs) hub = random() % (seed % 2 == 0 ? 8 : kVertexCount);
    EdgeSet edges;
    const auto add_pair = [&](Vertex first, Vertex second) {
      edges.insert({{first, second}, {second, first}});
    };
    for (Vertex vertex = 0; vertex < kVertexCount + 12; ++vertex)
      add_pair(vertex < kVertexCount ? vertex : random() % kVertexCount, hubs[random() % hubs.size()]);
    for (size_t i = 1; i < hubs.size(); ++i) add_pair(hubs[i], hubs[random() % i]);
    for (unsigned i = 0; i < 10; ++i) edges.emplace(random() % kVertexCount, random() % kVertexCount);
    expect_exact_search(edges, kVertexCount,
                        {.max_length = 6 + seed % 7,
                         .partition_count = 1 + seed % 3,
                         .send_paths = GetParam(),
                         .memory_bytes = seed % 5 == 0 ? size_t{256} << 10 : kSearchMemoryBytesMin});
  }
}

// The hubs rank below the center, so each could reach the customers of all later hubs.
TEST(BatchSearchTest, DoesNotExpandBeyondTheOnlyLinkOfAHub) {
  constexpr Vertex kHubCount = 60;
  constexpr Vertex kVertexCount = 200 * kHubCount;
  EdgeSet edges;
  for (Vertex vertex = 0; vertex < kVertexCount; ++vertex) {
    const Vertex parent = vertex < kHubCount ? kHubCount : vertex % kHubCount;
    edges.insert({{vertex, parent}, {parent, vertex}});
  }
  const SearchOutcome outcome = expect_exact_search(edges, kVertexCount, {.max_length = 8});
  EXPECT_LT(outcome.wire_bytes, 20 * edges.size());
  edges.emplace(2 * kHubCount + 1, 2 * kHubCount + 2);
  EXPECT_EQ(expect_exact_search(edges, kVertexCount, {.max_length = 8}).cycles.size(),
            outcome.cycles.size() + 1);
}

// 0 -> a -> 1 -> m -> 0. The vertices a fill several blocks, and every meeting vertex m needs all of them.
TEST(PathJoinerTest, StoresALargeSharedLayerOnce) {
  constexpr Vertex kWidth = 6000;
  constexpr Vertex kMeetingCount = 12;
  EdgeSet edges;
  for (Vertex i = 2; i < 2 + kWidth; ++i) edges.insert({{0, i}, {i, 1}});
  for (Vertex i = 2 + kWidth; i < 2 + kWidth + kMeetingCount; ++i) edges.insert({{1, i}, {i, 0}});
  const SearchOptions options{
      .max_length = 4, .memory_bytes = 1 << 20, .tasks = {Slice{0, {3, 1}}.to_task()}};
  constexpr size_t kAccountBytes = 10;
  EXPECT_LT(expect_exact_search(edges, 2 + kWidth + kMeetingCount, options).segment_bytes,
            kWidth * kAccountBytes);
}

// One meeting vertex with many heads and tails, and rows longer than an answer.
TEST_P(SearchTest, SplitsOneHeavyMeetingVertex) {
  constexpr Vertex kWidth = 150;
  EdgeSet edges = {{0, 0}};
  for (Vertex i = 2; i < 2 + kWidth; ++i) edges.insert({{0, i}, {i, 1}, {1, i + kWidth}, {i + kWidth, 0}});
  const SearchOptions options{
      .max_length = 4, .partition_count = 2, .send_paths = GetParam(), .memory_bytes = kTinyMemoryBytes};
  EXPECT_EQ(expect_exact_search(edges, 2 + 2 * kWidth, options).cycles.size(), kWidth * kWidth + 1);
}

TEST(MessageSearchTest, LeavesTheStartsOfADenseGroupToOtherAttemptsAfterItsQuantum) {
  constexpr Vertex kVertexCount = 12;
  EdgeSet edges;
  for (Vertex source = 0; source < kVertexCount; ++source) {
    for (Vertex target = 0; target < kVertexCount; ++target) edges.emplace(source, target);
  }
  const SearchOptions options{
      .max_length = 5, .partition_count = 1, .send_paths = true, .quantum_seconds = 1e-9};
  EXPECT_GE(expect_exact_search(edges, kVertexCount, options).slice_task_count, kVertexCount / 2);
}

TEST(MessageSearchTest, JoinCompletesTheOpenTasksOfDfs) {
  constexpr size_t kOpenSliceCountMin = 26;
  size_t open_slice_count = 0;
  // The elapsed time decides where an attempt stops, so the first 28 seeds may leave too few open slices.
  for (unsigned seed = 0; seed < 28 || (open_slice_count < kOpenSliceCountMin && seed < 112); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const unsigned max_length = 2 + seed % 7;
    const auto vertex_count = static_cast<Vertex>(8 + random() % (max_length < 5 ? 100 : 12));
    const EdgeSet edges =
        make_random_graph(random, vertex_count, (max_length < 5 ? 9 : 3) * size_t{vertex_count});
    SearchOptions options{.max_length = max_length,
                          .partition_count = 2 + seed % 3,
                          .send_paths = true,
                          .allows_path_search = seed % 4 == 0,
                          .memory_bytes = kTinyMemoryBytes / 4,
                          .quantum_seconds = 1e-9,
                          .attempt_count_max = 1 + random() % 12};
    SearchOutcome outcome = search_graph(edges, vertex_count, options);
    if (outcome.open_tasks.empty()) continue;
    open_slice_count += std::ranges::count_if(outcome.open_tasks, &SearchTask::has_slice);
    options.send_paths = false;
    options.quantum_seconds = 3600;
    options.attempt_count_max = SIZE_MAX;
    options.tasks = outcome.open_tasks;
    std::ranges::copy(search_graph(edges, vertex_count, options).cycles, std::back_inserter(outcome.cycles));
    std::ranges::sort(outcome.cycles);
    EXPECT_EQ(outcome.cycles, expect_exact_search(edges, vertex_count, {.max_length = max_length}).cycles);
  }
  EXPECT_GE(open_slice_count, kOpenSliceCountMin);
}

// Over 60^11 paths leave vertex 0, and one of them closes in time.
TEST_P(SearchTest, BlocksALayeredGraphWithFewCycles) {
  constexpr Vertex kWidth = 60;
  constexpr Vertex kLayerCount = 12;
  EdgeSet edges;
  for (Vertex i = 0; i < kWidth; ++i) {
    edges.insert({{0, 1 + i}, {1 + (kLayerCount - 1) * kWidth + i, 0}});
    for (Vertex j = 0; j < (kLayerCount - 1) * kWidth; ++j)
      edges.emplace(1 + j, 1 + (j / kWidth + 1) * kWidth + i);
  }
  edges.emplace(1, 0);
  const SearchOutcome outcome =
      search_graph(edges, 1 + kLayerCount * kWidth, {.max_length = 12, .send_paths = GetParam()});
  EXPECT_EQ(outcome.cycles.size(), 1);
}

TEST_P(SearchTest, CountsWithoutStoring) {
  const EdgeSet edges = make_complete_graph(7);
  const SearchOptions options{.max_length = 16, .send_paths = GetParam(), .count_only = true};
  const SearchOutcome outcome = search_graph(edges, 7, options);
  EXPECT_TRUE(outcome.cycles.empty());
  EXPECT_EQ(outcome.reported_totals.DebugString(),
            compute_totals(list_cycles_by_brute_force(edges, 7, options)).DebugString());
}

// 0 -> a -> b and c -> d -> 0, where some vertices b are also vertices c. Each side has 330,000 edges.
TEST(MessageSearchTest, SearchesLayersOfTenTimesTheMemoryWithoutGatheringThem) {
  constexpr Vertex kWidth = 660;
  constexpr Vertex kRowSize = 500;
  constexpr Vertex kLeafCount = kWidth * kRowSize;
  constexpr size_t kMemoryBytes = 256 << 10;
  static_assert(2 * kLeafCount * sizeof(Vertex) >= 10 * kMemoryBytes);
  EdgeSet edges;
  for (Vertex leaf = 0; leaf < kLeafCount; ++leaf) {
    const Vertex a = 1 + leaf / kRowSize;
    const Vertex b = 1 + 2 * kWidth + leaf;
    const Vertex c = leaf % 11 == 0 ? b : b + kLeafCount;
    const Vertex d = 1 + kWidth + leaf % kWidth;
    edges.insert({{0, a}, {a, b}, {c, d}, {d, 0}});
  }
  // With no time, an attempt ends after its first slices, so it shows what a worker holds at once.
  SearchOptions options{.max_length = 4,
                        .partition_count = 8,
                        .send_paths = true,
                        .memory_bytes = kMemoryBytes,
                        .quantum_seconds = 1e-9};
  options.tasks.emplace_back().set_end_start(1);
  const SearchOutcome outcome = expect_exact_search(edges, 1 + 2 * kWidth + 2 * kLeafCount, options);
  EXPECT_EQ(outcome.row_query_count, 0);
  EXPECT_LT(outcome.received_bytes_max, kMemoryBytes);
  EXPECT_GT(outcome.slice_task_count, 1);
}

// Vertex 0 reaches the block of the edges a -> b at every depth from 2 on, through a chain and the hub 1.
// Each of those layers exceeds the memory, and dividing one would not shrink the others.
TEST(MessageSearchTest, DoesNotDivideLargeInnerLayers) {
  constexpr Vertex kWidth = 8'000;
  constexpr Vertex kFirst = 20;
  EdgeSet edges = {{0, 1}, {0, 2}, {kFirst + kWidth, 0}};
  for (Vertex link = 2; link < 14; ++link) edges.insert({{link, 1}, {link, link + 1}});
  for (Vertex i = 0; i < kWidth; ++i) {
    edges.insert({{0, kFirst + i}, {1, kFirst + i}});
    for (Vertex j = 0; j < 3; ++j) edges.emplace(kFirst + i, kFirst + kWidth + (i + j) % kWidth);
  }
  const SearchOutcome outcome = expect_exact_search(edges, kFirst + 2 * kWidth,
                                                    {.max_length = 16,
                                                     .partition_count = 2,
                                                     .send_paths = true,
                                                     .memory_bytes = 64 << 10,
                                                     .quantum_seconds = 1e-9,
                                                     .tasks = {Slice{0, {15, 1}}.to_task()}});
  EXPECT_GT(outcome.spilled_bytes, 0);
  EXPECT_LT(outcome.slice_task_count, 100);
}

// The start vertices have one edge on each side, so they share a batch, which the row of the hub overflows.
TEST(MessageSearchTest, MakesProgressWhenItsFirstBatchOverflowsAfterTheQuantum) {
  constexpr Vertex kHub = 6;
  constexpr Vertex kVertexCount = 5'000;
  EdgeSet edges;
  for (Vertex vertex = 0; vertex < kVertexCount; ++vertex) {
    edges.emplace(kHub, vertex);
    if (vertex < kHub) edges.emplace(vertex, kHub);
  }
  SearchOptions options{.max_length = 4,
                        .partition_count = 2,
                        .send_paths = true,
                        .memory_bytes = 30'000,
                        .quantum_seconds = 1e-9};
  options.tasks.emplace_back().set_end_start(kHub);
  EXPECT_EQ(search_graph(edges, kVertexCount, options).cycles.size(), kHub);
}

// 0 -> a -> b -> 0, where every worker owns one vertex a, and worker 0 all vertices b.
TEST(MessageSearchTest, SpillsAFrontierThatConvergesOnOneOwner) {
  constexpr Vertex kPartitionCount = 8;
  constexpr Vertex kLeafCount = 24'000;
  EdgeSet edges;
  for (Vertex leaf = 0; leaf < kLeafCount; ++leaf) {
    const Vertex a = 1 + leaf % kPartitionCount;
    const Vertex b = (2 + leaf) * kPartitionCount;
    edges.insert({{0, a}, {a, b}});
    if (leaf % 101 == 0) edges.emplace(b, 0);
  }
  const SearchOptions options{.max_length = 3,
                              .partition_count = kPartitionCount,
                              .send_paths = true,
                              .memory_bytes = 256 << 10,
                              .tasks = {Slice{0, {2, 1}}.to_task()}};
  EXPECT_GT(expect_exact_search(edges, (2 + kLeafCount) * kPartitionCount, options).spilled_bytes, 0);
}

// 0 -> a -> b -> m -> c -> d -> 0 over complete layers, where one worker owns all vertices m.
TEST(MessageSearchTest, SharesOutTheJoinOfOneOwner) {
  constexpr Vertex kPartitionCount = 3;
  constexpr Vertex kWidth = 130;
  constexpr Vertex kMeetingCount = 8;
  EdgeSet edges;
  for (Vertex i = 1; i <= kWidth; ++i) {
    edges.insert({{0, i}, {3 * kWidth + i, 0}});
    for (Vertex j = 1; j <= kWidth; ++j) edges.insert({{i, kWidth + j}, {2 * kWidth + i, 3 * kWidth + j}});
    for (Vertex m = 5 * kWidth; m < 5 * kWidth + kMeetingCount * kPartitionCount; m += kPartitionCount)
      edges.insert({{kWidth + i, m}, {m, 2 * kWidth + i}});
  }
  // Another worker's meeting vertex, whose cycles the deferred slices must not repeat.
  edges.insert({{kWidth + 1, 5 * kWidth + 1}, {5 * kWidth + 1, 2 * kWidth + 1}});
  const SearchOutcome outcome = search_graph(edges, 6 * kWidth,
                                             {.partition_count = kPartitionCount,
                                              .send_paths = true,
                                              .count_only = true,
                                              .memory_bytes = 2 << 20,
                                              .quantum_seconds = 1e-9,
                                              .tasks = {Slice{0, {3, 3}}.to_task()}});
  EXPECT_EQ(outcome.reported_totals.count_by_length(5),
            (uint64_t{kMeetingCount} * kWidth * kWidth + 1) * kWidth * kWidth);
  EXPECT_GT(outcome.residue_task_count, 0);
}

TEST_P(SearchTest, MeetingResiduesPartitionTheCycles) {
  for (unsigned seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    EdgeSet edges = make_random_graph(random, 12, 40);
    edges.insert({{0, 0}, {1, 1}});
    SearchOptions options{
        .max_length = 2 + seed % 5, .partition_count = 2 + seed % 2, .send_paths = GetParam()};
    for (const SearchTask& task : make_slices(edges, options.max_length, seed)) {
      Slice slice = Slice::from_task(task, options.max_length);
      slice.meeting_modulus = 2;
      // One part has only the meeting vertex 11.
      const std::array keys = {get_class_key(11), get_class_key(11) + 1};
      for (; slice.meeting_residue < slice.meeting_modulus; ++slice.meeting_residue) {
        for (const Slice& part : slice.split_at_keys(Slice::kMeetingPosition, keys))
          options.tasks.push_back(part.to_task());
      }
    }
    expect_exact_search(edges, 12, options);
  }
}

}  // namespace
}  // namespace roundtrip
