#include "storage/disk_health_check.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/sleep.h"
#include "storage/spill_file.h"

namespace roundtrip {
namespace {

constexpr std::chrono::hours kTimeoutResetDelay{1};

// Empty unless the probe shows a fault of the disk. A full disk still serves its copies.
std::string find_probe_error(LocalStore& store) {
  try {
    store.probe_disk();
    return {};
  } catch (const ResourceShortage&) {
    return {};
  } catch (const Error& error) {
    return error.get_code() == ErrorCode::kDiskFull ? "" : error.what();
  }
}

}  // namespace

DiskHealthCheck::DiskHealthCheck(LocalStore& store, DiskHealthOptions options)
    : store_(store),
      options_(options),
      timeout_(options.probe_timeout),
      thread_([this](const std::stop_token& stop_token) { run_probes(stop_token); }),
      retry_thread_([this](const std::stop_token& stop_token) { run_retries(stop_token); }) {}

std::string DiskHealthCheck::get_fault() const {
  const std::lock_guard lock(mutex_);
  if (is_overdue()) {
    return fmt::format("the data disk hangs: a probe has not finished within {:g} s",
                       std::chrono::duration<double>(timeout_).count());
  }
  return error_.empty() ? "" : "the data disk has failed: " + error_;
}

void DiskHealthCheck::run_probes(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(options_.probe_interval, stop_token)) {
    restart_timer();
    std::string error = find_probe_error(store_);
    if (!error.empty()) error = find_probe_error(store_);  // a single error is no fault
    if (error.empty()) store_.unlist_hung_copies(options_.hung_read_probe_count);
    record_outcome(std::move(error), probe_after_hang());
  }
}

bool DiskHealthCheck::is_overdue() const {
  return probe_start_time_ && Clock::now() > *probe_start_time_ + timeout_;
}

// The timer keeps running, so the hang is reported until this probe has ended too.
bool DiskHealthCheck::probe_after_hang() {
  if (const std::lock_guard lock(mutex_); !is_overdue()) return false;
  const Clock::time_point start_time = Clock::now();
  find_probe_error(store_);
  return Clock::now() - start_time > options_.slow_probe_duration;
}

// A read of a bad sector may take longer than the probe's timeout on a disk that is otherwise healthy.
void DiskHealthCheck::run_retries(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(options_.probe_interval, stop_token)) {
    if (!get_fault().empty()) continue;
    store_.retry_unreadable_copies([stop_token](size_t) { return !stop_token.stop_requested(); });
  }
}

void DiskHealthCheck::restart_timer() {
  const std::lock_guard lock(mutex_);
  probe_start_time_ = Clock::now();
}

void DiskHealthCheck::record_outcome(std::string error, bool is_slow) {
  std::unique_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  const bool had_hung = is_overdue();
  probe_start_time_.reset();
  if (had_hung) {
    const uint64_t write_count = store_.get_created_copy_count() + get_spill_write_count();
    const bool has_written =
        std::exchange(write_count_after_hang_, write_count).value_or(write_count) != write_count;
    if (is_slow || has_written) timeout_ *= 2;
    timeout_reset_time_ = now + kTimeoutResetDelay;
  } else if (now > timeout_reset_time_) {
    timeout_ = options_.probe_timeout;
    write_count_after_hang_.reset();
  }
  const bool has_changed = std::exchange(error_, error) != error || had_hung;
  // The log may be on the same disk.
  lock.unlock();
  if (has_changed) spdlog::warn("disk_health is_healthy={} error={:?}", error.empty(), error);
}

}  // namespace roundtrip
