#include "cluster/coordinator/index/index_keeper.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/catch_error.h"
#include "cluster/coordinator/index/index_prefix.h"
#include "cluster/coordinator/job_report.h"
#include "index/index_format.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// One core scans this much in about 0.2 s.
constexpr uint64_t kDefaultIndexedBytesMin = uint64_t{192} << 20;
constexpr double kScanSeconds = 0.1;
// Bounds the disk space of the indexes, and their entries in the catalog.
constexpr size_t kIndexedJobCountMax = 8;
// A job that follows another at once then has no tasks to displace.
constexpr double kIdleSecondsMin = 0.25;
constexpr double kRetrySecondsMin = 2;
constexpr double kRetrySecondsMax = 3600;

}  // namespace

uint64_t read_indexed_bytes_min() {
  const char* text = std::getenv("ROUNDTRIP_INDEXED_BYTES_MIN");
  if (text == nullptr) return kDefaultIndexedBytesMin;
  const std::optional<uint64_t> bytes = try_parse_unsigned(text);
  if (!bytes)
    spdlog::warn("variable_ignored name=ROUNDTRIP_INDEXED_BYTES_MIN value={:?} expected=integer", text);
  return bytes.value_or(kDefaultIndexedBytesMin);
}

void IndexKeeper::advance_indexes() {
  if (context_.running_job != nullptr || context_.recovering_job != nullptr) {
    busy_time_ = context_.get_time_seconds();
    if (build_) {
      spdlog::info("index_build_yielded job_id={}", build_->get_job_id());
      end_build(/*keeps_blobs=*/false);
    }
  }
  transfer_.check_node();
  if (scan_limiter_.is_due(kScanSeconds)) scan_limiter_.run_scan([this] { scan_jobs(); });
  if (build_) advance_build();
}

void IndexKeeper::add_index_blobs(ResultSnapshot& snapshot) const {
  const auto entry = index_by_job_.find(snapshot.status().job_id());
  if (entry == index_by_job_.end() || !is_reachable(entry->second)) return;
  *snapshot.mutable_account_index() = entry->second.descriptor.blobs();
  for (BlobRef& blob : *snapshot.mutable_account_index()) context_.catalog.refresh_replicas(blob);
}

// Newest first. A job that lacks disk space gets that of the indexes.
std::vector<Job*> IndexKeeper::list_indexed_jobs() {
  const Job* running_job = context_.running_job;
  if (running_job != nullptr && running_job->stall && running_job->stall->code == ErrorCode::kDiskFull)
    return {};
  std::vector<Job*> jobs = context_.jobs.list_jobs();
  std::map<std::string, uint64_t> known_bytes = std::exchange(segment_bytes_by_job_, {});
  std::erase_if(jobs, [&](const Job* job) {
    if (job->record.state() != JOB_COMPLETE || job->damage) return true;
    // Its size is unknown for now, and its index must not be deleted meanwhile.
    if (!job->is_loaded && !job->record.has_archive()) return false;
    auto known = known_bytes.extract(job->get_id());
    const auto entry =
        known ? segment_bytes_by_job_.insert(std::move(known)).position
              : segment_bytes_by_job_.emplace(job->get_id(), make_job_summary(context_, *job).segment_bytes())
                    .first;
    return entry->second == 0 || entry->second < segment_bytes_min_;
  });
  std::ranges::stable_sort(jobs, std::greater(), [](const Job* job) { return job->record.state_sequence(); });
  size_t sized_count = 0;
  std::erase_if(jobs, [&](const Job* job) {
    return segment_bytes_by_job_.contains(job->get_id()) && ++sized_count > kIndexedJobCountMax;
  });
  return jobs;
}

void IndexKeeper::scan_jobs() {
  const std::vector<Job*> jobs = list_indexed_jobs();
  const auto find_job = [&](const std::string& job_id) {
    const auto job = std::ranges::find(jobs, job_id, &Job::get_id);
    return job == jobs.end() ? nullptr : *job;
  };
  if (build_ && find_job(build_->get_job_id()) == nullptr) end_build(/*keeps_blobs=*/false);
  std::erase_if(retry_by_job_, [&](const auto& entry) { return find_job(entry.first) == nullptr; });
  for (auto next = index_by_job_.begin(); next != index_by_job_.end();) {
    auto& [job_id, index] = *next;
    const Job* job = find_job(job_id);
    const bool is_valid = job != nullptr && is_index_valid(*job, index);
    if (!is_valid) {
      spdlog::info("index_dropped job_id={}", job_id);
      rejected_prefixes_.insert(index.prefix);
      context_.catalog.remove_job_from_scope(index.prefix);
    }
    next = is_valid ? std::next(next) : index_by_job_.erase(next);
  }

  std::set<std::string> undecided_job_ids;
  for (const std::string& prefix : context_.catalog.get_digests_by_job() | std::views::keys) {
    const std::optional<std::string> job_id = find_indexed_job_id(prefix);
    if (!job_id || (build_ && build_->get_prefix() == prefix)) continue;
    const auto index = index_by_job_.find(*job_id);
    if (index != index_by_job_.end() && index->second.prefix == prefix) continue;
    const bool lacks_index = find_job(*job_id) != nullptr && index == index_by_job_.end() &&
                             !(build_ && build_->get_job_id() == *job_id);
    if (lacks_index && !rejected_prefixes_.contains(prefix) && examine_prefix(prefix, *job_id)) {
      undecided_job_ids.insert(*job_id);
    } else {
      delete_prefix(prefix);
    }
  }

  const double now = context_.get_time_seconds();
  if (build_ || now < busy_time_ + kIdleSecondsMin) return;
  for (Job* job : jobs) {
    const std::string& job_id = job->get_id();
    if (index_by_job_.contains(job_id) || undecided_job_ids.contains(job_id) ||
        !segment_bytes_by_job_.contains(job_id) || job->record.has_result_loss() ||
        now < retry_by_job_[job_id].time)
      continue;
    return start_build(*job);
  }
}

