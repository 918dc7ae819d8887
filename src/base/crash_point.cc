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

}  // namespace

void hit_crash_point(std::string_view name) {
  static RemainingHitCounts counts = parse_crash_points(std::getenv("ROUNDTRIP_CRASH_POINT"));
  if (counts.empty()) [[likely]] {
    return;
  }
  const auto point = counts.find(name);
  if (point == counts.end() || --point->second != 0) return;
  spdlog::critical("crash_point name={}", name);
  spdlog::default_logger()->flush();
  std::raise(SIGKILL);
}

}  // namespace roundtrip
