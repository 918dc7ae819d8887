#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "unit/support/graph_pieces.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/transfer_pieces.h"

namespace roundtrip {
namespace {

TransferRuleRecord make_ratio_rule(double min_ratio, double max_ratio) {
  TransferRuleRecord record;
  record.set_min_gap(1);
  record.set_max_gap(10);
  record.set_max_span(30);
  record.set_min_ratio(min_ratio);
  record.set_max_ratio(max_ratio);
  return record;
}

TEST(TransferRuleTest, IncludesTheBoundsOfGapsAndRatios) {
  const TransferRule rule(make_ratio_rule(0.9, 1));
  EXPECT_TRUE(rule.can_follow({5, 13.00}, {6, 11.70}));
  EXPECT_TRUE(rule.can_follow({5, 13.00}, {15, 13.00}));
  EXPECT_FALSE(rule.can_follow({5, 13.00}, {5, 13.00}));
  EXPECT_FALSE(rule.can_follow({5, 13.00}, {16, 13.00}));
  EXPECT_FALSE(rule.can_follow({5, 13.00}, {6, 11.69}));
  EXPECT_FALSE(rule.can_follow({5, 13.00}, {6, 13.01}));
}

TEST(TransferRuleTest, AdjacentBucketsContainEveryAmountThatMeetsTheRatios) {
  for (const auto& [min_ratio, max_ratio] : {std::pair(0.9, 1.0), {1.0, 1.0}, {0.001, 1000.0}, {0.0, 2.0}}) {
    const TransferRule rule(make_ratio_rule(min_ratio, max_ratio));
    for (const double earlier : {5e-324, 1e-320, 1e-290, 0.01, 1.0, 13.0, 1024.0, 1e290, 1e305}) {
      for (const double ratio : {min_ratio * (1 - 9e-15), min_ratio, max_ratio, max_ratio * (1 + 9e-15)}) {
        const double later = earlier * ratio;
        ASSERT_TRUE(rule.meets_ratios(earlier, later)) << earlier << " " << ratio;
        const auto [first_later, last_later] = rule.get_adjacent_buckets(kForward, earlier);
        EXPECT_LE(first_later, rule.get_amount_bucket(later));
        EXPECT_GE(last_later, rule.get_amount_bucket(later));
        const auto [first_earlier, last_earlier] = rule.get_adjacent_buckets(kBackward, later);
        EXPECT_LE(first_earlier, rule.get_amount_bucket(earlier));
        EXPECT_GE(last_earlier, rule.get_amount_bucket(earlier));
      }
    }
  }
}

// The parameters are the latest tick and whether the rule has ratios.
class TransferPieceTest : public testing::TestWithParam<std::tuple<int64_t, bool>> {
 protected:
  static constexpr Vertex kVertexCount = 300;
  static constexpr uint32_t kPieceCount = 2;

  TransferPieceTest() {
    const auto [tick_max, has_ratios] = GetParam();
    layout_.set_vertex_count(kVertexCount);
    layout_.set_partition_count(1);
    layout_.set_piece_count(kPieceCount);
    layout_.mutable_transfers()->mutable_time_scale()->set_tick_max(tick_max);
    if (has_ratios) *layout_.mutable_transfers()->mutable_rule() = make_ratio_rule(0.9, 1);
    std::mt19937_64 random(1);
    // The low ranks get long rows, and the high ranks short ones.
    const auto draw_vertex = [&] {
      return static_cast<Vertex>(random() % (1 + random() % (1 + random() % kVertexCount)));
    };
    std::set<std::tuple<Vertex, Vertex, Transfer>> keys;
    while (transfers_.size() < 30'000) {
      const TestTransfer transfer{draw_vertex(),
                                  draw_vertex(),
                                  {static_cast<int64_t>(random() % (tick_max + 1)),
                                   has_ratios ? static_cast<double>(1 + random() % 50) : 0},
                                  std::string(random() % 4 * 50, 'x') + std::to_string(transfers_.size()),
                                  random() % 2 == 0,
                                  random() % 2 == 0};
      if (keys.emplace(transfer.source, transfer.target, transfer.transfer).second)
        transfers_.push_back(transfer);
    }
    for (uint32_t index = 0; index < kPieceCount; ++index) {
      const auto blob = blobs_.create_blob(std::to_string(index));
      memory_bytes_ += write_transfer_piece(
          layout_, index, transfers_, [](Vertex vertex) { return std::to_string(vertex); }, *blob);
      pieces_.push_back(blob->finish());
    }
    partition_ = load_graph_partition(layout_, 0, blobs_, pieces_, make_serial_loop(kPieceCount));
  }

