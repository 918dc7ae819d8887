#include "cluster/coordinator/state/job_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/coordinator/state/stored_record.h"
#include "cluster/job_spec.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

// A record keeps the first version unless its checkpoint is replaced, which that version cannot express.
constexpr uint32_t kFormatVersion = 1;
constexpr uint32_t kReplacedCheckpointFormatVersion = 2;
// A program that ignored JobCheckpoint::exclusions would give a wrong answer.
constexpr uint32_t kExclusionsFormatVersion = 3;
// So would one that ignored TaskCommit::joint_commits (version 4) or SearchTask::start_stride.
constexpr uint32_t kSearchFormatVersion = 5;
constexpr std::string_view kManifestMagic = "roundtrip manifest";
constexpr size_t kChunkBytesMax = kTransactionBytesMax / 2;
constexpr size_t kReasonBytesMax = 4096;

std::string get_record_key(const std::string& job_id) {
  return fmt::format("{}{}/record", kJobKeyPrefix, job_id);
}
std::string get_data_prefix(const std::string& job_id) {
  return fmt::format("{}{}/data/", kJobKeyPrefix, job_id);
}
std::string get_chunk_key(const std::string& job_id, uint32_t index) {
  return fmt::format("{}chunk/{:08x}", get_data_prefix(job_id), index);
}
std::string get_task_prefix(const std::string& job_id) { return get_data_prefix(job_id) + "task/"; }

bool has_known_format(const JobRecord& record) {
  return record.format_version() >= kFormatVersion && record.format_version() <= kSearchFormatVersion;
}

void check_format_version(const JobRecord& record) {
  if (!has_known_format(record)) {
    throw Error(ErrorCode::kCorrupt, "job {} has format version {}; this program reads versions {} to {}",
                record.job_id(), record.format_version(), kFormatVersion, kSearchFormatVersion);
  }
}

JobRecord make_tombstone(const std::string& job_id) {
  JobRecord record;
  record.set_format_version(kFormatVersion);
  record.set_job_id(job_id);
  record.set_is_deleted(true);
  return record;
}

// Whether a later job has taken the name under which `job` was submitted.
bool is_displaced(const Job& job) { return job.get_spec().name().ends_with(job.get_id()); }

JobCheckpoint read_checkpoint(std::span<const KeyValue> entries, const JobRecord& record) {
  std::string bytes;
  for (uint32_t index = record.first_chunk_index(); index < record.chunk_count(); ++index) {
    const std::string key = get_chunk_key(record.job_id(), index);
    const auto entry = std::ranges::lower_bound(entries, key, {}, &KeyValue::key);
    if (entry == entries.end() || entry->key != key) {
      throw Error(ErrorCode::kCorrupt, "the metadata at {} is missing", key);
    }
    bytes += entry->value;
  }
  return parse_record<JobCheckpoint>(get_data_prefix(record.job_id()), bytes);
}

}  // namespace

bool has_known_format(const JobManifest& manifest) {
  return manifest.magic() == kManifestMagic && has_known_format(manifest.record());
}

void JobStore::load_jobs(std::span<const KeyValue> entries) {
  for (const KeyValue& entry : entries) {
    if (!entry.key.ends_with("/record")) continue;
    Job& job = reset_job(parse_record<JobRecord>(entry.key, entry.value));
    if (job.record.is_deleted()) continue;
    if (job.record.has_pipeline_run()) run_ids_.insert(job.record.pipeline_run().id());
    apply_checkpoint(job, read_checkpoint(entries, job.record));
    if (job.record.has_manifest()) catalog_.commit_blob(job.record.manifest(), BlobKind::kManifest);
    const std::string task_prefix = get_task_prefix(job.get_id());
    for (auto task = std::ranges::lower_bound(entries, task_prefix, {}, &KeyValue::key);
         task != entries.end() && task->key.starts_with(task_prefix); ++task) {
      apply_task_commit(job, parse_record<TaskCommit>(task->key, task->value));
    }
  }
}

