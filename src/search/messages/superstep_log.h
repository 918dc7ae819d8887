// Records where one worker of a cell spends each superstep, and logs that as `supersteps` at the level debug.
// A superstep ends when its slowest worker has, so the lines of all workers together show who waits for whom.
//
// An interval is written as CPU milliseconds/elapsed milliseconds. `entries` has that of the setup, and after
// each
// "|" one superstep: the admitted and the running batches; the KiB sent; the percentage of the memory in use;
// whether the round ended without relays; the intervals of the steps, of the round's end and of writing
// cycles; and the numbers of workers that have run out of memory and out of time.
#pragma once

#include <string>

#include "base/clock.h"
#include "base/cpu_clock.h"
#include "search/search.pb.h"

namespace roundtrip {

class SuperstepLog {
 public:
  SuperstepLog(const SearchRequest& request, uint32_t worker_index);
  SuperstepLog(const SuperstepLog&) = delete;
  ~SuperstepLog();

  // Starts the entry of a superstep.
  void record_admission(size_t admitted_count, size_t running_count);
  // Since the previous call.
  void record_interval();
  void record_count(uint64_t count);

 private:
  const bool is_enabled_;
  std::string text_;
  double seconds_ = get_monotonic_seconds();
  double cpu_seconds_ = measure_thread_cpu_seconds();
};

}  // namespace roundtrip
