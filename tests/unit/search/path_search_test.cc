#include <numeric>

#include "search/path_joiner.h"
#include "search_oracle.h"

namespace roundtrip {
namespace {

// How the customers of a bank lead back to its main account.
enum class Route : uint8_t { kDirect, kFeeAccount, kCollection, kOwnAccount, kFromTwoBanks };
constexpr unsigned kRouteCount = 5;

struct BankGraph {
  explicit BankGraph(Vertex bank_count) : vertex_count(bank_count) {}

  void add_link(Vertex first, Vertex second) { edges.insert({{first, second}, {second, first}}); }

  void add_customers(Vertex bank, Route route, Vertex customer_count) {
    const Vertex payer = route == Route::kFeeAccount || route == Route::kCollection ? vertex_count++ : bank;
    const Vertex payee = route == Route::kCollection ? vertex_count++ : bank;
    if (payer != bank) edges.emplace(bank, payer);
    if (payee != bank) edges.emplace(payee, bank);
    for (Vertex i = 0; i < customer_count; ++i) {
      const Vertex customer = vertex_count++;
      const Vertex last = route == Route::kOwnAccount ? vertex_count++ : customer;
      edges.insert({{payer, customer}, {last, payee}});
      if (last != customer) edges.emplace(customer, last);
      if (route == Route::kFeeAccount) edges.emplace(bank, customer);
      if (route == Route::kFromTwoBanks && bank > 0) edges.emplace(bank - 1, customer);
    }
  }

