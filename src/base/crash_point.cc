#include "base/crash_point.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <map>
#include <sstream>
#include <string>

namespace roundtrip {
namespace {

using RemainingHitCounts = std::map<std::string, std::atomic<int64_t>, std::less<>>;

RemainingHitCounts parse_crash_points(const char* specification) {
  RemainingHitCounts counts;
  std::istringstream entries(specification == nullptr ? "" : specification);
  for (std::string entry; std::getline(entries, entry, ',');) {
    const size_t colon = entry.find(':');
    counts[entry.substr(0, colon)] = colon == std::string::npos ? 1 : std::atoll(entry.c_str() + colon + 1);
  }
  return counts;
}

void raise_at_last_hit(RemainingHitCounts& counts, std::string_view name, std::string_view event,
                       int signal_number) {
  if (counts.empty()) [[likely]] {
    return;
  }
  const auto point = counts.find(name);
  if (point == counts.end() || --point->second != 0) return;
  spdlog::critical("{} name={}", event, name);
  spdlog::default_logger()->flush();
  std::raise(signal_number);
}

}  // namespace

void hit_crash_point(std::string_view name) {
  static RemainingHitCounts pause_counts = parse_crash_points(std::getenv("ROUNDTRIP_PAUSE_POINT"));
  static RemainingHitCounts crash_counts = parse_crash_points(std::getenv("ROUNDTRIP_CRASH_POINT"));
  raise_at_last_hit(pause_counts, name, "pause_point", SIGSTOP);
  raise_at_last_hit(crash_counts, name, "crash_point", SIGKILL);
}

}  // namespace roundtrip
