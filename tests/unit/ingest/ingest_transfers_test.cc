// The transfers that ingest stores in the shards of a time-ordered job.
#include <fmt/ranges.h>

#include <random>

#include "unit/ingest/transfer_fixture.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;

class IngestTransfersTest : public TransferFixture {
 protected:
  IngestTransfersTest() { spec.mutable_time_order()->set_min_hop_ratio("0.9"); }

  // Returns the stored rows, with the converted amount in a last column.
  std::vector<std::string> ingest_rows(const std::string& rows, uint64_t split_count = 1) {
    std::vector<std::string> stored;
    for (const StoredTransfer& transfer : ingest_transfers(rows, split_count))
      stored.push_back(fmt::format("{},{}", transfer.row, transfer.amount));
    return stored;
  }
};

TEST_F(IngestTransfersTest, KeepsExactTimesAndAmounts) {
  EXPECT_THAT(
      ingest_rows("a,1,x,-2.5,0.001\nb,x,1,0.000000000001,1e20\nc,1,1,1000000,13.00\n", 3),
      ElementsAre("a,1,x,-2.5,0.001,0.001", "b,x,1,0.000000000001,1e20,1e+20", "c,1,1,1000000,13.00,13"));
  EXPECT_EQ(get_time_scale().origin(), -3);
  EXPECT_EQ(get_time_scale().fraction_digits(), 12);
  EXPECT_FALSE(get_time_scale().has_calendar_times());
}

TEST_F(IngestTransfersTest, KeepsNanosecondsOfCalendarTimes) {
  EXPECT_THAT(ingest_rows("1,7,8,2026-01-01T00:00:00.000000001Z,5\n2,8,7,2026-01-01T00:00:01Z,5\n"),
              ElementsAre("1,7,8,2026-01-01T00:00:00.000000001Z,5,5", "2,8,7,2026-01-01T00:00:01Z,5,5"));
  EXPECT_EQ(get_time_scale().tick_max(), 1'000'000'000);
  EXPECT_TRUE(get_time_scale().has_calendar_times());
}

TEST_F(IngestTransfersTest, RefusesTimesThatNoTickCanCount) {
  EXPECT_THAT([&] { ingest_rows("1,7,8,0.000000000001,5\n2,8,7,10000000,5\n"); },
              throws_bad_input("12 digits after the decimal point"));
}

TEST_F(IngestTransfersTest, KeepsTheLeastDetailsOfEqualTransfers) {
  EXPECT_THAT(ingest_rows("4,1,2,5,10\n3,1,2,5,10\n5,1,2,5,10\n6,1,2,5,11\n7,2,1,6,10\n", 3),
              ElementsAre("3,1,2,5,10,10", "6,1,2,5,11,11", "7,2,1,6,10,10"));
  EXPECT_EQ(summary.edge_count(), 2);
}

TEST_F(IngestTransfersTest, BlobsDependNeitherOnRowOrderNorOnSplitsNorOnMemory) {
  std::mt19937_64 random(1);
  std::vector<std::string> rows;
  for (int id = 0; id < 60'000; ++id) {
    // Account 0 is a hub, and a few transfers differ only in their IDs.
    rows.push_back(fmt::format("t{},{},{},{},{}.50\n", id, random() % 50, id % 2 == 0 ? 0 : random() % 50,
                               random() % 1000, 1 + random() % 3));
  }
  const std::vector<std::string> expected = ingest_rows(fmt::to_string(fmt::join(rows, "")));
  EXPECT_THAT(expected.size(), testing::AllOf(testing::Gt(50'000), testing::Lt(60'000)));
  EXPECT_EQ(spilled_bytes, 0);
  const std::vector<uint64_t> checksums = list_checksums();
  std::ranges::shuffle(rows, random);
  memory_bytes = 1 << 20;
  EXPECT_TRUE(ingest_rows(fmt::to_string(fmt::join(rows, "")), 7) == expected);
  EXPECT_GT(spilled_bytes, 0);
  EXPECT_EQ(list_checksums(), checksums);
}

}  // namespace
}  // namespace roundtrip
