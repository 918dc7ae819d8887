#include "search/messages/batch_scheduler.h"

#include <cmath>

#include "search/task_splitting.h"

namespace roundtrip {
namespace {

// A superstep sends one message to each worker, so it should admit more in a larger cell.
constexpr double kSuperstepBytesPerWorker = 1 << 20;
// A batch is near its peak memory for only a few of its steps, so small batches that start in different
// supersteps take credit for this share of it.
constexpr double kPipelinedCreditShare = 0.25;
constexpr double kSuperstepMemoryShare = 0.25;

// Light start vertices share their layers up to a size that stays in the cache, and at which the two sides
// rarely meet by chance.
constexpr double kGroupBytesMax = 1 << 20;
constexpr double kGroupBytesPerVertex = 0.3;
constexpr double kBytesPerStartMin = 64;
// What a batch takes whatever its size, at most as a share of the memory.
constexpr double kBatchOverheadBytes = 32 << 10;
constexpr double kBatchOverheadShareMax = 1.0 / 256;
// The unit of SearchTask::edges_per_start.
constexpr double kBytesPerEdge = 9;

// A range begins with a few start vertices, and each measured one permits this many more.
constexpr uint64_t kProbeCountMin = 8;
constexpr uint64_t kGrowthFactor = 1024;

constexpr double kPlannedFill = 0.75;
constexpr double kPartCountMax = 32;
constexpr size_t kChildCountMax = 1024;

}  // namespace

BatchScheduler::BatchScheduler(const SearchRequest& request, unsigned search_depth, size_t memory_bytes)
    : search_depth_(search_depth),
      worker_count_(request.layout().partition_count()),
      memory_bytes_(static_cast<double>(memory_bytes)),
      overhead_bytes_(std::min(kBatchOverheadBytes, kBatchOverheadShareMax * memory_bytes_)),
      superstep_bytes_(
          std::min(kSuperstepMemoryShare * memory_bytes_, kSuperstepBytesPerWorker * worker_count_)),
      group_bytes_(std::min(
          {kGroupBytesMax, superstep_bytes_ / 2,
           kGroupBytesPerVertex * static_cast<double>(request.layout().vertex_count()) / worker_count_})),
      local_share_(std::max(1 - get_cut_edge_share(request.layout()) - 1.0 / worker_count_, 0.0)),
      admitted_start_count_max_(std::max<uint64_t>(kProbeCountMin, worker_count_)),
      credit_bytes_(worker_count_) {
  const auto add_task = [&](const SearchTask& task) {
    const double bytes = task.edges_per_start() * kBytesPerEdge / worker_count_;
    if (task.has_slice()) {
      queue_.push_back({Slice::from_task(task, search_depth), task.end_start(),
                        bytes > 0 ? bytes * get_owner_factor(1) : memory_bytes_});
      return;
    }
    check_invariant(end_start_ == 0, "a request has at most one range");
    next_start_ = task.first_start();
    end_start_ = task.end_start();
    bytes_per_start_ = bytes;
    if (bytes > 0) admitted_start_count_max_ = UINT32_MAX;
  };
  add_task(request.task());
  std::ranges::for_each(request.joint_tasks(), add_task);
}

// The memory of a batch at an owner of its start vertices, relative to the mean over the workers.
double BatchScheduler::get_owner_factor(uint64_t start_count) const {
  return std::lerp(1.0, worker_count_ / static_cast<double>(std::min<uint64_t>(start_count, worker_count_)),
                   local_share_);
}

double BatchScheduler::get_credit_bytes(const Batch& batch, uint32_t worker) const {
  const bool is_owner =
      (worker + worker_count_ - batch.slice.start % worker_count_) % worker_count_ < batch.get_start_count();
  const double bytes =
      is_owner ? batch.bytes : batch.bytes * (1 - local_share_) / get_owner_factor(batch.get_start_count());
  return overhead_bytes_ + bytes * (batch.bytes > superstep_bytes_ ? 1 : kPipelinedCreditShare);
}

bool BatchScheduler::try_admit_batch(const Batch& batch, std::vector<Batch>& admitted) {
  const double mean_bytes = batch.bytes / get_owner_factor(batch.get_start_count());
  if (running_count_ > 0) {
    if (batch.bytes <= superstep_bytes_ && admitted_bytes_ + mean_bytes > superstep_bytes_) return false;
    for (uint32_t worker = 0; worker < worker_count_; ++worker) {
      if (credit_bytes_[worker] + get_credit_bytes(batch, worker) > memory_bytes_) return false;
    }
  }
  for (uint32_t worker = 0; worker < worker_count_; ++worker)
    credit_bytes_[worker] += get_credit_bytes(batch, worker);
  admitted_bytes_ += mean_bytes + overhead_bytes_ / kPipelinedCreditShare;
  ++running_count_;
  admitted.push_back(batch);
  return true;
}

void BatchScheduler::release_credit(const Batch& batch) {
  for (uint32_t worker = 0; worker < worker_count_; ++worker)
    credit_bytes_[worker] -= get_credit_bytes(batch, worker);
  --running_count_;
}

Batch BatchScheduler::make_next_batch() const {
  const double start_bytes = bytes_per_start_ + kBytesPerStartMin / worker_count_;
  const auto count = static_cast<uint32_t>(
      bytes_per_start_ == 0 ? 1
                            : std::clamp<double>(group_bytes_ / start_bytes, 1, end_start_ - next_start_));
  return {Slice{next_start_}, next_start_ + count, start_bytes * count * get_owner_factor(count),
          /*is_sample=*/true};
}

std::vector<Batch> BatchScheduler::admit_batches() {
  std::vector<Batch> admitted;
  admitted_bytes_ = 0;
  for (const Batch& batch : std::exchange(queue_, {})) {
    if (!try_admit_batch(batch, admitted)) queue_.push_back(batch);
  }
  while (queue_.empty() && next_start_ < end_start_ && admitted_start_count_ < admitted_start_count_max_ &&
         try_admit_batch(make_next_batch(), admitted)) {
    next_start_ = admitted.back().end_start;
    admitted_start_count_ += admitted.back().get_start_count();
  }
  return admitted;
}

void BatchScheduler::record_samples(uint64_t start_count, uint64_t bytes) {
  if (start_count == 0) return;
  bytes_per_start_ = static_cast<double>(bytes + 1) / static_cast<double>(start_count) / worker_count_;
  admitted_start_count_max_ += kGrowthFactor * start_count;
}

void BatchScheduler::finish_batch(const Batch& batch) {
  release_credit(batch);
  has_progress_ = true;
}

void BatchScheduler::retry_batch(Batch batch, Overflow overflow) {
  release_credit(batch);
  const auto bytes = static_cast<double>(overflow.bytes);
  const uint64_t start_count = batch.get_start_count();
  if (bytes <= (start_count == 1 ? memory_bytes_ : superstep_bytes_)) {  // It has yielded to older batches.
    queue_.push_back(
        {batch.slice, batch.end_start, std::max(bytes, std::min(2 * batch.bytes, memory_bytes_))});
    return;
  }
  has_progress_ = true;
  const double part_bytes = start_count == 1 ? kPlannedFill * memory_bytes_ : group_bytes_;
  const auto count = static_cast<uint64_t>(std::clamp(std::ceil(bytes / part_bytes), 2.0, kPartCountMax));
  if (start_count > 1) {
    const uint64_t range_count = std::min(count, start_count);
    const auto get_start = [&](uint64_t index) {
      return static_cast<Vertex>(batch.slice.start + start_count * index / range_count);
    };
    for (uint64_t i = 0; i < range_count; ++i)
      queue_.push_back({Slice{get_start(i)}, get_start(i + 1), bytes / static_cast<double>(range_count)});
    return;
  }
  if (!batch.is_slice())
    batch.slice.depths = {overflow.forward_depth, search_depth_ - overflow.forward_depth};
  const std::vector<Slice> parts = batch.slice.split_evenly(overflow.position, count);
  if (parts.size() == 1)
    throw Error(ErrorCode::kOutOfMemory, "one path from start vertex {} needs {} bytes, but a worker has {}",
                batch.slice.start, bytes, memory_bytes_);
  for (const Slice& part : parts)
    queue_.push_back({part, batch.end_start, bytes / static_cast<double>(parts.size())});
}

std::vector<SearchTask> BatchScheduler::list_remaining_tasks(double elapsed_time) const {
  std::vector<SearchTask> tasks;
  std::vector<Batch> merged;
  // One record of the metadata store has all children of a task.
  const size_t run_length_max = 1 + queue_.size() / kChildCountMax;
  for (size_t run_length = 0; const Batch& batch : queue_) {
    Batch* const last =
        merged.empty() || merged.back().is_slice() != batch.is_slice() ? nullptr : &merged.back();
    if (last != nullptr && !batch.is_slice() && last->end_start == batch.slice.start) {
      last->end_start = batch.end_start;
    } else if (last != nullptr && batch.is_slice() && run_length++ < run_length_max &&
               last->slice.try_merge(batch.slice)) {
      last->bytes += batch.bytes;
    } else {
      merged.push_back(batch);
      run_length = 1;
    }
  }
  for (const Batch& batch : merged) {
    SearchTask& task = tasks.emplace_back(batch.is_slice() ? batch.slice.to_task() : SearchTask());
    task.set_first_start(batch.slice.start);
    task.set_end_start(batch.end_start);
    if (batch.is_slice())
      task.set_edges_per_start(
          static_cast<float>(batch.bytes / get_owner_factor(1) * worker_count_ / kBytesPerEdge));
  }
  for (SearchTask& task : split_range(next_start_, end_start_, admitted_start_count_, elapsed_time)) {
    task.set_edges_per_start(static_cast<float>(bytes_per_start_ * worker_count_ / kBytesPerEdge));
    tasks.push_back(std::move(task));
  }
  return tasks;
}

}  // namespace roundtrip
