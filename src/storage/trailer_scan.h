// Reads the trailers of a store's files at its start, so that files that hang do not prevent it.
#pragma once

#include <chrono>
#include <exception>
#include <functional>
#include <vector>

#include "base/blocking_pool.h"
#include "storage/blob.pb.h"

namespace roundtrip {

struct ScannedTrailer {
  uint64_t size = 0;
  uint64_t checksum = 0;
  std::exception_ptr error{};
};

// Calls `read_trailer` for each index below `file_count` on a thread of `pool`, and adds a thread whenever no
// call ends. Once none has started or ended for `timeout`, the remaining files get a kUnavailable error.
// Their calls continue, so `read_trailer` must own its state.
std::vector<ScannedTrailer> scan_trailers(BlockingPool& pool, size_t file_count,
                                          std::function<BlobRef(size_t file_index)> read_trailer,
                                          std::chrono::milliseconds timeout);

}  // namespace roundtrip
