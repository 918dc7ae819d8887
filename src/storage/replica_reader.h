#pragma once

#include "storage/peer_calls.h"

namespace roundtrip {

// Reads from the local copy if it can, and otherwise from the other replicas: several parts at a time, each
// of which fails over on an error and is hedged when its replica is slow. Thread-safe.
class ReplicaReader {
 public:
  ReplicaReader(Transport& transport, LocalStore& local_store, const BlobStoreOptions& options)
      : transport_(transport), local_store_(local_store), options_(options), selector_(options) {}

  // See BlobSource::read_range.
  void read_ranges(std::span<const RangeRead> reads, const std::stop_token& stop_token);
  void read_range(const RangeRead& read, const std::stop_token& stop_token) {
    read_ranges({&read, 1}, stop_token);
  }

 private:
  class RemoteRead;

  Transport& transport_;
  LocalStore& local_store_;
  const BlobStoreOptions& options_;
  NodeSelector selector_;
};

}  // namespace roundtrip
