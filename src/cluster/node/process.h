// The operating-system process of a node: its settings, and what it has consumed.
#pragma once

#include <cstdint>

#include "cluster/status.pb.h"

namespace roundtrip {

// Tunes the allocator, and raises the limit on open files. Call it before threads start.
void configure_process(unsigned thread_count, uint64_t memory_bytes);

// Drops the read-only pages of the libraries and the program from the resident size.
void unmap_library_pages();

// Returns the heap's free memory to the operating system.
void release_free_memory();
// The same, but not before the next phase can reuse it, unless the node is short of memory.
void schedule_memory_release();

// Sets the CPU time and the resident sizes.
void measure_process(NodeLoad& load);

bool has_free_descriptor();

}  // namespace roundtrip
