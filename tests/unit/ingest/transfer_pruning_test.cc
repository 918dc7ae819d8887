// The pruning of a time-ordered job, against an enumeration of all qualifying choices of transfers.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "ingest/transfers/transfer_pruner.h"
#include "unit/ingest/transfer_fixture.h"

namespace roundtrip {
namespace {

struct Payment {
  auto operator<=>(const Payment&) const = default;
  // The ID, which is the same in every run, is the rest of the row.
  std::string format_row() const {
    return fmt::format("{0}>{1}@{2}${3},{0},{1},{2},{3}", source, target, transfer.time, transfer.amount);
  }

  uint32_t source;
  uint32_t target;
  Transfer transfer;
};

// The get_chained_flag of each direction.
using FlagsByPayment = std::map<Payment, uint8_t>;

class TransferPruningTest : public TransferFixture {
 protected:
  TimeOrderOptions& get_options() { return *spec.mutable_time_order(); }
  const TransferRuleRecord& get_stored_rule() const { return summary.shards(0).transfers().rule(); }

  FlagsByPayment prune_payments(const std::set<Payment>& payments) {
    std::string rows;
    std::map<std::string, Payment> payments_by_row;
    for (const Payment& payment : payments) {
      rows += payment.format_row() + "\n";
      payments_by_row[payment.format_row()] = payment;
    }
    FlagsByPayment stored;
    for (const StoredTransfer& transfer : ingest_transfers(rows))
      stored[payments_by_row.at(transfer.row)] = transfer.flags;
    return stored;
  }

