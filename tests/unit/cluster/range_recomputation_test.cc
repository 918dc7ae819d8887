// The coordinator after every copy of a segment, or of any blob of a complete job, has been destroyed.
#include <gmock/gmock.h>

#include "base/catch_error.h"
#include "cluster/inventory_group.h"
#include "unit/cluster/loss_fixture.h"

namespace roundtrip {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::set<std::string> list_segment_ids(const google::protobuf::RepeatedPtrField<RangeSegment>& segments) {
  std::set<std::string> ids;
  for (const RangeSegment& segment : segments) {
    if (segment.has_blob()) ids.insert(segment.blob().id());
  }
  return ids;
}

class RangeRecomputationTest : public LossFixture {
 protected:
  RangeRecomputationTest() { job.spec.set_range_count(16); }

  // Returns the range as it was.
  FinishedRange destroy_segment() {
    FinishedRange range = job.fetch_results().ranges(0);
    destroy_blob(*list_segment_ids(range.segments()).begin());
    return range;
  }

  FinishedRange fetch_range(uint32_t index) { return job.fetch_results().ranges(static_cast<int>(index)); }

  bool wait_for_loss(const std::string& text) {
    return job.wait_until(
        [&](const JobStatus& status) { return status.reason().find(text) != std::string::npos; });
  }

  void recover_result() {
    ASSERT_TRUE(wait_for_loss("is destroyed"));
    ASSERT_TRUE(job.wait_for_intact_result());
    job.expect_exact_results();
  }

  // Of the first segments of `original`, only the one that destroy_segment has selected may be gone.
  void expect_superseded(const FinishedRange& original) {
    const FinishedRange range = fetch_range(original.index());
    std::set<std::string> ids = list_segment_ids(original.segments());
    EXPECT_EQ(list_segment_ids(range.superseded_segments()), ids);
    EXPECT_NE(range.revision(), original.revision());
    ids.erase(ids.begin());
    ASSERT_THAT(ids, testing::Not(IsEmpty()));
    const auto copies = list_copies(cluster);
    for (const std::string& id : ids) EXPECT_TRUE(copies.contains(id)) << id;
    job.expect_exact_results();
    ClientRequest request;
    request.set_action(ACTION_GET_CLUSTER);
    EXPECT_TRUE(cluster.run_until([&] {
      const ClusterStatus status = cluster.call_coordinator(request).cluster();
      return status.under_replicated_blob_count() == 0 && status.unreachable_blob_count() == 0;
    }));
  }

  void run_other_job(const std::string& name) {
    JobClient other(cluster, name);
    other.call_action(ACTION_SUBMIT);
    other.expect_exact_completion();
  }

  bool is_archived() { return job.fetch_status().partitions().empty(); }

  void archive_job() {
    run_other_job("later");
    ASSERT_TRUE(cluster.run_until([this] { return is_archived(); }));
    cluster.run_for(200);
  }

