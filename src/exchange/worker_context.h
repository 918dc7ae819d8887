#pragma once

#include <atomic>
#include <filesystem>
#include <stop_token>

#include "base/error.h"
#include "exchange/exchange.h"
#include "storage/blob_access.h"

namespace roundtrip {

// Written by the worker and read by its node, for status reports.
struct WorkerCounters {
  std::atomic<uint64_t> spilled_bytes = 0;
  std::atomic<double> progress = 0;  // the fraction of the worker's work that is done
};

// What a node gives to a worker or to a task of the pipeline, whose thread holds a compute slot.
struct WorkResources {
  BlobAccess& blobs;
  // What the work may allocate. The buffers of the exchange, of chunks and of `blobs` are budgeted
  // separately.
  size_t memory_bytes;
  // Private to the work, which creates it when it first spills. Removed when the work ends.
  std::filesystem::path spill_directory;
  std::stop_token stop_token;
  WorkerCounters& counters;

  void throw_if_cancelled() const {
    if (stop_token.stop_requested()) throw Error(ErrorCode::kAborted, "the work was cancelled");
  }
};

struct WorkerContext : WorkResources {
  Exchange& exchange;
};

}  // namespace roundtrip