  // The transfers of all qualifying choices.
  FlagsByPayment list_required_payments(const std::set<Payment>& payments) {
    const TransferRule rule(get_stored_rule());
    FlagsByPayment required;
    std::vector<Payment> path;
    const std::function<void(const Payment&)> extend_path = [&](const Payment& last) {
      path.push_back(last);
      if (last.target == path[0].source) {
        for (size_t hop = 0; hop < path.size() && path.size() >= min_length; ++hop) {
          required[path[hop]] |= (hop > 0 ? get_chained_flag(kBackward) : 0) |
                                 (hop + 1 < path.size() ? get_chained_flag(kForward) : 0);
        }
      } else if (path.size() < max_length && std::ranges::count(path, last.target, &Payment::source) == 0) {
        for (auto next = payments.lower_bound({last.target});
             next != payments.end() && next->source == last.target; ++next) {
          if (rule.can_follow(last.transfer, next->transfer) &&
              next->transfer.time - path[0].transfer.time <= rule.get_max_span())
            extend_path(*next);
        }
      }
      path.pop_back();
    };
    for (const Payment& payment : payments) extend_path(payment);
    return required;
  }
};

// Every third graph has so few accounts that their windows are too long to scan. Without a ratio all amounts
// are equal, because ingest keeps only one of the transfers that the rule cannot tell apart.
TEST_F(TransferPruningTest, KeepsEveryTransferOfAQualifyingCycleWithItsFlags) {
  size_t required_count = 0;
  for (uint64_t seed = 0; seed < 240; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_dense = seed % 3 == 0;
    const uint64_t time_count = random() % 2 == 0 ? 12 : 200;
    get_options().Clear();
    get_options().set_allow_equal_times(random() % 2 == 0);
    if (random() % 2 == 0) get_options().set_max_hop_gap(std::to_string(random() % time_count));
    if (random() % 2 == 0) get_options().set_max_span(std::to_string(random() % time_count));
    constexpr const char* kRatios[] = {"0", "0.5", "0.9", "1", "1.1", "2", "1e9"};
    const size_t min_ratio_index = random() % 5;
    const uint64_t ratio_bits = random() % 4;
    if (ratio_bits % 2 != 0) get_options().set_min_hop_ratio(kRatios[min_ratio_index]);
    if (ratio_bits / 2 != 0)
      get_options().set_max_hop_ratio(kRatios[std::max(2 + random() % 5, min_ratio_index)]);
    max_length = 1 + random() % (is_dense ? 3 : 6);
    min_length = 1 + random() % std::min(max_length, 4U);
    shard_count = 1 + random() % 4;
    const uint32_t account_count = is_dense ? 4 : 5 + random() % 25;
    std::set<Payment> payments;
    for (uint32_t count = is_dense ? 160 : 3 * account_count; count > 0; --count) {
      constexpr double kAmounts[] = {13, 11.7, 10.53, 26, 14.3, 1e-200, 1e200};
      const double amount =
          is_dense && count % 4 != 0 ? std::round(std::exp2(random() % 400 / 10.0)) : kAmounts[random() % 7];
      payments.insert({static_cast<uint32_t>(random() % account_count),
                       static_cast<uint32_t>(random() % account_count),
                       {static_cast<int64_t>(random() % time_count), ratio_bits != 0 ? amount : 1}});
    }
    const FlagsByPayment stored = prune_payments(payments);
    for (const auto& [payment, flags] : list_required_payments(payments)) {
      ASSERT_TRUE(stored.contains(payment)) << payment.format_row();
      ASSERT_EQ(stored.at(payment) & flags, flags) << payment.format_row();
      ++required_count;
    }
  }
  EXPECT_GT(required_count, 3000);
}

TEST_F(TransferPruningTest, PrunesAllButTheRing) {
  get_options().set_max_hop_gap("10");
  get_options().set_min_hop_ratio("0.9");
  get_options().set_max_hop_ratio("1");
  min_length = 3;
  const std::set<Payment> ring = {{0, 1, {500, 100}}, {1, 2, {505, 95}}, {2, 0, {510, 90}}};
  std::set<Payment> payments = {{0, 1, {100, 100}}, {1, 2, {505, 50}},  // too early, and too small
                                {3, 4, {490, 100}}, {4, 3, {495, 100}}, {0, 0, {505, 95}},    // too short
                                {5, 6, {1, 100}},   {6, 7, {2, 100}},   {7, 5, {300, 100}}};  // never closed
  payments.insert(ring.begin(), ring.end());
  const FlagsByPayment stored = prune_payments(payments);
  EXPECT_EQ(stored.size(), 3);
  EXPECT_TRUE(stored == list_required_payments(ring));
}

TEST_F(TransferPruningTest, PrunesByAmountAtAnAccountWithLongWindows) {
  get_options().set_min_hop_ratio("0.9");
  get_options().set_max_hop_ratio("1");
  std::set<Payment> payments;
  for (int64_t time = 0; time < 100; ++time) payments.insert({{0, 1, {time, 30}}, {1, 0, {time, 3000}}});
  EXPECT_TRUE(prune_payments(payments).empty());
}

TEST_F(TransferPruningTest, KeepsTheTransfersOfAnAccountWithTooManyPartners) {
  get_options().set_max_span("5");
  const int64_t last_time = TransferPruner::kPartnerCountMax + 100;
  std::set<Payment> payments = {{1, 0, {last_time + 1, 1}}};
  for (int64_t time = 0; time <= last_time; ++time) payments.insert({0, 1, {time, 1}});
  const FlagsByPayment stored = prune_payments(payments);
  EXPECT_EQ(stored.size(), 6);
  EXPECT_TRUE(stored == list_required_payments(payments));
}

// Account 9 is a hub, whose duplicates are removed at their sources, and whose details travel.
TEST_F(TransferPruningTest, KeepsTheLeastDetailsOfTheTransfersIntoAHub) {
  get_options().set_max_span("1");
  std::vector<std::string> rows = {"4,9,9,7,1", "3,9,9,7,1", "5,9,1,1001,1", "8,1,9,1000,1", "7,1,9,1000,1"};
  for (size_t index = 0; index <= TransferPruner::kPartnerCountMax; ++index)
    rows.push_back(fmt::format("9,{},9,{},1", index % 5, 2000 + index % 1000));
  rows.insert(rows.end(), {"6,1,9,1000,1", "2,1,9,1002,1", "1,1,9,1002,1"});
  std::vector<uint64_t> first_checksums;
  shard_count = 3;
  for (const bool is_reversed : {false, true}) {
    if (is_reversed) std::ranges::reverse(rows);
    std::vector<std::string> stored_rows;
    for (const StoredTransfer& transfer : ingest_transfers(fmt::format("{}\n", fmt::join(rows, "\n"))))
      stored_rows.push_back(transfer.row);
    EXPECT_THAT(stored_rows,
                testing::ElementsAre("1,1,9,1002,1", "3,9,9,7,1", "5,9,1,1001,1", "6,1,9,1000,1"));
    if (!is_reversed) first_checksums = list_checksums();
    EXPECT_EQ(list_checksums(), first_checksums);
  }
}

}  // namespace
}  // namespace roundtrip
