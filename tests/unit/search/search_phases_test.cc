#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "search_oracle.h"

namespace roundtrip {
namespace {

// One in `cut_inverse` edges keeps its random target, and the others stay in the partition of their source.
EdgeSet make_community_graph(std::mt19937_64& random, Vertex vertex_count, size_t edge_count,
                             uint32_t partition_count, unsigned cut_inverse = 4) {
  EdgeSet edges;
  for (auto [source, target] : make_random_graph(random, vertex_count, edge_count)) {
    const Vertex moved = target - target % partition_count + source % partition_count;
    if (random() % cut_inverse != 0 && moved < vertex_count) target = moved;
    edges.emplace(source, target);
    if (random() % 16 == 0) edges.emplace(target, source);
  }
  return edges;
}

// The parameter is send_paths.
class SearchPhasesTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(BothStrategies, SearchPhasesTest, testing::Bool());

TEST_P(SearchPhasesTest, MatchBruteForceAtEveryLengthAndPartitionCount) {
  for (unsigned seed = 0; seed < 90; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const unsigned max_length = 1 + seed % 10;
    const uint32_t partition_count = seed < 86 ? 1 + seed / 10 : 33;
    const auto vertex_count = static_cast<Vertex>(1 + random() % (max_length < 7 ? 400 : 40));
    const EdgeSet edges = make_community_graph(random, vertex_count, (1 + random() % 3) * vertex_count,
                                               partition_count, 1 + seed % 7);
    expect_exact_search(edges, vertex_count,
                        {.max_length = max_length,
                         .min_length = seed % 7 == 0 ? 1 + static_cast<unsigned>(random() % max_length) : 1,
                         .partition_count = partition_count,
                         .send_paths = GetParam(),
                         .splits_phases = true,
                         .allows_path_search = seed % 3 == 0});
  }
}

TEST_P(SearchPhasesTest, AreExactWhenRangesAndSlicesSplit) {
  size_t slice_task_count = 0;
  for (unsigned seed = 0; seed < 48; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const unsigned max_length = 1 + seed % 8;
    const uint32_t partition_count = 2 + seed % 3;
    const auto vertex_count = static_cast<Vertex>(8 + random() % (max_length < 5 ? 200 : 16));
    const EdgeSet edges = make_community_graph(
        random, vertex_count, (max_length < 5 ? 9 : 3) * size_t{vertex_count}, partition_count);
    slice_task_count += expect_exact_search(edges, vertex_count,
                                            {.max_length = max_length,
                                             .partition_count = partition_count,
                                             .send_paths = GetParam(),
                                             .splits_phases = true,
                                             .allows_path_search = seed % 5 == 0,
                                             .memory_bytes = kTinyMemoryBytes / 4,
                                             .quantum_seconds = seed % 3 == 0 ? 3600 : 1e-9})
                            .slice_task_count;
  }
  EXPECT_GT(slice_task_count, 100);
}

TEST_P(SearchPhasesTest, CrossingSlicesAreExactAtEveryDepthPositionAndExit) {
  for (unsigned seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    constexpr Vertex kVertexCount = 12;
    SearchOptions options{.max_length = 2 + seed % 6,
                          .partition_count = 2 + seed / 6 % 2,
                          .send_paths = GetParam(),
                          .allows_path_search = seed % 5 == 0};
    const EdgeSet edges = make_community_graph(random, kVertexCount, 36, options.partition_count);
    SearchTask range;
    range.set_end_start(kVertexCount);
    GraphLayout layout;
    layout.set_partition_count(options.partition_count);
    std::ranges::copy_if(split_into_phases(layout, range), std::back_inserter(options.tasks),
                         [](const SearchTask& task) { return task.phase() == SEARCH_PHASE_LOCAL; });
    for (SearchTask task : make_slices(edges, options.max_length, seed)) {
      task.set_phase(SEARCH_PHASE_CROSSING);
      if (options.allows_path_search) task.set_path_search_hint(PATH_SEARCH_HINT_PREFERRED);
      for (unsigned position = 0; position + 1 < options.max_length; ++position)
        options.tasks.emplace_back(task).mutable_slice()->set_exit_position(position);
    }
    expect_exact_search(edges, kVertexCount, options);
  }
}

// Nearly all closed walks repeat a hub. A few customers are in another partition than their hub.
TEST_P(SearchPhasesTest, AreExactAroundReciprocalHubs) {
  for (unsigned seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    constexpr Vertex kVertexCount = 400;
    const uint32_t partition_count = 2 + seed % 3;
    const Vertex hub_count = 2 * partition_count;
    EdgeSet edges;
    const auto add_pair = [&](Vertex first, Vertex second) {
      edges.insert({{first, second}, {second, first}});
    };
    for (Vertex vertex = hub_count; vertex < kVertexCount; ++vertex) {
      add_pair(vertex, vertex % hub_count);
      if (random() % 40 == 0) add_pair(vertex, random() % hub_count);
    }
    for (Vertex hub = 1; hub < hub_count; ++hub) add_pair(hub, random() % hub);
    expect_exact_search(edges, kVertexCount,
                        {.max_length = 5 + seed % 6,
                         .partition_count = partition_count,
                         .send_paths = GetParam(),
                         .splits_phases = true,
                         .allows_path_search = seed % 2 == 0,
                         .memory_bytes = seed % 4 < 2 ? size_t{64} << 10 : kSearchMemoryBytesMin});
  }
}

TEST(LocalPhaseTest, HandlesRanksAbove31Bits) {
  constexpr Vertex kVertexCount = 24;
  std::mt19937_64 random(1);
  const EdgeSet edges = make_community_graph(random, kVertexCount, 3 * kVertexCount, 3);
  for (const Vertex first_rank : {(Vertex{1} << 31) - kVertexCount / 2, kNoVertex - kVertexCount}) {
    const SearchOptions options{.splits_phases = true, .first_rank = first_rank};
    EXPECT_GT(expect_exact_search(edges, kVertexCount, options).cycles.size(), 30);
  }
}

TEST(CrossingPhaseTest, KeepsTheWrittenBatchesOfTheOtherWorkersWhenACellBreaks) {
  size_t kept_result_count = 0;
  for (unsigned seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    constexpr Vertex kVertexCount = 900;
    const uint32_t partition_count = 2 + seed % 4;
    kept_result_count +=
        expect_exact_search(make_community_graph(random, kVertexCount, 4 * kVertexCount, partition_count),
                            kVertexCount,
                            {.max_length = 3 + seed % 2,
                             .partition_count = partition_count,
                             .send_paths = true,
                             .splits_phases = true,
                             .allows_path_search = seed % 3 == 0,
                             .memory_bytes = size_t{20'000} << seed % 3,
                             .breaking_round = 9 + seed})
            .kept_result_count;
  }
  EXPECT_GT(kept_result_count, 16);
}

// Without hubs. An eighth of the edges lead to a random partition.
EdgeSet make_uniform_communities(uint32_t partition_count, Vertex community_size) {
  const Vertex vertex_count = partition_count * community_size;
  std::mt19937_64 random(1);
  EdgeSet edges;
  for (Vertex index = 0; index < 5 * vertex_count; ++index) {
    const Vertex source = index % vertex_count;
    const Vertex partition = (random() % 8 == 0 ? random() : source) % partition_count;
    edges.emplace(source, random() % community_size * partition_count + partition);
  }
  return edges;
}

// The estimate is too low, so the outermost layers of the first burst exceed the memory.
TEST(CrossingPhaseTest, ReadsEvictedLayersAgainInsteadOfRepeatingBatches) {
  constexpr uint32_t kPartitionCount = 16;
  constexpr Vertex kCommunitySize = 3000;
  constexpr Vertex kVertexCount = kPartitionCount * kCommunitySize;
  const EdgeSet edges = make_uniform_communities(kPartitionCount, kCommunitySize);
  SearchOptions options{.partition_count = kPartitionCount, .send_paths = true, .cut_edge_share = 0.125};
  for (uint32_t home = 0; home < kPartitionCount; ++home) {
    SearchTask& task = options.tasks.emplace_back();
    task.set_first_start(home);
    task.set_end_start(kVertexCount / 8);
    task.set_start_stride(kPartitionCount);
    task.set_phase(SEARCH_PHASE_CROSSING);
    task.set_edges_per_start(40);
  }
  const SearchOutcome expected = search_graph(edges, kVertexCount, options);
  options.memory_bytes = 250 << 10;
  const SearchOutcome outcome = search_graph(edges, kVertexCount, options);
  EXPECT_GT(expected.cycles.size(), 100);
  EXPECT_TRUE(outcome.cycles == expected.cycles);
  EXPECT_LT(outcome.packet_bytes, expected.packet_bytes * 6 / 5);
}

// The light start vertices send all bytes. A larger cell would relay its small packets.
TEST(CrossingPhaseTest, SendsFewerBytesThanOnePhase) {
  constexpr uint32_t kPartitionCount = 16;
  constexpr Vertex kCommunitySize = 6000;
  constexpr Vertex kVertexCount = kPartitionCount * kCommunitySize;
  const EdgeSet edges = make_uniform_communities(kPartitionCount, kCommunitySize);
  SearchOptions options{.partition_count = kPartitionCount,
                        .send_paths = true,
                        .count_only = true,
                        .memory_bytes = 64 << 20,
                        .cut_edge_share = 0.125};
  const SearchOutcome one_phase = search_graph(edges, kVertexCount, options);
  options.splits_phases = true;
  const SearchOutcome two_phases = search_graph(edges, kVertexCount, options);
  EXPECT_EQ(two_phases.reported_totals.DebugString(), one_phase.reported_totals.DebugString());
  EXPECT_LT(two_phases.packet_bytes, one_phase.packet_bytes * 2 / 3);
}

TEST(CrossingPhaseTest, JoinCompletesTheOpenTasksOfCells) {
  size_t open_task_count = 0;
  for (unsigned seed = 0; seed < 14; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    SearchOptions options{.max_length = 2 + seed % 7,
                          .partition_count = 2 + seed % 3,
                          .send_paths = true,
                          .splits_phases = true,
                          .memory_bytes = kTinyMemoryBytes / 4,
                          .quantum_seconds = 1e-9,
                          .attempt_count_max = 1 + random() % 6};
    const Vertex vertex_count = options.max_length < 5 ? 60 : 16;
    const EdgeSet edges =
        make_community_graph(random, vertex_count, 4 * vertex_count, options.partition_count);
    SearchOutcome outcome = search_graph(edges, vertex_count, options);
    ASSERT_FALSE(outcome.open_tasks.empty());
    open_task_count += std::ranges::count(outcome.open_tasks, SEARCH_PHASE_CROSSING, &SearchTask::phase);
    const SearchOptions rest{.max_length = options.max_length,
                             .partition_count = options.partition_count,
                             .tasks = outcome.open_tasks};
    std::ranges::copy(search_graph(edges, vertex_count, rest).cycles, std::back_inserter(outcome.cycles));
    std::ranges::sort(outcome.cycles);
    EXPECT_EQ(outcome.cycles, list_cycles_by_brute_force(edges, vertex_count, options));
  }
  EXPECT_GT(open_task_count, 25);
}

// The rows are padded, and some are longer than a strip.
TEST(LocalPhaseTest, IsExactWithoutAnyQueryOnEveryInstructionSet) {
  constexpr Vertex kVertexCount = 9'000;
  constexpr uint32_t kPartitionCount = 3;
  std::mt19937_64 random(1);
  const EdgeSet edges = make_community_graph(random, kVertexCount, 4 * kVertexCount, kPartitionCount);
  EdgeSet local_edges = edges;
  std::erase_if(local_edges,
                [](auto edge) { return edge.first % kPartitionCount != edge.second % kPartitionCount; });
  SearchOptions options{.max_length = 4, .partition_count = kPartitionCount};
  for (uint32_t home = 0; home < kPartitionCount; ++home) {
    SearchTask& task = options.tasks.emplace_back();
    task.set_first_start(home);
    task.set_end_start(kVertexCount);
    task.set_start_stride(kPartitionCount);
    task.set_phase(SEARCH_PHASE_LOCAL);
  }
  const std::vector<Cycle> expected = list_cycles_by_brute_force(local_edges, kVertexCount, options);
  ASSERT_GT(expected.size(), 1000);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    const SearchOutcome outcome = search_graph(edges, kVertexCount, options);
    EXPECT_TRUE(outcome.cycles == expected);
    EXPECT_EQ(outcome.wire_bytes, 0);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace roundtrip
