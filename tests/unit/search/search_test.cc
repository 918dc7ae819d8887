#include <gtest/gtest.h>

#include <random>

#include "graph/digest.h"
#include "search/paths/cycle_assembler.h"
#include "search/query/meeting_scan.h"
#include "search/query/partition_query.h"
#include "search/query/row_codec.h"
#include "search/task_stack.h"
#include "search_fixture.h"

namespace roundtrip {
namespace {

// Plain depth-first search with no pruning, from each cycle's lowest vertex.
std::vector<Cycle> list_cycles_by_brute_force(const EdgeSet& edges, Vertex vertex_count,
                                              const SearchOptions& options) {
  std::vector<Cycle> cycles;
  std::vector<Vertex> path;
  const std::function<void(Vertex)> visit = [&](Vertex vertex) {
    path.push_back(vertex);
    for (auto edge = edges.lower_bound({vertex, path[0]}); edge != edges.end() && edge->first == vertex;
         ++edge) {
      if (edge->second == path[0] && path.size() >= options.min_length) {
        Cycle& cycle = cycles.emplace_back();
        std::ranges::transform(path, std::back_inserter(cycle), get_test_account);
        std::ranges::rotate(cycle, std::ranges::min_element(cycle, {}, [](const std::string& account) {
                              return std::pair(account.size(), account);
                            }));
      } else if (path.size() < options.max_length && std::ranges::count(path, edge->second) == 0) {
        visit(edge->second);
      }
    }
    path.pop_back();
  };
  for (Vertex start = 0; start < vertex_count; ++start) visit(start);
  std::ranges::sort(cycles);
  return cycles;
}

CycleTotals compute_totals(const std::vector<Cycle>& cycles) {
  CycleTotals totals;
  for (const Cycle& cycle : cycles) {
    uint64_t edge_sum = 0;
    for (size_t i = 0; i < cycle.size(); ++i) {
      edge_sum += digest_edge(digest_account(AccountView::parse_text(cycle[i])),
                              digest_account(AccountView::parse_text(cycle[(i + 1) % cycle.size()])));
    }
    add_cycles(totals, cycle.size(), 1, mix_bits(edge_sum));
  }
  return totals;
}

SearchOutcome expect_exact_search(const EdgeSet& edges, Vertex vertex_count, const SearchOptions& options) {
  const std::vector<Cycle> expected = list_cycles_by_brute_force(edges, vertex_count, options);
  SearchOutcome outcome = search_graph(edges, vertex_count, options);
  EXPECT_EQ(outcome.cycles.size(), expected.size());
  EXPECT_TRUE(outcome.cycles == expected);
  EXPECT_EQ(outcome.reported_totals.DebugString(), compute_totals(expected).DebugString());
  EXPECT_EQ(outcome.stored_totals.DebugString(), outcome.reported_totals.DebugString());
  return outcome;
}

// Some edges start or end at one of three hubs, which have arbitrary ranks.
EdgeSet make_random_graph(std::mt19937_64& random, Vertex vertex_count, size_t edge_count) {
  const uint64_t hub_seed = random();
  const auto draw_vertex = [&] {
    return static_cast<Vertex>((random() % 5 == 0 ? mix_bits(hub_seed + random() % 3) : random()) %
                               vertex_count);
  };
  EdgeSet edges;
  for (size_t i = 0; i < edge_count; ++i) {
    const Vertex source = draw_vertex();
    const Vertex target = draw_vertex();
    edges.emplace(source, target);
    if (random() % 8 == 0) edges.emplace(target, source);
  }
  return edges;
}

EdgeSet make_complete_graph(Vertex vertex_count) {
  EdgeSet edges;
  for (Vertex i = 0; i < vertex_count * vertex_count; ++i) edges.emplace(i / vertex_count, i % vertex_count);
  return edges;
}

// Memory so small that batches are cut, starts are sliced and slices are split again.
constexpr size_t kTinyMemoryBytes = 6000;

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
    const EdgeSet edges = make_random_graph(random, vertex_count, 3 * size_t{vertex_count});
    slice_task_count += expect_exact_search(edges, vertex_count,
                                            {.max_length = max_length,
                                             .partition_count = 1 + seed % 3,
                                             .send_paths = GetParam(),
                                             .memory_bytes = kTinyMemoryBytes,
                                             .time_slice_seconds = seed % 4 == 0 ? 1e-9 : 3600})
                            .slice_task_count;
  }
  EXPECT_GT(slice_task_count, 100);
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
                         .time_slice_seconds = seed % 4 == 0 ? 1e-9 : 3600});
  }
}