  // As the partition phase does, with random ties; or entirely at random.
  void assign_ranks(std::mt19937_64& random, bool orders_by_degree = true) {
    std::vector<std::array<uint64_t, 2>> degrees(vertex_count);
    for (const auto& [source, target] : edges) ++degrees[source][0], ++degrees[target][1];
    std::vector<Vertex> order(vertex_count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    if (orders_by_degree) {
      std::ranges::stable_sort(order, std::greater(),
                               [&](Vertex vertex) { return degrees[vertex][0] * degrees[vertex][1]; });
    }
    std::vector<Vertex> ranks(vertex_count);
    for (Vertex rank = 0; rank < vertex_count; ++rank) ranks[order[rank]] = rank;
    for (const auto& [source, target] : std::exchange(edges, {})) edges.emplace(ranks[source], ranks[target]);
  }

  EdgeSet edges;
  Vertex vertex_count;
};

// A chain or a tree of banks, with a few more links and a few edges between any two accounts.
BankGraph make_random_banks(std::mt19937_64& random) {
  const auto draw = [&](uint64_t count) { return static_cast<Vertex>(random() % count); };
  const Vertex bank_count = 2 + draw(7);
  BankGraph graph(bank_count);
  const bool is_chain = draw(2) == 0;
  for (Vertex bank = 0; bank < bank_count; ++bank) {
    if (bank > 0) graph.add_link(bank, is_chain ? bank - 1 : draw(bank));
    graph.add_customers(bank, static_cast<Route>(draw(kRouteCount - (bank % 4 != 1))),
                        draw(draw(3) == 0 ? 8 : 70));
  }
  for (Vertex count = draw(3); count > 0; --count) graph.edges.emplace(draw(bank_count), draw(bank_count));
  for (Vertex count = draw(6); count > 0; --count)
    graph.edges.emplace(draw(graph.vertex_count), draw(graph.vertex_count));
  graph.assign_ranks(random, draw(3) > 0);
  return graph;
}

SearchTask make_preferred_range(Vertex end_start) {
  SearchTask task;
  task.set_end_start(end_start);
  task.set_path_search_hint(PATH_SEARCH_HINT_PREFERRED);
  return task;
}

// The parameter is send_paths.
class PathSearchTest : public testing::TestWithParam<bool> {
 protected:
  static SearchOptions make_options(unsigned max_length, size_t memory_bytes) {
    return {.max_length = max_length,
            .send_paths = GetParam(),
            .allows_path_search = true,
            .memory_bytes = memory_bytes};
  }
};
INSTANTIATE_TEST_SUITE_P(BothStrategies, PathSearchTest, testing::Bool());

// The kernel runs first, and hands over wherever it would divide a start vertex.
TEST_P(PathSearchTest, MatchesBruteForceAfterTheKernel) {
  size_t preferred_task_count = 0;
  for (unsigned seed = 0; seed < 96; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const BankGraph graph = make_random_banks(random);
    SearchOptions options = make_options(1 + seed % kCycleLengthMax, kTinyMemoryBytes << (1 + random() % 5));
    options.partition_count = 1 + random() % 4;
    options.quantum_seconds = seed % 3 == 0 ? 1e-9 : 3600;
    preferred_task_count +=
        expect_exact_search(graph.edges, graph.vertex_count, options).preferred_task_count;
  }
  EXPECT_GT(preferred_task_count, 20);
}

// The path search is often abandoned here, also in the middle of a range or a batch.
TEST_P(PathSearchTest, MatchesBruteForceWhenAbandoned) {
  size_t abandoned_task_count = 0;
  for (unsigned seed = 0; seed < 32; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto vertex_count = static_cast<Vertex>(50 + random() % 300);
    SearchOptions options = make_options(3 + seed % 3, kTinyMemoryBytes << (1 + seed % 4));
    options.partition_count = 1 + random() % 4;
    options.quantum_seconds = seed % 5 < 2 ? 1e-9 : 3600;
    if (seed % 2 == 0) options.tasks = {make_preferred_range(vertex_count)};
    const EdgeSet edges = make_random_graph(random, vertex_count, 3 * size_t{vertex_count});
    abandoned_task_count += expect_exact_search(edges, vertex_count, options).abandoned_task_count;
  }
  EXPECT_GT(abandoned_task_count, 0);
}

// Reduced rows are used again from other paths, at other depths and for later start vertices.
TEST_P(PathSearchTest, MatchesBruteForceWithSharedReducedRows) {
  for (unsigned seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    BankGraph graph = make_random_banks(random);
    if (seed % 5 == 0) graph.edges = make_random_graph(random, graph.vertex_count = 10 + seed % 31, 70);
    SearchOptions options =
        make_options(1 + seed % kCycleLengthMax, seed % 7 == 0 ? size_t{128} << 10 : kSearchMemoryBytesMin);
    options.min_length = seed % 9 == 0 ? 1 + random() % options.max_length : 1;
    options.partition_count = 1 + random() % 3;
    options.first_rank = seed % 11 == 0 ? 1000 : 0;
    options.tasks = {make_preferred_range(options.first_rank + graph.vertex_count)};
    options.tasks[0].set_first_start(options.first_rank);
    expect_exact_search(graph.edges, graph.vertex_count, options);
  }
}

// As in an unfinished job of an earlier version, the kernel has some slices of each start vertex.
TEST_P(PathSearchTest, SelectsTheSameCyclesForASliceAsTheKernel) {
  for (unsigned seed = 0; seed < 36; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    constexpr Vertex kVertexCount = 12;
    EdgeSet edges = make_random_graph(random, kVertexCount, 36);
    edges.insert({{0, 0}, {1, 1}, {2, 2}});
    SearchOptions options = make_options(1 + seed % 9, kSearchMemoryBytesMin);
    options.partition_count = GetParam() ? 1 : 2;  // A cell with several workers would join slices.
    for (SearchTask task : make_slices(edges, options.max_length, seed)) {
      task.mutable_slice()->set_meeting_modulus(1 + seed % 2);
      for (uint32_t residue = 0; residue < task.slice().meeting_modulus(); ++residue) {
        task.mutable_slice()->set_meeting_residue(residue);
        task.set_path_search_hint(random() % 2 == 0 ? PATH_SEARCH_HINT_PREFERRED
                                                    : PATH_SEARCH_HINT_ABANDONED);
        options.tasks.push_back(task);
      }
    }
    expect_exact_search(edges, kVertexCount, options);
  }
}

BankGraph make_bank_chain(Vertex bank_count, Route route, Vertex customer_count) {
  BankGraph graph(bank_count);
  for (Vertex bank = 0; bank < bank_count; ++bank) {
    if (bank > 0) graph.add_link(bank, bank - 1);
    graph.add_customers(bank, route, customer_count);
  }
  return graph;
}

BankGraph make_tree(Vertex vertex_count, Vertex fan_out) {
  BankGraph graph(vertex_count);
  for (Vertex vertex = 1; vertex < vertex_count; ++vertex) graph.add_link(vertex, (vertex - 1) / fan_out);
  return graph;
}

// Adds two edges between any accounts, and expects that no start vertex is left to slices.
void expect_no_slices(BankGraph graph, SearchOptions options) {
  std::mt19937_64 random(1);
  for (unsigned i = 0; i < 2; ++i)
    graph.edges.emplace(random() % graph.vertex_count, random() % graph.vertex_count);
  graph.assign_ranks(random);
  options.attempt_count_max = 100;
  options.quantum_seconds = 1;  // Ends the attempts of a cell that does make slices.
  EXPECT_EQ(expect_exact_search(graph.edges, graph.vertex_count, options).slice_task_count, 0);
}

TEST_P(PathSearchTest, DoesNotSliceAChainOfBanks) {
  for (const Route route : {Route::kFeeAccount, Route::kCollection, Route::kOwnAccount}) {
    SCOPED_TRACE(static_cast<int>(route));
    expect_no_slices(make_bank_chain(5, route, 3000), make_options(16, 512 << 10));
  }
}

TEST_P(PathSearchTest, DoesNotSliceATwoWayTree) {
  expect_no_slices(make_tree(20'000, 100), make_options(16, 512 << 10));
}

// The second bank keeps the shared customers in its reduced row, and each of them is a path to that bank.
BankGraph make_chain_with_shared_customers(Vertex customer_count, Vertex shared_count) {
  BankGraph graph = make_bank_chain(4, Route::kFeeAccount, customer_count);
  for (Vertex i = 0; i < shared_count; ++i, ++graph.vertex_count) {
    for (const Vertex bank : {0, 1}) graph.add_link(bank, graph.vertex_count);
  }
  return graph;
}

// Customers pay into branches, which the previous bank also pays. Those of the path's branch are rare
// failures.
BankGraph make_chain_with_branches(Vertex bank_count, Vertex customer_count, Vertex branch_count) {
  BankGraph graph(bank_count);
  for (Vertex bank = 0; bank < bank_count; ++bank) {
    if (bank > 0) graph.add_link(bank, bank - 1);
    const Vertex first_branch = graph.vertex_count;
    for (Vertex i = 0; i < branch_count; ++i, ++graph.vertex_count) {
      graph.edges.emplace(graph.vertex_count, bank);
      if (bank > 0) graph.edges.emplace(bank - 1, graph.vertex_count);
    }
    for (Vertex i = 0; i < customer_count; ++i, ++graph.vertex_count)
      graph.edges.insert({{bank, graph.vertex_count}, {graph.vertex_count, first_branch + i % branch_count}});
  }
  return graph;
}

// Of the first bank alone. Brute force would take too long.
void expect_cycle_count_without_slices(const BankGraph& graph, SearchOptions options,
                                       uint64_t expected_count) {
  options.count_only = true;
  options.tasks.emplace_back().set_end_start(1);
  options.attempt_count_max = 1;
  options.quantum_seconds = 1;
  const SearchOutcome outcome = search_graph(graph.edges, graph.vertex_count, options);
  const auto& counts = outcome.reported_totals.count_by_length();
  EXPECT_EQ(outcome.slice_task_count, 0);
  EXPECT_EQ(std::reduce(counts.begin(), counts.end()), expected_count);
}

TEST_P(PathSearchTest, DoesNotSliceAHubWithManyKeptNeighbors) {
  expect_cycle_count_without_slices(make_chain_with_shared_customers(10'000, 300),
                                    make_options(16, 512 << 10), 2 * 10'000 + 301 * 301);
}

TEST_P(PathSearchTest, DoesNotSliceAHubWithManyRareFailures) {
  expect_cycle_count_without_slices(make_chain_with_branches(3, 20'000, 200), make_options(16, 512 << 10),
                                    20'000 + 201);
}

// The lists of a hub exceed their memory, or leave too little of it for those of the next hub.
TEST_P(PathSearchTest, MatchesBruteForceAtTheMemoryLimitOfReducedRows) {
  constexpr Vertex kBankCount = 3;
  unsigned compared_count = 0;
  for (unsigned seed = 0; seed < 48; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto draw = [&](uint64_t count) { return static_cast<Vertex>(random() % count); };
    const Vertex customer_count = 100 + draw(400);
    BankGraph graph = make_chain_with_branches(kBankCount, customer_count, 2 + draw(6));
    // These reach the first bank from the other two, which therefore keep them.
    for (Vertex count = draw(400); count > 0; --count, ++graph.vertex_count) {
      graph.edges.insert({{1, graph.vertex_count}, {graph.vertex_count, 0}});
      if (count % 3 > 0) graph.edges.emplace(2, graph.vertex_count);
    }
    for (Vertex count = draw(4); count > 0; --count) {
      const Vertex source = draw(graph.vertex_count);
      graph.edges.emplace(source, draw(graph.vertex_count));
    }
    SearchOptions options = make_options(5 + seed % 4, size_t{16} << (10 + seed % 3));
    options.tasks = {make_preferred_range(kBankCount)};
    options.attempt_count_max = 1;  // The kernel would take minutes in so little memory.
    const SearchOutcome outcome = search_graph(graph.edges, graph.vertex_count, options);
    if (outcome.abandoned_task_count > 0) continue;
    ++compared_count;
    EXPECT_TRUE(outcome.cycles == list_cycles_by_brute_force(graph.edges, kBankCount, options));
  }
  EXPECT_GT(compared_count, 24);
}

// The slices of an unfinished job have no hint, and divide the layers of the customers.
TEST_P(PathSearchTest, FinishesTheSlicesOfAnEarlierVersion) {
  std::mt19937_64 random(1);
  BankGraph graph = make_bank_chain(4, Route::kFeeAccount, 3000);
  graph.assign_ranks(random);
  SearchOptions options = make_options(16, 256 << 10);
  options.tasks.emplace_back().set_first_start(1);
  options.tasks[0].set_end_start(graph.vertex_count);
  for (const Slice& half : Slice{0, {8, 8}}.split_evenly(3, 2)) {
    for (const Slice& slice : half.split_evenly(10, 2)) options.tasks.push_back(slice.to_task());
  }
  options.attempt_count_max = 100;
  options.quantum_seconds = 1;
  const SearchOutcome outcome = expect_exact_search(graph.edges, graph.vertex_count, options);
  EXPECT_LT(outcome.slice_task_count, options.tasks.size());  // A cell may defer a slice undivided.
}

// The banks rank below both clearing accounts, so each reaches the customers of all later banks.
TEST_P(PathSearchTest, ReadsTheCustomersOfHubsWithTwoLinksOnlyAFewTimes) {
  constexpr Vertex kBankCount = 120;
  BankGraph graph(kBankCount + 2);
  for (Vertex bank = 0; bank < kBankCount; ++bank) {
    for (const Vertex clearing_account : {kBankCount, kBankCount + 1}) graph.add_link(bank, clearing_account);
    graph.add_customers(bank, Route::kDirect, 300);
  }
  SearchOptions options = make_options(6, 4 << 20);
  options.count_only = true;
  const SearchOutcome outcome = search_graph(graph.edges, graph.vertex_count, options);
  EXPECT_EQ(outcome.reported_totals.count_by_length(1), graph.edges.size() / 2);
  EXPECT_EQ(outcome.reported_totals.count_by_length(3), kBankCount * (kBankCount - 1));
  options.allows_path_search = false;
  const SearchOutcome kernel_outcome = search_graph(graph.edges, graph.vertex_count, options);
  EXPECT_LT(4 * (outcome.wire_bytes + outcome.received_bytes_max),
            kernel_outcome.wire_bytes + kernel_outcome.received_bytes_max);
}

// Vertex 0 shares `customer_count` customers with each of the next `hub_count` vertices. The cycles are the
// square of those, and the kernel stores them factored.
BankGraph make_hubs_with_shared_customers(Vertex hub_count, Vertex customer_count) {
  BankGraph graph(1 + hub_count);
  for (Vertex i = 0; i < hub_count * customer_count; ++i, ++graph.vertex_count) {
    for (const Vertex hub : {0U, 1 + i % hub_count}) graph.add_link(hub, graph.vertex_count);
  }
  return graph;
}

// The slices are deferred for lack of memory.
TEST_P(PathSearchTest, IsTriedOnlyOnceForAStartVertexWithManyCycles) {
  constexpr Vertex kCustomerCount = 1500;
  const BankGraph graph = make_hubs_with_shared_customers(1, kCustomerCount);
  SearchOptions options = make_options(4, 32 << 10);
  options.count_only = true;
  options.tasks.emplace_back().set_end_start(1);
  const SearchOutcome outcome = search_graph(graph.edges, graph.vertex_count, options);
  EXPECT_EQ(outcome.reported_totals.count_by_length(3), kCustomerCount * (kCustomerCount - 1));
  EXPECT_GT(outcome.slice_task_count, 0);
  EXPECT_EQ(outcome.abandoned_task_count, outcome.slice_task_count);
}

struct SlowJoinOutcome {
  std::vector<SearchTask> deferred_tasks;
  uint64_t row_query_count = 0;  // Only the path search reads rows.
};

// Runs step 4 of the kernel for vertex 0 of make_hubs_with_shared_customers, and runs out of time in the
// first block. Each meeting vertex fits a block, so no division of an inner position tries the path search.
SlowJoinOutcome run_slow_join(Vertex hub_count, Vertex customer_count, const SearchTask& task) {
  constexpr size_t kMemoryBytes = 2 << 20;
  constexpr int kFirstBlockTimeRatio = 5;  // Above 4, WorkBudget::count_tasks_for_rest defers any rest.
  const BankGraph graph = make_hubs_with_shared_customers(hub_count, customer_count);
  PrunedEdges edges;
  for (const auto& [source, target] : graph.edges) {
    if (source != 0 && (target == 0 || target > hub_count)) continue;
    for (const Direction side : kDirections)
      edges[side][source == 0 ? 1 : 2].meeting_edges.push_back(make_layer_edge(source, target));
  }
  LocalPartitions partitions(graph.edges, graph.vertex_count, 2);
  SearchRequest request;
  *request.mutable_layout() = partitions.layout;
  *request.mutable_task() = task;
  request.set_min_length(1);
  request.set_max_length(4);
  SlowJoinOutcome outcome;
  MemoryBlobs blobs;
  run_worker_group({}, blobs, [&](WorkerContext& context) {
    LocalPartitions::Client client(partitions, 0);
    GraphReader reader(client, request.layout());
    const SearchPlanner planner(request, kMemoryBytes, /*account_bytes=*/8, 1, true);
    const auto start_time = std::chrono::steady_clock::now();
    WorkBudget budget(context, /*quantum_seconds=*/1e-9);
    BlockBuilder blocks([&, is_first = true](std::span<CycleGraph>) mutable {
      if (std::exchange(is_first, false))
        std::this_thread::sleep_for(kFirstBlockTimeRatio * (std::chrono::steady_clock::now() - start_time));
      return uint64_t{0};
    });
    PathFallback fallback(request, reader, planner, budget, blocks);
    PathJoiner(request, planner, budget, blocks, fallback).write_cycles({0, {2, 2}}, edges);
    outcome = {budget.get_deferred_tasks(), partitions.row_query_count};
  });
  return outcome;
}

TEST(SlowJoinTest, TriesThePathSearchOnceAndNotInEachDeferredSlice) {
  const SlowJoinOutcome parent = run_slow_join(24, 500, {});
  EXPECT_GT(parent.row_query_count, 0);
  ASSERT_FALSE(parent.deferred_tasks.empty());
  for (const SearchTask& task : parent.deferred_tasks)
    EXPECT_EQ(task.path_search_hint(), PATH_SEARCH_HINT_ABANDONED);

  const SlowJoinOutcome child = run_slow_join(24, 500, parent.deferred_tasks[0]);
  EXPECT_EQ(child.row_query_count, 0);
  EXPECT_FALSE(child.deferred_tasks.empty());
}

TEST(SlowJoinTest, DefersNothingIfThePathSearchSucceeds) {
  const SlowJoinOutcome outcome = run_slow_join(2000, 6, {});
  EXPECT_GT(outcome.row_query_count, 0);
  EXPECT_TRUE(outcome.deferred_tasks.empty());
}

}  // namespace
}  // namespace roundtrip
