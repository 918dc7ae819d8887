// A replicated, multi-version key-value store for small records. Keys and values are arbitrary bytes. Every
// transaction that changes a key advances the store's revision by one; any other may do so.
//
// The coordinator uses it only through FencedStore. Every method blocks and is thread-safe.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace roundtrip {

// A transaction has at most this many conditions and this many operations, and this many bytes in its keys
// and values. The limits leave room within etcd's for what FencedStore adds.
inline constexpr size_t kTransactionOperationsMax = 120;
inline constexpr size_t kTransactionBytesMax = size_t{1} << 20;
// The keys and values of a RangePage have at most this many bytes.
inline constexpr size_t kPageBytesMax = size_t{3} << 20;
// The entry count of a paged read changes by this factor.
inline constexpr size_t kPageGrowthFactor = 4;

// Exists once every entry has a checksum. From then on, an entry without one is damaged.
inline constexpr const char* kChecksumVersionKey = "checksum-version";
// Exists from a report of damaged entries until their repair.
inline constexpr const char* kDamageReportKey = "damage-report";

enum class Integrity : uint8_t {
  kVerified,
  kNoChecksum,  // written by a release without checksums
  kDamaged,     // the key or the value does not match the checksum
  kCorrected,   // the stored value is damaged, but this is the original
};

struct KeyValue {
  std::string key;
  std::string value;
  int64_t revision = 0;  // of the last put
  Integrity integrity = Integrity::kVerified;

  bool operator==(const KeyValue&) const = default;
};

struct Transaction {
  struct Condition {
    enum class Kind : uint8_t { kRevisionEquals, kValueEquals };
    Kind kind;
    std::string key;
    int64_t revision = 0;  // an absent key has revision 0
    std::string value;
  };
  struct Operation {
    enum class Kind : uint8_t { kPut, kDelete, kDeletePrefix };
    Kind kind;
    std::string key;
    std::string value;
  };

  Transaction& require_absent(std::string key) { return require_revision(std::move(key), 0); }
  Transaction& require_revision(std::string key, int64_t revision);
  // Fails if `key` is absent.
  Transaction& require_value(std::string key, std::string value);
  // A key may be put only once in a transaction, and not be both put and deleted.
  Transaction& put_value(std::string key, std::string value);
  Transaction& delete_key(std::string key);
  Transaction& delete_prefix(std::string prefix);

  // If both are concatenable and their keys differ only after the last '/', appends the value of `next` to
  // this one's, which then replaces it. The value stays small enough for a read of many keys.
  bool try_concatenate(const Transaction& next);

  // The bytes that count toward kTransactionBytesMax.
  size_t get_size_bytes() const;

  std::vector<Condition> conditions;
  // At least one, so that the transaction is ordered through the replicated log even if a condition fails.
  std::vector<Operation> operations;
  // Read in the same atomic step if a condition fails.
  std::vector<std::string> keys_to_read_on_failure;
  // It has one put, whose reader also accepts the value at the end of an earlier one.
  bool is_concatenable = false;
};

// Throws kInvalidInput if `transaction` breaks a rule above or etcd's size limits.
void validate_transaction(const Transaction& transaction);

enum class TransactionOutcome : uint8_t {
  kCommitted,
  kConditionFailed,
  kUnknown,  // it may have committed, or may still commit at any later time
};

struct TransactionResult {
  TransactionOutcome outcome = TransactionOutcome::kUnknown;
  // The store's revision just after the transaction, unless the outcome is unknown.
  int64_t revision = 0;
  // Those of keys_to_read_on_failure that exist.
  std::vector<KeyValue> values;
  // Random, and stored with the outcome. 0 in a store that writes no receipts.
  uint64_t receipt_id = 0;
};

// Identifies a point in one history of the store: the transaction with that receipt.
struct CommitPosition {
  int64_t revision = 0;
  uint64_t receipt_id = 0;
};

struct RangeRequest {
  std::string begin_key;
  std::string end_key;  // exclusive
  // 0 reads the newest revision that one member knows, which may be stale: use that only as a hint.
  int64_t revision = 0;
  size_t entry_count_max = 1;
};

struct RangePage {
  std::vector<KeyValue> entries;  // in key order; possibly fewer than requested, but not none if has_more
  bool has_more = false;

  size_t get_size_bytes() const;
  bool has_damaged_entry() const;
  // For the request after this page. etcd visits every remaining key for each page, which favors long pages.
  // It also builds a whole page before the client can refuse its size, so the count grows only while the
  // pages are small.
  size_t get_next_entry_count(size_t entry_count_max) const;
  bool operator==(const RangePage&) const = default;
};

class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Submits `transaction` at most once. Throws kInvalidInput.
  virtual TransactionResult commit_transaction(const Transaction& transaction,
                                               std::chrono::milliseconds timeout) = 0;
  // Throws kUnavailable, kNotFound if the revision has been compacted, or kCorrupt if damage prevents the
  // read.
  virtual RangePage read_range(const RangeRequest& request, std::chrono::milliseconds timeout) = 0;

  // Whether a linearizable read that begins during this call finds `position`. With `needs_all_members`,
  // every replica must also have it on disk. Throws kAborted if the history lacks it. Only for a store with
  // receipts.
  virtual bool confirm_position(const CommitPosition& /*position*/, bool /*needs_all_members*/,
                                std::chrono::milliseconds /*timeout*/) {
    return false;
  }

  // For a store whose replicas can be damaged; see entry_repair.h. Both throw kUnavailable.
  virtual bool has_damage(int64_t /*revision*/, std::span<const std::string_view> /*skipped_prefixes*/) {
    return false;
  }
  virtual std::vector<Transaction::Operation> plan_repair(int64_t /*revision*/) { return {}; }
};

// The entry of `entries` with `key`, or an empty one with revision 0.
KeyValue find_entry(std::span<const KeyValue> entries, std::string_view key);

// The smallest key after every key that starts with `prefix`, which must have a byte other than 0xFF.
std::string get_prefix_end(std::string_view prefix);

}  // namespace roundtrip
