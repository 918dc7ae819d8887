// A job's entries are missing or changed on every member, and the store's own checksums do not show it.
#include <gmock/gmock.h>

#include "cluster/inventory_group.h"
#include "unit/cluster/job_client.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

using Snapshot = SimulatedCluster::MetadataSnapshot;

template <class Record>
void edit_entries(Snapshot& snapshot, std::string_view key_part, const std::function<void(Record&)>& edit) {
  for (KeyValue& entry : snapshot.entries) {
    if (entry.key.find(key_part) == std::string::npos) continue;
    auto record = parse_record<Record>(entry.key, entry.value);
    edit(record);
    entry.value = record.SerializeAsString();
  }
}

void convert_to_format_version_5(Snapshot& snapshot) {
  edit_entries<JobRecord>(snapshot, "/record", [](JobRecord& record) {
    record.set_format_version(5);
    record.clear_completion_sequence();
    record.clear_checkpoint_checksum();
    record.clear_commit_count();
    record.clear_totals_checksum();
  });
  edit_entries<CommitBatch>(snapshot, "/task/", [](CommitBatch& batch) { batch.clear_commit_counts(); });
}

class DamagedRecordTest : public testing::TestWithParam<bool> {
 protected:
  Snapshot take_snapshot() {
    Snapshot snapshot = cluster.take_metadata_snapshot();
    if (GetParam()) convert_to_format_version_5(snapshot);
    return snapshot;
  }

  Snapshot complete_job() {
    job.call_action(ACTION_SUBMIT);
    job.expect_exact_completion();
    cluster.run_for(5);
    expected_status = job.fetch_status();
    for (const auto& [id, holders] : list_copies(cluster)) blob_ids.insert(id);
    return take_snapshot();
  }

  // The first answer must be right too.
  void expect_recovery(const Snapshot& snapshot) {
    cluster.restore_metadata(snapshot);
    for (int epoch = 0; epoch < 2; ++epoch) {
      const JobStatus status = job.fetch_status();
      EXPECT_EQ(status.job_id(), expected_status.job_id());
      EXPECT_EQ(status.state(), JOB_COMPLETE);
      EXPECT_EQ(status.totals().DebugString(), expected_status.totals().DebugString());
      EXPECT_EQ(status.component_digest(), expected_status.component_digest());
      job.expect_exact_results();
      cluster.run_for(10);
      cluster.replace_coordinator();
    }
    const auto copies = list_copies(cluster);
    for (const std::string& id : blob_ids) EXPECT_TRUE(is_manifest_id(id) || copies.contains(id)) << id;
  }

  // A limit that leaves the job both batches and recent commits.
  SimulatedCluster cluster{6, 1, 1, {.batch_commit_count_min = 23, .unarchived_job_count_max = 1}};
  JobClient job{cluster};
  JobStatus expected_status;
  std::set<std::string> blob_ids;
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutChecksums, DamagedRecordTest, testing::Bool());

TEST_P(DamagedRecordTest, IntactJobIsNotImported) {
  expect_recovery(complete_job());
  const KeyValue entry = cluster.read_entries(get_record_key(expected_status.job_id())).at(0);
  const auto record = parse_record<JobRecord>(entry.key, entry.value);
  EXPECT_FALSE(record.is_imported());
  EXPECT_FALSE(record.is_unverified());
}

TEST_P(DamagedRecordTest, RecordThatReadsAsDeletedDeletesNothing) {
  Snapshot snapshot = complete_job();
  edit_entries<JobRecord>(snapshot, "/record", [](JobRecord& record) { record.set_is_deleted(true); });
  expect_recovery(snapshot);
}

TEST_P(DamagedRecordTest, CompleteJobSurvivesTheLossOfEachEntry) {
  const Snapshot intact = complete_job();
  for (const char* key_part : {"/record", "/chunk/", "/ledger/", "/task/", "history/"}) {
    SCOPED_TRACE(key_part);
    Snapshot snapshot = intact;
    const auto entry = std::ranges::find_if(snapshot.entries, [&](const KeyValue& other) {
      return other.key.find(key_part) != std::string::npos;
    });
    ASSERT_NE(entry, snapshot.entries.end());
    snapshot.entries.erase(entry);
    expect_recovery(snapshot);
  }
}

