#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "results/cycle_graph.h"
#include "search/query/query_format.h"
#include "search/transfers/extension_query.h"
#include "search/transfers/state_set.h"
#include "unit/search/transfer_fixture.h"

namespace roundtrip {
namespace {

// The layers then hold the fewest states that they can.
constexpr size_t kTinyMemoryBytes = 1;

uint64_t count_all_cycles(const CycleTotals& totals) {
  return std::reduce(totals.count_by_length().begin(), totals.count_by_length().end());
}

PaymentRule draw_rule(std::mt19937_64& random, int64_t time_count) {
  PaymentRule rule;
  rule.min_gap = random() % 3 == 0 ? 0 : 1;
  if (random() % 2 == 0) rule.max_gap = random() % (time_count / 2 + 1);
  if (random() % 2 == 0) rule.max_span = random() % time_count;
  if (random() % 3 == 0) rule.min_ratio = std::array{0.0, 0.5, 0.9, 1.0}[random() % 4];
  if (random() % 3 == 0 || (rule.min_ratio && random() % 2 == 0))
    rule.max_ratio = std::array{1.0, 1.1, 3.0}[random() % 3];
  return rule;
}

// Low ranks have more transfers, and times and amounts are often tied.
std::vector<Payment> draw_payments(std::mt19937_64& random, const PaymentRule& rule, Vertex vertex_count,
                                   size_t draw_count, int64_t time_count) {
  const auto draw_vertex = [&] {
    return static_cast<Vertex>(random() % (random() % 2 == 0 ? vertex_count : 1 + random() % vertex_count));
  };
  std::set<Payment> payments;
  for (size_t index = 0; index < draw_count; ++index) {
    const double amount = std::array{13.00, 11.70, 10.53, 10.00, 12.00, 11.00, 6.50, 30.00}[random() % 8];
    payments.insert({draw_vertex(), draw_vertex(), static_cast<int64_t>(random() % time_count),
                     rule.min_ratio || rule.max_ratio ? amount : 0});
  }
  return {payments.begin(), payments.end()};
}

PaymentOutcome check_search(const std::vector<Payment>& payments, const PaymentOptions& options) {
  const std::vector<PaymentChain> expected = list_expected_witnesses(payments, options);
  PaymentOutcome outcome = search_payments(payments, options);
  EXPECT_EQ(outcome.witnesses, options.count_only ? std::vector<PaymentChain>() : expected);
  EXPECT_EQ(count_all_cycles(outcome.totals), expected.size());
  EXPECT_EQ(outcome.first_start_cycle_count, std::ranges::count_if(expected, [&](const PaymentChain& chain) {
              return std::ranges::any_of(chain, [&](size_t index) { return payments[index].source == 0; });
            }));
  return outcome;
}

struct GraphShape {
  Vertex vertex_count;
  size_t draw_count;
  int64_t time_count;
  unsigned max_length;
};

class RandomPaymentsTest : public testing::TestWithParam<std::tuple<GraphShape, size_t>> {};

TEST_P(RandomPaymentsTest, MatchesBruteForce) {
  const auto [shape, memory_bytes] = GetParam();
  size_t cycle_count = 0;
  size_t slice_task_count = 0;
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    PaymentOptions options{.rule = draw_rule(random, shape.time_count), .memory_bytes = memory_bytes};
    options.max_length = seed % 2 == 0 ? shape.max_length : 1 + random() % shape.max_length;
    options.min_length = seed % 3 == 0 ? 1 + random() % options.max_length : 1;
    options.partition_count = std::array{1, 2, 3, 8}[random() % 4];
    options.quantum_seconds = random() % 2 == 0 ? 1e-9 : 3600;
    options.count_only = random() % 8 == 0;
    options.marks_dead_ends = random() % 2 == 0;
    options.strides_starts = random() % 2 == 0;
    const PaymentOutcome outcome = check_search(
        draw_payments(random, options.rule, shape.vertex_count, shape.draw_count, shape.time_count), options);
    cycle_count += outcome.witnesses.size();
    slice_task_count += outcome.slice_task_count;
  }
  EXPECT_GT(cycle_count, 40);
  if (memory_bytes == kTinyMemoryBytes) {
    EXPECT_GT(slice_task_count, 40);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, RandomPaymentsTest,
    testing::Combine(testing::Values(GraphShape{3, 300, 60, 3}, GraphShape{5, 160, 12, 5},
                                     GraphShape{12, 130, 30, 10}, GraphShape{20, 90, 3, 16},
                                     GraphShape{150, 700, 100, 6}),
                     testing::Values(kTinyMemoryBytes, 200'000, kSearchMemoryBytesMin)));

TEST(TransferSearchTest, FindsARingOfTheGreatestLengthFromEachFirstHop) {
  for (Vertex first = 0; first < kCycleLengthMax; ++first) {
    std::vector<Payment> payments;
    for (Vertex hop = 0; hop < kCycleLengthMax; ++hop)
      payments.push_back({(first + hop) % kCycleLengthMax, (first + hop + 1) % kCycleLengthMax, hop});
    EXPECT_EQ(check_search(payments, {.max_length = kCycleLengthMax}).witnesses.size(), 1);
    EXPECT_EQ(check_search(payments, {.max_length = kCycleLengthMax - 1}).witnesses.size(), 0);
    EXPECT_EQ(
        check_search(payments, {.rule = {.max_span = kCycleLengthMax - 2}, .max_length = kCycleLengthMax})
            .witnesses.size(),
        0);
  }
}

TEST(TransferSearchTest, ComparesTheMostDistantTimes) {
  const std::vector<Payment> payments = {{1, 0, 0}, {0, 2, kTickMax - 1}, {2, 1, kTickMax}, {0, 1, kTickMax}};
  EXPECT_EQ(check_search(payments, {}).witnesses.size(), 2);
  EXPECT_EQ(check_search(payments, {.rule = {.max_gap = kTickMax - 1}}).witnesses.size(), 1);
  EXPECT_EQ(check_search(payments, {.rule = {.max_span = kTickMax - 1}}).witnesses.size(), 0);
}

TEST(TransferSearchTest, DividesAPairWhoseTransfersDifferOnlyInAmount) {
  std::vector<Payment> payments;
  for (int index = 1; index <= 500; ++index)
    payments.insert(payments.end(), {{0, 1, 0, 2.0 * index}, {1, 0, 1, 3.0 * index}});
  const PaymentOutcome outcome =
      check_search(payments, {.rule = {.min_ratio = 1, .max_ratio = 1}, .memory_bytes = kTinyMemoryBytes});
  EXPECT_EQ(outcome.witnesses.size(), 1);
  EXPECT_GT(outcome.slice_task_count, 10);
}

TEST(TransferSearchTest, DividesADenseGroupWithFewTransfersAndManyCycles) {
  std::vector<Payment> payments;
  for (Vertex source = 0; source < 8; ++source) {
    for (Vertex target = 0; target < 8; ++target) payments.push_back({source, target, 0});
  }
  const PaymentOutcome outcome =
      check_search(payments, {.rule = {.min_gap = 0}, .max_length = 8, .memory_bytes = 4 << 20});
  EXPECT_EQ(outcome.witnesses.size(), 16'072);
  EXPECT_GT(outcome.slice_task_count, 4);
  EXPECT_NEAR(outcome.work_share, 8, 1e-6);
}

// Each customer buys at the times 10 * customer and 10 * customer + 1, and every hundredth gets a refund.
std::vector<Payment> list_merchant_payments(Vertex customer_count) {
  std::vector<Payment> payments;
  for (Vertex customer = 1; customer <= customer_count; ++customer) {
    const int64_t time = 10 * int64_t{customer};
    payments.insert(payments.end(), {{customer, 0, time}, {customer, 0, time + 1}});
    if (customer % 100 == 0) payments.push_back({0, customer, time + 2});
  }
  return payments;
}

TEST(TransferSearchTest, DividesAMerchantWithinTheMemory) {
  constexpr size_t kMemoryBytes = 1 << 20;
  const std::vector<Payment> payments = list_merchant_payments(50'000);
  for (const std::optional<int64_t> max_gap : {std::optional<int64_t>(), {2000}}) {
    const PaymentOutcome outcome =
        search_payments(payments, {.rule = {.max_gap = max_gap}, .memory_bytes = kMemoryBytes});
    ASSERT_EQ(outcome.witnesses.size(), 500);
    for (const PaymentChain& witness : outcome.witnesses)
      EXPECT_EQ(witness, PaymentChain({witness[0], witness[0] + 1}));
    EXPECT_GT(outcome.slice_task_count, 4);
    EXPECT_LT(outcome.slice_task_count, 400);
    EXPECT_LT(outcome.round_bytes_max, kMemoryBytes / 16);
  }
}

TEST(TransferSearchTest, AnswersOnlyTheTransfersOfAHubThatCanExtendAChain) {
  std::vector<Payment> payments;
  for (Vertex customer = 2; customer < 50'000; ++customer) payments.push_back({1, customer, customer});
  payments.insert(payments.end(), {{0, 1, 1000}, {1005, 0, 1010}});
  PaymentOptions options{.rule = {.max_gap = 10}};
  PaymentOutcome outcome;
  PaymentPartitions partitions(payments, options, outcome);
  SearchRequest request;
  *request.mutable_layout() = partitions.layout;
  request.set_max_length(options.max_length);
  request.set_quantum_seconds(options.quantum_seconds);
  request.mutable_task()->set_end_start(1);
  MemoryBlobs blobs;
  run_worker_group({}, blobs, [&](WorkerContext& context) {
    EXPECT_EQ(count_all_cycles(run_search(context, partitions, request).totals()), 1);
  });
  EXPECT_LT(outcome.answer_bytes, 1000);
}

// The amounts of the two directions are close, and only one pair of them meets the ratios.
TEST(TransferSearchTest, FindsTheOnlyChainOfABusyPairWithinTheMemory) {
  constexpr size_t kMemoryBytes = 4 << 20;
  constexpr int64_t kTransferCount = 30'000;
  std::vector<Payment> payments;
  for (int64_t index = 0; index < kTransferCount; ++index)
    payments.insert(payments.end(),
                    {{0, 1, 2 * index, 100}, {1, 0, 2 * index + 1, index == 777 ? 100 : 100.5}});
  for (const std::optional<int64_t> max_gap : {std::optional<int64_t>(), {5000}}) {
    const PaymentOutcome outcome = search_payments(
        payments,
        {.rule = {.max_gap = max_gap, .min_ratio = 1, .max_ratio = 1.001}, .memory_bytes = kMemoryBytes});
    const size_t last_index = max_gap ? 2 * 777 + *max_gap : 2 * kTransferCount - 2;
    EXPECT_EQ(outcome.witnesses, std::vector<PaymentChain>({{2 * 777 + 1, last_index}}));
    EXPECT_LT(outcome.round_bytes_max, kMemoryBytes / 16);
  }
}

TEST(TransferSearchTest, DoesNotDivideAFewAccountsWithManyTransfers) {
  for (uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    PaymentOptions options{.rule = {.min_gap = static_cast<int64_t>(seed % 2)}, .memory_bytes = 200'000};
    if (seed % 3 == 0) options.rule.max_span = 100;
    if (seed % 4 >= 2) options.rule.min_ratio = options.rule.max_ratio = 1;
    options.max_length = 2 + random() % 2;
    options.min_length = 1 + random() % options.max_length;
    options.partition_count = 1 + random() % 3;
    // Account 3 pays last and is paid first, so only some rotations of its cycles have a chain.
    std::vector<Payment> payments = draw_payments(random, options.rule, 3, 1000, 1000);
    const double amount = options.rule.min_ratio ? 13 : 0;
    payments.insert(payments.end(),
                    {{1, 3, 0, amount}, {3, 0, 999, amount}, {2, 4, 500, amount}, {4, 0, 400, amount}});
    const PaymentOutcome outcome = check_search(payments, options);
    EXPECT_EQ(outcome.slice_task_count, 0);
  }
}

// 300 cycles pass through the busy pair from 0 to 1. Each third one has a transfer with another amount.
std::vector<Payment> list_fan_payments(uint64_t amount_count) {
  std::mt19937_64 random(1);
  const auto draw_amount = [&] { return 100.0 + static_cast<double>(random() % amount_count); };
  std::vector<Payment> payments;
  for (int64_t index = 0; index < 4000; ++index) payments.push_back({1, 0, 4 * index, draw_amount()});
  for (Vertex vertex = 2; vertex < 302; ++vertex) {
    const double amount = draw_amount();
    payments.insert(payments.end(),
                    {{0, vertex, static_cast<int64_t>(random() % 16'000), amount},
                     {vertex, 1, static_cast<int64_t>(random() % 16'000), vertex % 3 == 0 ? 50 : amount}});
  }
  return payments;
}

TEST(TransferSearchTest, DividesABusyPairByAmountUnderNarrowRatios) {
  const PaymentOutcome outcome =
      check_search(list_fan_payments(5000),
                   {.rule = {.min_ratio = 1, .max_ratio = 1}, .max_length = 3, .memory_bytes = 200'000});
  EXPECT_GT(outcome.witnesses.size(), 20);
  EXPECT_GT(outcome.slice_task_count, 0);
  EXPECT_LT(outcome.slice_task_count, 100);
}

// The memory decides whether a slice lists the cycles of accounts or the layers, and whether it is divided.
TEST(TransferSearchTest, SlicesByHashHaveEachWitnessOnce) {
  const std::vector<Payment> payments = list_fan_payments(2);
  PaymentOptions options{.rule = {.min_ratio = 0.99}, .max_length = 3};
  const PaymentOutcome whole = search_payments(payments, options);
  EXPECT_GT(whole.witnesses.size(), 100);
  options.hash_part_count = 3;
  for (const size_t memory_bytes : {1'000'000, 2'500'000, 16'000'000}) {
    options.memory_bytes = memory_bytes;
    for (const double quantum_seconds : {1e-9, 3600.0}) {
      options.quantum_seconds = quantum_seconds;
      EXPECT_EQ(search_payments(payments, options).witnesses, whole.witnesses);
    }
  }
}

TEST(TransferSearchTest, ReadsOnlyTheSuitableAmountsOfABusyPair) {
  const std::vector<Payment> payments = list_fan_payments(5000);
  for (const double min_ratio : {1.0, 0.999}) {
    const PaymentOutcome outcome = check_search(payments, {.rule = {.min_ratio = min_ratio, .max_ratio = 1},
                                                           .max_length = 3,
                                                           .partition_count = 1,
                                                           .memory_bytes = 500'000});
    EXPECT_GT(outcome.witnesses.size(), 20);
  }
  const PaymentOutcome outcome = search_payments(payments, {.rule = {.min_ratio = 1, .max_ratio = 1},
                                                            .max_length = 3,
                                                            .partition_count = 8,
                                                            .memory_bytes = 1'000'000});
  EXPECT_EQ(outcome.slice_task_count, 0);
  EXPECT_LT(outcome.answer_bytes, 20 * payments.size());
}

TEST(TransferSliceTest, HashPartsCoverTheRestOnceAndSurviveTheirRecords) {
  constexpr uint64_t kEnd = HashInterval().end;
  for (const uint64_t first : {uint64_t{1}, kEnd - 2}) {
    uint64_t next = first;
    for (const TransferSlice& part : TransferSlice().split_hashes(first, 7)) {
      const HashInterval hashes = TransferSlice(part.to_task(0).slice()).get_hashes();
      EXPECT_EQ(hashes.first, std::exchange(next, hashes.end));
      EXPECT_GT(hashes.get_size(), 0);
    }
    EXPECT_EQ(next, kEnd);
  }
}

TEST(TransferSearchTest, ReadsFewTransfersOfABusyPairForEachWitness) {
  constexpr int64_t kTransferCount = 200'000;
  constexpr Vertex kCycleCount = 2000;
  std::vector<Payment> payments;
  for (int64_t index = 0; index < kTransferCount; ++index) payments.push_back({1, 2, 10 * index});
  for (Vertex vertex = 3; vertex < 3 + kCycleCount; ++vertex)
    payments.insert(payments.end(),
                    {{2, vertex, 900 * int64_t{vertex} + 1}, {vertex, 1, 900 * int64_t{vertex} + 2}});
  const PaymentOutcome outcome = search_payments(payments, {.rule = {.max_span = 5}});
  EXPECT_EQ(outcome.witnesses.size(), kCycleCount);
  EXPECT_LT(outcome.answer_bytes, 40 * kTransferCount);
}

// Both halves reach the own customers of bank 1, and their friends, through that bank. No pair of them is a
// cycle.
TEST(TransferSearchTest, DoesNotTraceHalvesThatAllPassOneVertex) {
  constexpr Vertex kSharedCount = 50;
  constexpr Vertex kOwnCount = 1000;
  std::vector<Payment> payments;
  const auto add_both_ways = [&](Vertex first, Vertex second) {
    payments.insert(payments.end(), {{first, second, 0}, {second, first, 0}});
  };
  for (Vertex customer = 2; customer < 2 + kSharedCount; ++customer) {
    add_both_ways(0, customer);
    add_both_ways(1, customer);
  }
  for (Vertex customer = 2 + kSharedCount; customer < 2 + kSharedCount + kOwnCount; ++customer) {
    add_both_ways(1, customer);
    add_both_ways(customer, customer + kOwnCount);
  }
  const PaymentOutcome outcome = search_payments(payments, {.rule = {.min_gap = 0}, .max_length = 8});
  EXPECT_EQ(outcome.witnesses.size(), 2 * kSharedCount + 2 * kOwnCount + kSharedCount * (kSharedCount - 1));
  EXPECT_EQ(outcome.slice_task_count, 0);
}

TEST(TransferSearchTest, LongIdsMakeSmallerBlocks) {
  constexpr size_t kMemoryBytes = 16 << 20;
  std::vector<Payment> payments;
  for (Vertex customer = 1; customer <= 500; ++customer)
    payments.insert(payments.end(), {{customer, 0, 0}, {0, customer, 1}});
  const PaymentOutcome outcome =
      check_search(payments, {.memory_bytes = kMemoryBytes, .id_padding_bytes = 500});
  EXPECT_EQ(outcome.witnesses.size(), 500);
  EXPECT_LT(outcome.block_bytes_max, kMemoryBytes / 64);
}

TEST(TransferSearchTest, RejectsQueriesForAbsentRowsAndTransfers) {
  PaymentOutcome outcome;
  PaymentPartitions partitions({{0, 1, 0}, {1, 0, 1}}, {.partition_count = 1}, outcome);
  const auto answer_query = [&](QueryKind kind, std::initializer_list<uint64_t> fields) {
    Buffer query;
    append_value(query, kind);
    if (kind == QueryKind::kExtensions) append_value(query, ExtensionOptions());
    for (const uint64_t field : fields) append_varint(query, field);
    return answer_partition_query(*partitions.find_local_partition(0), query);
  };
  EXPECT_FALSE(answer_query(QueryKind::kExtensions, {0, 9, /*key=*/1, 0, 0, 0}).empty());
  EXPECT_THROW(answer_query(QueryKind::kExtensions, {0, 9, /*key=*/2, 0, 0, 0}), Error);
  EXPECT_THROW(answer_query(QueryKind::kExtensions, {0, 9, 1, 0, 0, 1, /*time=*/UINT64_MAX, 0}), Error);
  EXPECT_THROW(answer_query(QueryKind::kPairs, {9, /*directed_key=*/4, 0, 0}), Error);
  EXPECT_FALSE(answer_query(QueryKind::kDetails, {9, 1, 0, /*time=*/0}).empty());
  EXPECT_THROW(answer_query(QueryKind::kDetails, {9, 1, 0, /*time=*/1}), Error);
  EXPECT_THROW(answer_query(QueryKind::kRows, {}), Error);
}

std::vector<ChainState> draw_states(std::mt19937_64& random, size_t state_count, uint64_t amount_count) {
  std::vector<ChainState> states(state_count);
  for (ChainState& state : states) {
    state = {static_cast<int64_t>(random() % 1000), static_cast<double>(1 + random() % amount_count), 0};
    state.origin = state.time - static_cast<int64_t>(random() % 500);
  }
  std::ranges::sort(states, {}, &ChainState::time);
  return states;
}

int64_t find_expected_origin(const TransferRule& rule, Direction direction,
                             std::span<const ChainState> states, Transfer transfer) {
  const auto [time, amount] = transfer;
  int64_t expected = StateSet::kInfeasible;
  for (const ChainState& state : states) {
    const bool is_adjacent = direction == kForward
                                 ? rule.can_follow({state.time, state.amount}, {time, amount})
                                 : rule.can_follow({-time, amount}, {-state.time, state.amount});
    if (is_adjacent && time - state.origin <= rule.get_max_span())
      expected = std::max(expected, state.origin);
  }
  return expected;
}

TEST(StateSetTest, FindsTheLatestOriginInLargeSets) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    TransferRuleRecord record;
    record.set_min_gap(trial % 2);
    record.set_max_gap(random() % 300);
    record.set_max_span(300 + random() % 300);
    if (trial % 3 > 0) record.set_min_ratio(0.99);
    if (trial % 3 > 1) record.set_max_ratio(1);
    const TransferRule rule(record);
    const Direction direction = trial % 5 < 2 ? kForward : kBackward;
    const std::vector<ChainState> states = draw_states(random, 1 + random() % 1500, 200);
    StateSet set(rule);
    set.assign_states(direction, states);
    for (int query = 0; query < 50; ++query) {
      const auto time = static_cast<int64_t>(random() % 1200);
      const auto amount = static_cast<double>(1 + random() % 200);
      ASSERT_EQ(set.find_origin(time, amount), find_expected_origin(rule, direction, states, {time, amount}))
          << trial;
    }
  }
}

// Few amounts meet the ratios, so the set is soon searched by amount.
TEST(StateSetTest, FindsRareAmountsAmongScatteredOnes) {
  std::mt19937_64 random(1);
  TransferRuleRecord record;
  record.set_min_gap(1);
  record.set_max_gap(600);
  record.set_max_span(800);
  record.set_min_ratio(0.999);
  record.set_max_ratio(1);
  const TransferRule rule(record);
  StateSet set(rule);
  for (const Direction direction : kDirections) {
    const std::vector<ChainState> states = draw_states(random, 2000, 5000);
    set.assign_states(direction, states);
    for (int query = 0; query < 2000; ++query) {
      const auto time = static_cast<int64_t>(random() % 1200);
      const auto amount = static_cast<double>(1 + random() % 5000);
      ASSERT_EQ(set.find_origin(time, amount), find_expected_origin(rule, direction, states, {time, amount}));
    }
  }
}

}  // namespace
}  // namespace roundtrip
