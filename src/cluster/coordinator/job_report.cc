#include "cluster/coordinator/job_report.h"

#include <set>

#include "cluster/coordinator/state/archived_paths.h"
#include "cluster/coordinator/state/segment_index.h"
#include "cluster/job_status.h"
#include "cluster/snapshot_checks.h"
#include "input/checks/ids/input_warnings.h"
#include "input/values/account_spelling.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

constexpr size_t kSegmentsPerPage = 20000;
// A page ends with the element that exceeds this.
constexpr size_t kPageBytes = size_t{4} << 20;
constexpr size_t kArchiveBytesMax = kTransactionBytesMax / 2;

void describe_state(const Job& job, JobStatus& status) {
  const JobRecord& record = job.record;
  status.set_state(job.is_running ? JOB_RUNNING : record.state());
  status.set_phase(record.phase());
  status.set_reason(record.reason());
  status.set_error_code(record.error_code());
  status.set_phase_progress(record.phase() == PHASE_DONE ? 1 : job.phase_progress);
  status.set_submitted_unix_ms(record.submitted_unix_ms());
  status.set_finished_unix_ms(record.finished_unix_ms());
  *status.mutable_phase_costs() = record.phase_costs();
  const std::optional<Stall>& stall = job.stall ? job.stall : job.deferral_stall;
  if (!stall || is_terminal_state(record.state())) return;
  status.set_state(JOB_STALLED);
  status.set_reason(stall->reason);
  status.set_error_code(static_cast<uint32_t>(stall->code));
  status.mutable_missing_partitions()->Add(stall->missing_partitions.begin(),
                                           stall->missing_partitions.end());
  status.mutable_missing_nodes()->Add(stall->missing_nodes.begin(), stall->missing_nodes.end());
}

void describe_result_loss(const JobRecord& record, JobStatus& status) {
  if (!record.has_result_loss() || !is_terminal_state(record.state())) return;
  status.add_warnings(record.result_loss().description());
  if (record.state() != JOB_COMPLETE) return;
  status.set_reason(record.result_loss().description());
  status.set_error_code(record.result_loss().error_code());
}

void explain_queue(const CoordinatorContext& context, const Job& job, JobStatus& status) {
  if (status.state() != JOB_QUEUED) return;
  if (context.recovering_job != nullptr) {
    return status.set_reason(fmt::format("waiting while lost results of job '{}' are computed again",
                                         context.recovering_job->get_spec().name()));
  }
  const Job* running_job = context.running_job;
  if (running_job == nullptr) return;
  std::string reason = fmt::format("waiting for job '{}'", running_job->get_spec().name());
  if (running_job->get_spec().priority() > job.get_spec().priority())
    reason += fmt::format(" of the higher priority {}", running_job->get_spec().priority());
  if (running_job->stall) reason += ", which is stalled: " + running_job->stall->reason;
  status.set_reason(job.checkpoint.has_input() ? "suspended, and " + reason : reason);
}

void describe_graph(const JobCheckpoint& checkpoint, JobStatus& status) {
  status.set_input_file_count(checkpoint.input().files_size());
  for (const FrozenFile& file : checkpoint.input().files())
    status.set_input_bytes(status.input_bytes() + file.size());
  const IngestSummary& ingest = checkpoint.ingest();
  *status.mutable_rows() = ingest.rows();
  status.mutable_rejected_examples()->Add(ingest.rejected_examples().begin(),
                                          ingest.rejected_examples().end());
  status.set_account_count(ingest.account_count());
  status.set_edge_count(ingest.edge_count());
  InputSpec spec = checkpoint.spec().input();
  if (checkpoint.has_exclusions()) spec.add_excluded_accounts(checkpoint.exclusions().first_account());
  for (const std::string& warning : list_input_warnings(spec, ingest)) {
    status.add_warnings(warning);
  }
  if (checkpoint.components().empty()) return;
  const ComponentTotals totals = get_component_totals(checkpoint);
  status.set_component_count(totals.component_count());
  status.set_largest_component_size(totals.largest_component_size());
  status.set_component_digest(totals.component_digest());
}

