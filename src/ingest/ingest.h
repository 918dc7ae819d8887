// The ingest phase: from input files to the shards of graph/shard.h.
#pragma once

#include "exchange/worker_context.h"
#include "ingest/ingest.pb.h"

namespace roundtrip {

// Runs on every worker of a group. The vertex of an account with an out-edge depends only on the set of kept
// edges and the worker count.
//
// Throws kInvalidInput with "FILE: line N: cause" for bad input, kOutOfMemory with the bytes needed if the
// worker's accounts do not fit WorkerContext::memory_bytes, and kUnavailable if reading failed but may
// succeed later. The first two fail the job; the other workers of the group may then throw kAborted.
IngestResult run_ingest(WorkerContext& context, const IngestRequest& request);

}  // namespace roundtrip
