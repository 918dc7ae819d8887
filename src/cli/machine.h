// What this process may use of the machine, for the defaults of --threads and --node-memory.
#pragma once

#include <cstdint>

namespace roundtrip {

// Both respect the limits of the process's control group.
unsigned get_usable_core_count();
uint64_t get_usable_memory_bytes();

}  // namespace roundtrip
