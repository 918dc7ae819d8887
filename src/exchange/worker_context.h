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

// Everything that a phase uses of its node. The worker's thread holds a compute slot.
struct WorkerContext {
  Exchange& exchange;
  BlobAccess& blobs;
  // What the phase may allocate. The buffers of `exchange` and `blobs` are budgeted separately.
  size_t memory_bytes;
  // Private to the worker, and removed when it ends.
  std::filesystem::path spill_directory;
  std::stop_token stop_token;
  WorkerCounters& counters;

  void throw_if_cancelled() const {
    if (stop_token.stop_requested()) throw Error(ErrorCode::kAborted, "the attempt was cancelled");
  }
};

}  // namespace roundtrip
