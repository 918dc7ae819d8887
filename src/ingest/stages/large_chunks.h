// Tells the planner which shards have a hub, in a result whose size does not grow with the shard count.
#pragma once

#include "ingest/stages/tasks.pb.h"
#include "pipeline/chunk_writer.h"

namespace roundtrip {

// Sets `large_chunks`. `writer` has finished.
void report_large_chunks(const ChunkWriter& writer, IngestTaskResult& result);

}  // namespace roundtrip
