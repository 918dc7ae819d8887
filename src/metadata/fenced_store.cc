#include "metadata/fenced_store.h"

#include <spdlog/spdlog.h>

#include "base/crash_point.h"
#include "base/error.h"
#include "base/scope_exit.h"
#include "base/sleep.h"
#include "metadata/term_succession.h"

namespace roundtrip {
namespace {

using Clock = std::chrono::steady_clock;

// The transactions in flight at once; further callers wait.
constexpr size_t kWriterCount = 8;
// Even values of kTransactionBytesMax fit kPageBytesMax. A larger page would be discarded and read again.
constexpr size_t kFirstPageEntryCount = 2;
constexpr size_t kPageEntryCountMax = 8192;
constexpr std::chrono::milliseconds kReadTimeoutMin{1000};
constexpr size_t kLargeTransferBytesMin = kTransactionBytesMax / 4;
// A slow commit delays the coordinator's replies as a large transfer does.
constexpr std::chrono::seconds kSlowCommitDurationMin{3};

// Under kWriterPrefix, so that the next election deletes it.
constexpr const char* kElectionRequestKey = "election/writer/election-request";
constexpr const char* kChecksumVersion = "1";

Transaction make_heartbeat() { return Transaction().put_value(std::string(kHeartbeatKey), ""); }

}  // namespace

Transaction make_election_request() { return Transaction().put_value(kElectionRequestKey, ""); }

Transaction make_damage_report() {
  // A repeated report must not interrupt the repair.
  return make_election_request().require_absent(kDamageReportKey).put_value(kDamageReportKey, "");
}

FencedStore::FencedStore(KeyValueStore& store, CoordinatorTerm term, std::string failed_predecessor)
    : store_(store),
      term_(std::move(term)),
      term_value_(term_.SerializeAsString()),
      failed_predecessor_(std::move(failed_predecessor)) {
  for (size_t index = 0; index < kWriterCount; ++index) {
    idle_writers_.push_back({fmt::format("{}{}", kWriterPrefix, index)});
  }
}

bool FencedStore::commit_transaction(const Transaction& transaction, CommitPosition* position) {
  validate_transaction(transaction);
  Writer writer = acquire_writer();
  const ScopeExit release([&] { release_writer(std::move(writer)); });
  while (true) {
    const std::string value = fmt::format("{} committed", ++writer.write_count);
    const TransactionResult result = submit_transaction(guard_transaction(transaction, writer, value));
    if (result.outcome == TransactionOutcome::kConditionFailed) {
      if (find_entry(result.values, writer.key).value == writer.value) return false;
      spdlog::error("metadata.writer_key_changed key={} epoch={}", writer.key, term_.epoch());
      depose();
      throw_if_deposed();
    }
    if (result.outcome == TransactionOutcome::kCommitted) {
      writer.value = value;
      writer.position = {result.revision, result.receipt_id};
      break;
    }
    hit_crash_point("metadata.outcome_unknown");
    if (resolve_outcome(writer, value)) break;
  }
  if (transaction.get_size_bytes() >= kLargeTransferBytesMin) ++large_transfer_count_;
  if (position != nullptr) *position = writer.position;
  return true;
}

bool FencedStore::confirm_commit(const CommitPosition& position, bool needs_all_members) {
  throw_if_deposed();
  return store_.confirm_position(position, needs_all_members, write_timeout_.get_timeout());
}

// Returns whether the transaction that would write `committed_value` has committed. If not, it never will.
bool FencedStore::resolve_outcome(Writer& writer, const std::string& committed_value) {
  const std::string cancelled_value = fmt::format("{} cancelled", writer.write_count);
  TransactionResult result;
  while (result.outcome == TransactionOutcome::kUnknown) {
    sleep_unless_stopped(kRetryDelay, get_stop_token());
    result = submit_transaction(guard_transaction({}, writer, cancelled_value));
  }
  // A failed condition means that the transaction, or an earlier copy of the cancellation, came first.
  const bool has_committed = find_entry(result.values, writer.key).value == committed_value;
  writer.value = has_committed ? committed_value : cancelled_value;
  writer.position = {result.revision, result.receipt_id};
  spdlog::info("metadata.outcome_resolved epoch={} committed={}", term_.epoch(), has_committed);
  return has_committed;
}

Transaction FencedStore::guard_transaction(Transaction transaction, const Writer& writer,
                                           const std::string& value) const {
  if (writer.value.empty()) {
    transaction.require_absent(writer.key);
  } else {
    transaction.require_value(writer.key, writer.value);
  }
  transaction.put_value(writer.key, value);
  transaction.keys_to_read_on_failure = {writer.key};
  return transaction;
}

FencedStore::Writer FencedStore::acquire_writer() {
  std::unique_lock lock(mutex_);
  writer_released_.wait(lock, [this] { return !idle_writers_.empty(); });
  Writer writer = std::move(idle_writers_.back());
  idle_writers_.pop_back();
  return writer;
}

void FencedStore::release_writer(Writer writer) {
  const std::lock_guard lock(mutex_);
  idle_writers_.push_back(std::move(writer));
  writer_released_.notify_one();
}

// Adds the epoch comparison. A failed condition in the result is therefore one of the caller's.
TransactionResult FencedStore::submit_transaction(Transaction transaction,
                                                  std::chrono::milliseconds timeout) {
  throw_if_deposed();
  transaction.require_value(std::string(kTermKey), term_value_);
  transaction.keys_to_read_on_failure.emplace_back(kTermKey);
  const auto start_time = Clock::now();
  TransactionResult result = store_.commit_transaction(transaction, timeout);
  if (result.outcome != TransactionOutcome::kUnknown && Clock::now() - start_time >= kSlowCommitDurationMin)
    ++large_transfer_count_;
  if (result.outcome == TransactionOutcome::kConditionFailed &&
      find_entry(result.values, kTermKey).value != term_value_) {
    depose();
    throw_if_deposed();
  }
  return result;
}

TransactionResult FencedStore::submit_transaction(Transaction transaction) {
  const auto start_time = Clock::now();
  TransactionResult result = submit_transaction(std::move(transaction), write_timeout_.get_timeout());
  write_timeout_.record_request(start_time, result.outcome != TransactionOutcome::kUnknown);
  return result;
}

int64_t FencedStore::confirm_epoch(std::chrono::milliseconds timeout) {
  const auto deadline = Clock::now() + timeout;
  std::unique_lock lock(mutex_);
  // A confirmation already in flight may have committed before this call began.
  const uint64_t first_valid_confirmation = started_confirmation_count_ + 1;
  while (last_committed_confirmation_ < first_valid_confirmation) {
    throw_if_deposed();
    // With a slow disk in the quorum, the confirmation in flight alone can outlast `timeout`.
    const uint64_t finished_count = started_confirmation_count_ - (is_confirming_ ? 1 : 0);
    if (finished_count >= first_valid_confirmation && Clock::now() >= deadline) {
      throw Error(ErrorCode::kUnavailable, "the metadata store did not confirm epoch {} within {} ms",
                  term_.epoch(), timeout.count());
    }
    if (is_confirming_) {
      confirmation_finished_.wait(lock);
      continue;
    }
    is_confirming_ = true;
    const uint64_t confirmation = ++started_confirmation_count_;
    TransactionResult result;
    lock.unlock();
    const ScopeExit finish([&] {
      lock.lock();
      is_confirming_ = false;
      if (result.outcome == TransactionOutcome::kCommitted) {
        last_committed_confirmation_ = confirmation;
        confirmed_revision_ = result.revision;
      }
      confirmation_finished_.notify_all();
    });
    result = submit_transaction(make_heartbeat());
    if (result.outcome == TransactionOutcome::kUnknown) sleep_unless_stopped(kRetryDelay, get_stop_token());
  }
  return confirmed_revision_;
}

bool FencedStore::send_heartbeat() {
  try {
    // The timeout does not grow: a slow heartbeat still commits, whereas a lost one must be replaced soon.
    const TransactionResult result = submit_transaction(
        make_heartbeat().require_absent(kLossAcceptedKey).require_absent(kElectionRequestKey),
        kRequestTimeoutMin);
    // The operator's override and a report of damage take effect in an election.
    if (result.outcome == TransactionOutcome::kConditionFailed) depose();
    return result.outcome == TransactionOutcome::kCommitted;
  } catch (const Error& error) {
    spdlog::debug("metadata.heartbeat_refused error={:?}", error.what());
    return false;
  }
}

std::vector<KeyValue> FencedStore::read_prefix(std::string_view prefix) {
  while (true) {
    try {
      // A read at a fixed revision cannot be stale: a member that lacks the revision refuses it.
      return read_prefix_at(prefix, confirm_epoch());
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable && error.get_code() != ErrorCode::kNotFound) throw;
      spdlog::warn("metadata.read_restarted prefix={} error={:?}", prefix, error.what());
    }
  }
}