void describe_search(const Job& job, JobStatus& status) {
  const TaskLedger& ledger = job.ledger;
  *status.mutable_layout() = job.get_layout();
  if (job.checkpoint.has_strategy_choice())
    *status.mutable_strategy_choice() = job.checkpoint.strategy_choice();
  status.set_range_count(ledger.get_ranges().size());
  status.set_finished_range_count(ledger.get_finished_range_count());
  *status.mutable_totals() = ledger.get_finished_totals();
  status.set_committed_cycle_count(ledger.get_cycle_count());
  status.set_segment_bytes(SegmentIndex(job).sum_segment_bytes());
  SearchEstimate& estimate = *status.mutable_estimate();
  estimate.set_cycle_count(ledger.get_cycle_count() + job.forecast.cycle_count);
  estimate.set_segment_bytes(status.segment_bytes() + job.forecast.segment_bytes);
  estimate.set_remaining_seconds(job.forecast.seconds);
  estimate.set_is_measured(job.forecast.is_measured || ledger.get_open_tasks().empty());
  const SearchPlan& plan = job.checkpoint.partition().plan();
  if (plan.through().unknown_count() > 0) {
    status.add_warnings(
        fmt::format("no kept transfer has {} of the accounts of --through-accounts, such as {}",
                    plan.through().unknown_count(), quote_excerpt(plan.through().unknown_example())));
  }
  *estimate.mutable_heavy_accounts() = plan.heavy_accounts();
  if (!plan.counts_heavy_starts()) return;
  std::map<uint32_t, uint64_t> counts = ledger.get_heavy_start_cycle_counts();
  for (const HeavyAccount& account : plan.heavy_accounts()) counts.try_emplace(account.vertex(), 0);
  estimate.mutable_cycle_count_by_rank()->insert(counts.begin(), counts.end());
}

void list_finished_intervals(const TaskLedger& ledger, JobStatus& status) {
  RankInterval* interval = nullptr;
  for (const TaskLedger::Range& range : ledger.get_ranges()) {
    if (!range.is_finished()) continue;
    if (interval == nullptr || interval->end() != range.first_rank) {
      interval = status.add_finished_ranges();
      interval->set_first(range.first_rank);
    }
    interval->set_end(range.end_rank);
  }
}

void list_partitions(const CoordinatorContext& context, const Job& job, JobStatus& status) {
  std::vector<std::set<NodeIndex>> storage_nodes(job.get_layout().partition_count());
  for (const PieceRecord& piece : job.checkpoint.partition().pieces()) {
    for (const CatalogEntry::Copy& copy : context.catalog.get_entries().at(piece.blob().id()).copies) {
      storage_nodes[job.get_partition_index(piece)].insert(copy.node);
    }
  }
  for (size_t index = 0; index < storage_nodes.size(); ++index) {
    PartitionStatus& partition = *status.add_partitions();
    for (const NodeIndex node : storage_nodes[index])
      partition.add_storage_nodes(context.membership[node].get_address());
    if (job.serving_nodes.empty()) continue;
    for (const NodeIndex node : job.serving_nodes[index])
      partition.add_serving_nodes(context.membership[node].get_address());
  }
}

JobStatus make_archived_status(const CoordinatorContext& context, const Job& job) {
  JobStatus status = job.record.archive().status();
  status.mutable_spec()->set_name(job.get_spec().name());
  status.set_coordinator(context.term.node());
  status.set_epoch(context.term.epoch());
  describe_result_loss(job.record, status);
  return status;
}

