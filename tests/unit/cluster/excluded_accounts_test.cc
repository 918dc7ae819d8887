#include <gtest/gtest.h>

#include "unit/cluster/job_client.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

constexpr size_t kAccountCount = 50'000;

TEST(ExcludedAccountsTest, LongListTravelsOnceAndLeavesTheRecord) {
  SimulatedCluster cluster(4);
  JobClient job(cluster);
  for (size_t index = 0; index < kAccountCount; ++index)
    job.spec.mutable_input()->add_excluded_accounts(std::to_string(index));
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.input_file_count() > 0; }));
  // A resumed ingest discards the chunks after the specification.
  job.call_action(ACTION_CANCEL);
  job.call_action(ACTION_RESUME);
  cluster.replace_coordinator();
  job.expect_exact_completion();
  const auto is_large = [](const auto& sent) { return sent.second.ByteSizeLong() > kAccountCount; };
  EXPECT_EQ(std::ranges::count_if(cluster.sent_commands, is_large), 1);

  cluster.replace_coordinator();
  cluster.run_for(30);
  const ResultSnapshot snapshot = job.fetch_results();
  EXPECT_EQ(snapshot.status().spec().input().excluded_accounts_size(), 0);
  EXPECT_EQ(list_copies(cluster)[snapshot.excluded_accounts().id()].size(), 3);
  EXPECT_EQ(job.call_action(ACTION_SUBMIT).status().job_id(), snapshot.status().job_id());
  job.spec.mutable_input()->set_excluded_accounts(1, "other");
  EXPECT_EQ(catch_error_code([&] { job.call_action(ACTION_SUBMIT); }), ErrorCode::kConflict);
}

}  // namespace
}  // namespace roundtrip
