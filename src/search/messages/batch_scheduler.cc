#include "search/messages/batch_scheduler.h"

#include <cmath>

#include "search/search.h"
#include "search/task_splitting.h"

namespace roundtrip {
namespace {

// A superstep sends one message to each worker, so it should admit more in a larger cell.
constexpr double kSuperstepBytesBase = 32 << 20;
constexpr double kSuperstepBytesPerWorker = 1 << 20;
constexpr double kSuperstepMemoryShare = 0.5;
// A batch is near its peak memory for only two of its steps, and small batches start in different supersteps.
// So a batch takes credit for this share of its peak, which rises to 1 for one that fills a superstep.
constexpr double kCreditShareMin = 0.125;

// Light start vertices form batches of this size, whose searches each stay in the cache.
constexpr double kGroupBytesMax = 3.5 * (1 << 20);
constexpr double kGroupsPerSuperstepMin = 8;
constexpr double kBytesPerStartMin = 64;
// What a batch takes whatever its size, relative to a group.
constexpr double kBatchOverheadShare = 1.0 / 8;

constexpr double kMessageBytesPerKey = 2.5;
constexpr double kPlannedFill = 0.75;
constexpr double kPartCountMax = 32;
constexpr size_t kChildCountMax = 1024;

}  // namespace

BatchScheduler::BatchScheduler(const SearchRequest& request, unsigned search_depth, size_t memory_bytes,
                               double edges_per_start)
    : search_depth_(search_depth),
      worker_count_(request.layout().partition_count()),
      memory_bytes_(static_cast<double>(memory_bytes)),
      superstep_bytes_(std::min(kSuperstepMemoryShare * memory_bytes_,
                                kSuperstepBytesBase + kSuperstepBytesPerWorker * worker_count_)),
      group_bytes_(std::min(kGroupBytesMax, superstep_bytes_ / kGroupsPerSuperstepMin)),
      local_share_(std::max(1 - get_cut_edge_share(request.layout()) - 1.0 / worker_count_, 0.0)),
      // With communities, every worker should have the credit for one slice of its own start vertex.
      slice_bytes_(memory_bytes_ * std::min(kPlannedFill, has_communities() ? local_share_ : 1)),
      bytes_per_start_(edges_per_start * Batch::kBytesPerEdge),
      credit_bytes_(worker_count_) {
  const auto add_task = [&](const SearchTask& task) {
    const double bytes = double{task.edges_per_start()} * Batch::kBytesPerEdge;
    if (task.has_slice()) {
      return queue_.push_back({Slice::from_task(task, search_depth), task.end_start(),
                               bytes > 0 ? bytes / worker_count_ * get_owner_factor(1) : memory_bytes_});
    }
    check_invariant(end_start_ == 0, "a request has at most one range");
    first_start_ = next_start_ = task.first_start();
    end_start_ = task.end_start();
    if (bytes > 0) bytes_per_start_ = bytes;
  };
  add_task(request.task());
  std::ranges::for_each(request.joint_tasks(), add_task);
}

// The memory of a batch at an owner of its start vertices, relative to the mean over the workers.
double BatchScheduler::get_owner_factor(uint64_t start_count) const {
  return std::lerp(1.0, worker_count_ / static_cast<double>(std::min<uint64_t>(start_count, worker_count_)),
                   local_share_);
}

double BatchScheduler::estimate_message_bytes(const Batch& batch) const {
  const double edge_count = batch.bytes / get_owner_factor(batch.get_start_count()) / Batch::kBytesPerEdge;
  return kMessageBytesPerKey * edge_count * (1 - local_share_) / worker_count_;
}

// Takes the batch's credit if `sign` is 1, and releases it if that is -1. Returns the most that a worker
// uses.
double BatchScheduler::add_credit(const Batch& batch, int sign) {
  const double owner_bytes = batch.bytes * std::clamp(batch.bytes / superstep_bytes_, kCreditShareMin, 1.0);
  const double other_bytes = owner_bytes * (1 - local_share_) / get_owner_factor(batch.get_start_count());
  for (uint64_t i = 0; i < worker_count_; ++i)
    credit_bytes_[(batch.slice.start + i) % worker_count_] +=
        sign * (i < batch.get_start_count() ? owner_bytes : other_bytes);
  running_count_ += sign;
  return std::ranges::max(credit_bytes_);
}

bool BatchScheduler::try_admit_batch(const Batch& batch, std::vector<Batch>& admitted) {
  if (batch.bytes <= superstep_bytes_ && admitted_bytes_ >= superstep_bytes_) return false;
  if (add_credit(batch, 1) > memory_bytes_ && running_count_ > 1) {
    add_credit(batch, -1);
    return false;
  }
  admitted_bytes_ +=
      batch.bytes / get_owner_factor(batch.get_start_count()) + kBatchOverheadShare * group_bytes_;
  admitted.push_back(batch);
  return true;
}

std::vector<Batch> BatchScheduler::admit_batches() {
  std::vector<Batch> admitted;
  admitted_bytes_ = 0;
  for (const Batch& batch : std::exchange(queue_, {})) {
    if (!try_admit_batch(batch, admitted)) queue_.push_back(batch);
  }
  const double start_bytes = (bytes_per_start_ + kBytesPerStartMin) / worker_count_;
  while (queue_.empty() && next_start_ < end_start_) {
    const auto count =
        static_cast<uint32_t>(std::clamp<double>(group_bytes_ / start_bytes, 1, end_start_ - next_start_));
    const double bytes = std::min(start_bytes * count * get_owner_factor(count), slice_bytes_);
    if (!try_admit_batch({Slice{next_start_}, next_start_ + count, bytes, /*is_sample=*/true}, admitted))
      break;
    next_start_ += count;
  }
  return admitted;
}

void BatchScheduler::finish_batch(const Batch& batch) {
  add_credit(batch, -1);
  has_progress_ = true;
}

void BatchScheduler::retry_batch(Batch batch, Overflow overflow, uint32_t done_count) {
  add_credit(batch, -1);
  has_progress_ |= done_count > 0;
  batch.slice.start += done_count;
  if (batch.get_start_count() == 0) return;
  const auto bytes = static_cast<double>(overflow.bytes);
  const uint64_t start_count = batch.get_start_count();
  if (start_count == 1 && done_count > 0)  // `overflow` is not that of this start vertex.
    return queue_.push_back({batch.slice, batch.end_start, slice_bytes_});
  if (!needs_division(batch, overflow))
    return queue_.push_back(
        {batch.slice, batch.end_start, std::max(bytes, std::min(2 * batch.bytes, slice_bytes_))});
  const double part_bytes = start_count == 1 ? slice_bytes_ : group_bytes_;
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
  has_progress_ = true;  // Unlike ranges, slices are not merged again into what was divided.
  const unsigned forward_depth = overflow.forward_depth;
  batch.slice.depths = {forward_depth, search_depth_ - forward_depth};
  const std::vector<Slice> parts = batch.slice.split_evenly(overflow.position, count);
  if (parts.size() == 1)
    throw Error(ErrorCode::kOutOfMemory, "one path from start vertex {} needs {} bytes, but a worker has {}",
                batch.slice.start, bytes, memory_bytes_);
  for (const Slice& part : parts)
    queue_.push_back({part, batch.end_start, bytes / static_cast<double>(parts.size())});
}

std::vector<SearchTask> BatchScheduler::list_remaining_tasks(double elapsed_time) {
  std::ranges::stable_sort(queue_, {}, [](const Batch& batch) { return batch.slice.start; });
  std::vector<Batch> merged;
  // One record of the metadata store has all children of a task.
  const size_t run_length_max = 1 + queue_.size() / (kChildCountMax + size_t{2} * worker_count_);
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
  std::vector<SearchTask> tasks;
  for (const Batch& batch : merged) {
    SearchTask& task = tasks.emplace_back(batch.is_slice() ? batch.slice.to_task() : SearchTask());
    task.set_first_start(batch.slice.start);
    task.set_end_start(batch.end_start);
    if (batch.is_slice())
      task.set_edges_per_start(
          static_cast<float>(batch.bytes / get_owner_factor(1) * worker_count_ / Batch::kBytesPerEdge));
  }
  // With communities, a task keeps all workers busy only if each has a start vertex.
  const uint64_t unit = has_communities() ? worker_count_ : 1;
  for (SearchTask& task : split_range(0, divide_rounding_up(end_start_ - next_start_, unit),
                                      divide_rounding_up(next_start_ - first_start_, unit), elapsed_time)) {
    task.set_first_start(next_start_ + unit * task.first_start());
    task.set_end_start(std::min<uint64_t>(next_start_ + unit * task.end_start(), end_start_));
    task.set_edges_per_start(static_cast<float>(bytes_per_start_ / Batch::kBytesPerEdge));
    tasks.push_back(std::move(task));
  }
  return tasks;
}

}  // namespace roundtrip
