// Copies of finished tasks' outputs that outlive the node's process: one file per task, in a directory per
// run. A file has the batches, a SavedOutput, and a trailer with that message's size and checksum. It is
// never synced, and only the executable that wrote it accepts it, so the formats of chunks need no version.
#pragma once

#include "pipeline/chunk_store.h"

namespace roundtrip {

struct TaskOutput {
  TaskOutcome outcome;
  TaskChunks chunks;
};

// Throws what the file system throws.
void save_task_output(const std::filesystem::path& run_directory, const TaskOutput& output);
// Skips files that are damaged or unreadable. The chunks stay on the disk, and are verified when they are
// read.
std::vector<TaskOutput> load_task_outputs(const std::filesystem::path& run_directory);

}  // namespace roundtrip