// Many vertices share their low bits, so most matches of fingerprints are false. With few partitions the last
// round has a filter of fingerprints; with little memory the queue needs rounds of its own.
TEST_P(SearchTest, IsExactWhenFingerprintsCollide) {
  constexpr Vertex kClassCount = 40;
  constexpr Vertex kClassSize = 9;
  constexpr Vertex kStride = 1U << 14;
  constexpr std::array kPartitionCounts = {2U, 5U, 24U};
  for (unsigned seed = 0; seed < (GetParam() ? 4 : 18); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const unsigned max_length = 4 + seed / 3 % 3;
    const auto draw_vertex = [&] {
      const auto index = static_cast<Vertex>(random() % kClassCount);
      return index + static_cast<Vertex>(random() % kClassSize) * kStride;
    };
    EdgeSet edges;
    while (edges.size() < size_t{max_length == 4 ? 8U : 4U} * kClassCount * kClassSize) {
      const Vertex source = draw_vertex();
      edges.emplace(source, draw_vertex());
    }
    SearchOptions options{.max_length = max_length,
                          .partition_count = kPartitionCounts[seed % 3],
                          .send_paths = GetParam(),
                          .memory_bytes = seed % 5 < 2 ? size_t{200} << 10 : kSearchMemoryBytesMin,
                          .time_slice_seconds = seed % 7 == 6 ? 1e-9 : 3600,
                          .first_rank = seed % 2 == 0 ? 0 : 1U << 24};
    for (Vertex index = 0; index < kClassSize; ++index) {
      options.tasks.emplace_back().set_first_start(options.first_rank + index * kStride);
      options.tasks.back().set_end_start(options.first_rank + index * kStride + kClassCount);
    }
    EXPECT_GT(expect_exact_search(edges, kClassSize * kStride, options).requested_edge_count, 0);
  }
}

// The only round after the roots is the last one.
TEST(BatchSearchTest, FindsTrianglesByFingerprints) {
  constexpr Vertex kVertexCount = 6000;
  std::mt19937_64 random(1);
  EdgeSet edges;
  while (edges.size() < size_t{12} * kVertexCount) {
    const auto source = static_cast<Vertex>(random() % kVertexCount);
    edges.emplace(source, random() % kVertexCount);
  }
  EXPECT_GT(
      expect_exact_search(edges, kVertexCount, {.max_length = 3, .partition_count = 24}).requested_edge_count,
      0);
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

// Slices for every start of `edges`, whatever the planner would choose. `modulus` 0 selects top-down.
std::vector<SearchTask> make_slices(const EdgeSet& edges, unsigned max_length, unsigned seed,
                                    uint32_t modulus) {
  const unsigned search_depth = std::max(max_length, 2U);
  std::set<Vertex> starts;
  for (const auto& [source, target] : edges) starts.insert(source);
  std::vector<SearchTask> tasks;
  for (const Vertex start : starts) {
    const Slice whole{.start = start,
                      .search_depth = search_depth,
                      .forward_depth = 1 + (seed + start) % (search_depth - 1),
                      .smaller_side = start % 3 == 0 ? kBackward : kForward};
    for (const Slice& half : whole.split_class((seed / 2 + start) % (search_depth - 1), VertexClass(), 2)) {
      for (const Slice& slice : modulus == 0 ? std::vector{half} : half.split_by_residue(modulus))
        tasks.push_back(slice.to_task());
    }
  }
  return tasks;
}

// Small memory cuts answers and rounds, drops the retained edges, and splits inner layers and meeting
// vertices.
TEST_P(SearchTest, BothLastHopsAreExactAtEveryForwardDepth) {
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
                          .time_slice_seconds = seed % 4 == 0 ? 1e-9 : 3600};
    options.tasks = make_slices(edges, options.max_length, seed, seed / 12 * options.partition_count);
    expect_exact_search(edges, vertex_count, options);
  }
}

// Every cycle passes through vertex 0. Its slices have many rounds and answers, and their time is always up,
// so they defer their rest between rounds and in the collector.
TEST(SliceTest, DefersItsRemainderExactlyOnce) {
  constexpr Vertex kVertexCount = 400;
  std::mt19937_64 random(1);
  EdgeSet edges;
  for (Vertex i = 1; i < kVertexCount; ++i) {
    if (i % 4 == 0) edges.insert({{0, i}, {i - 1, 0}});
    for (unsigned j = 0; j < 4; ++j) edges.emplace(i, std::min<Vertex>(i + 1 + random() % 40, kVertexCount));
  }
  for (const size_t memory_kib : {20, 40, 80, 160, 320}) {
    for (const uint32_t modulus : {0, 1}) {
      SearchOptions options{
          .partition_count = 1, .memory_bytes = memory_kib << 10, .time_slice_seconds = 1e-9};
      options.tasks = {Slice{.search_depth = 6, .forward_depth = 3, .meeting_modulus = modulus}.to_task()};
      expect_exact_search(edges, kVertexCount + 1, options);
    }
  }
}