bool IndexKeeper::is_reachable(const StoredIndex& index) const {
  return std::ranges::all_of(index.descriptor.blobs(),
                             [this](const BlobRef& blob) { return context_.catalog.is_reachable(blob); });
}

bool IndexKeeper::is_index_valid(const Job& job, StoredIndex& index) const {
  const double now = context_.get_time_seconds();
  if (is_reachable(index)) index.reachable_time = now;
  if (now > index.reachable_time + context_.environment.get_dead_timeout_seconds()) return false;
  const std::pair version(job.generation, job.checkpoint.range_replacements_size());
  return !job.is_loaded || std::exchange(index.checked_version, version) == version ||
         compute_segment_digest(job) == index.descriptor.segment_digest();
}

bool IndexKeeper::examine_prefix(const std::string& prefix, const std::string& job_id) {
  const double now = context_.get_time_seconds();
  const auto [discovery, is_new] = discovery_time_by_prefix_.try_emplace(prefix, now);
  if (is_new) context_.catalog.add_job_to_scope(prefix, /*includes_segments=*/true);
  if (now > discovery->second + context_.environment.get_dead_timeout_seconds() + kRetrySecondsMin)
    return false;
  if (transfer_.is_running() || !context_.catalog.have_nodes_listed_job(prefix)) return true;
  for (const std::string& blob_id : context_.catalog.list_job_entries(prefix) | std::views::keys) {
    if (!blob_id.ends_with(kIndexDescriptorName)) continue;
    read_descriptor(prefix, job_id, blob_id);
    return true;
  }
  // Without a descriptor the build is unfinished, unless all holders of the descriptor are down.
  return context_.membership.list_down_addresses().size() >= context_.copy_count;
}

void IndexKeeper::read_descriptor(const std::string& prefix, const std::string& job_id,
                                  const std::string& blob_id) {
  const std::vector<NodeIndex> holders = context_.catalog.list_live_holders(blob_id);
  if (holders.empty()) return;
  const auto adopt_index = [this, prefix, job_id](const std::optional<Error>& error, const BlobRef&,
                                                  const std::string& contents) {
    if (error || rejected_prefixes_.contains(prefix)) return;
    StoredIndex index{.prefix = prefix, .reachable_time = context_.get_time_seconds()};
    if (!index.descriptor.ParseFromString(contents) || index.descriptor.version() != kAccountIndexVersion) {
      rejected_prefixes_.insert(prefix);
      return;
    }
    discovery_time_by_prefix_.erase(prefix);
    index_by_job_.try_emplace(job_id, std::move(index));
    spdlog::info("index_adopted job_id={}", job_id);
  };
  transfer_.start_read(holders[context_.environment.generate_random_id() % holders.size()], blob_id,
                       adopt_index);
}

void IndexKeeper::delete_prefix(const std::string& prefix) {
  rejected_prefixes_.insert(prefix);
  discovery_time_by_prefix_.erase(prefix);
  context_.catalog.remove_job_from_scope(prefix);
  const std::vector<uint64_t>& digests = context_.catalog.get_digests_by_job().at(prefix);
  NodeCommand command;
  command.mutable_delete_blobs()->add_job_ids(prefix);
  for (NodeIndex node = 0; node < digests.size(); ++node) {
    if (digests[node] == 0 || !context_.membership[node].is_up ||
        !pending_deletions_.emplace(node, prefix).second)
      continue;
    context_.send_command(node, command, kLongCommandTimeoutSeconds,
                          [this, node, prefix](auto&&...) { pending_deletions_.erase({node, prefix}); });
  }
}

void IndexKeeper::start_build(Job& job) {
  const std::optional<Error> error = catch_error([&] {
    if (!loader_.request_job(job)) return;
    build_.emplace(context_, job);
    build_start_time_ = context_.get_time_seconds();
    spdlog::info("index_build_started job={} job_id={}", job.get_spec().name(), job.get_id());
  });
  if (error) record_failure(job.get_id(), *error);
}

void IndexKeeper::advance_build() {
  std::optional<AccountIndexDescriptor> descriptor;
  if (const std::optional<Error> error = catch_error([&] { descriptor = build_->advance_build(); })) {
    record_failure(build_->get_job_id(), *error);
    return end_build(/*keeps_blobs=*/false);
  }
  if (!descriptor) return;
  const double now = context_.get_time_seconds();
  spdlog::info("index_built job_id={} seconds={:.2f}", build_->get_job_id(), now - build_start_time_);
  index_by_job_[build_->get_job_id()] = {build_->get_prefix(), *std::move(descriptor), now};
  retry_by_job_.erase(build_->get_job_id());
  end_build(/*keeps_blobs=*/true);
}

void IndexKeeper::record_failure(const std::string& job_id, const Error& error) {
  Retry& retry = retry_by_job_[job_id];
  retry.delay_seconds = std::clamp(2 * retry.delay_seconds, kRetrySecondsMin, kRetrySecondsMax);
  retry.time = context_.get_time_seconds() + retry.delay_seconds;
  spdlog::warn("index_build_failed job_id={} retry_seconds={} error={:?}", job_id, retry.delay_seconds,
               error.what());
}

void IndexKeeper::end_build(bool keeps_blobs) {
  if (!keeps_blobs) {
    rejected_prefixes_.insert(build_->get_prefix());
    context_.catalog.remove_job_from_scope(build_->get_prefix());
  }
  build_.reset();
}

}  // namespace roundtrip