std::vector<KeyValue> FencedStore::read_prefix_at(std::string_view prefix, int64_t revision) {
  std::vector<KeyValue> entries;
  visit_pages(
      {std::string(prefix), get_prefix_end(prefix), revision},
      [&entries](std::vector<KeyValue> page) { std::ranges::move(page, std::back_inserter(entries)); });
  return entries;
}

void FencedStore::visit_pages(RangeRequest request, const std::function<void(std::vector<KeyValue>)>& visit) {
  request.entry_count_max = kFirstPageEntryCount;
  auto timeout = kReadTimeoutMin;
  for (bool has_more = true; has_more;) {
    RangePage page = read_page(request, timeout);
    has_more = page.has_more;
    visit(std::move(page.entries));
  }
}

RangePage FencedStore::read_page(RangeRequest& request) {
  auto timeout = kReadTimeoutMin;
  return read_page(request, timeout);
}

RangePage FencedStore::read_page(RangeRequest& request, std::chrono::milliseconds& timeout) {
  while (true) {
    throw_if_deposed();
    try {
      RangePage page = store_.read_range(request, timeout);
      if (page.get_size_bytes() >= kLargeTransferBytesMin) ++large_transfer_count_;
      request.entry_count_max = page.get_next_entry_count(kPageEntryCountMax);
      if (page.has_more) request.begin_key = page.entries.back().key + '\0';
      return page;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable) throw;
      request.entry_count_max = std::max<size_t>(request.entry_count_max / kPageGrowthFactor, 1);
      timeout = std::min(timeout * 4 / 3, kRequestTimeoutMax);
      sleep_unless_stopped(kRetryDelay, get_stop_token());
    }
  }
}

