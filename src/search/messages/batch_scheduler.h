// Decides which start vertices and slices a cell searches next, and divides those that did not fit. Every
// worker has a copy, and gives it only values that all workers have agreed on, so all copies decide alike
// without a message.
#pragma once

#include <algorithm>
#include <vector>

#include "search/slice.h"

namespace roundtrip {

// Consecutive start vertices, or one slice.
struct Batch {
  // An edge is a key in its layer and at its target's owner. Also the unit of SearchTask::edges_per_start.
  static constexpr size_t kBytesPerEdge = 9;

  uint32_t get_start_count() const { return end_start - slice.start; }
  // Otherwise the owner of each start vertex chooses the depths.
  bool is_slice() const { return slice.depths[kForward] > 0; }

  Slice slice;
  Vertex end_start;
  double bytes;            // the expected peak memory at the owners of the start vertices
  bool is_sample = false;  // its measured memory predicts that of the following start vertices
};

// Why a worker has discarded a batch. As an integer, it is ordered by `bytes`.
struct Overflow {
  // How to divide the batch, if it has one start vertex and `bytes` exceeds the memory.
  uint64_t position : 8;
  uint64_t forward_depth : 8;
  uint64_t bytes : 48;  // that the batch needs at least; 0 if it has not been discarded
};

class BatchScheduler {
 public:
  // Each worker has `memory_bytes` for the batches in flight. `edges_per_start` is a first estimate.
  BatchScheduler(const SearchRequest& request, unsigned search_depth, size_t memory_bytes,
                 double edges_per_start);

  // The batches that start in this superstep. Each holds credit for its memory until finish_batch or
  // retry_batch.
  std::vector<Batch> admit_batches();
  // The samples of one superstep had `start_count` start vertices, and took `bytes` at all workers together.
  void record_samples(uint64_t start_count, uint64_t bytes) {
    if (start_count > 0) bytes_per_start_ = static_cast<double>(bytes) / static_cast<double>(start_count);
  }
  void finish_batch(const Batch& batch);
  // Otherwise a batch that was discarded has only yielded to older ones.
  bool needs_division(const Batch& batch, Overflow overflow) const {
    return static_cast<double>(overflow.bytes) >
           (batch.get_start_count() == 1 ? memory_bytes_ : superstep_bytes_);
  }
  // For all but the first `done_count` start vertices. Throws kOutOfMemory if the batch can neither fit nor
  // be divided.
  void retry_batch(Batch batch, Overflow overflow, uint32_t done_count);

  // What one worker sends to one other for the outermost layers.
  double estimate_message_bytes(const Batch& batch) const;
  // Whether the remaining tasks differ from those of the request, and are worth attempts of their own.
  bool can_defer_rest() const {
    return has_progress_ && (!queue_.empty() || end_start_ - next_start_ > (next_start_ - first_start_) / 3);
  }
  // Whether more slices wait than this cell can start at once. Other cells get them when the attempt ends.
  bool has_surplus_slices() const {
    return queue_.size() > worker_count_ && std::ranges::all_of(queue_, &Batch::is_slice);
  }
  bool has_remaining_tasks() const { return !queue_.empty() || next_start_ < end_start_; }
  // All that has not been admitted, after `elapsed_time` quanta.
  std::vector<SearchTask> list_remaining_tasks(double elapsed_time);

 private:
  bool has_communities() const { return local_share_ > 0.5; }
  double get_owner_factor(uint64_t start_count) const;
  double add_credit(const Batch& batch, int sign);
  bool try_admit_batch(const Batch& batch, std::vector<Batch>& admitted);

  const unsigned search_depth_;
  const uint32_t worker_count_;
  const double memory_bytes_;
  const double superstep_bytes_;
  const double group_bytes_;
  const double local_share_;  // of a search's memory, at the owner of its start vertex beyond an even share
  const double slice_bytes_;

  std::vector<Batch> queue_;
  // The request's range. Only the part from `next_start_` on has not been admitted.
  Vertex first_start_ = 0;
  Vertex next_start_ = 0;
  Vertex end_start_ = 0;
  double bytes_per_start_;  // at all workers together

  std::vector<double> credit_bytes_;  // in use, by worker
  double admitted_bytes_ = 0;         // in this superstep, as a mean over the workers
  int running_count_ = 0;
  bool has_progress_ = false;
};

}  // namespace roundtrip
