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
// The crossing phase keeps the outermost layers for this many supersteps, without the keys that they send.
constexpr size_t kOuterLayerStepCount = 4;
constexpr double kOuterLayerShare = 0.5;  // of Batch::kBytesPerEdge
// Shares of the memory: the credit of the crossing phase, and a slice at its home.
constexpr double kCrossingFill = 0.8;
constexpr double kCrossingSliceShare = 0.5;
constexpr double kGroupsPerBurstMin = 16;
constexpr double kBurstFill = 0.97;  // of the credit, so that rounding refuses no home
// The share of the memory of a batch of light start vertices that their home walks take.
constexpr double kHomeShare = 0.1;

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

BatchScheduler::BatchScheduler(const SearchRequest& request, std::span<const SearchTask> tasks,
                               unsigned search_depth, size_t memory_bytes)
    : search_depth_(search_depth),
      worker_count_(request.layout().partition_count()),
      is_crossing_(request.task().phase() == SEARCH_PHASE_CROSSING),
      local_share_(std::max(1 - get_cut_edge_share(request.layout()) - 1.0 / worker_count_, 0.0)),
      memory_bytes_(static_cast<double>(memory_bytes)),
      superstep_bytes_(std::min(kSuperstepMemoryShare * memory_bytes_,
                                kSuperstepBytesBase + kSuperstepBytesPerWorker * worker_count_)),
      credit_bytes_max_(is_crossing_ ? kCrossingFill * superstep_bytes_ / kSuperstepMemoryShare
                                     : memory_bytes_),
      group_bytes_(select_group_bytes()),
      // With communities, every worker should have the credit for one slice of its own start vertex.
      slice_bytes_(memory_bytes_ * (is_crossing_
                                        ? kCrossingSliceShare
                                        : std::min(kPlannedFill, has_communities() ? local_share_ : 1))),
      credit_bytes_(worker_count_) {
  const uint32_t stride = is_crossing_ ? worker_count_ : 1;
  for (const SearchTask& task : tasks) {
    const double bytes = double{task.edges_per_start()} * Batch::kBytesPerEdge;
    if (task.has_slice()) {
      queue_.push_back({Slice::from_task(task, search_depth), task.end_start(), stride,
                        bytes > 0      ? bytes / worker_count_ * get_owner_factor(1)
                        : is_crossing_ ? slice_bytes_
                                       : memory_bytes_});
    } else {
      ranges_.push_back({{task.first_start(), task.end_start(), stride}, bytes + kBytesPerStartMin});
    }
  }
}

// The memory of a batch at an owner of its start vertices, relative to the mean over the workers. The home of
// a heavy start vertex has to read most of the rows that it may omit.
double BatchScheduler::get_owner_factor(uint64_t start_count) const {
  if (is_crossing_ && start_count > 1) return std::lerp(1.0, worker_count_, kHomeShare);
  return std::lerp(1.0, worker_count_ / static_cast<double>(std::min<uint64_t>(start_count, worker_count_)),
                   local_share_);
}

// In the crossing phase, a whole number of groups for each home fills the credit.
double BatchScheduler::select_group_bytes() const {
  const double owner_factor = get_owner_factor(UINT32_MAX);
  if (!is_crossing_)
    return std::min(kGroupBytesMax, superstep_bytes_ / std::max(kGroupsPerSuperstepMin, 2 * owner_factor));
  const double home_bytes =
      kBurstFill * credit_bytes_max_ / (kOuterLayerShare * worker_count_ + owner_factor - 1);
  return home_bytes / std::ceil(std::max(home_bytes / kGroupBytesMax, kGroupsPerBurstMin / worker_count_));
}

double BatchScheduler::estimate_message_bytes(const Batch& batch) const {
  return kMessageBytesPerKey * estimate_edge_count(batch) * (1 - local_share_) / worker_count_;
}

