// Decides which start vertices and slices a cell searches next, and divides those that did not fit. Every
// worker has a copy, and gives it only values that all workers have agreed on, so all copies decide alike
// without a message.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "search/slice.h"

namespace roundtrip {

// Consecutive start vertices whose searches share their layers, or one slice.
struct Batch {
  uint32_t get_start_count() const { return end_start - slice.start; }
  // Otherwise the owner of each start vertex chooses the depths.
  bool is_slice() const { return slice.depths[kForward] > 0; }

  Slice slice;
  Vertex end_start;
  double bytes;            // the expected peak memory at the owners of the start vertices
  bool is_sample = false;  // its measured memory predicts that of the following start vertices
};

// Why a worker has discarded a batch.
struct Overflow {
  // Not 0, and ordered by `bytes`.
  uint64_t to_word() const { return (bytes + 1) << 16 | forward_depth << 8 | position; }
  static Overflow from_word(uint64_t word) {
    return {(word >> 16) - 1, static_cast<uint8_t>(word >> 8), static_cast<uint8_t>(word)};
  }

  uint64_t bytes;  // that the batch needs at least
  // How to divide it, if it has one start vertex and `bytes` exceeds the memory.
  unsigned forward_depth;
  unsigned position;
};

class BatchScheduler {
 public:
  // Each worker has `memory_bytes` for the batches in flight.
  BatchScheduler(const SearchRequest& request, unsigned search_depth, size_t memory_bytes);

  // The batches that start in this superstep. Each holds credit for its memory until finish_batch or
  // retry_batch.
  std::vector<Batch> admit_batches();
  // The samples of one superstep had `start_count` start vertices, and took `bytes` at all workers together.
  void record_samples(uint64_t start_count, uint64_t bytes);
  void finish_batch(const Batch& batch);
  // Throws kOutOfMemory if the batch can neither fit nor be divided.
  void retry_batch(Batch batch, Overflow overflow);

  // Whether the remaining tasks differ from those of the request.
  bool has_progress() const { return has_progress_; }
  // Whether more slices wait than this cell can start at once. Other cells get them when the attempt ends.
  bool has_surplus_slices() const { return std::ranges::count_if(queue_, &Batch::is_slice) > worker_count_; }
  // All that has not been admitted, after `elapsed_time` quanta.
  std::vector<SearchTask> list_remaining_tasks(double elapsed_time) const;

 private:
  double get_owner_factor(uint64_t start_count) const;
  double get_credit_bytes(const Batch& batch, uint32_t worker) const;
  bool try_admit_batch(const Batch& batch, std::vector<Batch>& admitted);
  void release_credit(const Batch& batch);
  Batch make_next_batch() const;

  const unsigned search_depth_;
  const uint32_t worker_count_;
  const double memory_bytes_;
  const double overhead_bytes_;
  const double superstep_bytes_;
  const double group_bytes_;
  const double local_share_;  // of a search's memory, at the owner of its start vertex beyond an even share

  std::deque<Batch> queue_;
  // The part of the request's range that is neither queued nor admitted.
  Vertex next_start_ = 0;
  Vertex end_start_ = 0;
  uint64_t admitted_start_count_ = 0;
  uint64_t admitted_start_count_max_;
  double bytes_per_start_ = 0;  // the mean over the workers; 0 if unknown

  std::vector<double> credit_bytes_;  // in use, by worker
  double admitted_bytes_ = 0;         // in this superstep, as a mean over the workers
  size_t running_count_ = 0;
  bool has_progress_ = false;
};

}  // namespace roundtrip