// 0 -> a -> b -> c -> 0, where the edges into the vertices b fill several blocks, but not all of them fit.
TEST(SliceTest, FetchesTheOutermostEdgesAgainIfTheyDoNotFit) {
  constexpr Vertex kWidth = 30'000;
  constexpr Vertex kFirstMeeting = 8 + kWidth;
  constexpr Vertex kMeetingCount = 50;
  EdgeSet edges;
  for (Vertex i = 0; i < kWidth; ++i) {
    edges.insert({{0, 1 + i % 7}, {1 + i % 7, 8 + i}, {kFirstMeeting + i % kMeetingCount, 0}});
    if (i % 11 == 0) edges.emplace(8 + i, kFirstMeeting + i % kMeetingCount);
  }
  for (const uint32_t modulus : {0, 2}) {
    const Slice whole{.search_depth = 4, .forward_depth = 3};
    SearchOptions options{.max_length = 4, .partition_count = 2, .memory_bytes = size_t{100} << 10};
    for (const Slice& slice : modulus == 0 ? std::vector{whole} : whole.split_by_residue(modulus))
      options.tasks.push_back(slice.to_task());
    expect_exact_search(edges, kFirstMeeting + kMeetingCount, options);
  }
}

// The planner may have had more memory than the worker that runs a slice.
TEST(SliceTest, SearchesResiduesTopDownIfTheBitmapsDoNotFit) {
  std::mt19937_64 random(1);
  const EdgeSet edges = make_random_graph(random, 30, 120);
  const SearchOptions options{
      .partition_count = 2, .memory_bytes = kTinyMemoryBytes, .tasks = make_slices(edges, 6, 0, 4)};
  EXPECT_FALSE(expect_exact_search(edges, 8 * kTinyMemoryBytes, options).cycles.empty());
}

