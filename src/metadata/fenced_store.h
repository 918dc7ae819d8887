// The coordinator's handle on the metadata during one epoch. Every transaction compares the epoch, so none
// commits after a later election. Every method blocks and is thread-safe, and throws kAborted once the handle
// is deposed, which is permanent.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "metadata/key_value_store.h"
#include "metadata/metadata.pb.h"

namespace roundtrip {

// The keys under this prefix belong to the election and to FencedStore.
inline constexpr std::string_view kElectionPrefix = "election/";
inline constexpr std::string_view kTermKey = "election/term";
inline constexpr std::string_view kHeartbeatKey = "election/heartbeat";
inline constexpr std::string_view kWriterPrefix = "election/writer/";

class FencedStore {
 public:
  // Election constructs it. `term_revision` is the revision at which `term` was stored.
  FencedStore(KeyValueStore& store, CoordinatorTerm term, int64_t term_revision);

  const CoordinatorTerm& get_term() const { return term_; }

  // Returns true if `transaction` committed, exactly once, and false if one of its conditions failed and it
  // can never commit. Waits for as long as the store is unreachable. After kAborted the transaction may or
  // may not have committed; the next coordinator's first read tells. Throws kInvalidInput and kDiskFull, and
  // then the transaction has not committed.
  bool commit_transaction(const Transaction& transaction);

  // Returns after a write that began during this call has committed in this epoch, so no later coordinator
  // had been elected when the call began. Concurrent calls share one write. Returns the write's revision.
  // Throws kUnavailable after `timeout`.
  int64_t confirm_epoch(std::chrono::milliseconds timeout = std::chrono::seconds(3));

  // Every entry whose key starts with `prefix`, in key order and from one revision, which includes every
  // transaction that committed before the call. Waits for as long as the store is unreachable.
  std::vector<KeyValue> read_prefix(std::string_view prefix);

  // Gives up the epoch, for example when a node reports a later one. Waiting calls then throw.
  void depose();
  bool is_deposed() const { return deposed_.stop_requested(); }
  // A stop is requested when the handle is deposed.
  std::stop_token get_stop_token() const { return deposed_.get_token(); }

 private:
  struct Writer;
  class WriterLease;

  KeyValueStore& store_;
  const CoordinatorTerm term_;
  const int64_t term_revision_;
  std::stop_source deposed_;
};

}  // namespace roundtrip
