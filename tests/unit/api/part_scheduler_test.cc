#include "api/bulk/part_scheduler.h"

#include <gmock/gmock.h>

#include <map>

namespace roundtrip {
namespace {

using testing::ElementsAre;

// Answers at once: with the node's error, if it has one.
class FakeExecutor : public PartExecutor {
 public:
  void start_part(const std::string& node, const PartRequest& /*request*/, std::stop_token /*stop_token*/,
                  PartCallback on_result) override {
    ++call_counts[node];
    on_result(errors.contains(node) ? std::optional(Error(errors[node], "{}", node)) : std::nullopt, {});
  }

  std::map<std::string, ErrorCode> errors;
  std::map<std::string, int> call_counts;
};

class PartSchedulerTest : public testing::Test {
 protected:
  void add_inputs(int count, const std::string& replica) {
    for (int index = 0; index < count; ++index) {
      BlobRef& blob = *inputs.emplace_back().mutable_blob();
      blob.set_id(std::to_string(inputs.size()));
      blob.set_size(10);
      blob.add_replicas(replica);
    }
  }
  std::vector<Part> plan_pairs() const { return plan_parts(cluster, {}, inputs, {20, 20}); }

  // Expects that every input is visited exactly once.
  void run_all_parts() {
    std::map<std::string, int> visit_counts;
    run_parts(cluster, plan_pairs(), [&](const PartRequest& request, const PartResult&) {
      for (const RangeSegment& input : request.inputs()) ++visit_counts[input.blob().id()];
      return true;
    });
    EXPECT_EQ(visit_counts.size(), inputs.size());
    EXPECT_THAT(visit_counts, testing::Each(testing::Pair(testing::_, 1)));
  }

  FakeExecutor executor;
  PartCluster cluster = {executor, {{"a", 1}, {"b", 2}, {"c", 1}}};
  std::vector<RangeSegment> inputs;
};

TEST_F(PartSchedulerTest, PlansPartsWhereTheBlobsAre) {
  add_inputs(3, "b");
  add_inputs(2, "a");
  add_inputs(1, "not in the cluster");
  std::vector<std::pair<size_t, int>> shapes;
  for (const Part& part : plan_pairs()) shapes.emplace_back(part.node_index, part.request.inputs_size());
  EXPECT_THAT(shapes, ElementsAre(std::pair(1, 2), std::pair(1, 1), std::pair(0, 2), std::pair(2, 1)));
}

TEST_F(PartSchedulerTest, DividesTheExportOfALargeSegmentAmongItsReplicas) {
  add_inputs(1, "a");
  inputs[0].mutable_blob()->add_replicas("c");
  inputs[0].mutable_blob()->set_size(25 << 20);
  PartRequest prototype;
  constexpr PartWeightLimits kLimits = {10 << 20, 10 << 20};
  EXPECT_EQ(plan_parts(cluster, prototype, inputs, kLimits).size(), 1);
  prototype.set_kind(PART_EXPORT_CYCLES);
  std::vector<std::tuple<size_t, uint32_t, uint32_t>> subsets;
  for (const auto& [request, node_index] : plan_parts(cluster, prototype, inputs, kLimits))
    subsets.emplace_back(node_index, request.first_block(), request.block_stride());
  EXPECT_THAT(subsets, ElementsAre(std::tuple(0, 0, 3), std::tuple(2, 1, 3), std::tuple(0, 2, 3)));
}

TEST_F(PartSchedulerTest, IdleNodesTakeOverParts) {
  add_inputs(40, "a");
  run_all_parts();
  EXPECT_EQ(executor.call_counts.size(), 3);
}

TEST_F(PartSchedulerTest, RepeatsThePartsOfAnUnavailableNodeElsewhere) {
  add_inputs(20, "a");
  add_inputs(20, "b");
  executor.errors = {{"a", ErrorCode::kUnavailable}, {"b", ErrorCode::kUnavailable}};
  run_all_parts();
  EXPECT_EQ(executor.call_counts["a"], 1);
}

TEST_F(PartSchedulerTest, FailsWhenNoNodeIsLeft) {
  add_inputs(2, "a");
  for (const PartNode& node : cluster.nodes) executor.errors[node.address] = ErrorCode::kUnavailable;
  EXPECT_THROW(run_all_parts(), Error);
}

TEST_F(PartSchedulerTest, DoesNotRetryCorruption) {
  add_inputs(2, "a");
  executor.errors["a"] = ErrorCode::kCorrupt;
  EXPECT_THROW(run_all_parts(), Error);
  EXPECT_EQ(executor.call_counts.size(), 1);
}

TEST_F(PartSchedulerTest, StartsNoPartAfterTheVisitorStops) {
  add_inputs(40, "a");
  run_parts(cluster, plan_pairs(), [](const PartRequest&, const PartResult&) { return false; });
  EXPECT_EQ(executor.call_counts, (std::map<std::string, int>{{"a", 1}, {"b", 2}, {"c", 1}}));
}

TEST_F(PartSchedulerTest, ProbeKeepsOnlyTheNodesThatSucceed) {
  executor.errors = {{"a", ErrorCode::kNotFound}, {"c", ErrorCode::kUnavailable}};
  EXPECT_THAT(probe_nodes(cluster), ElementsAre(testing::Field(&PartNode::address, "b")));
}

}  // namespace
}  // namespace roundtrip
