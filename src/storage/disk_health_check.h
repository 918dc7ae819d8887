// Detects a disk that has failed or hangs, by writing, syncing and reading a small file periodically on a
// thread of its own. While the disk is healthy, another retries the store's unreadable copies.
#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "storage/local_store.h"

namespace roundtrip {

struct DiskHealthOptions {
  std::chrono::milliseconds probe_interval{2000};
  // The disk hangs if a probe takes longer.
  std::chrono::milliseconds probe_timeout{15000};
  // A disk is slow, not hung, if the probe that follows a hang takes longer than this, or if the node's next
  // writes make it hang again. That doubles the timeout, so that a slow disk cannot restart the same work for
  // ever. An hour without a hang restores it.
  std::chrono::milliseconds slow_probe_duration{2000};
  // A copy is unreadable if one read of it outlasts this many successful probes.
  uint32_t hung_read_probe_count = 16;
};

class DiskHealthCheck {
 public:
  // `store` must outlive this object.
  explicit DiskHealthCheck(LocalStore& store, DiskHealthOptions options = {});

  // The cause if the disk has failed or hangs, and otherwise empty. Thread-safe; never blocks on the disk.
  std::string get_fault() const;

 private:
  using Clock = std::chrono::steady_clock;

  void run_probes(const std::stop_token& stop_token);
  void run_retries(const std::stop_token& stop_token);
  void restart_timer();
  bool is_overdue() const;  // requires `mutex_`
  // Probes again if the last probe was overdue. Returns whether that shows a slow disk.
  bool probe_after_hang();
  void record_outcome(std::string error, bool is_slow);

  LocalStore& store_;
  const DiskHealthOptions options_;

  mutable std::mutex mutex_;
  std::optional<Clock::time_point> probe_start_time_;
  std::chrono::milliseconds timeout_;
  Clock::time_point timeout_reset_time_;
  std::string error_;
  std::optional<uint64_t> write_count_after_hang_;
  std::jthread thread_;
  std::jthread retry_thread_;
};

}  // namespace roundtrip
