#include "cli/machine.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "base/core_binding.h"

namespace roundtrip {
namespace {

const std::filesystem::path kControlGroupRoot = "/sys/fs/cgroup";

// The process's version 2 control group and its ancestors.
std::vector<std::filesystem::path> list_control_groups() {
  std::vector<std::filesystem::path> groups = {kControlGroupRoot};
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with("0::/")) continue;
    for (const auto& name : std::filesystem::path(line.substr(4))) groups.push_back(groups.back() / name);
  }
  return groups;
}

// Returns UINT64_MAX if the file is absent or says "max" or -1.
uint64_t read_limit(const std::filesystem::path& path) {
  int64_t limit = 0;
  return std::ifstream(path) >> limit && limit > 0 ? limit : UINT64_MAX;
}

uint64_t to_core_count(uint64_t quota, uint64_t period) {
  return quota == UINT64_MAX || period == 0 ? UINT64_MAX : (quota - 1) / period + 1;
}

}  // namespace

unsigned get_usable_core_count() {
  uint64_t count = list_allowed_cores().size();
  if (count == 0) count = std::thread::hardware_concurrency();
  for (const std::filesystem::path& group : list_control_groups()) {
    uint64_t quota = 0;
    uint64_t period = 0;
    if (std::ifstream(group / "cpu.max") >> quota >> period)
      count = std::min(count, to_core_count(quota, period));
  }
  count = std::min(count, to_core_count(read_limit(kControlGroupRoot / "cpu/cpu.cfs_quota_us"),
                                        read_limit(kControlGroupRoot / "cpu/cpu.cfs_period_us")));
  return std::max<uint64_t>(count, 1);
}

uint64_t get_usable_memory_bytes() {
  uint64_t bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& group : list_control_groups())
    bytes = std::min(bytes, read_limit(group / "memory.max"));
  return std::min(bytes, read_limit(kControlGroupRoot / "memory/memory.limit_in_bytes"));
}

}  // namespace roundtrip
