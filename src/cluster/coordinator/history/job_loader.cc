#include "cluster/coordinator/history/job_loader.h"

#include <spdlog/spdlog.h>

#include "base/catch_error.h"
#include "cluster/coordinator/state/archived_paths.h"
#include "cluster/coordinator/state/manifest.h"
#include "cluster/coordinator/state/manifest_copies.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 0.1;
constexpr double kRetrySeconds = 0.25;
constexpr uint64_t kLoadCostPerJob = 1000;
// The archived jobs in memory cost at most this much, unless they are this few.
constexpr uint64_t kLoadCostMax = 200'000;
constexpr size_t kLoadCountMin = 2;
// An archived job leaves memory this long after its last request; the shorter time applies if another waits.
constexpr double kIdleSecondsMax = 60;
constexpr double kIdleSecondsMin = 0.5;

Job parse_archived_job(const Job& job, const std::string& blob_id, const std::string& bytes) {
  JobManifest manifest;
  if (manifest.ParseFromString(bytes) && has_known_format(manifest)) {
    Job contents = replay_manifest(manifest);
    if (contents.ledger.get_open_tasks().empty() &&
        contents.ledger.get_finished_totals().digest() == job.record.archive().status().totals().digest()) {
      return contents;
    }
  }
  throw Error(ErrorCode::kCorrupt, "manifest {} does not match the record of job '{}'", blob_id,
              job.get_spec().name());
}

}  // namespace

uint64_t estimate_load_cost(const Job& job) { return kLoadCostPerJob + job.record.archive().commit_count(); }

bool JobLoader::request_job(Job& job) {
  if (!job.record.has_archive()) return job.is_loaded;
  const auto entry = load_by_job_.find(job.get_id());
  const bool is_known = entry != load_by_job_.end();
  if (!is_known && !job.is_loaded && !try_make_room(job)) return false;
  Load& load = is_known ? entry->second : start_load(job);
  load.request_time = context_.get_time_seconds();
  if (job.is_loaded || load.is_reading || load.contents) return job.is_loaded;
  if (load.error && load.request_time < load.retry_time) throw Error(*load.error);
  read_manifest(job, load);
  return false;
}

void JobLoader::add_archived_paths(ClientReply reply, const ClientCallback& on_complete) {
  struct PendingReply {
    ClientReply reply;
    std::optional<Error> error{};
    size_t step_count = 1;
  };
  const auto pending = std::make_shared<PendingReply>(std::move(reply));
  const auto finish_step = [pending, on_complete] {
    if (--pending->step_count == 0) on_complete(pending->error, std::move(pending->reply));
  };
  const auto read_paths = [&](JobStatus& status) {
    Job* job = context_.jobs.find_job_by_id(status.job_id());
    if (job == nullptr || job->record.archive().path_bytes() == 0) return;
    ++pending->step_count;
    const auto on_read = [this, pending, finish_step, job, generation = job->generation,
                          input = status.mutable_spec()->mutable_input()](std::span<const KeyValue> entries) {
      // The node repeats a request that fails with kUnavailable.
      if (job->generation != generation) {
        pending->error =
            Error(ErrorCode::kUnavailable, "job {} changed while its input paths were read", job->get_id());
      } else if (const auto error =
                     catch_error([&] { restore_archived_paths(job->record, entries, *input); })) {
        pending->error = Error(ErrorCode::kUnavailable, "{}", error->what());
        repair_archived_paths(*job);
      }
      finish_step();
    };
    read_stored_paths(*job, on_read);
  };
  if (pending->reply.status().has_spec()) read_paths(*pending->reply.mutable_status());
  if (pending->reply.has_jobs()) {
    for (JobStatus& status : *pending->reply.mutable_jobs()->mutable_jobs()) read_paths(status);
  }
  finish_step();
}

// Concurrent requests share one read, or their queue would delay every other read of the metadata.
void JobLoader::read_stored_paths(const Job& job, ReadCallback on_read) {
  const std::pair<std::string, uint64_t> key(job.get_id(), job.generation);
  std::vector<ReadCallback>& callbacks = path_callbacks_[key];
  callbacks.push_back(std::move(on_read));
  if (callbacks.size() > 1) return;
  context_.environment.read_prefix(get_paths_prefix(job.get_id()),
                                   [this, key](std::span<const KeyValue> entries) {
                                     const auto waiting = path_callbacks_.extract(key);
                                     for (const ReadCallback& callback : waiting.mapped()) callback(entries);
                                   });
}

// The first call only starts to read the manifest.
void JobLoader::repair_archived_paths(Job& job) {
  if (catch_error([&] { request_job(job); }) || !job.is_loaded) return;
  spdlog::error("archived_paths_repaired job_id={}", job.get_id());
  JobArchive archive = job.record.archive();
  *archive.mutable_status()->mutable_spec()->mutable_input()->mutable_paths() =
      job.get_spec().input().paths();
  context_.jobs.archive_job(job, archive);
}