bool FencedStore::repair_entries(std::span<const std::string_view> skipped_prefixes) {
  const int64_t revision = confirm_epoch();
  const bool needs_repair =
      store_.has_damage(revision, skipped_prefixes) || !read_prefix_at(kDamageReportKey, revision).empty();
  if (needs_repair) {
    std::vector<Transaction::Operation> operations = store_.plan_repair(revision);
    // The election has deleted the writer keys, and the repair's own transactions write them.
    std::erase_if(operations, [](const Transaction::Operation& operation) {
      return operation.key.starts_with(kWriterPrefix);
    });
    commit_operations(std::move(operations));
    commit_transaction(Transaction().delete_key(kDamageReportKey));
  }
  if (read_prefix_at(kChecksumVersionKey, needs_repair ? confirm_epoch() : revision).empty()) add_checksums();
  return needs_repair;
}

void FencedStore::commit_operations(std::vector<Transaction::Operation> operations) {
  Transaction batch;
  for (Transaction::Operation& operation : operations) {
    if (batch.operations.size() == kTransactionOperationsMax ||
        (!batch.operations.empty() &&
         batch.get_size_bytes() + operation.key.size() + operation.value.size() > kTransactionBytesMax)) {
      commit_transaction(std::exchange(batch, {}));
    }
    batch.operations.push_back(std::move(operation));
  }
  if (!batch.operations.empty()) commit_transaction(batch);
}

void FencedStore::add_checksums() {
  visit_pages({"", "\xFF", confirm_epoch()}, [this](std::vector<KeyValue> entries) {
    Transaction rewrite;
    for (KeyValue& entry : entries) {
      if (entry.integrity == Integrity::kNoChecksum)
        rewrite.put_value(std::move(entry.key), std::move(entry.value));
    }
    commit_operations(std::move(rewrite.operations));
  });
  commit_transaction(Transaction().put_value(kChecksumVersionKey, kChecksumVersion));
}

void FencedStore::throw_if_deposed() const {
  if (is_deposed()) throw Error(ErrorCode::kAborted, "the coordinator of epoch {} is deposed", term_.epoch());
}

}  // namespace roundtrip
