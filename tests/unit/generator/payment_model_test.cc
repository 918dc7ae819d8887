#include "generator/payment_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <span>

namespace roundtrip {
namespace {

constexpr int64_t kHour = 3600;

TEST(PaymentModelTest, PartsHaveTheStatedSizeAndDistinctIds) {
  const PaymentModelOptions options{.part_count = 4};
  std::vector<uint64_t> ids;
  for (uint32_t part = 0; part < options.part_count; ++part) {
    for (const Payment& payment : draw_payment_part(options, part).payments) {
      ids.push_back(payment.id);
      ASSERT_LT(std::max(payment.source, payment.target), 50'000 * options.part_count);
    }
  }
  EXPECT_NEAR(static_cast<double>(ids.size()) / options.part_count / kPaymentsPerPart, 0.98, 0.01);
  EXPECT_EQ(std::ranges::adjacent_find(ids, std::greater_equal()), ids.end());
}

TEST(PaymentModelTest, EachPartEndsWithItsRing) {
  const PaymentModelOptions options{.seed = 5, .part_count = 8};
  std::set<size_t> lengths;
  for (uint32_t part = 0; part < options.part_count; ++part) {
    const auto [payments, accounts] = draw_payment_part(options, part);
    lengths.insert(accounts.size());
    const auto hops = std::span(payments).last(accounts.size());
    for (size_t index = 0; index < hops.size(); ++index) {
      EXPECT_EQ(hops[index].source, accounts[index]);
      EXPECT_EQ(hops[index].target, accounts[(index + 1) % accounts.size()]);
      if (index == 0) continue;
      EXPECT_NEAR(hops[index].unix_seconds - hops[index - 1].unix_seconds, 11 * kHour, 9 * kHour);
      EXPECT_NEAR(static_cast<double>(hops[index].cents) / hops[index - 1].cents, 0.975, 0.016);
    }
  }
  EXPECT_EQ(lengths, (std::set<size_t>{3, 4, 5, 6, 7, 8, 9, 10}));
}

TEST(PaymentModelTest, SeedSelectsThePayments) {
  const auto draw_ring = [](uint64_t seed) { return draw_payment_part({.seed = seed}, 1).ring_accounts; };
  EXPECT_EQ(draw_ring(2), draw_ring(2));
  EXPECT_NE(draw_ring(2), draw_ring(3));
}

}  // namespace
}  // namespace roundtrip
