// The shuffles, the dictionary and the memory budget.
#include <random>
#include <ranges>

#include "unit/ingest/ingest_fixture.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::Pair;

class IngestTest : public IngestFixture {
 protected:
  // Many small numbers of make_account also occur with a leading zero.
  IngestTest() { spec.add_skip_check("zero-padding"); }

  // Integers of every width, and text that is short, long or almost an integer.
  static std::string make_account(uint64_t number) {
    const std::string digits = std::to_string(mix_bits(number) >> number % 64);
    switch (number % 7) {
      case 0:
        return "0" + digits;
      case 1:
        return "DE89" + digits;
      case 2:
        return std::string(number % 101 == 0 ? kAccountIdBytesMax - digits.size() : 1, 'x') + digits;
      default:
        return digits;
    }
  }

  // Writes rows with a hub among the sources and another among the targets, and returns the distinct edges.
  EdgeSet write_random_rows(size_t row_count, uint64_t account_count, uint64_t seed = 1) {
    std::mt19937_64 random(seed);
    EdgeSet edges;
    std::string text = "source,target\n";
    for (size_t row = 0; row < row_count; ++row) {
      const std::string source = make_account(random() % 4 == 0 ? 3 : random() % account_count);
      const std::string target = make_account(random() % 4 == 0 ? 4 : random() % account_count);
      text += fmt::format("{},{}\n", source, target);
      edges.emplace(source, target);
    }
    write_file("input.csv", text);
    return edges;
  }
};