// Takes the batch's credit if `sign` is 1, and releases it if that is -1. Returns the most that a worker
// uses.
double BatchScheduler::add_credit(const Batch& batch, int sign) {
  const uint32_t start_count = batch.get_start_count();
  double owner_bytes = batch.bytes * std::clamp(batch.bytes / superstep_bytes_, kCreditShareMin, 1.0);
  double other_bytes = owner_bytes * (1 - local_share_) / get_owner_factor(start_count);
  if (is_crossing_) {
    const double mean_bytes = batch.bytes / get_owner_factor(start_count);
    other_bytes = kOuterLayerShare * std::max(mean_bytes, kBatchOverheadShare * group_bytes_);
    owner_bytes = other_bytes + batch.bytes - mean_bytes;
  }
  for (uint64_t i = 0; i < worker_count_; ++i)
    credit_bytes_[(batch.slice.start + i) % worker_count_] +=
        sign * (i < (is_crossing_ ? 1 : start_count) ? owner_bytes : other_bytes);
  credited_count_ += sign;
  return std::ranges::max(credit_bytes_);
}

void BatchScheduler::release_batch(const Batch& batch) {
  --running_count_;
  if (!is_crossing_) add_credit(batch, -1);
}

bool BatchScheduler::try_admit_batch(const Batch& batch, std::vector<Batch>& admitted) {
  if (!is_crossing_ && batch.bytes <= superstep_bytes_ && admitted_bytes_ >= superstep_bytes_) return false;
  if (add_credit(batch, 1) > credit_bytes_max_ && credited_count_ > 1) {
    add_credit(batch, -1);
    return false;
  }
  admitted_bytes_ +=
      batch.bytes / get_owner_factor(batch.get_start_count()) + kBatchOverheadShare * group_bytes_;
  admitted.push_back(batch);
  ++running_count_;
  return true;
}

// A range waits for the queued batches that need the credit of the same workers.
bool BatchScheduler::try_admit_starts(Range& range, std::vector<Batch>& admitted) {
  StartRange rest = range.rest;
  if (rest.is_empty() || std::ranges::any_of(queue_, [&](const Batch& queued) {
        return queued.slice.start % rest.stride == rest.first % rest.stride;
      }))
    return false;
  const double start_bytes = (estimate_factor_ * range.bytes_per_start + kBytesPerStartMin) / worker_count_;
  const auto count =
      static_cast<uint32_t>(std::clamp<double>(group_bytes_ / start_bytes, 1, rest.get_count()));
  Batch batch = Batch::from_starts(rest.take_prefix(count));
  batch.bytes = std::min(start_bytes * count * get_owner_factor(count), slice_bytes_);
  batch.sample_bytes = range.bytes_per_start * count;
  if (!try_admit_batch(batch, admitted)) return false;
  range.rest = rest;
  range.admitted_count += count;
  return true;
}

std::vector<Batch> BatchScheduler::admit_batches() {
  std::vector<Batch> admitted;
  admitted_bytes_ = 0;
  for (; credited_batches_.size() >= (running_count_ == 0 ? 1 : kOuterLayerStepCount);
       credited_batches_.pop_front()) {
    for (const Batch& batch : credited_batches_.front()) add_credit(batch, -1);
  }
  for (const Batch& batch : std::exchange(queue_, {})) {
    if (!try_admit_batch(batch, admitted)) queue_.push_back(batch);
  }
  for (size_t refused_count = 0; refused_count < ranges_.size(); ++next_range_index_)
    refused_count =
        try_admit_starts(ranges_[next_range_index_ % ranges_.size()], admitted) ? 0 : refused_count + 1;
  if (is_crossing_) credited_batches_.push_back(admitted);
  return admitted;
}

void BatchScheduler::finish_batch(const Batch& batch) {
  release_batch(batch);
  has_progress_ = true;
}

