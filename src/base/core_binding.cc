#include "base/core_binding.h"

#include <sched.h>

#include <algorithm>

#include "base/error.h"

namespace roundtrip {
namespace {

// A refusal costs only speed.
void bind_thread(std::span<const unsigned> cores) {
  if (cores.empty()) return;
  cpu_set_t set{};
  for (const unsigned core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof(set), &set);
}

}  // namespace

std::vector<unsigned> list_allowed_cores() {
  std::vector<unsigned> cores;
  cpu_set_t set{};
  if (sched_getaffinity(0, sizeof(set), &set) != 0) return cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

CoreBinding::CoreBinding(std::span<const unsigned> cores) {
  if (cores.empty()) return;
  previous_cores_ = list_allowed_cores();
  for (const unsigned core : cores) {
    if (!std::ranges::binary_search(previous_cores_, core))
      throw Error(ErrorCode::kInvalidInput, "core {} is not available to this process", core);
  }
  bind_thread(cores);
}

CoreBinding::~CoreBinding() { bind_thread(previous_cores_); }

}  // namespace roundtrip
