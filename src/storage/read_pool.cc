#include "storage/read_pool.h"

#include <algorithm>
#include <utility>

namespace roundtrip {

ReadPool::~ReadPool() {
  Reads discarded_reads;  // destroyed after the lock
  const std::lock_guard lock(mutex_);
  discarded_reads.swap(queued_reads_);
}

void ReadPool::submit_read(std::string blob_id, std::function<void()> job) {
  std::unique_lock lock(mutex_);
  const auto read = queued_reads_.insert(queued_reads_.end(), {std::move(blob_id), std::move(job)});
  if (!can_start(*read, Clock::now())) return;
  mark_running(read);
  lock.unlock();
  pool_.submit_job([this, read] { run_reads(read); });
}

bool ReadPool::is_blocked(std::chrono::milliseconds timeout) const {
  const std::lock_guard lock(mutex_);
  return running_reads_.size() == options_.thread_count_max &&
         Clock::now() > running_reads_.back().start_time + timeout;
}

void ReadPool::run_reads(Reads::iterator read) {
  while (true) {
    std::exchange(read->job, nullptr)();
    const std::lock_guard lock(mutex_);
    running_reads_.erase(read);
    const Clock::time_point now = Clock::now();
    read = std::ranges::find_if(queued_reads_, [&](const Read& queued) { return can_start(queued, now); });
    if (read == queued_reads_.end()) return;
    mark_running(read);
  }
}

bool ReadPool::can_start(const Read& read, Clock::time_point now) const {
  if (running_reads_.size() == options_.thread_count_max) return false;
  return running_reads_.size() < options_.shared_thread_count ||
         std::ranges::none_of(
             running_reads_,
             [&](const Read& running) {
               return running.blob_id == read.blob_id && now < running.start_time + options_.hang_timeout;
             });
}

void ReadPool::mark_running(Reads::iterator read) {
  read->start_time = Clock::now();
  running_reads_.splice(running_reads_.end(), queued_reads_, read);
}

}  // namespace roundtrip