bool JobLoader::try_make_room(const Job& job) {
  std::multimap<double, Job*> jobs_by_request_time;
  uint64_t cost = estimate_load_cost(job);
  for (const auto& [job_id, load] : load_by_job_) {
    Job* other = context_.jobs.find_job_by_id(job_id);
    if (!other->record.has_archive()) continue;
    jobs_by_request_time.emplace(load.request_time, other);
    cost += estimate_load_cost(*other);
  }
  size_t count = jobs_by_request_time.size();
  for (const auto& [request_time, other] : jobs_by_request_time) {
    if (cost <= kLoadCostMax || count-- < kLoadCountMin) break;
    if (context_.get_time_seconds() < request_time + kIdleSecondsMin) return false;
    cost -= estimate_load_cost(*other);
    unload_job(*other);
  }
  return true;
}

JobLoader::Load& JobLoader::start_load(Job& job) {
  context_.catalog.add_job_to_scope(job.get_id(), /*includes_segments=*/true);
  Load& load = load_by_job_[job.get_id()];
  load.job_generation = job.generation;
  return load;
}

void JobLoader::unload_job(Job& job) {
  if (context_.recovering_job == &job) return;
  // ManifestWriter needs the job in memory to replace a lost manifest.
  if (job.is_loaded && !context_.catalog.is_reachable(job.record.manifest())) return;
  context_.jobs.unload_job(job);
  load_by_job_.erase(job.get_id());
}

void JobLoader::advance_loads() {
  const double now = context_.get_time_seconds();
  if (now >= scan_time_) {
    scan_time_ = now + kScanSeconds;
    for (Job* job : context_.jobs.list_jobs()) {
      if (job->is_loaded || job->record.has_archive() || load_by_job_.contains(job->get_id())) continue;
      start_load(*job).contents.emplace();
    }
  }
  for (auto entry = load_by_job_.begin(); entry != load_by_job_.end();) {
    auto& [job_id, load] = *entry++;
    Job& job = *context_.jobs.find_job_by_id(job_id);
    if (job.generation != load.job_generation || (job.is_loaded && !job.record.has_archive())) {
      load_by_job_.erase(job.get_id());
    } else if (job.record.has_archive() && now >= load.request_time + kIdleSecondsMax) {
      unload_job(job);
    } else if (!load.is_reading && load.contents) {
      advance_load(job, load);
    } else if (load.transfer) {
      load.transfer->check_node();
    }
  }
}

void JobLoader::advance_load(Job& job, Load& load) {
  // An imported job may commit its partition phase while it is being loaded.
  if (load.contents->ledger.get_ranges().empty()) load.contents->ledger = make_initial_ledger(job.checkpoint);
  if (load.batch_count < job.record.history_batch_count()) return read_history(job, load);
  if (!context_.catalog.have_nodes_listed_job(job.get_id())) return;
  apply_or_mark_damaged(job,
                        [&] { context_.jobs.finish_load(job, *std::exchange(load.contents, std::nullopt)); });
  load.request_time = context_.get_time_seconds();
}

void JobLoader::apply_or_mark_damaged(Job& job, const std::function<void()>& apply) {
  const std::optional<Error> error = catch_error(apply);
  if (!error) return;
  if (error->get_code() != ErrorCode::kCorrupt) throw Error(*error);
  context_.environment.request_metadata_repair();
  runner_.stop_job(job);
  context_.jobs.mark_damaged(job, *error);
}

void JobLoader::read_history(Job& job, Load& load) {
  load.is_reading = true;
  const uint32_t end_index =
      std::min(job.record.history_batch_count(), (load.batch_count / kBatchesPerPage + 1) * kBatchesPerPage);
  context_.environment.read_prefix(
      get_page_prefix(job.get_id(), load.batch_count),
      load.guard.wrap_callback([this, &job, &load, end_index](std::span<const KeyValue> entries) {
        if (job.generation != load.job_generation) return;
        load.is_reading = false;
        apply_or_mark_damaged(job, [&] {
          for (; load.batch_count < end_index; ++load.batch_count) {
            const std::string prefix = get_batch_prefix(job.get_id(), load.batch_count);
            load.contents->ledger.apply_batch(
                parse_record<CommitBatch>(prefix, concatenate_values(entries, prefix)));
          }
        });
      }));
}

void JobLoader::read_manifest(const Job& job, Load& load) {
  const auto copies = list_manifest_copies(context_.catalog, job);
  if (copies.empty()) {
    MissingBlobs missing_blobs(context_.catalog);
    missing_blobs(job.record.manifest(), BlobKind::kArchive, 0);
    throw Error(ErrorCode::kUnavailable, "job '{}' is archived, and {}", job.get_spec().name(),
                missing_blobs.make_stall()->reason);
  }
  const auto& [blob_id, node] = copies[load.read_count++ % copies.size()];
  load.is_reading = true;
  const auto on_reply = [this, &job, &load, blob_id](const std::optional<Error>& error, const BlobRef&,
                                                     const std::string& contents) {
    load.is_reading = false;
    load.error =
        error ? error : catch_error([&] { load.contents = parse_archived_job(job, blob_id, contents); });
    load.request_time = context_.get_time_seconds();
    load.retry_time = load.request_time + kRetrySeconds;
    if (load.error) spdlog::warn("manifest_unreadable blob={} error={:?}", blob_id, load.error->what());
  };
  load.transfer.emplace(context_).start_read(node, blob_id, on_reply);
}

}  // namespace roundtrip
