#include "cluster/coordinator/state/manifest.h"

#include <map>
#include <utility>

namespace roundtrip {
namespace {

uint64_t count_common_commits(const JobManifest& manifest, const TaskLedger& ledger) {
  std::map<TaskId, const SearchResult*> result_by_task;
  for (const TaskCommit& commit : manifest.commits()) result_by_task[commit.task_id()] = &commit.result();
  uint64_t common_count = 0;
  for (const TaskLedger::Range& range : ledger.get_ranges()) {
    for (const TaskCommit& commit : range.commits) {
      const auto entry = result_by_task.find(commit.task_id());
      common_count += entry != result_by_task.end() &&
                      entry->second->segment().id() == commit.result().segment().id() &&
                      entry->second->totals().digest() == commit.result().totals().digest();
    }
  }
  return common_count;
}

}  // namespace

std::string get_manifest_name(const Job& job) {
  return fmt::format("manifest-{:016x}-{:016x}", job.ledger.get_commit_count(), job.record.state_sequence());
}

Job replay_manifest(const JobManifest& manifest) {
  Job job{manifest.record(), manifest.checkpoint(), make_initial_ledger(manifest.checkpoint())};
  for (const TaskCommit& commit : manifest.commits()) job.ledger.apply_commit(commit);
  return job;
}

ManifestOrder compare_manifest(const JobManifest& manifest, const Job& job) {
  using enum ManifestOrder;
  const JobRecord& record = manifest.record();
  if (job.record.is_deleted()) return kContained;
  const bool is_job_complete = job.record.state() == JOB_COMPLETE;
  if (record.state() == JOB_COMPLETE && !is_job_complete) return kNewer;
  const uint64_t common_count = count_common_commits(manifest, job.ledger);
  if (std::cmp_equal(common_count, manifest.commits_size()) && record.phase() <= job.record.phase()) {
    return kContained;
  }
  return common_count == job.ledger.get_commit_count() && !is_job_complete ? kNewer : kDivergent;
}

}  // namespace roundtrip