// Rows and layers that span several edge blocks, scan groups and answers: 0 -> a -> b -> 1 -> 0, and a -> 1.
TEST(SliceTest, ScansLongRows) {
  constexpr Vertex kWidth = 20'000;
  EdgeSet edges = {{1, 0}};
  for (Vertex i = 0; i < kWidth; ++i) {
    edges.insert({{0, 2 + i % 7}, {2 + i % 7, 9 + i}, {9 + i, 1}, {2 + i % 7, 1}});
    if (i % 3 == 0) edges.emplace(2 + i % 5, 9 + i);
  }
  for (const size_t memory_bytes : {size_t{100} << 10, kSearchMemoryBytesMin}) {
    for (const unsigned forward_depth : {2, 3}) {
      SearchOptions options{.max_length = 4, .partition_count = 2, .memory_bytes = memory_bytes};
      for (const Slice& slice : Slice{.search_depth = 4, .forward_depth = forward_depth}.split_by_residue(2))
        options.tasks.push_back(slice.to_task());
      expect_exact_search(edges, 9 + kWidth, options);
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
    expect_exact_search(copies, offset, {.max_length = max_length, .send_paths = GetParam()});
  }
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

// All paths pass through the vertices 1, 2 and 3, so no wave can hold fewer than all of them.
TEST(PathRouterTest, SpillsPathsThatExceedTheBudget) {
  constexpr Vertex kWidth = 250;
  EdgeSet edges = {{1, 2}, {2, 3}};
  for (Vertex i = 4; i < 4 + kWidth; ++i) edges.insert({{0, i}, {i, 1}, {3, i + kWidth}, {i + kWidth, 0}});
  const SearchOptions options{
      .partition_count = 1, .send_paths = true, .memory_bytes = size_t{5} << 20, .first_rank = 1U << 24};
  EXPECT_GT(expect_exact_search(edges, 4 + 2 * kWidth, options).spilled_bytes, 0);
}

// 0 -> a -> b -> 1 -> c -> d -> 0, with more heads than one bundle holds. Some vertices a are also vertices
// d.
TEST(PathRouterTest, SendsOnlyThePrefixOfABundledPath) {
  constexpr Vertex kWidth = PathBundle::kPathCountMax + 44;
  EdgeSet edges;
  for (Vertex a = 2; a < 2 + kWidth; ++a) {
    const Vertex b = a + kWidth;
    const Vertex c = b + kWidth;
    const Vertex d = a % 10 == 0 ? a : c + kWidth;
    edges.insert({{0, a}, {a, b}, {b, 1}, {1, c}, {c, d}, {d, 0}});
  }
  SearchOptions options{.partition_count = 8,
                        .send_paths = true,
                        .tasks = {Slice{.search_depth = 6, .forward_depth = 3}.to_task()}};
  options.tasks.emplace_back().set_first_start(1);
  options.tasks.back().set_end_start(2 + 4 * kWidth);
  const SearchOutcome outcome = expect_exact_search(edges, 2 + 4 * kWidth, options);
  // Three hops after the meeting vertex, with two prefix vertices of two bytes.
  EXPECT_LT(outcome.packet_bytes, outcome.cycles.size() * 3 * 2 * 2);
}

TEST(PathRouterTest, RejectsMalformedBundles) {
  const VertexCodec codec(256);
  const auto add_record = [&](std::string_view bytes) {
    const Buffer record(as_bytes(bytes));
    CycleGraph wave;
    wave.add_group(0, 0, {}, {});
    CycleAssembler assembler(codec);
    assembler.start_graph(wave);
    ByteReader reader(record);
    assembler.add_cycles(PathBundle::read_record(reader, codec, 2));
    return assembler.get_cycle_count();
  };
  EXPECT_EQ(add_record("\x01\x21\x05\x06\x07"), 2);
  EXPECT_THROW(add_record("\x01\x21\x05\x06"), Error);      // truncated
  EXPECT_THROW(add_record("\x01\x12\x05\x06"), Error);      // no suffix
  EXPECT_THROW(add_record("\x02\x21\x05\x06\x07"), Error);  // unknown group
}

// Every child repeats the blocking pass, and the hubs at which a slice begins inflate `remaining_ratio`.
TEST(TaskStackTest, LimitsTheChildrenOfTravellingPathsByTheElapsedTime) {
  const auto count_children = [](bool send_paths, double blocking_time, double elapsed_time) {
    SearchRequest request;
    request.set_send_paths(send_paths);
    TaskStack tasks(request);
    tasks.try_defer_remainder({.search_depth = 6, .forward_depth = 3}, 0, blocking_time, elapsed_time,
                              /*remaining_ratio=*/1000);
    return tasks.get_tasks().size();
  };
  EXPECT_EQ(count_children(false, 1, 2), 16);
  EXPECT_EQ(count_children(true, 1, 2), 0);
  EXPECT_EQ(count_children(true, 1, 20), 2);
  EXPECT_EQ(count_children(true, 0, 2), 16);
}

TEST(PartitionQueryTest, RejectsMalformedQueries) {
  LocalPartitions partitions(make_complete_graph(5), 5, 2);
  const GraphPartition& partition = *partitions.find_local_partition(0);
  const auto answer_key = [&](QueryKind kind, uint8_t key) {
    Buffer query;
    append_value(query, QueryHeader{.kind = kind, .row_count = 1});
    query.push_back(key);
    return answer_partition_query(partition, query);
  };
  EXPECT_FALSE(answer_key(QueryKind::kRows, 5).empty());
  EXPECT_THROW(answer_key(QueryKind::kRows, 6), Error);
  EXPECT_THROW(answer_key(QueryKind::kAccounts, 6), Error);
  EXPECT_THROW(answer_key(QueryKind{}, 0), Error);
  EXPECT_THROW(answer_partition_query(partition, as_bytes("short")), Error);
}

TEST(PartitionQueryTest, RejectsMalformedEdgesAndFingerprints) {
  LocalPartitions partitions(make_complete_graph(5), 5, 2);
  const auto answer_edge = [&](uint8_t index, uint32_t fingerprint_bit_count) {
    Buffer query;
    append_value(query, QueryHeader{QueryKind::kRows, 0, 1, fingerprint_bit_count});
    query.push_back(0);
    query.push_back(index);
    return answer_partition_query(*partitions.find_local_partition(0), query);
  };
  EXPECT_EQ(answer_edge(1, 0).back(), 3);
  EXPECT_THROW(answer_edge(5, 0), Error);
  for (const uint32_t bit_count : {kFingerprintBitCountMin - 2, 17U, kFingerprintBitCountMax + 2})
    EXPECT_THROW(answer_edge(1, bit_count), Error);
}

TEST(PartitionQueryTest, RejectsMalformedScans) {
  LocalPartitions partitions(make_complete_graph(5), 5, 2);
  const auto answer_scan = [&](const MeetingScanHeader& header, size_t bitmap_bytes) {
    Buffer query(sizeof(header) + bitmap_bytes, 0xFF);
    store_unaligned(query.data(), header);
    return answer_partition_query(*partitions.find_local_partition(0), query);
  };
  EXPECT_FALSE(answer_scan({.stride = 2}, 2).empty());
  EXPECT_THROW(answer_scan({.stride = 2}, 1), Error);
  EXPECT_THROW(answer_scan({.stride = 0}, 2), Error);
  EXPECT_THROW(answer_scan({.stride = 3}, 2), Error);
  EXPECT_THROW(answer_scan({.first_vertex = 1, .stride = 2}, 2), Error);
  EXPECT_THROW(answer_scan({.stride = 2, .sparser_side = 2}, 2), Error);
}

}  // namespace
}  // namespace roundtrip