void BatchScheduler::retry_batch(const Batch& batch, Overflow overflow, uint32_t done_count) {
  release_batch(batch);
  has_progress_ |= done_count > 0;
  StartRange starts = batch.get_starts();
  starts.take_prefix(done_count);
  if (starts.is_empty()) return;
  Slice slice = batch.slice;
  slice.start = starts.first;
  const auto queue_part = [&](const Slice& part, double bytes) {
    queue_.push_back({part, starts.end, starts.stride, bytes});
  };
  const auto bytes = static_cast<double>(overflow.bytes);
  const uint64_t start_count = starts.get_count();
  if (start_count == 1 && done_count > 0)  // `overflow` is not that of this start vertex.
    return queue_part(slice, slice_bytes_);
  if (!needs_division(batch, overflow))
    return queue_part(slice, std::max(bytes, std::min(2 * batch.bytes, slice_bytes_)));
  const double part_bytes = start_count == 1 ? slice_bytes_ : group_bytes_ * get_owner_factor(UINT32_MAX);
  const auto count = static_cast<uint64_t>(std::clamp(std::ceil(bytes / part_bytes), 2.0, kPartCountMax));
  if (start_count > 1) {
    const uint64_t range_count = std::min(count, start_count);
    for (uint64_t i = 0; i < range_count; ++i) {
      queue_.push_back(Batch::from_starts(starts.take_prefix(starts.get_count() / (range_count - i))));
      queue_.back().bytes = bytes / static_cast<double>(range_count);
    }
    return;
  }
  has_progress_ = true;  // Unlike ranges, slices are not merged again into what was divided.
  const unsigned forward_depth = overflow.forward_depth;
  slice.depths = {forward_depth, search_depth_ - forward_depth};
  const std::vector<Slice> parts = slice.split_evenly(overflow.position, count);
  if (parts.size() == 1)
    throw Error(ErrorCode::kOutOfMemory, "one path from start vertex {} needs {} bytes, but a worker has {}",
                slice.start, bytes, memory_bytes_);
  for (const Slice& part : parts) queue_part(part, bytes / static_cast<double>(parts.size()));
}

void BatchScheduler::return_batch(const Batch& batch) {
  const auto range = std::ranges::find_if(ranges_, [&](const Range& other) {
    return !batch.is_slice() && other.rest.first == batch.end_start &&
           (batch.end_start - batch.slice.start) % batch.stride == 0 && !other.rest.is_empty();
  });
  if (range == ranges_.end()) return queue_.push_back(batch);
  range->rest.first = batch.slice.start;
}

bool BatchScheduler::can_defer_rest() const {
  uint64_t rest_count = 0;
  uint64_t admitted_count = 0;
  for (const Range& range : ranges_) {
    rest_count += range.rest.get_count();
    admitted_count += range.admitted_count;
  }
  return has_progress_ && (!queue_.empty() || rest_count > admitted_count / 3);
}

std::vector<SearchTask> BatchScheduler::split_rest(const Range& range, double elapsed_time) const {
  const StartRange rest = range.rest;
  // With communities, a task of all homes keeps all workers busy only if each has a start vertex.
  const uint64_t unit = has_communities() && !is_crossing_ ? worker_count_ : 1;
  std::vector<SearchTask> tasks = split_range(0, divide_rounding_up(rest.get_count(), unit),
                                              divide_rounding_up(range.admitted_count, unit), elapsed_time);
  for (SearchTask& task : tasks) {
    task.set_first_start(rest.first + unit * rest.stride * task.first_start());
    task.set_end_start(std::min<uint64_t>(rest.first + unit * rest.stride * task.end_start(), rest.end));
    task.set_edges_per_start(
        static_cast<float>(estimate_factor_ * range.bytes_per_start / Batch::kBytesPerEdge));
  }
  return tasks;
}

// Worker 0 defers everything, except in the crossing phase, where each home defers its own tasks.
std::vector<SearchTask> BatchScheduler::list_remaining_tasks(uint32_t worker, double elapsed_time) {
  const uint32_t stride = is_crossing_ ? worker_count_ : 1;
  // One record of the metadata store has all children of a task.
  const size_t run_length_max = 1 + queue_.size() / (kChildCountMax + size_t{2} * worker_count_);
  std::erase_if(queue_, [&](const Batch& batch) { return batch.slice.start % stride != worker; });
  std::ranges::stable_sort(queue_, {}, [](const Batch& batch) { return batch.slice.start; });
  std::vector<Batch> merged;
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
    if (batch.is_slice()) {
      task.set_edges_per_start(static_cast<float>(estimate_edge_count(batch) * worker_count_));
    } else {
      task.set_first_start(batch.slice.start);
      task.set_end_start(batch.end_start);
    }
  }
  for (const Range& range : ranges_) {
    if (range.rest.first % stride == worker)
      std::ranges::move(split_rest(range, elapsed_time), std::back_inserter(tasks));
  }
  for (SearchTask& task : tasks) {
    if (stride > 1 && !task.has_slice()) task.set_start_stride(stride);
  }
  return tasks;
}

}  // namespace roundtrip
