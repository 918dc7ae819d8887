// The coordinator's handle on the metadata during one epoch. Every transaction compares the epoch, so none
// commits after a later election. Every method blocks and is thread-safe, and throws kAborted once the handle
// is deposed, which is permanent.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "metadata/adaptive_timeout.h"
#include "metadata/key_value_store.h"
#include "metadata/metadata.pb.h"

namespace roundtrip {

// The keys under this prefix belong to the election and to FencedStore.
inline constexpr std::string_view kElectionPrefix = "election/";
inline constexpr std::string_view kTermKey = "election/term";
inline constexpr std::string_view kHeartbeatKey = "election/heartbeat";
inline constexpr std::string_view kWriterPrefix = "election/writer/";
// A copy of the term, for an election that finds kTermKey damaged or missing.
inline constexpr std::string_view kTermBackupKey = "election/backup";

// Ends the current epoch.
Transaction make_election_request();
// Ends the current epoch, and makes the next coordinator repair the entries of all members.
Transaction make_damage_report();

class FencedStore {
 public:
  // Election constructs it, after a transaction that stored `term` and deleted the keys under kWriterPrefix.
  FencedStore(KeyValueStore& store, CoordinatorTerm term, std::string failed_predecessor = {});

  const CoordinatorTerm& get_term() const { return term_; }
  // The node whose missed heartbeats caused this election. Empty after a resignation or this node's restart.
  const std::string& get_failed_predecessor() const { return failed_predecessor_; }

  // Returns true if `transaction` committed, exactly once, and false if one of its conditions failed and it
  // can never commit. Waits for as long as the store is unreachable. After kAborted the transaction may or
  // may not have committed; the next coordinator's first read tells. Throws kInvalidInput, without
  // committing. After a commit, every history with `position` has the transaction, and the earlier ones
  // unless calls have overlapped.
  bool commit_transaction(const Transaction& transaction, CommitPosition* position = nullptr);
  // See KeyValueStore::confirm_position.
  bool confirm_commit(const CommitPosition& position, bool needs_all_members);

  // Returns after a write that began during this call has committed in this epoch, so no later coordinator
  // had been elected when the call began. Concurrent calls share one write. Returns the write's revision.
  // Throws kUnavailable once `timeout` has passed and such a write has failed.
  int64_t confirm_epoch(std::chrono::milliseconds timeout = std::chrono::seconds(3));

  // Every entry whose key starts with `prefix`, in key order and from one revision, which includes every
  // transaction that committed before the call. Waits for as long as the store is unreachable. Throws
  // kCorrupt.
  std::vector<KeyValue> read_prefix(std::string_view prefix);

  // These read at `request.revision`, which confirm_epoch has returned, and wait as read_prefix does. They
  // throw kNotFound once that revision is compacted. read_page also advances `request` to the next page.
  RangePage read_page(RangeRequest& request);
  void visit_pages(RangeRequest request, const std::function<void(std::vector<KeyValue>)>& visit);

  // Commits `operations` in order, in as many transactions as their number and size need.
  void commit_operations(std::vector<Transaction::Operation> operations);

  // The number of large or slow transactions committed and large pages read. It grows while the store is slow
  // but works, and stays constant while the store is unreachable.
  uint64_t get_large_transfer_count() const { return large_transfer_count_; }

  // Call it before the epoch's first read or transaction. Restores damaged entries, and adds the checksums
  // that earlier releases did not write. It looks for damage under `skipped_prefixes`, which are in ascending
  // order, only after a report. Returns whether it has examined every entry. Throws kUnavailable.
  bool repair_entries(std::span<const std::string_view> skipped_prefixes);

  // Tells the other candidates that this coordinator is alive. Returns whether the commit was confirmed. Does
  // not retry, and does not throw.
  bool send_heartbeat();

  // Gives up the epoch, for example when a node reports a later one. Waiting calls then throw.
  void depose() { deposed_.request_stop(); }
  bool is_deposed() const { return deposed_.stop_requested(); }
  // A stop is requested when the handle is deposed.
  std::stop_token get_stop_token() const { return deposed_.get_token(); }

 private:
  // Each transaction in flight has a writer key of its own, which it both compares and overwrites. After an
  // unknown outcome, overwriting that key cancels the transaction, and failing to do so shows that it
  // committed.
  struct Writer {
    std::string key;
    std::string value;  // empty while the key is absent
    uint64_t write_count = 0;
    CommitPosition position;  // at which the key had `value`
  };

  Writer acquire_writer();
  void release_writer(Writer writer);
  Transaction guard_transaction(Transaction transaction, const Writer& writer,
                                const std::string& value) const;
  bool resolve_outcome(Writer& writer, const std::string& committed_value);
  TransactionResult submit_transaction(Transaction transaction, std::chrono::milliseconds timeout);
  TransactionResult submit_transaction(Transaction transaction);
  std::vector<KeyValue> read_prefix_at(std::string_view prefix, int64_t revision);
  RangePage read_page(RangeRequest& request, std::chrono::milliseconds& timeout);
  void add_checksums();
  void throw_if_deposed() const;

  KeyValueStore& store_;
  const CoordinatorTerm term_;
  const std::string term_value_;
  const std::string failed_predecessor_;
  std::stop_source deposed_;
  AdaptiveTimeout write_timeout_;
  std::atomic<uint64_t> large_transfer_count_ = 0;

  std::mutex mutex_;
  std::condition_variable writer_released_;
  std::vector<Writer> idle_writers_;
  std::condition_variable confirmation_finished_;
  bool is_confirming_ = false;
  uint64_t started_confirmation_count_ = 0;
  uint64_t last_committed_confirmation_ = 0;  // counted from 1
  int64_t confirmed_revision_ = 0;
};

}  // namespace roundtrip
