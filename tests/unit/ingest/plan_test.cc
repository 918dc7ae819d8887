#include "ingest/plan.h"

#include <google/protobuf/text_format.h>

#include <map>

#include "ingest/input_spec.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

using Nodes = std::vector<std::string>;
using testing::AllOf;
using testing::Each;
using testing::Gt;
using testing::Lt;

constexpr uint64_t kMebibyte = 1 << 20;

void add_file(FrozenInput& input, const std::string& name, uint64_t size, const Nodes& nodes = {""}) {
  FrozenFile& file = *input.add_files();
  file.set_size(size);
  for (const std::string& node : nodes) {
    FileCopy& copy = *file.add_copies();
    copy.set_node(node);
    copy.set_path(node + "/" + name);
  }
}

// Checks that the splits cover each file exactly once, and returns the bytes of each worker.
std::vector<uint64_t> plan_worker_bytes(const FrozenInput& input, const Nodes& worker_nodes) {
  std::vector<uint64_t> worker_bytes;
  std::vector<std::map<uint64_t, uint64_t>> ranges(input.files_size());
  for (const IngestRequest& request : plan_ingest({}, input, worker_nodes)) {
    const std::string& node = worker_nodes[worker_bytes.size()];
    uint64_t& bytes = worker_bytes.emplace_back();
    for (const InputSplit& split : request.splits()) {
      EXPECT_TRUE(split.file().path().starts_with("/") || split.file().path().starts_with(node + "/"));
      EXPECT_TRUE(ranges[split.file_index()].emplace(split.begin(), split.end()).second);
      bytes += split.end() - split.begin();
    }
  }
  for (int index = 0; index < input.files_size(); ++index) {
    uint64_t covered_end = 0;
    for (const auto& [begin, end] : ranges[index]) EXPECT_EQ(begin, std::exchange(covered_end, end));
    EXPECT_FALSE(ranges[index].empty());
    EXPECT_EQ(covered_end, input.files(index).size());
  }
  return worker_bytes;
}

TEST(PlanTest, BalancesFilesOfAnySize) {
  FrozenInput input;
  add_file(input, "large.csv", 900 * kMebibyte);
  add_file(input, "empty.csv", 0);
  for (int index = 0; index < 10; ++index) add_file(input, "small.csv", 10 * kMebibyte);
  EXPECT_THAT(plan_worker_bytes(input, Nodes(10, "a")), Each(AllOf(Gt(93 * kMebibyte), Lt(107 * kMebibyte))));
}

TEST(PlanTest, KeepsCompressedFilesWhole) {
  FrozenInput input;
  add_file(input, "a.csv.gz", 100 * kMebibyte);
  add_file(input, "b.csv", 20 * kMebibyte);
  EXPECT_THAT(plan_worker_bytes(input, Nodes(2, "a")), testing::ElementsAre(100 * kMebibyte, 20 * kMebibyte));
}

TEST(PlanTest, ReadsNodeLocalFilesWhereTheyAre) {
  FrozenInput input;
  add_file(input, "1.csv", 200 * kMebibyte, {"a", "b"});
  add_file(input, "2.csv", 100 * kMebibyte, {"a"});
  EXPECT_THAT(plan_worker_bytes(input, {"a", "b", "b"}),
              Each(AllOf(Gt(93 * kMebibyte), Lt(107 * kMebibyte))));
  EXPECT_THAT(select_reader_nodes(input, Nodes{"c", "b", "a"}), testing::ElementsAre("a"));
  const auto throws_unreachable =
      throws_error(ErrorCode::kUnavailable, "a/2.csv is held only by unreachable nodes: a");
  EXPECT_THAT([&] { select_reader_nodes(input, Nodes{"b"}); }, throws_unreachable);
  EXPECT_THAT([&] { plan_ingest({}, input, Nodes{"b"}); }, throws_unreachable);
}

TEST(PlanTest, PlansTheFullSize) {
  FrozenInput input;
  Nodes nodes;
  for (int index = 0; index < 1000; ++index) nodes.push_back(std::to_string(index));
  for (int index = 0; index < 32'000; ++index)
    add_file(input, "part.csv", 29 * kMebibyte + index, {nodes[index % 1000]});
  EXPECT_EQ(select_ingest_worker_count(input, 1000, 3300 * kMebibyte), 1000);
  EXPECT_EQ(select_reader_nodes(input, nodes).size(), 1000);
  EXPECT_THAT(plan_worker_bytes(input, nodes), Each(Lt(930 * kMebibyte)));
}

TEST(PlanTest, UsesFewWorkersForSmallInputUnlessMemoryIsShort) {
  FrozenInput input;
  add_file(input, "a.csv", 20'000);
  EXPECT_EQ(select_ingest_worker_count(input, 1000, 400 * kMebibyte), 1);
  add_file(input, "b.csv", 7400 * kMebibyte);
  EXPECT_THAT(select_ingest_worker_count(input, 1000, 400 * kMebibyte), AllOf(Gt(100), Lt(400)));
  EXPECT_GT(select_ingest_worker_count(input, 1000, 10 * kMebibyte), 400);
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