  std::optional<ErrorCode> submit_again() {
    const std::optional<Error> error = catch_error([this] { job.call_action(ACTION_SUBMIT); });
    return error ? std::optional(error->get_code()) : std::nullopt;
  }
};

TEST_F(RangeRecomputationTest, ARunningJobReplacesOnlyTheRangeOfADestroyedSegment) {
  reach_phase(PHASE_SEARCH);
  const FinishedRange original = destroy_segment();
  job.expect_exact_completion();
  EXPECT_THAT(list_phase_programs(), ElementsAre());
  const ResultSnapshot results = job.fetch_results();
  uint64_t segment_bytes = 0;
  for (const FinishedRange& range : results.ranges()) {
    EXPECT_EQ(range.superseded_segments().empty(), range.index() != original.index());
    for (const RangeSegment& segment : range.segments()) segment_bytes += segment.blob().size();
  }
  EXPECT_EQ(results.status().segment_bytes(), segment_bytes);
  cluster.replace_coordinator();
  cluster.run_for(30);
  expect_superseded(original);
}

TEST_F(RangeRecomputationTest, ACompleteJobKeepsItsReplacementsWhenTheMetadataIsLost) {
  reach_phase(PHASE_DONE);
  const FinishedRange original = destroy_segment();
  recover_result();
  const uint64_t revision = fetch_range(0).revision();
  cluster.run_for(5);
  cluster.lose_metadata();
  cluster.run_for(30);
  EXPECT_EQ(fetch_range(0).revision(), revision);
  expect_superseded(original);
}

TEST_F(RangeRecomputationTest, OlderMetadataRegainsTheReplacementsFromTheManifest) {
  reach_phase(PHASE_DONE);
  const auto snapshot = cluster.take_metadata_snapshot();
  const FinishedRange original = destroy_segment();
  recover_result();
  const uint64_t revision = fetch_range(0).revision();
  cluster.run_for(30);
  cluster.restore_metadata(snapshot);
  cluster.run_for(60);
  EXPECT_EQ(fetch_range(0).revision(), revision);
  expect_superseded(original);
}

TEST_F(RangeRecomputationTest, AReplacementCanBeReplaced) {
  reach_phase(PHASE_DONE);
  std::set<std::string> ids;
  for (int round = 0; round < 2; ++round) {
    ids.merge(list_segment_ids(destroy_segment().segments()));
    recover_result();
  }
  EXPECT_EQ(list_segment_ids(fetch_range(0).superseded_segments()), ids);
}

TEST_F(RangeRecomputationTest, AnArchivedJobIsRecoveredAndArchivedAgain) {
  reach_phase(PHASE_DONE);
  archive_job();
  const auto snapshot = cluster.take_metadata_snapshot();
  const FinishedRange original = destroy_segment();
  cluster.replace_coordinator();
  recover_result();
  const uint64_t revision = fetch_range(0).revision();
  ASSERT_TRUE(cluster.run_until([this] { return is_archived(); }));
  cluster.replace_coordinator();
  cluster.run_for(30);
  EXPECT_THAT(job.fetch_status().warnings(), IsEmpty());
  expect_superseded(original);
  // The restored record names a manifest that has been deleted since.
  cluster.restore_metadata(snapshot);
  cluster.run_for(60);
  EXPECT_EQ(fetch_range(0).revision(), revision);
  expect_superseded(original);
}

TEST_F(RangeRecomputationTest, AnArchivedJobIsNotLoadedFromTheManifestBeforeItsRecomputation) {
  reach_phase(PHASE_DONE);
  archive_job();
  const FinishedRange original = destroy_segment();
  std::map<std::string, decltype(SimulatedNode::blobs)> earlier_blobs;
  for (const auto& [address, node] : cluster.get_nodes()) earlier_blobs[address] = node.blobs;
  cluster.replace_coordinator();
  recover_result();
  const uint64_t revision = fetch_range(0).revision();
  ASSERT_TRUE(cluster.run_until([this] { return is_archived(); }));
  cluster.run_for(200);
  // A node that was down meanwhile still has the first manifest.
  for (const auto& [address, blobs] : earlier_blobs) {
    for (const auto& entry : blobs) {
      if (is_manifest_id(entry.first)) cluster.get_node(address).blobs.insert(entry);
    }
    cluster.restart_node(address);
  }
  cluster.run_for(30);
  EXPECT_EQ(fetch_range(0).revision(), revision);
  cluster.run_for(30);
  expect_superseded(original);
}

class InterruptedReplacementTest : public RangeRecomputationTest,
                                   public testing::WithParamInterface<size_t> {};

TEST_P(InterruptedReplacementTest, LeavesAnArchivedJobExactAfterAnyTransaction) {
  reach_phase(PHASE_DONE);
  archive_job();
  const FinishedRange original = destroy_segment();
  cluster.stall_metadata_at("history_write", GetParam());
  ASSERT_TRUE(cluster.run_until([this] { return cluster.is_metadata_stalled(); }));
  cluster.replace_coordinator();
  cluster.set_metadata_stalled(false);
  cluster.run_for(60);
  ASSERT_TRUE(job.wait_for_intact_result());
  expect_superseded(original);
}

INSTANTIATE_TEST_SUITE_P(TransactionCounts, InterruptedReplacementTest, testing::Range<size_t>(0, 13));

TEST_F(RangeRecomputationTest, ACompleteJobRebuildsItsGraphAndItsTableBeforeItsSegments) {
  reach_phase(PHASE_DONE);
  const FinishedRange original = destroy_segment();
  destroy_blob("/table-1");
  destroy_piece();
  recover_result();
  EXPECT_THAT(list_phase_programs(), ElementsAre(PHASE_INGEST, PHASE_SCC, PHASE_PARTITION));
  cluster.run_for(5);
  cluster.lose_metadata();
  cluster.run_for(30);
  const ResultSnapshot results = job.fetch_results();
  EXPECT_TRUE(list_copies(cluster).contains(results.component_table(1).id()));
  EXPECT_TRUE(list_copies(cluster).contains(results.pieces(0).id()));
  expect_superseded(original);
}

TEST_F(RangeRecomputationTest, SegmentsAreRecoveredAlthoughATableIsNot) {
  reach_phase(PHASE_DONE);
  cluster.ingest_error = Error(ErrorCode::kInvalidInput, "/input.csv does not exist");
  destroy_segment();
  destroy_blob("/table-1");
  ASSERT_TRUE(
      wait_for_loss("every copy of 1 blobs of the graph is destroyed, and recomputing them has failed"));
  job.expect_exact_results();
}

TEST_F(RangeRecomputationTest, NoTimeoutReplacesASegment) {
  reach_phase(PHASE_DONE);
  const std::set<std::string> holders = kill_holders(*list_segment_ids(fetch_range(0).segments()).begin());
  cluster.run_for(10 * kDefaultDeadTimeout.count());
  EXPECT_FALSE(fetch_range(0).is_reachable());
  EXPECT_EQ(fetch_range(0).revision(), 0);
  EXPECT_EQ(job.fetch_status().reason(), "");
  decommission_nodes(holders);
  recover_result();
}

TEST_F(RangeRecomputationTest, OtherCyclesAreRefused) {
  reach_phase(PHASE_DONE);
  cluster.cycle_digest_offset = 1;
  const FinishedRange original = destroy_segment();
  ASSERT_TRUE(wait_for_loss("are committed"));
  cluster.cycle_digest_offset = 0;
  cluster.run_for(300);
  EXPECT_EQ(list_segment_ids(fetch_range(0).segments()), list_segment_ids(original.segments()));
  EXPECT_EQ(submit_again(), ErrorCode::kCorrupt);
  job.call_action(ACTION_RESUME);
  recover_result();
  expect_superseded(original);
}

TEST_F(RangeRecomputationTest, AnArchivedJobDoesNotRepeatARecomputationThatGaveOtherResults) {
  reach_phase(PHASE_DONE);
  archive_job();
  ++cluster.edge_digest;
  destroy_piece();
  ASSERT_TRUE(wait_for_loss("the input has changed"));
  cluster.sent_commands.clear();
  cluster.run_for(600);
  EXPECT_THAT(list_phase_programs(), ElementsAre());
  EXPECT_THAT(job.fetch_status().reason(), HasSubstr("the input has changed"));
}

TEST_F(RangeRecomputationTest, ALossThatCannotBeRecomputedIsReportedAndOutlastsAFailover) {
  reach_phase(PHASE_DONE);
  cluster.ingest_error = Error(ErrorCode::kInvalidInput, "/input.csv does not exist");
  destroy_segment();
  destroy_piece();
  ASSERT_TRUE(wait_for_loss("recomputing them has failed: /input.csv does not exist"));
  const JobStatus status = job.fetch_status();
  EXPECT_EQ(status.state(), JOB_COMPLETE);
  EXPECT_THAT(status.warnings(), Contains(status.reason()));
  EXPECT_EQ(submit_again(), ErrorCode::kCorrupt);
  cluster.replace_coordinator();
  EXPECT_THAT(job.fetch_status().reason(), HasSubstr("is destroyed"));
  EXPECT_NE(submit_again(), std::nullopt);
  cluster.ingest_error.reset();
  recover_result();
  EXPECT_EQ(submit_again(), std::nullopt);
}

TEST_F(RangeRecomputationTest, AJobThatCannotRecomputeLetsLaterJobsPassAndStaysStalled) {
  reach_phase(PHASE_SEARCH);
  ++cluster.edge_digest;
  destroy_segment();
  destroy_piece();
  ASSERT_TRUE(wait_for_reason("the input has changed"));
  JobClient later(cluster, "later");
  later.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(later.wait_for_phase(PHASE_SEARCH));
  EXPECT_EQ(job.fetch_status().state(), JOB_STALLED);
  EXPECT_THAT(job.fetch_status().reason(), HasSubstr("the input has changed"));
  --cluster.edge_digest;
  later.expect_exact_completion();
  job.expect_exact_completion();
}

TEST_F(RangeRecomputationTest, AJobThatDoesNotFitLetsLaterJobsPassWhileANodeIsDown) {
  cluster.get_node("node-007:1").is_dead = true;
  cluster.fits_memory = [](JobPhase phase, uint32_t) { return phase != PHASE_SCC; };
  job.call_action(ACTION_SUBMIT);
  cluster.run_for(60);
  ASSERT_EQ(job.fetch_status().error_code(), static_cast<uint32_t>(ErrorCode::kOutOfMemory));
  cluster.fits_memory = nullptr;
  JobClient later(cluster, "later");
  later.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(later.wait_for_phase(PHASE_SEARCH));
  EXPECT_EQ(job.fetch_status().state(), JOB_STALLED);
  later.expect_exact_completion();
  job.expect_exact_completion();
}

// The parameter is whether a machine with a new address replaces the node.
class DeferredJobTest : public RangeRecomputationTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsReplaced, DeferredJobTest, testing::Bool());

