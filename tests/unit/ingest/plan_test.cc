#include "ingest/plan.h"

#include <google/protobuf/text_format.h>

#include <map>

#include "ingest/ingest_stages.h"
#include "input/input_spec.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

using Nodes = std::vector<std::string>;
using testing::AllOf;
using testing::Each;
using testing::Gt;
using testing::Lt;

constexpr uint64_t kMebibyte = 1 << 20;

void add_file(InputSnapshot& input, const std::string& name, uint64_t size, const Nodes& nodes = {""}) {
  FrozenFile& file = *input.add_files();
  file.set_size(size);
  for (const std::string& node : nodes) {
    FileCopy& copy = *file.add_copies();
    copy.set_node(node);
    copy.set_path(node + "/" + name);
  }
}

// Checks that the splits cover each file exactly once, and returns the bytes of each task.
std::vector<uint64_t> plan_task_bytes(const InputSnapshot& input, uint32_t slot_count) {
  std::vector<uint64_t> task_bytes;
  std::vector<std::map<uint64_t, uint64_t>> ranges(input.files_size());
  for (const ReadArguments& task : plan_read_tasks(input, {.slot_count = slot_count})) {
    uint64_t& bytes = task_bytes.emplace_back();
    for (const FileRange& range : task.ranges()) {
      EXPECT_EQ(list_holders(range.file()), list_holders(task.ranges(0).file()));
      EXPECT_TRUE(ranges[range.file_index()].emplace(range.begin(), range.end()).second);
      bytes += range.end() - range.begin();
    }
  }
  for (int index = 0; index < input.files_size(); ++index) {
    uint64_t covered_end = 0;
    for (const auto& [begin, end] : ranges[index]) EXPECT_EQ(begin, std::exchange(covered_end, end));
    EXPECT_FALSE(ranges[index].empty());
    EXPECT_EQ(covered_end, input.files(index).size());
  }
  return task_bytes;
}

TEST(PlanTest, BalancesFilesOfAnySize) {
  InputSnapshot input;
  add_file(input, "large.csv", 700 * kMebibyte);
  add_file(input, "empty.csv", 0);
  for (int index = 0; index < 10; ++index) add_file(input, "small.csv", 10 * kMebibyte);
  EXPECT_THAT(plan_task_bytes(input, 2), Each(AllOf(Gt(47 * kMebibyte), Lt(53 * kMebibyte))));
}

TEST(PlanTest, SpreadsAdjacentFilesOverTheTasksUnderTimeBounds) {
  constexpr uint32_t kFileCount = 1001;
  InputSnapshot input;
  for (uint32_t index = 0; index < kFileCount; ++index)
    add_file(input, fmt::format("{:04}.parquet", index), (4 + index % 3) * kMebibyte);
  InputSpec spec;
  spec.set_since("2026-01-01");
  const StagePlan stage =
      *make_ingest_planner(spec, input, {.shape = {.slot_count = 4}, .shard_count = 1})({});
  ASSERT_EQ(stage.tasks.size(), 32);
  std::vector<uint64_t> unread_bytes;
  for (const FrozenFile& file : input.files()) unread_bytes.push_back(file.size());
  for (const TaskPlan& task : stage.tasks) {
    const auto arguments = parse_task_message<ReadArguments>(task.arguments);
    EXPECT_TRUE(std::ranges::is_sorted(arguments.ranges(), {}, &FileRange::file_index));
    int recent_file_count = 0;
    for (const FileRange& range : arguments.ranges()) {
      unread_bytes[range.file_index()] -= range.end() - range.begin();
      if (range.file_index() >= kFileCount - stage.tasks.size()) ++recent_file_count;
    }
    EXPECT_LE(recent_file_count, 2);
  }
  EXPECT_THAT(unread_bytes, Each(0));
}

TEST(PlanTest, KeepsCompressedFilesWhole) {
  InputSnapshot input;
  add_file(input, "a.csv", 20 * kMebibyte);
  add_file(input, "b.csv.gz", 100 * kMebibyte);
  EXPECT_THAT(plan_task_bytes(input, 1), testing::ElementsAre(100 * kMebibyte, 20 * kMebibyte));
}

TEST(PlanTest, ReadsNodeLocalFilesWhereTheyAre) {
  InputSnapshot input;
  add_file(input, "1.csv", 300 * kMebibyte, {"b", "a"});
  add_file(input, "2.csv", 100 * kMebibyte, {"a"});
  EXPECT_THAT(plan_task_bytes(input, 1), Each(AllOf(Gt(47 * kMebibyte), Lt(53 * kMebibyte))));
  const StagePlan stage = *make_ingest_planner({}, input, {.shard_count = 1})({});
  EXPECT_EQ(std::ranges::count(stage.tasks, (Nodes{"a", "b"}), &TaskPlan::required_nodes), 6);
  EXPECT_EQ(std::ranges::count(stage.tasks, Nodes{"a"}, &TaskPlan::required_nodes), 2);
  check_files_reachable(input, Nodes{"a"});
  EXPECT_THAT([&] { check_files_reachable(input, Nodes{"b"}); },
              throws_error(ErrorCode::kUnavailable, "a/2.csv is held only by unreachable nodes: a"));
}

TEST(PlanTest, PlansTheFullSize) {
  InputSnapshot input;
  for (int index = 0; index < 32'000; ++index)
    add_file(input, "part.csv", 29 * kMebibyte + index, {std::to_string(index % 400)});
  EXPECT_THAT(plan_task_bytes(input, 800), AllOf(testing::SizeIs(6400), Each(Lt(150 * kMebibyte))));
}

TEST(PlanTest, ReadsSmallInputInOneTask) {
  InputSnapshot input;
  add_file(input, "a.csv", 20'000);
  add_file(input, "b.csv", 0);
  add_file(input, "c.csv.gz", 100);
  EXPECT_THAT(plan_task_bytes(input, 1000), testing::ElementsAre(20'100));
}

TEST(InputSpecTest, NamesTheInvalidOption) {
  const std::pair<std::string, std::string> cases[] = {
      {"paths: ''", "input path"},
      {"node_local: true", "--expect-files"},
      {"expect_files: 2 manifest {name: 'a'}", "--manifest lists 1"},
      {"target_column: '0'", "--target-column"},
      {"delimiter: '::'", "--delimiter"},
      {"min_amount: 'nan'", "--min-amount"},
      {"until: '01/02/2024'", "--until"},
      {"since: '2024-01-02' until: '2024-01-02'", "--since"},
      {"since: '5' until: '2024-01-02'", "same form"},
  };
  for (const auto& [options, expected] : cases) {
    InputSpec spec;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString("paths: 'a' " + options, &spec));
    EXPECT_THAT([&] { validate_input_spec(spec); }, throws_error(ErrorCode::kInvalidInput, expected));
  }
}

TEST(InputSpecTest, ParsesOneExcludedAccountPerLine) {
  InputSpec spec;
  parse_excluded_accounts(
      "\xEF\xBB\xBF"
      "007\r\n\r\n a,b \n7",
      spec);
  EXPECT_THAT(spec.excluded_accounts(), testing::ElementsAre("007", "a,b", "7"));
}

}  // namespace
}  // namespace roundtrip
