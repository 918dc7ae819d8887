#include <numeric>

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

// Two hubs share their customers, so the cycles are the square of those, and the kernel stores them factored.
TEST_P(PathSearchTest, IsTriedOnlyOnceForAStartVertexWithManyCycles) {
  constexpr Vertex kCustomerCount = 1500;
  BankGraph graph(2 + kCustomerCount);
  for (Vertex i = 0; i < 2 * kCustomerCount; ++i) graph.add_link(i % 2, 2 + i / 2);
  const auto count_slice_tasks = [&](size_t memory_bytes, double quantum_seconds) {
    SearchOptions options = make_options(4, memory_bytes);
    options.count_only = true;
    options.quantum_seconds = quantum_seconds;
    options.tasks.emplace_back().set_end_start(1);
    const SearchOutcome outcome = search_graph(graph.edges, graph.vertex_count, options);
    EXPECT_EQ(outcome.reported_totals.count_by_length(3), kCustomerCount * (kCustomerCount - 1));
    EXPECT_EQ(outcome.abandoned_task_count, outcome.slice_task_count);
    return outcome.slice_task_count;
  };
  EXPECT_GT(count_slice_tasks(32 << 10, 3600), 0);
  // Whether this defers slices depends on the time of the join relative to that of the steps before it.
  count_slice_tasks(1 << 20, 1e-9);
}

}  // namespace
}  // namespace roundtrip
