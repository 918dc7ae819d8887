#include "cluster/coordinator/state/job_record.h"

#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "base/hash.h"
#include "cluster/coordinator/state/job_keys.h"
#include "cluster/coordinator/state/stored_record.h"
#include "cluster/job_status.h"

namespace roundtrip {

uint64_t compute_checkpoint_checksum(const Job& job) {
  return std::accumulate(job.chunk_checksums.begin(), job.chunk_checksums.end(), uint64_t{0});
}

uint64_t compute_totals_checksum(const TaskLedger& ledger) {
  const CycleTotals& totals = ledger.get_finished_totals();
  uint64_t checksum = totals.digest();
  for (const uint64_t value :
       {uint64_t{ledger.get_finished_range_count()}, ledger.get_cycle_count(), ledger.get_segment_bytes()})
    checksum = mix_bits(checksum + value);
  return checksum;
}

void validate_record(const JobRecord& record, const std::string& job_id) {
  const bool is_complete = record.state() == JOB_COMPLETE;
  const bool is_valid =
      record.is_deleted()
          ? record.phase_costs().empty() && record.chunk_count() == 0 && !record.has_manifest()
          : record.phase_costs_size() == PHASE_DONE && JobPhase_IsValid(record.phase()) &&
                (record.state() == JOB_QUEUED || is_terminal_state(record.state())) &&
                is_complete == (record.phase() == PHASE_DONE) &&
                (!record.has_archive() || (is_complete && record.has_manifest()));
  if (!is_valid || record.job_id() != job_id || record.format_version() == 0)
    throw Error(ErrorCode::kCorrupt, "the fields of {} contradict each other", get_record_key(job_id));
}

bool has_known_format(const JobRecord& record) {
  return record.format_version() >= 1 && record.format_version() <= kJobFormatVersion;
}

void check_format_version(const JobRecord& record) {
  if (!has_known_format(record)) {
    throw Error(ErrorCode::kCorrupt, "job {} has format version {}; this program reads versions 1 to {}",
                record.job_id(), record.format_version(), kJobFormatVersion);
  }
}

JobRecord make_tombstone(const std::string& job_id) {
  JobRecord record;
  record.set_format_version(kJobFormatVersion);
  record.set_job_id(job_id);
  record.set_is_deleted(true);
  return record;
}

JobCheckpoint read_checkpoint(std::span<const KeyValue> entries, Job& job) {
  const JobRecord& record = job.record;
  std::string bytes;
  for (uint32_t index = record.first_chunk_index(); index < record.chunk_count(); ++index) {
    const std::string chunk = concatenate_values(entries, get_chunk_key(record.job_id(), index));
    job.chunk_checksums.push_back(compute_checksum(as_bytes(chunk), index));
    bytes += chunk;
  }
  auto checkpoint = parse_record<JobCheckpoint>(get_data_prefix(record.job_id()), bytes);
  if (!checkpoint.has_spec() || (record.format_version() >= kFirstChecksumFormatVersion &&
                                 record.checkpoint_checksum() != compute_checkpoint_checksum(job))) {
    throw Error(ErrorCode::kCorrupt, "the checkpoint of job {} does not match its record", record.job_id());
  }
  return checkpoint;
}

JobSpec find_spec(std::span<const KeyValue> entries, const std::string& job_id, const JobRecord& record) {
  if (record.archive().path_bytes() > 0) {
    JobSpec spec;
    spec.set_name(record.archive().status().spec().name());
    return spec;
  }
  if (record.has_archive()) return record.archive().status().spec();
  std::string bytes;
  JobCheckpoint checkpoint;
  const std::string prefix = get_chunk_prefix(job_id);
  for (const KeyValue& entry : select_entries(entries, prefix)) {
    if (checkpoint.ParseFromString(bytes += entry.value)) return checkpoint.spec();
  }
  return {};
}

std::vector<TaskCommit> read_recent_commits(std::span<const KeyValue> entries, const Job& job,
                                            uint64_t& expected_count) {
  std::vector<TaskCommit> commits;
  const std::string prefix = get_task_prefix(job.get_id());
  for (const KeyValue& entry : select_entries(entries, prefix)) {
    auto batch = parse_record<CommitBatch>(entry.key, entry.value);
    if (!batch.commit_counts().empty()) {
      const uint64_t commit_count = std::ranges::max(batch.commit_counts());
      // Damage to etcd's record of a deletion brings back a commit that the snapshot has.
      if (commit_count <= job.ledger.get_commit_count()) continue;
      expected_count = std::max(expected_count, commit_count);
    }
    // Before format version 5, the value was one TaskCommit.
    if (batch.commits().empty()) batch.add_commits(entry.value);
    for (const std::string& bytes : batch.commits())
      commits.push_back(parse_record<TaskCommit>(entry.key, bytes));
  }
  std::ranges::sort(commits, {}, &TaskCommit::task_id);
  return commits;
}

bool has_known_format(const JobManifest& manifest) {
  return manifest.magic() == kManifestMagic && has_known_format(manifest.record());
}

}  // namespace roundtrip