  GraphLayout layout_;
  std::vector<TestTransfer> transfers_;
  MemoryBlobs blobs_;
  std::vector<BlobRef> pieces_;
  uint64_t memory_bytes_ = 0;
  GraphPartition partition_;
};

TEST_P(TransferPieceTest, WriterPredictsTheLoadedSize) {
  EXPECT_EQ(memory_bytes_, partition_.accounts.get_memory_bytes() +
                               partition_.transfers[0].get_memory_bytes() +
                               partition_.transfers[1].get_memory_bytes());
}

TEST_P(TransferPieceTest, LoadedPieceIsWrittenWithTheSameBytes) {
  for (uint32_t index = 0; index < kPieceCount; ++index) {
    const auto blob = blobs_.create_blob(fmt::format("copy-{}", index));
    write_loaded_piece(partition_, index, *blob);
    EXPECT_TRUE(std::ranges::equal(blobs_.read_blob(blob->finish()), blobs_.read_blob(pieces_[index])));
  }
}

TEST_P(TransferPieceTest, FindsTheDetailsOfEveryTransfer) {
  const TransferRule rule(layout_.transfers().rule());
  const EntryCodec codec(layout_);
  for (const TestTransfer& expected : transfers_) {
    const TransferTable& table = partition_.transfers[expected.target % kPieceCount];
    const uint32_t row = expected.target / kPieceCount;
    const auto details = table.find_details(rule, codec, row, expected.source, expected.transfer);
    ASSERT_EQ(as_text(details.value_or(ByteSpan())), expected.details);
    ASSERT_FALSE(table.find_details(rule, codec, row, kVertexCount, expected.transfer));
  }
}

TEST_P(TransferPieceTest, ListsTheTransfersOfEveryPairInPages) {
  constexpr uint32_t kPageSize = 3;
  std::map<std::pair<Vertex, Vertex>, std::set<Transfer>> transfers_by_pair;
  for (const TestTransfer& transfer : transfers_)
    transfers_by_pair[{transfer.source, transfer.target}].insert(transfer.transfer);
  for (const auto& [pair, expected] : transfers_by_pair) {
    const auto [neighbor, vertex] = std::minmax(pair.first, pair.second);
    Array<Transfer> listed;
    for (uint32_t first_index = 0; first_index <= expected.size(); first_index += kPageSize) {
      ASSERT_EQ(partition_.transfers[vertex % kPieceCount].list_pair_transfers(
                    EntryCodec(layout_), vertex == pair.first ? kForward : kBackward, vertex / kPieceCount,
                    neighbor, first_index, kPageSize, listed),
                expected.size());
    }
    ASSERT_TRUE(std::ranges::equal(listed, expected));
  }
}

TEST_P(TransferPieceTest, TruncatedPieceIsCorrupt) {
  const Buffer bytes = blobs_.read_blob(pieces_[0]);
  pieces_[0] = blobs_.write_blob("truncated", ByteSpan(bytes).first(bytes.size() - 1));
  EXPECT_THROW(load_graph_partition(layout_, 0, blobs_, pieces_, make_serial_loop(kPieceCount)), Error);
}

INSTANTIATE_TEST_SUITE_P(Widths, TransferPieceTest,
                         testing::Combine(testing::Values(255, int64_t{1} << 61), testing::Bool()));

}  // namespace
}  // namespace roundtrip
