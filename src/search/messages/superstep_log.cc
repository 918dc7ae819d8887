#include "search/messages/superstep_log.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace roundtrip {
namespace {

constexpr spdlog::level::level_enum kLevel = spdlog::level::debug;
constexpr size_t kTextBytesMax = 32 << 10;

}  // namespace

SuperstepLog::SuperstepLog(const SearchRequest& request, uint32_t worker_index)
    : is_enabled_(spdlog::should_log(kLevel)),
      text_(fmt::format(
          "first_start={} end_start={} task_count={} worker={} entries=", request.task().first_start(),
          request.task().end_start(), request.joint_tasks_size() + 1, worker_index)) {}

SuperstepLog::~SuperstepLog() { spdlog::log(kLevel, "supersteps {}", text_); }

void SuperstepLog::record_admission(size_t admitted_count, size_t running_count) {
  if (is_enabled_ && text_.size() < kTextBytesMax)
    text_ += fmt::format("|{},{}", admitted_count, running_count);
}

void SuperstepLog::record_interval() {
  if (!is_enabled_ || text_.size() >= kTextBytesMax) return;
  const double previous_seconds = std::exchange(seconds_, get_monotonic_seconds());
  const double previous_cpu_seconds = std::exchange(cpu_seconds_, measure_thread_cpu_seconds());
  text_ += fmt::format(",{:.1f}/{:.0f}", 1e3 * (cpu_seconds_ - previous_cpu_seconds),
                       1e3 * (seconds_ - previous_seconds));
}

void SuperstepLog::record_count(uint64_t count) {
  if (is_enabled_ && text_.size() < kTextBytesMax) text_ += fmt::format(",{}", count);
}

}  // namespace roundtrip
