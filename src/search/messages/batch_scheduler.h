// Decides which start vertices and slices a cell searches next, and divides those that did not fit. Every
// worker has a copy, and gives it only values that all workers have agreed on, so all copies decide alike
// without a message.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "search/slice.h"
#include "search/start_range.h"

namespace roundtrip {

// Consecutive start vertices, or one slice. In the crossing phase, they are consecutive at one home.
struct Batch {
  // An edge is a key in its layer and at its target's owner. Also the unit of SearchTask::edges_per_start.
  static constexpr size_t kBytesPerEdge = 9;

  static Batch from_starts(StartRange starts) { return {Slice{starts.first}, starts.end, starts.stride}; }

  StartRange get_starts() const { return {slice.start, end_start, stride}; }
  uint32_t get_start_count() const { return get_starts().get_count(); }
  // Otherwise the owner of each start vertex chooses the depths.
  bool is_slice() const { return slice.depths[kForward] > 0; }

  Slice slice;
  Vertex end_start;
  uint32_t stride;
  double bytes = 0;  // the expected peak memory at the owners of the start vertices
  // If not 0, the first estimate of its memory at all workers. The measured memory then corrects that of the
  // following start vertices.
  double sample_bytes = 0;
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
  // Each worker has `memory_bytes` for the batches in flight. Each range among `tasks` has a first estimate
  // of its `edges_per_start`.
  BatchScheduler(const SearchRequest& request, std::span<const SearchTask> tasks, unsigned search_depth,
                 size_t memory_bytes);

  // The batches that start in this superstep. Each holds credit for its memory until finish_batch or
  // retry_batch. In the crossing phase it holds it only for as many supersteps as it keeps its outermost
  // layers. So those batches start in bursts, whose messages are several times as large as those of an even
  // stream, and in which every worker is the home of as many batches.
  std::vector<Batch> admit_batches();
  // The samples of one superstep took `bytes` at all workers together.
  void record_samples(double sample_bytes, uint64_t bytes) {
    if (sample_bytes > 0) estimate_factor_ = static_cast<double>(bytes) / sample_bytes;
  }
  void finish_batch(const Batch& batch);
  // Otherwise a batch that was discarded has only yielded to older ones.
  bool needs_division(const Batch& batch, Overflow overflow) const {
    return static_cast<double>(overflow.bytes) >
           (batch.get_start_count() == 1 ? memory_bytes_ : superstep_bytes_);
  }
  // For all but the first `done_count` start vertices. Throws kOutOfMemory if the batch can neither fit nor
  // be divided.
  void retry_batch(const Batch& batch, Overflow overflow, uint32_t done_count);
  // Takes back a running batch, for list_remaining_tasks. The youngest should come first.
  void return_batch(const Batch& batch);

  // In the layers of one worker, on average.
  double estimate_edge_count(const Batch& batch) const {
    return batch.bytes / get_owner_factor(batch.get_start_count()) / Batch::kBytesPerEdge;
  }
  // What one worker sends to one other for the outermost layers.
  double estimate_message_bytes(const Batch& batch) const;
  // Whether the remaining tasks differ from those of the request, and are worth attempts of their own.
  bool can_defer_rest() const;
  // Whether more slices wait than this cell can start at once. Other cells get them when the attempt ends.
  bool has_surplus_slices() const {
    return queue_.size() > worker_count_ && std::ranges::all_of(queue_, &Batch::is_slice);
  }
  bool has_remaining_tasks() const {
    return !queue_.empty() || !std::ranges::all_of(ranges_, &StartRange::is_empty, &Range::rest);
  }
  // The part of all that has not been admitted which `worker` defers, after `elapsed_time` quanta.
  std::vector<SearchTask> list_remaining_tasks(uint32_t worker, double elapsed_time);

 private:
  struct Range {
    StartRange rest;         // not yet admitted
    double bytes_per_start;  // the first estimate, at all workers together
    uint32_t admitted_count = 0;
  };

  bool has_communities() const { return local_share_ > 0.5; }
  double get_owner_factor(uint64_t start_count) const;
  double select_group_bytes() const;
  double add_credit(const Batch& batch, int sign);
  void release_batch(const Batch& batch);
  bool try_admit_batch(const Batch& batch, std::vector<Batch>& admitted);
  bool try_admit_starts(Range& range, std::vector<Batch>& admitted);
  std::vector<SearchTask> split_rest(const Range& range, double elapsed_time) const;

  const unsigned search_depth_;
  const uint32_t worker_count_;
  const bool is_crossing_;
  const double local_share_;  // of a search's memory, at the owner of its start vertex beyond an even share
  const double memory_bytes_;
  const double superstep_bytes_;
  const double credit_bytes_max_;
  const double group_bytes_;
  const double slice_bytes_;

  std::vector<Batch> queue_;
  std::vector<Range> ranges_;  // which take turns
  size_t next_range_index_ = 0;
  double estimate_factor_ = 1;

  std::vector<double> credit_bytes_;  // in use, by worker
  double admitted_bytes_ = 0;         // in this superstep, as a mean over the workers
  int credited_count_ = 0;
  int running_count_ = 0;
  // In the crossing phase: the batches that hold credit, by the superstep of their admission.
  std::deque<std::vector<Batch>> credited_batches_;
  bool has_progress_ = false;
};

}  // namespace roundtrip