// Without JobRecord::result_loss, which may change after the job is archived.
JobStatus make_unarchived_summary(const CoordinatorContext& context, const Job& job) {
  JobStatus status;
  InputSpec& input = *(*status.mutable_spec() = job.get_spec()).mutable_input();
  // Unlike Clear, a swap frees the elements.
  google::protobuf::RepeatedPtrField<ManifestEntry>().Swap(input.mutable_manifest());
  status.set_excluded_account_count(input.excluded_accounts_size() +
                                    job.checkpoint.exclusions().account_count());
  google::protobuf::RepeatedPtrField<std::string>().Swap(input.mutable_excluded_accounts());
  status.set_through_account_count(job.get_spec().through_accounts_size());
  google::protobuf::RepeatedPtrField<std::string>().Swap(status.mutable_spec()->mutable_through_accounts());
  status.set_job_id(job.get_id());
  status.set_coordinator(context.term.node());
  status.set_epoch(context.term.epoch());
  describe_state(job, status);
  explain_queue(context, job, status);
  describe_graph(job.checkpoint, status);
  if (job.checkpoint.has_partition()) describe_search(job, status);
  return status;
}

}  // namespace

JobStatus make_job_summary(const CoordinatorContext& context, const Job& job) {
  if (job.record.has_archive()) {
    JobStatus status = make_archived_status(context, job);
    status.clear_finished_ranges();
    return status;
  }
  JobStatus status = make_unarchived_summary(context, job);
  describe_result_loss(job.record, status);
  return status;
}

std::optional<JobArchive> try_make_job_archive(const CoordinatorContext& context, const Job& job) {
  JobArchive archive;
  list_finished_intervals(job.ledger, *archive.mutable_status() = make_unarchived_summary(context, job));
  archive.set_commit_count(job.ledger.get_commit_count());
  JobArchive stored = archive;
  extract_archived_paths(stored);
  return stored.ByteSizeLong() <= kArchiveBytesMax ? std::optional(archive) : std::nullopt;
}

JobStatus make_job_status(const CoordinatorContext& context, const Job& job) {
  if (job.record.has_archive()) return make_archived_status(context, job);
  JobStatus status = make_job_summary(context, job);
  list_finished_intervals(job.ledger, status);
  list_partitions(context, job, status);
  *status.mutable_node_usage() = job.checkpoint.node_usage();
  if (job.checkpoint.node_usage().empty()) {
    for (const auto& [address, usage] : job.usage_by_node) *status.add_node_usage() = usage;
  }
  return status;
}

ResultSnapshot make_component_snapshot(const CoordinatorContext& context, const Job& job) {
  ResultSnapshot snapshot;
  snapshot.mutable_status()->set_job_id(job.get_id());
  *snapshot.mutable_status()->mutable_spec()->mutable_input() = extract_id_options(job.get_spec().input());
  for (const SccResult& result : job.checkpoint.components()) {
    // Nodes cache this snapshot, and a holder that is down now may later be the only one that answers.
    context.catalog.list_all_replicas(*snapshot.add_component_table() = result.component_table());
  }
  return snapshot;
}

ResultSnapshot make_result_snapshot(const CoordinatorContext& context, const Job& job) {
  ResultSnapshot snapshot = make_component_snapshot(context, job);
  for (BlobRef& shard : *snapshot.mutable_component_table()) context.catalog.refresh_replicas(shard);
  *snapshot.mutable_status() = make_job_status(context, job);
  *snapshot.mutable_status()->mutable_spec() = job.get_spec();
  if (job.checkpoint.has_exclusions()) {
    context.catalog.refresh_replicas(*snapshot.mutable_excluded_accounts() =
                                         job.checkpoint.exclusions().blob());
  }
  for (const PieceRecord& piece : job.checkpoint.partition().pieces()) {
    context.catalog.refresh_replicas(*snapshot.add_pieces() = piece.blob());
  }
  const std::vector<TaskLedger::Range>& ranges = job.ledger.get_ranges();
  for (uint32_t index = 0; index < ranges.size(); ++index) {
    if (ranges[index].is_finished()) snapshot.add_ranges()->set_index(index);
  }
  return snapshot;
}

