#pragma once

#include "storage/peer_calls.h"
#include "storage/read_pool.h"

namespace roundtrip {

// Reads several parts at a time, each of which fails over on an error and is hedged when its replica is slow.
// The local copy is the first replica. Another thread reads it, because one file can hang on a disk that
// passes its probe. Thread-safe.
class ReplicaReader {
 public:
  ReplicaReader(Transport& transport, LocalStore& local_store, const BlobStoreOptions& options)
      : transport_(transport), local_store_(local_store), options_(options), selector_(options) {}

  // See BlobSource::read_range.
  void read_ranges(std::span<const RangeRead> reads, const std::stop_token& stop_token);
  void read_range(const RangeRead& read, const std::stop_token& stop_token) {
    read_ranges({&read, 1}, stop_token);
  }
  bool are_local_reads_blocked() const { return local_pool_.is_blocked(options_.stall_timeout); }

 private:
  class RemoteRead;

  static constexpr unsigned kLocalThreadCountMax = 64;

  // The reply has only a body.
  void start_local_read(const RangeRead& read, std::stop_token cancellation, CallCallback on_result);

  Transport& transport_;
  LocalStore& local_store_;
  const BlobStoreOptions& options_;
  NodeSelector selector_;
  ReadPool local_pool_{{kLocalThreadCountMax / 2, kLocalThreadCountMax, options_.get_read_hang_timeout()}};
};

}  // namespace roundtrip