TEST_F(IngestTest, BuildsTheDistinctEdgesOnAnyShardCount) {
  const EdgeSet expected = write_random_rows(20'000, 3000);
  for (const uint32_t count : {1, 2, 7, 40}) {
    shard_count = count;
    const IngestOutcome outcome = ingest_path("input.csv");
    EXPECT_EQ(outcome.edges, expected);
    EXPECT_EQ(outcome.summary.rows().read(), 20'000);
    EXPECT_EQ(outcome.summary.rows().kept(), 20'000);
    EXPECT_EQ(outcome.spilled_bytes, 0);
  }
}

TEST_F(IngestTest, WritesTheSameShardsWithOtherSplitsAndMemory) {
  // Some accounts have no out-edge. With little memory, the bucket of the hub has several segments.
  const EdgeSet expected = write_random_rows(150'000, 20'000);
  const IngestOutcome first = ingest_path("input.csv");
  EXPECT_EQ(first.edges, expected);
  memory_bytes = 2 << 20;
  const IngestOutcome second = ingest_splits(split_evenly(directory.get_path() / "input.csv", 7));
  EXPECT_EQ(second.accounts, first.accounts);
  for (int shard = 0; shard < first.summary.shards_size(); ++shard) {
    EXPECT_EQ(second.summary.shards(shard).in_edges().checksum(),
              first.summary.shards(shard).in_edges().checksum());
  }
}

// The ranks of a stored job depend on this order, and are computed again if its pieces are destroyed.
TEST_F(IngestTest, KeepsTheVerticesAndFramesOfStoredJobs) {
  write_random_rows(150'000, 40'000);
  EXPECT_EQ(ingest_path("input.csv").vertex_digest, 8067447967204234963);
}

// Each wider ID starts a span. The first task has no span, and text begins in the middle of one.
TEST_F(IngestTest, MatchesSourcesAndTargetsOverSeveralSpans) {
  EdgeSet expected;
  write_file("parts/0.csv", "src,dst\n");
  for (const uint64_t part : {1, 2}) {
    std::string text = "src,dst\n";
    for (uint64_t row = 0; row < 120'000; ++row) {
      const auto make_id = [row](uint64_t seed) {
        return fmt::format("{}{}", row > 115'000 ? "x" : "", mix_bits(seed % 5000) >> (60 - row / 2100));
      };
      const auto& [source, target] = *expected.emplace(make_id(row), make_id(mix_bits(row * part))).first;
      text += fmt::format("{},{}\n", source, target);
    }
    write_file(fmt::format("parts/{}.csv", part), text);
  }
  EXPECT_TRUE(ingest_path("parts").edges == expected);
}

TEST_F(IngestTest, GivesMoreMemoryToTheShardOfAHub) {
  shard_count = 8;
  write_random_rows(20'000, 3000);
  const std::vector<TaskPlan> tasks = ingest_path("input.csv").stages.at(4).tasks;
  EXPECT_EQ(std::ranges::max_element(tasks, {}, &TaskPlan::memory_bytes) - tasks.begin(),
            select_bucket(AccountView::parse_text(make_account(4)).compute_hash(), shard_count));
  EXPECT_GT(std::ranges::max(tasks, {}, &TaskPlan::memory_bytes).memory_bytes,
            std::ranges::min(tasks, {}, &TaskPlan::memory_bytes).memory_bytes);
}

TEST_F(IngestTest, ShufflesIbansAtHalfTheirSizeAndRepeatedSourcesRarely) {
  constexpr uint64_t kRowCount = 10'000;
  std::string text = "src,dst\n";
  for (uint64_t row = 0; row < kRowCount; ++row)
    text += fmt::format("DE{:020},DE{:020}\n", mix_bits(row % 999), mix_bits(row));
  const IngestOutcome outcome = ingest_text(text);
  EXPECT_EQ(outcome.stages.back().program, "ingest.build");
  EXPECT_LT(outcome.shuffled_bytes, 18 * kRowCount);
}

TEST_F(IngestTest, IngestsMoreCopiesOfOneRowThanFitTheMemory) {
  std::string text = "src,dst\n";
  for (int row = 0; row < 300'000; ++row) text += "100000,200000\n";
  memory_bytes = 256 << 10;
  EXPECT_EQ(ingest_text(text).edges, (EdgeSet{{"100000", "200000"}}));
}

TEST_F(IngestTest, KeepsIdsExactlyApartFromSurroundingSpaces) {
  spec.set_ids("exact");
  const IngestOutcome outcome = ingest_text(
      "src,dst\n007, 7 \n7,7\n0,00\nNA,-1\n\"a,\"\"b\"\"\",=1+1\n#1,a b\n1234567:,123456789/\n"
      "9223372036854775807,9223372036854775808\n");
  EXPECT_EQ(outcome.edges, (EdgeSet{{"007", "7"},
                                    {"7", "7"},
                                    {"0", "00"},
                                    {"NA", "-1"},
                                    {"a,\"b\"", "=1+1"},
                                    {"#1", "a b"},
                                    {"1234567:", "123456789/"},
                                    {"9223372036854775807", "9223372036854775808"}}));
}

TEST_F(IngestTest, AcceptsEmptyGraphs) {
  for (const char* text : {"", "src,dst", "src,dst\n\n", "# comment\n"}) {
    EXPECT_EQ(ingest_text(text).summary.account_count(), 0) << text;
  }
}

TEST_F(IngestTest, NumbersAccountsIndependentlyOfRowOrder) {
  std::string forward = "src,dst\n";
  std::string backward = forward;
  // Enough accounts for some to share the 32 hash bits by which they are sorted first.
  constexpr uint64_t kAccountCount = 150'000;
  for (uint64_t index = 0; index < kAccountCount; ++index) {
    forward += fmt::format("{0},0\n0,S{0}\n", index);
    backward += fmt::format("{0},0\n0,S{0}\n", kAccountCount - 1 - index);
  }
  shard_count = 1;
  EXPECT_EQ(ingest_text(forward).accounts, ingest_text(backward).accounts);
}

TEST_F(IngestTest, SpillsWhatExceedsTheMemoryBudget) {
  const EdgeSet expected = write_random_rows(120'000, 1500);
  shard_count = 2;
  memory_bytes = 600 << 10;
  const IngestOutcome outcome = ingest_path("input.csv");
  EXPECT_EQ(outcome.edges, expected);
  EXPECT_GT(outcome.spilled_bytes, 1 << 20);
}

TEST_F(IngestTest, RefusesADictionaryThatCannotFit) {
  write_random_rows(30'000, 30'000);
  memory_bytes = 256 << 10;
  EXPECT_THAT([&] { ingest_path("input.csv"); }, throws_error(ErrorCode::kOutOfMemory, "needs more than"));
}

TEST_F(IngestTest, StopsWhenCancelled) {
  stop_source.request_stop();
  EXPECT_THAT([&] { ingest_text("1,2\n"); }, throws_error(ErrorCode::kAborted));
}

TEST_F(IngestTest, FailsIfAFileChangesAfterListing) {
  const std::string path = write_file("input.csv", "1,2\n");
  const auto tasks = split_evenly(path, 1);
  const auto listed_time = std::filesystem::last_write_time(path);
  write_file("input.csv", "1,3\n");
  std::filesystem::last_write_time(path, listed_time + std::chrono::seconds(1));
  EXPECT_THAT([&] { ingest_splits(tasks); }, throws_bad_input(path + ": the file changed"));
  std::filesystem::remove(path);
  EXPECT_THAT([&] { ingest_splits(tasks); },
              throws_error(ErrorCode::kUnavailable, path + ": the input file is missing"));
}

TEST_F(IngestTest, FailsIfAFileChangesAfterItWasRead) {
  const std::string path = write_file("input.csv", "1,2\n");
  on_input_read = [&] { std::ofstream(path, std::ios::app) << "2,3\n"; };
  EXPECT_THAT([&] { ingest_splits(split_evenly(path, 1)); }, throws_bad_input("the file changed"));
}

TEST_F(IngestTest, ReportsAMissingNodeLocalFileAsUnavailable) {
  spec.set_node_local(true);
  const std::string path = write_file("input.csv", "1,2\n");
  const auto tasks = split_evenly(path, 1);
  std::filesystem::remove(path);
  EXPECT_THAT([&] { ingest_splits(tasks); }, throws_error(ErrorCode::kUnavailable, path));
}

TEST_F(IngestTest, AppliesFiltersAndReconcilesRows) {
  spec.set_min_amount("10");
  spec.set_since("2024-01-02");
  spec.set_until("2024-01-03");
  spec.add_excluded_accounts("9");
  spec.set_max_rejected_rows(3);
  const IngestOutcome outcome = ingest_text(
      "from,to,amount,time\n"
      "1,2,10.00,2024-01-02T00:00:00\n"
      "2,3,1e3,2024-01-03T00:30:00+01:00\n"
      "09,1,+10,2024-01-02 23:59:59.999Z\n"
      "3,4,9.99,2024-01-02\n"
      "4,5,10,2024-01-01T23:59:59\n"
      "5,6,10,2024-01-03\n"
      "9,1,10,2024-01-02\n"
      "1,9,10,2024-01-02\n"
      "6,7,\"1,200\",2024-01-02\n"
      "7,8,10,02/01/2024\n"
      "7,8,10,1704200000\n");
  EXPECT_EQ(outcome.edges, (EdgeSet{{"1", "2"}, {"2", "3"}, {"09", "1"}}));
  EXPECT_EQ(outcome.summary.account_count(), 4);
  const RowCounts& rows = outcome.summary.rows();
  EXPECT_THAT((std::array{rows.read(), rows.kept(), rows.filtered(), rows.rejected()}),
              ElementsAre(11, 3, 5, 3));
  EXPECT_THAT(outcome.summary.rejected_examples(),
              ElementsAre(testing::HasSubstr("line 10: the amount \"1,200\""),
                          testing::HasSubstr("line 11: the time \"02/01/2024\""),
                          testing::HasSubstr("line 12: the time \"1704200000\" is a number")));
}

TEST_F(IngestTest, RejectsAnAmountWithTwoSigns) {
  spec.set_min_amount("1");
  EXPECT_EQ(ingest_text("src,dst,amount\n0,1,+5\n1,2,-5\n").edges, (EdgeSet{{"0", "1"}}));
  EXPECT_THAT([&] { ingest_text("src,dst,amount\n0,1,+-5\n"); }, throws_bad_input("line 2: the amount"));
}

TEST_F(IngestTest, NamesTheSupportedYearsForATimeOutsideThem) {
  spec.set_until("2025-01-01");
  EXPECT_THAT([&] { ingest_text("src,dst,time\n0,1,9999-12-31\n"); }, throws_bad_input("from 1678 to 2261"));
}

TEST_F(IngestTest, ComparesNumericTimesExactly) {
  spec.set_time_column("3");
  spec.set_since("1704200000000000001");
  EXPECT_THAT(ingest_text("1,2,1704200000000000000\n2,3,1704200000000000001\n").edges,
              ElementsAre(Pair("2", "3")));
}

}  // namespace
}  // namespace roundtrip