Job* JobStore::find_job_by_id(const std::string& job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

const Job* JobStore::find_name_owner(const std::string& name) const {
  const auto entry = owner_by_name_.find(name);
  return entry == owner_by_name_.end() ? nullptr : entry->second;
}

Job* JobStore::find_job_by_name(const std::string& name) {
  if (name != kLatestJobName) {
    const auto entry = job_by_name_.find(name);
    return entry == job_by_name_.end() ? nullptr : entry->second;
  }
  Job* latest = nullptr;
  for (const auto& [other_name, job] : job_by_name_) {
    if (job->record.state() != JOB_COMPLETE || is_displaced(*job)) continue;
    if (latest == nullptr || job->record.submit_sequence() > latest->record.submit_sequence()) latest = job;
  }
  return latest;
}

std::vector<Job*> JobStore::list_jobs() {
  std::vector<Job*> jobs;
  for (const auto& [name, job] : job_by_name_) jobs.push_back(job);
  std::ranges::sort(jobs, {}, [](const Job* job) { return job->record.submit_sequence(); });
  return jobs;
}

Job* JobStore::find_next_job() {
  Job* next = nullptr;
  for (const auto& [name, job] : job_by_name_) {
    if (is_terminal_state(job->record.state())) continue;
    if (next == nullptr || job->record.state_sequence() < next->record.state_sequence()) next = job;
  }
  return next != nullptr && next->is_submit_pending ? nullptr : next;
}

Job& JobStore::create_job(const JobSpec& spec) {
  JobRecord record;
  record.set_format_version(kFormatVersion);
  record.set_job_id(fmt::format("{:016x}", environment_.generate_random_id()));
  record.set_submit_sequence(advance_sequence());
  record.set_state_sequence(sequence_);
  record.set_submitted_unix_ms(environment_.get_unix_time_ms());
  for (int phase = 0; phase < PHASE_DONE; ++phase) record.add_phase_costs();
  Job& job = reset_job(record);
  JobCheckpoint part;
  *part.mutable_spec() = spec;
  apply_checkpoint(job, part);
  queue_chunks(job, part);
  job.record.set_spec_chunk_count(job.record.chunk_count());
  queue_record(job, "submit");
  job.is_submit_pending = true;
  environment_.confirm_writes([&job] { job.is_submit_pending = false; });
  spdlog::info("job_submitted job={} job_id={}", spec.name(), job.get_id());
  return job;
}

JobManifest JobStore::make_manifest(const Job& job) const {
  JobManifest manifest;
  manifest.set_magic(kManifestMagic);
  *manifest.mutable_record() = job.record;
  *manifest.mutable_checkpoint() = job.checkpoint;
  for (const TaskLedger::Range& range : job.ledger.get_ranges()) {
    manifest.mutable_commits()->Add(range.commits.begin(), range.commits.end());
  }
  return manifest;
}

void JobStore::import_job(const JobManifest& manifest) {
  JobRecord record = manifest.record();
  const Job* known_job = find_job_by_id(record.job_id());
  record.clear_manifest();
  record.clear_pipeline_run();
  record.set_is_imported(true);
  record.set_first_chunk_index(0);
  record.set_chunk_count(0);
  // The nodes cannot tell whether an unfinished job was cancelled later, so the operator resumes it.
  if (!is_terminal_state(record.state()))
    record.set_state(known_job != nullptr ? known_job->record.state() : JOB_CANCELLED);
  Job& job = reset_job(record);
  // An interrupted import leaves data without a record, and is repeated.
  Transaction removal;
  removal.delete_key(get_record_key(job.get_id())).delete_prefix(get_data_prefix(job.get_id()));
  environment_.queue_transaction(std::move(removal), "import");
  apply_checkpoint(job, manifest.checkpoint());
  queue_chunks(job, job.checkpoint);
  for (const TaskCommit& commit : manifest.commits()) {
    apply_task_commit(job, commit);
    queue_task_commit(job, commit);
  }
  queue_record(job, "import");
  spdlog::warn("job_imported job={} job_id={}", job.get_spec().name(), job.get_id());
}

void JobStore::commit_checkpoint(Job& job, const JobCheckpoint& part, JobPhase phase) {
  job.record.set_phase(phase);
  job.phase_progress = 0;
  clear_pipeline_run(job);
  apply_checkpoint(job, part);
  queue_chunks(job, part);
  queue_record(job, "phase_commit");
  spdlog::info("job_checkpoint job={} phase={}", job.get_spec().name(), get_phase_name(phase));
}

void JobStore::replace_checkpoint(Job& job, JobCheckpoint checkpoint) {
  std::set<std::string> old_ids;
  visit_phase_blobs(job.checkpoint,
                    [&](const BlobRef& blob, BlobKind, uint32_t) { old_ids.insert(blob.id()); });
  job.checkpoint = std::move(checkpoint);
  visit_phase_blobs(job.checkpoint, [&](const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
    if (old_ids.erase(blob.id()) == 0) catalog_.commit_blob(blob, kind, partition_index);
  });
  for (const std::string& id : old_ids) catalog_.release_blob(id);

  JobRecord& record = job.record;
  const uint32_t old_first_index = record.first_chunk_index();
  record.set_format_version(std::max(record.format_version(), job.checkpoint.has_exclusions()
                                                                  ? kExclusionsFormatVersion
                                                                  : kReplacedCheckpointFormatVersion));
  record.set_first_chunk_index(record.chunk_count());
  queue_chunks(job, job.checkpoint);
  if (!job.checkpoint.has_input()) record.set_spec_chunk_count(record.chunk_count());
  queue_record(job, "checkpoint_replacement");
  for (uint32_t index = old_first_index; index < record.first_chunk_index(); ++index) {
    environment_.queue_transaction(Transaction().delete_key(get_chunk_key(job.get_id(), index)),
                                   "chunk_deletion");
  }
  spdlog::info("job_checkpoint_replaced job={} blob_count={}", job.get_spec().name(), old_ids.size());
}

TaskId JobStore::commit_tasks(Job& job, std::vector<TaskId> task_ids, std::vector<SearchResult> results) {
  const TaskCommit commit = job.ledger.make_commit(std::move(task_ids), std::move(results));
  if (job.record.format_version() < kSearchFormatVersion) {
    job.record.set_format_version(kSearchFormatVersion);
    queue_record(job, "state_change");
  }
  queue_task_commit(job, commit);
  apply_task_commit(job, commit);
  return commit.first_child_id();
}

void JobStore::commit_manifest(Job& job, const BlobRef& manifest) {
  catalog_.release_blob(job.record.manifest().id());
  catalog_.commit_blob(manifest, BlobKind::kManifest);
  *job.record.mutable_manifest() = manifest;
  queue_record(job, "manifest_commit");
}

void JobStore::commit_pipeline_run(Job& job, const PipelineRun& run) {
  clear_pipeline_run(job);
  *job.record.mutable_pipeline_run() = run;
  run_ids_.insert(run.id());
  queue_record(job, "run_start");
}

void JobStore::discard_pipeline_run(Job& job) {
  if (!job.record.has_pipeline_run()) return;
  clear_pipeline_run(job);
  queue_record(job, "run_discard");
}

void JobStore::clear_pipeline_run(Job& job) {
  run_ids_.erase(job.record.pipeline_run().id());
  job.record.clear_pipeline_run();
}

void JobStore::discard_input(Job& job) {
  check_invariant(job.record.phase() == PHASE_INGEST, "no commit depends on the discarded input");
  job.checkpoint.clear_input();
  clear_pipeline_run(job);
  job.record.set_chunk_count(job.record.spec_chunk_count());
  queue_record(job, "input_discard");
}

void JobStore::change_state(Job& job, JobState state, const std::optional<Error>& error) {
  JobRecord& record = job.record;
  record.set_state(state);
  if (is_terminal_state(state)) clear_pipeline_run(job);
  record.set_state_sequence(advance_sequence());
  if (state == JOB_QUEUED) record.set_resume_sequence(record.state_sequence());
  record.set_reason(error ? std::string(error->what()).substr(0, kReasonBytesMax) : "");
  record.set_error_code(error ? static_cast<uint32_t>(error->get_code()) : 0);
  record.set_finished_unix_ms(is_terminal_state(state) ? environment_.get_unix_time_ms() : 0);
  if (state == JOB_COMPLETE) {
    record.set_phase(PHASE_DONE);
    JobCheckpoint part;
    for (const auto& [address, usage] : job.usage_by_node) *part.add_node_usage() = usage;
    apply_checkpoint(job, part);
    queue_chunks(job, part);
  }
  queue_record(job, state == JOB_COMPLETE ? "complete" : "state_change");
  spdlog::info("job_state job={} state={} reason=\"{}\"", job.get_spec().name(), get_state_name(state),
               record.reason());
}

void JobStore::advance_version(Job& job) {
  job.record.set_state_sequence(advance_sequence());
  queue_record(job, "state_change");
}

void JobStore::delete_job(Job& job) {
  spdlog::warn("job_deleted job={} job_id={} segment_bytes={}", job.get_spec().name(), job.get_id(),
               job.ledger.get_segment_bytes());
  JobRecord record = make_tombstone(job.get_id());
  record.set_submit_sequence(job.record.submit_sequence());
  record.set_state_sequence(advance_sequence());
  record.set_reserved_name(job.get_spec().name());
  record.set_deleted_name(job.get_spec().name());
  reset_job(record);
  Transaction transaction;
  transaction.put_value(get_record_key(job.get_id()), job.record.SerializeAsString())
      .delete_prefix(get_data_prefix(job.get_id()));
  environment_.queue_transaction(std::move(transaction), "delete");
}

void JobStore::add_tombstone(const std::string& job_id) {
  queue_record(reset_job(make_tombstone(job_id)), "import");
}

void JobStore::release_name(Job& deleted_job) {
  std::erase_if(deleted_job_by_name_, [&](const auto& entry) { return entry.second == &deleted_job; });
  deleted_job.record.clear_reserved_name();
  queue_record(deleted_job, "name_release");
}

std::vector<Job*> JobStore::list_reserving_jobs() const {
  std::vector<Job*> jobs;
  for (const auto& [name, job] : deleted_job_by_name_) jobs.push_back(job);
  return jobs;
}

// Creates the job of `record` in memory, or discards all other state of that job.
Job& JobStore::reset_job(const JobRecord& record) {
  check_format_version(record);
  Job& job = jobs_[record.job_id()];
  job_by_name_.erase(job.get_spec().name());
  catalog_.release_job_blobs(record.job_id());
  clear_pipeline_run(job);
  job = Job();
  job.record = record;
  sequence_ = std::max(sequence_, record.state_sequence());
  if (!record.reserved_name().empty()) deleted_job_by_name_.emplace(record.reserved_name(), &job);
  if (!record.deleted_name().empty()) claim_name(job, record.deleted_name());
  return job;
}

uint64_t JobStore::advance_sequence() {
  return sequence_ = std::max(sequence_ + 1, static_cast<uint64_t>(environment_.get_unix_time_ms()));
}

// The last submission owns a name, in whichever order the jobs are loaded or imported. An earlier job that is
// not known to be deleted is renamed to NAME-JOB_ID.
void JobStore::claim_name(Job& job, const std::string& name) {
  Job*& owner = owner_by_name_[name];
  Job* displaced = &job;
  if (owner == nullptr || owner->record.submit_sequence() <= job.record.submit_sequence())
    std::swap(owner, displaced);
  job_by_name_.erase(name);
  if (!owner->record.is_deleted()) job_by_name_[name] = owner;
  if (displaced == nullptr || displaced == owner || displaced->record.is_deleted()) return;
  const std::string new_name = name + "-" + displaced->get_id();
  displaced->checkpoint.mutable_spec()->set_name(new_name);
  job_by_name_[new_name] = owner_by_name_[new_name] = displaced;
}

void JobStore::apply_checkpoint(Job& job, const JobCheckpoint& part) {
  job.checkpoint.MergeFrom(part);
  if (part.has_spec()) claim_name(job, part.spec().name());
  if (part.has_exclusions()) catalog_.commit_blob(part.exclusions().blob(), BlobKind::kExclusions);
  if (part.has_partition()) {
    const auto& range_ends = part.partition().plan().range_ends();
    job.ledger = TaskLedger({range_ends.data(), static_cast<size_t>(range_ends.size())});
    visit_checkpoint_blobs(job.checkpoint, [this](const BlobRef& blob, BlobKind, uint32_t) {
      catalog_.release_blob(blob.id());
    });
  }
  visit_phase_blobs(part, [this](const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
    catalog_.commit_blob(blob, kind, partition_index);
  });
}

void JobStore::apply_task_commit(Job& job, const TaskCommit& commit) {
  job.ledger.apply_commit(commit);
  if (commit.result().has_segment()) catalog_.commit_blob(commit.result().segment(), BlobKind::kSegment);
  for (const TaskCommit& joint : commit.joint_commits()) {
    if (joint.result().has_segment()) catalog_.commit_blob(joint.result().segment(), BlobKind::kSegment);
  }
}

void JobStore::queue_chunks(Job& job, const JobCheckpoint& part) {
  const std::string bytes = part.SerializeAsString();
  for (size_t offset = 0; offset < bytes.size(); offset += kChunkBytesMax) {
    const uint32_t index = job.record.chunk_count();
    environment_.queue_transaction(
        Transaction().put_value(get_chunk_key(job.get_id(), index), bytes.substr(offset, kChunkBytesMax)),
        "chunk_write");
    job.record.set_chunk_count(index + 1);
  }
}

void JobStore::queue_task_commit(const Job& job, const TaskCommit& commit) {
  const std::string key = fmt::format("{}{:016x}", get_task_prefix(job.get_id()), commit.task_id());
  Transaction transaction;
  transaction.require_absent(key).put_value(key, commit.SerializeAsString());
  validate_transaction(transaction);
  environment_.queue_transaction(std::move(transaction), "task_commit");
}

void JobStore::queue_record(Job& job, std::string_view step) {
  const bool is_running = job.is_running && !is_terminal_state(job.record.state());
  job.record.set_running_unix_ms(is_running ? environment_.get_unix_time_ms() : 0);
  environment_.queue_transaction(
      Transaction().put_value(get_record_key(job.get_id()), job.record.SerializeAsString()), step);
}

}  // namespace roundtrip
