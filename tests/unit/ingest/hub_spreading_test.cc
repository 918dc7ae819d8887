// The stages that spread a hub must not change the shards.
#include "ingest/transfers/hub_spreading.h"

#include <gmock/gmock.h>

#include <random>

#include "ingest/transfers/transfer_pruner.h"
#include "unit/ingest/transfer_fixture.h"

namespace roundtrip {
namespace {

constexpr size_t kHubRowCount = TransferPruner::kPartnerCountMax + 1000;

class HubSpreadingTest : public TransferFixture {
 protected:
  HubSpreadingTest() {
    spec.mutable_time_order()->set_max_span("40");
    shard_count = 3;
  }

  // Draws the accounts that are empty from 300. Some rows differ only in their IDs.
  void append_rows(size_t count, std::string_view source, std::string_view target) {
    const auto format_account = [this](std::string_view account) {
      return account.empty() ? fmt::format("{}{}", prefix, 100 + random() % 300)
                             : fmt::format("{}{}", prefix, account);
    };
    for (size_t index = 0; index < count; ++index) {
      std::string row = format_account(source);
      row += "," + format_account(target);
      row += fmt::format(",{},1", random() % 2000);
      rows += fmt::format("{},{}\n", random() % 1000, row);
    }
  }

  // With one compute slot, a shard is examined only if it has a quarter of all rows more than the mean.
  void check_same_shards() {
    append_rows(20'000, "", "");
    for (size_t index = 0; index < filler_row_count; ++index)
      rows += fmt::format("1,{0}1,{0}{1},1000,1\n", prefix, 1000 + index % 4096);
    const std::multiset<StoredTransfer> expected = ingest_transfers(rows, 5);
    ASSERT_THAT(programs, testing::Not(testing::Contains(kSpreadHubsProgramName)));
    const IngestSummary expected_summary = summary;
    const size_t stage_count = programs.size();
    EXPECT_GT(expected.size(), 100);

    slot_count = 64;
    EXPECT_TRUE(ingest_transfers(rows, 5) == expected);
    EXPECT_THAT(programs, testing::Contains(kSpreadHubsProgramName));
    EXPECT_EQ(programs.size(), stage_count + 4);
    EXPECT_EQ(summary.edge_count(), expected_summary.edge_count());
    for (int shard = 0; shard < summary.shards_size(); ++shard) {
      EXPECT_EQ(summary.shards(shard).edge_count(), expected_summary.shards(shard).edge_count());
      EXPECT_EQ(summary.shards(shard).transfers().content_checksum(),
                expected_summary.shards(shard).transfers().content_checksum());
    }
  }

  std::mt19937_64 random{1};
  std::string prefix;
  std::string rows;
  size_t filler_row_count = 2 * kHubRowCount;  // into accounts without an out-edge
};

TEST_F(HubSpreadingTest, SpreadsAMerchantAndAnAccountWithoutOutEdges) {
  append_rows(kHubRowCount, "", "7");
  append_rows(2000, "7", "");
  append_rows(10, "7", "7");
  append_rows(kHubRowCount, "", "8");
  filler_row_count = 4 * kHubRowCount;
  check_same_shards();
}

TEST_F(HubSpreadingTest, SpreadsAHubWithATextId) {
  prefix = "DE-";
  append_rows(kHubRowCount, "", "7");
  append_rows(2000, "7", "");
  check_same_shards();
}

// The self-transfers are dropped, but they make the account a hub, which then prunes nothing.
TEST_F(HubSpreadingTest, SpreadsAHubWhoseRowsAreMostlySelfTransfers) {
  min_length = 2;
  append_rows(500, "", "7");
  append_rows(kHubRowCount, "7", "7");
  append_rows(500, "7", "");
  check_same_shards();
}

}  // namespace
}  // namespace roundtrip
