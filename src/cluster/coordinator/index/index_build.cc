#include "cluster/coordinator/index/index_build.h"

#include "base/crash_point.h"
#include "cluster/coordinator/index/index_prefix.h"
#include "cluster/coordinator/phases/pipeline_plans.h"
#include "cluster/coordinator/state/segment_index.h"
#include "cluster/job_status.h"
#include "index/index_format.h"
#include "index/index_stages.h"

namespace roundtrip {
namespace {

// Two copies of the index and its spilled chunks take up to four times the segments' bytes.
constexpr uint64_t kFreeBytesPerSegmentByteMin = 8;
constexpr double kIdleSecondsMax = 600;

// By ascending blob ID, because the order of a range's commits differs between coordinators.
std::vector<IndexedSegmentInput> list_segments(const Job& job) {
  std::vector<IndexedSegmentInput> segments;
  const SegmentIndex segment_index(job);
  for (uint32_t range_index = 0; range_index < job.ledger.get_ranges().size(); ++range_index) {
    for (const SearchResult* result : segment_index.list_current_results(range_index)) {
      if (result->has_segment()) segments.push_back({result->segment(), count_cycles(result->totals())});
    }
  }
  std::ranges::sort(segments, {},
                    [](const IndexedSegmentInput& segment) -> auto& { return segment.blob.id(); });
  return segments;
}

// Leaves each segment one replica: the holder that has the least work so far.
void assign_readers(const CoordinatorContext& context, std::span<IndexedSegmentInput> segments) {
  std::vector<uint64_t> weights(context.membership.size(), UINT64_MAX / 2);
  for (const NodeIndex node : context.membership.list_work_nodes()) weights[node] = 0;
  for (IndexedSegmentInput& segment : segments) {
    const std::vector<NodeIndex> holders = context.catalog.list_live_holders(segment.blob.id());
    if (holders.empty()) throw Error(ErrorCode::kUnavailable, "segment {} is unreachable", segment.blob.id());
    const NodeIndex reader = std::ranges::min(holders, {}, [&](NodeIndex node) { return weights[node]; });
    weights[reader] += segment.get_weight();
    context.catalog.refresh_replicas(segment.blob);
    auto& replicas = *segment.blob.mutable_replicas();
    std::iter_swap(replicas.begin(), std::ranges::find(replicas, context.membership[reader].get_address()));
  }
}

void check_disk_space(const Membership& membership, uint64_t segment_bytes) {
  std::map<std::string, uint64_t> bytes_by_volume;
  for (const NodeIndex node : membership.list_work_nodes()) {
    const Member& member = membership[node];
    bytes_by_volume[member.get_info().volume().empty() ? member.get_address() : member.get_info().volume()] =
        member.load.available_disk_bytes();
  }
  uint64_t free_bytes = 0;
  for (const auto& [volume, bytes] : bytes_by_volume) free_bytes += bytes;
  if (free_bytes >= kFreeBytesPerSegmentByteMin * segment_bytes) return;
  throw Error(ErrorCode::kDiskFull, "the disks have {} free bytes; an index of {} bytes of segments needs {}",
              free_bytes, segment_bytes, kFreeBytesPerSegmentByteMin * segment_bytes);
}

Placement make_placement(const CoordinatorContext& context) {
  Placement placement(context.membership, context.copy_count);
  if (const std::string shortage = placement.find_copy_shortage(); !shortage.empty())
    throw Error(ErrorCode::kUnavailable, "{}", shortage);
  return placement;
}

}  // namespace

uint64_t compute_segment_digest(const Job& job) {
  uint64_t digest = 0;
  for (const IndexedSegmentInput& segment : list_segments(job))
    digest = digest_segments(digest, segment.blob);
  return digest;
}

IndexBuild::IndexBuild(CoordinatorContext& context, const Job& job)
    : context_(context), job_id_(job.get_id()) {
  check_disk_space(context.membership, SegmentIndex(job).sum_segment_bytes());
  TaskScheduler::Options options = make_pipeline_options(make_placement(context).get_shape());
  std::vector<IndexedSegmentInput> segments = list_segments(job);
  assign_readers(context, segments);
  options.planner = make_index_planner(
      std::move(segments), {options.shape, job.get_spec().max_length(), job.get_layout().vertex_count()});
  options.try_check_input = [](const AttemptFailure&) { return false; };
  options.run_id = run_id_ = context.open_attempt();
  options.job_id = prefix_ = format_index_prefix(job_id_, run_id_);
  context.catalog.add_job_to_scope(prefix_, /*includes_segments=*/true);
  scheduler_.emplace(context, std::move(options));
  descriptor_.set_version(kAccountIndexVersion);
  descriptor_.set_segment_digest(compute_segment_digest(job));
}

IndexBuild::~IndexBuild() {
  if (!has_started_write_) scheduler_->end_run();
  context_.close_attempt(run_id_);
  context_.optional_exclusions.end_job();
  context_.membership.set_disk_shortage(false);
}

std::optional<AccountIndexDescriptor> IndexBuild::advance_build() {
  if (has_started_write_) {
    transfer_.check_node();
    if (write_error_) throw Error(*write_error_);
    if (transfer_.get_idle_seconds() > kIdleSecondsMax)
      throw Error(ErrorCode::kUnavailable, "the write of the descriptor makes no progress");
    return transfer_.is_running() ? std::nullopt : std::optional(descriptor_);
  }
  make_placement(context_);
  if (scheduler_->poll_completion()) {
    write_descriptor();
    return std::nullopt;
  }
  scheduler_->start_tasks();
  if (const std::optional<Stall> stall = scheduler_->make_stall())
    throw Error(stall->code, "{}", stall->reason);
  if (context_.get_time_seconds() > scheduler_->get_progress_time() + kIdleSecondsMax)
    throw Error(ErrorCode::kUnavailable, "it waits for {}",
                scheduler_->describe_wait().value_or("its blobs"));
  return std::nullopt;
}

void IndexBuild::write_descriptor() {
  hit_crash_point("index.before_descriptor");
  for (BlobRef& blob : list_index_blobs(scheduler_->get_graph().get_results()))
    *descriptor_.add_blobs() = std::move(blob);
  scheduler_->end_run();
  has_started_write_ = true;
  auto [node, command] = plan_blob_write(make_placement(context_), context_.environment.generate_random_id(),
                                         prefix_ + "/" + run_id_, std::string(kIndexDescriptorName),
                                         descriptor_.SerializeAsString());
  transfer_.start_write(node, std::move(*command.mutable_write_blob()),
                        [this](const std::optional<Error>& error, const BlobRef&, const std::string&) {
                          write_error_ = error;
                        });
}

}  // namespace roundtrip