TEST_P(DeferredJobTest, SuspendsALowerPriorityWhenTheClusterGainsANode) {
  cluster.get_node("node-007:1").is_dead = true;
  cluster.fits_memory = [](JobPhase phase, uint32_t) { return phase != PHASE_SCC; };
  job.spec.set_priority(1);
  job.call_action(ACTION_SUBMIT);
  cluster.run_for(60);
  ASSERT_EQ(job.fetch_status().error_code(), static_cast<uint32_t>(ErrorCode::kOutOfMemory));
  cluster.fits_memory = nullptr;
  JobClient later(cluster, "later");
  later.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(later.wait_for_phase(PHASE_SCC));
  if (GetParam()) {
    cluster.add_node("replacement");
  } else {
    cluster.restart_node("node-007:1");
  }
  job.expect_exact_completion();
  EXPECT_NE(later.fetch_status().state(), JOB_COMPLETE);
  later.expect_exact_completion();
}

TEST_F(RangeRecomputationTest, ACancelledJobReportsItsLossAndRecomputesWhenItIsResumed) {
  reach_phase(PHASE_SEARCH);
  job.call_action(ACTION_CANCEL);
  const FinishedRange original = destroy_segment();
  cluster.run_for(10);
  EXPECT_THAT(job.fetch_status().warnings(), Contains(HasSubstr("when the job is resumed")));
  job.call_action(ACTION_RESUME);
  job.expect_exact_completion();
  EXPECT_THAT(job.fetch_status().warnings(), IsEmpty());
  expect_superseded(original);
}

TEST_F(RangeRecomputationTest, DeletingAJobEndsItsRecovery) {
  reach_phase(PHASE_DONE);
  destroy_piece();
  ASSERT_TRUE(cluster.run_until([this] { return list_phase_programs().size() == 2; }));
  job.call_action(ACTION_DELETE);
  cluster.run_for(30);
  EXPECT_THAT(list_copies(cluster), IsEmpty());
  run_other_job("later");
}

}  // namespace
}  // namespace roundtrip