ClientReply make_job_page(CoordinatorContext& context, const ClientRequest& request) {
  ClientReply reply;
  size_t page_bytes = 0;
  uint64_t previous_sequence = 0;
  for (const Job* job : context.jobs.list_jobs()) {
    const uint64_t sequence = job->record.submit_sequence();
    if (sequence < request.page_start()) {
      reply.add_skipped_job_ids(job->get_id());
      continue;
    }
    if (page_bytes > kPageBytes && sequence > previous_sequence) {
      reply.set_next_page_start(sequence);
      break;
    }
    JobStatus& status = *reply.mutable_jobs()->add_jobs() = make_job_summary(context, *job);
    if (request.omits_input_paths())
      google::protobuf::RepeatedPtrField<std::string>().Swap(
          status.mutable_spec()->mutable_input()->mutable_paths());
    page_bytes +=
        status.ByteSizeLong() + (request.omits_input_paths() ? 0 : job->record.archive().path_bytes());
    previous_sequence = sequence;
  }
  return reply;
}

ClientReply make_input_page(const Job& job, const ClientRequest& request) {
  ClientReply reply;
  const auto& files = job.checkpoint.input().files();
  size_t page_bytes = 0;
  for (uint64_t index = request.page_start(); std::cmp_less(index, files.size()); ++index) {
    if (page_bytes > kPageBytes) {
      reply.set_next_page_start(index);
      return reply;
    }
    const FrozenFile& stored = files[static_cast<int>(index)];
    FrozenFile& file = *reply.mutable_results()->mutable_input()->add_files();
    file.set_size(stored.size());
    if (!stored.copies().empty()) *file.add_copies() = stored.copies(0);
    page_bytes += file.ByteSizeLong();
  }
  reply.set_version(compute_input_version(job.checkpoint.input()));
  return reply;
}

ClientReply make_range_page(const CoordinatorContext& context, const Job& job, const ClientRequest& request) {
  ClientReply reply;
  ResultSnapshot& page = *reply.mutable_results();
  const SegmentIndex segments(job);
  size_t segment_count = 0;
  for (const uint32_t index : request.range_indexes()) {
    if (segment_count >= kSegmentsPerPage) break;
    const std::vector<TaskLedger::Range>& ranges = job.ledger.get_ranges();
    if (index >= ranges.size() || !ranges[index].is_finished()) {
      throw Error(ErrorCode::kNotFound, "range {} of job {} is not finished", index, job.get_spec().name());
    }
    const TaskLedger::Range& range = ranges[index];
    FinishedRange& finished = *page.add_ranges();
    finished.set_index(index);
    finished.mutable_ranks()->set_first(range.first_rank);
    finished.mutable_ranks()->set_end(range.end_rank);
    *finished.mutable_totals() = range.totals;
    finished.set_is_reachable(true);
    finished.set_revision(segments.get_revision(index));
    std::vector<const SearchResult*> results = segments.list_current_results(index);
    const size_t current_count = results.size();
    std::ranges::copy(segments.list_superseded_results(index), std::back_inserter(results));
    for (uint64_t result_index = page.ranges_size() == 1 ? request.page_start() : 0;
         result_index < results.size(); ++result_index) {
      if (segment_count++ == kSegmentsPerPage) {
        reply.set_next_page_start(result_index);
        return reply;
      }
      const SearchResult& result = *results[result_index];
      const bool is_current = result_index < current_count;
      RangeSegment& segment = is_current ? *finished.add_segments() : *finished.add_superseded_segments();
      *segment.mutable_totals() = result.totals();
      segment.set_is_reachable(!result.has_segment() ||
                               context.catalog.refresh_replicas(*segment.mutable_blob() = result.segment()));
      if (is_current && !segment.is_reachable()) finished.set_is_reachable(false);
    }
  }
  return reply;
}

}  // namespace roundtrip
