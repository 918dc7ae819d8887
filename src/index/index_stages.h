// Builds the account index (index_format.h) as a run of the task pipeline:
//
//   index.scale     one task samples the IDs, and returns the splitters of the AccountScale
//   index.postings  each task reads some segments, and sends the postings and the excerpts of their blocks
//   index.shards    each task sorts the postings of one shard, and writes it
//   index.root      one task writes the table of the blocks, and the accounts with the most cycles
#pragma once

#include "pipeline/task.h"

namespace roundtrip {

struct IndexedSegmentInput {
  // Listing a cycle takes about as long as the work for one byte.
  uint64_t get_weight() const { return cycle_count + blob.size(); }

  BlobRef blob;  // its first replica preferably reads it
  uint64_t cycle_count = 0;
};

struct IndexOptions {
  PipelineShape shape;
  unsigned max_length = 0;
  uint64_t account_count = 0;  // an estimate of those on a cycle, for the sizes of the tasks
};

// `segments` is not empty, and has ascending blob IDs.
StagePlanner make_index_planner(std::vector<IndexedSegmentInput> segments, IndexOptions options);

// The root and then the shards, from the results of a finished run.
std::vector<BlobRef> list_index_blobs(std::span<const StageResults> stages);

std::span<const TaskProgram> list_index_programs();

}  // namespace roundtrip