TEST_P(DamagedRecordTest, ChangedCommitIsReplacedFromTheManifest) {
  Snapshot snapshot = complete_job();
  edit_entries<CommitBatch>(snapshot, "/task/", [](CommitBatch& batch) {
    auto commit = parse_record<TaskCommit>("", batch.commits(0));
    CycleTotals& totals = *commit.mutable_result()->mutable_totals();
    totals.set_count_by_length(0, totals.count_by_length(0) ^ 1024);
    batch.set_commits(0, commit.SerializeAsString());
  });
  expect_recovery(snapshot);
}

TEST_P(DamagedRecordTest, ChangedCheckpointIsReplacedFromTheManifest) {
  Snapshot snapshot = complete_job();
  edit_entries<JobCheckpoint>(snapshot, "/chunk/", [](JobCheckpoint& part) {
    if (!part.components().empty())
      part.mutable_components(0)->mutable_component_table()->mutable_id()->back() ^= 64;
  });
  expect_recovery(snapshot);
  const ResultSnapshot results = job.fetch_results();
  for (const BlobRef& table : results.component_table()) EXPECT_TRUE(blob_ids.contains(table.id()));
}

TEST_P(DamagedRecordTest, DamagedJobIsUnavailableWhileItsManifestIsUnreachable) {
  Snapshot snapshot = complete_job();
  std::erase_if(snapshot.entries,
                [](const KeyValue& entry) { return entry.key.find("/task/") != std::string::npos; });
  for (const auto& [id, holders] : list_copies(cluster)) {
    for (const std::string& address : holders) cluster.get_node(address).is_dead |= is_manifest_id(id);
  }
  cluster.restore_metadata(snapshot);
  cluster.run_for(60);
  EXPECT_EQ(catch_error_code([&] { job.fetch_status(); }), ErrorCode::kUnavailable);
  for (auto& [address, node] : cluster.get_nodes()) node.is_dead = false;
  cluster.run_for(5);
  expect_recovery(cluster.take_metadata_snapshot());
}

TEST_P(DamagedRecordTest, OpenJobWithALostEntryEndsExact) {
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.finished_range_count() > 30; }));
  Snapshot snapshot = take_snapshot();
  std::erase_if(snapshot.entries,
                [](const KeyValue& entry) { return entry.key.starts_with(kHistoryKeyPrefix); });
  cluster.restore_metadata(snapshot);
  cluster.run_for(5);
  JobClient(cluster).expect_exact_completion();
}

TEST(UnverifiedRecord, ChangedArchiveIsReplacedFromTheManifest) {
  SimulatedCluster cluster(6);
  for (const char* name : {"first", "second"}) {
    JobClient job(cluster, name);
    job.call_action(ACTION_SUBMIT);
    job.expect_exact_completion();
  }
  cluster.run_for(10);
  Snapshot snapshot = cluster.take_metadata_snapshot();
  convert_to_format_version_5(snapshot);
  size_t archive_count = 0;
  edit_entries<JobRecord>(snapshot, "/record", [&](JobRecord& record) {
    archive_count += record.has_archive();
    if (record.has_archive()) record.mutable_archive()->mutable_status()->mutable_totals()->set_digest(1);
  });
  ASSERT_EQ(archive_count, 1);
  cluster.sent_commands.clear();
  cluster.restore_metadata(snapshot);
  cluster.run_for(5);
  EXPECT_TRUE(std::ranges::any_of(cluster.sent_commands,
                                  [](const auto& sent) { return sent.second.has_invalidate_job_cache(); }));
  JobClient(cluster, "first").expect_exact_completion();
}

}  // namespace
}  // namespace roundtrip
