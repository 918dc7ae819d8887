#include "metadata/election.h"

#include <spdlog/spdlog.h>

#include "base/crash_point.h"
#include "base/error.h"
#include "base/random_id.h"
#include "base/scope_exit.h"
#include "base/sleep.h"
#include "metadata/position/position_rule.h"
#include "metadata/term_succession.h"

namespace roundtrip {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint32_t kTermFormatVersion = 1;
// The first misses are counted by local reads, which cost no fsync. The others are counted by writes, which
// are as slow as the heartbeats themselves.
constexpr unsigned kMissesByReadMax = 2;
// One miss can be jitter between the heartbeats and the candidate's requests.
constexpr unsigned kLostCoordinatorMissLimit = 2;
constexpr unsigned kOtherSeedsMissLimit = 100;
// Longer than a member usually needs to restart and be admitted.
constexpr unsigned kIneligibleHeartbeatLimit = 25;
constexpr unsigned kIntervalsPerProbe = 5;
constexpr unsigned kFailedProbeCountMin = 3;
constexpr size_t kObservedKeyCount = 4;
constexpr std::chrono::milliseconds kResignTimeout{200};
constexpr std::chrono::milliseconds kDelayAfterError{1000};

CoordinatorTerm parse_term(const std::string& value) {
  CoordinatorTerm term;
  if (!term.ParseFromString(value) || term.format_version() != kTermFormatVersion) {
    throw Error(ErrorCode::kCorrupt, "the record {} does not have format version {}", kTermKey,
                kTermFormatVersion);
  }
  return term;
}

// The entry of kTermKey, with the value of the backup if its own is damaged, hidden or outdated.
KeyValue find_term_entry(std::span<const KeyValue> entries) {
  KeyValue term = find_entry(entries, kTermKey);
  const KeyValue backup = find_entry(entries, kTermBackupKey);
  const auto has_valid_checksum = [](const KeyValue& entry) {
    return entry.integrity == Integrity::kVerified || entry.integrity == Integrity::kCorrected;
  };
  if (backup.revision != 0 && has_valid_checksum(backup) &&
      (!has_valid_checksum(term) || backup.revision > term.revision)) {
    term.value = backup.value;
  } else if (term.integrity == Integrity::kDamaged) {
    throw Error(ErrorCode::kCorrupt, "the records {} and {} are damaged", kTermKey, kTermBackupKey);
  }
  return term;
}

CoordinatorTerm make_next_term(const KeyValue& term_entry, const std::string& node) {
  CoordinatorTerm term;
  if (term_entry.value.empty()) {
    term.set_format_version(kTermFormatVersion);
    term.set_cluster_id(generate_random_id());
  } else {
    term = parse_term(term_entry.value);
  }
  term.set_epoch(term.epoch() + 1);
  term.set_node(node);
  term.set_election_id(generate_random_id());
  return term;
}

// Changes nothing, because no key has a negative revision, but passes through the replicated log.
Transaction make_probe() {
  return Transaction()
      .require_revision(std::string(kHeartbeatKey), -1)
      .delete_key(std::string(kHeartbeatKey));
}

}  // namespace

Election::Election(KeyValueStore& store, ElectionOptions options)
    : store_(store),
      options_(std::move(options)),
      thread_([this](const std::stop_token& stop_token) { run_candidate(stop_token); }) {}

Election::~Election() = default;

std::shared_ptr<FencedStore> Election::wait_until_elected(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  elected_.wait(lock, stop_token, [this] { return handle_ && !handle_->is_deposed(); });
  return stop_token.stop_requested() ? nullptr : handle_;
}

std::shared_ptr<FencedStore> Election::get_handle() const {
  const std::lock_guard lock(mutex_);
  return handle_ && !handle_->is_deposed() ? handle_ : nullptr;
}

std::optional<CoordinatorTerm> Election::get_observed_term() const {
  const std::lock_guard lock(mutex_);
  return observed_term_;
}

void Election::run_candidate(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      if (const auto handle = campaign_until_elected(stop_token))
        coordinate_until_deposed(handle, stop_token);
    } catch (const std::exception& error) {
      spdlog::error("metadata.election_failed error={:?}", error.what());
      sleep_unless_stopped(kDelayAfterError, stop_token);
    }
  }
}

std::shared_ptr<FencedStore> Election::campaign_until_elected(const std::stop_token& stop_token) {
  while (wait_for_vacancy(stop_token)) {
    CoordinatorTerm term = make_next_term(term_entry_, options_.node);
    term.set_seed_digest(options_.seed_digest);
    std::string failed_predecessor =
        heartbeat_revision_ == 0 || term_entry_.revision == 0 ? "" : parse_term(term_entry_.value).node();
    if (failed_predecessor == options_.node) failed_predecessor.clear();
    Transaction takeover;
    if (is_loss_accepted_) {
      CoordinatorTerm lost_term;
      if (!lost_term.ParseFromString(lost_term_entry_.value)) lost_term.Clear();
      skip_lost_terms(lost_term, term);
      takeover.require_revision(kLostTermKey, lost_term_entry_.revision)
          .delete_key(kLostTermKey)
          .delete_key(kLossAcceptedKey)
          .put_value(kPositionRecordKey, "");
    }
    takeover.require_revision(std::string(kTermKey), term_entry_.revision)
        .require_revision(std::string(kHeartbeatKey), heartbeat_revision_)
        .put_value(std::string(kTermKey), term.SerializeAsString())
        .put_value(std::string(kTermBackupKey), term.SerializeAsString())
        .put_value(std::string(kHeartbeatKey), "")
        .delete_prefix(std::string(kWriterPrefix));
    // If the outcome is unknown and it did commit, the next observation shows this node's name.
    own_election_ids_.insert(term.election_id());
    if (submit_observing(std::move(takeover)) == TransactionOutcome::kCommitted) {
      hit_crash_point("metadata.elected");
      return std::make_shared<FencedStore>(store_, term, std::move(failed_predecessor));
    }
  }
  return nullptr;
}

bool Election::wait_for_vacancy(const std::stop_token& stop_token) {
  unsigned miss_count = kMissesByReadMax;
  auto delay = std::chrono::milliseconds(0);
  while (sleep_unless_stopped(delay, stop_token)) {
    if (!options_.is_eligible()) {
      miss_count = kMissesByReadMax;
      delay = kRetryDelay;
      continue;
    }
    delay = options_.heartbeat_interval;
    if (miss_count < kMissesByReadMax && !has_lost_coordinator()) {
      miss_count = has_new_heartbeat_hint() ? 0 : miss_count + 1;
      continue;
    }
    const int64_t previous_revision = heartbeat_revision_;
    if (submit_observing(make_probe()) == TransactionOutcome::kUnknown) {
      // The coordinator's heartbeats may be failing for the same reason.
      miss_count = kMissesByReadMax;
      delay = kRetryDelay;
      continue;
    }
    miss_count = heartbeat_revision_ == previous_revision ? miss_count + 1 : 0;
    if (is_takeover_due(miss_count)) return true;
  }
  return false;
}

bool Election::is_takeover_due(unsigned miss_count) const {
  if (term_entry_.revision == 0) return true;
  const CoordinatorTerm term = parse_term(term_entry_.value);
  if (term.seed_digest() != 0 && term.seed_digest() != options_.seed_digest)
    return miss_count >= kOtherSeedsMissLimit;
  const unsigned miss_limit =
      has_lost_coordinator() ? kLostCoordinatorMissLimit : options_.missed_heartbeat_limit;
  // Without a heartbeat key the coordinator has resigned. A term of this node is from before a restart, or
  // has been given up.
  return miss_count >= miss_limit || heartbeat_revision_ == 0 ||
         (term.node() == options_.node && own_election_ids_.contains(term.election_id()));
}

bool Election::has_lost_coordinator() const {
  const std::optional<CoordinatorTerm> term = get_observed_term();
  return term && options_.has_lost_coordinator && options_.has_lost_coordinator(term->epoch());
}

bool Election::has_new_heartbeat_hint() {
  static_assert(kHeartbeatKey < kTermKey && kTermKey < kWriterPrefix);
  try {
    const RangePage page = store_.read_range(
        {std::string(kHeartbeatKey), std::string(kWriterPrefix), 0, kObservedKeyCount}, kRequestTimeoutMin);
    if (find_entry(page.entries, kHeartbeatKey).revision <= heartbeat_revision_) return false;
    record_observation(page.entries);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Records the election's keys if a condition fails.
TransactionOutcome Election::submit_observing(Transaction transaction) {
  transaction.keys_to_read_on_failure = {std::string(kHeartbeatKey), std::string(kTermKey), kLossAcceptedKey,
                                         kLostTermKey, std::string(kTermBackupKey)};
  const auto start_time = Clock::now();
  const TransactionResult result = store_.commit_transaction(transaction, timeout_.get_timeout());
  timeout_.record_request(start_time, result.outcome != TransactionOutcome::kUnknown);
  if (result.outcome == TransactionOutcome::kConditionFailed) record_observation(result.values);
  return result.outcome;
}

void Election::record_observation(std::span<const KeyValue> entries) {
  heartbeat_revision_ = find_entry(entries, kHeartbeatKey).revision;
  term_entry_ = find_term_entry(entries);
  lost_term_entry_ = find_entry(entries, kLostTermKey);
  is_loss_accepted_ = find_entry(entries, kLossAcceptedKey).revision != 0;
  if (term_entry_.revision == 0) return;
  const std::lock_guard lock(mutex_);
  observed_term_ = parse_term(term_entry_.value);
  if (own_election_ids_.empty()) own_election_ids_.insert(observed_term_->election_id());
}

// A heartbeat's timeout is short, so a slow store is told from a failed one by probes with a long timeout.
void Election::depose_if_unconfirmed(FencedStore& handle, const std::atomic<uint64_t>& confirmed_count) {
  uint64_t previous_count = 0;
  unsigned failed_probe_count = 0;
  auto confirmation_time = Clock::now();
  while (sleep_unless_stopped(kIntervalsPerProbe * options_.heartbeat_interval, handle.get_stop_token())) {
    const uint64_t count = confirmed_count;
    if (std::exchange(previous_count, count) != count ||
        store_.commit_transaction(make_probe(), kRequestTimeoutMax).outcome != TransactionOutcome::kUnknown) {
      failed_probe_count = 0;
      confirmation_time = Clock::now();
    } else if (++failed_probe_count >= kFailedProbeCountMin &&
               Clock::now() - confirmation_time >
                   options_.unconfirmed_interval_limit * options_.heartbeat_interval) {
      spdlog::error(
          "coordinator_resigning epoch={} reason=\"the metadata store confirms none of its writes\"",
          handle.get_term().epoch());
      handle.depose();
    }
  }
}

void Election::coordinate_until_deposed(const std::shared_ptr<FencedStore>& handle,
                                        const std::stop_token& stop_token) {
  const CoordinatorTerm& term = handle->get_term();
  spdlog::info("metadata.elected epoch={} cluster_id={:016x}", term.epoch(), term.cluster_id());
  {
    const std::lock_guard lock(mutex_);
    observed_term_ = term;
    handle_ = handle;
  }
  own_election_ids_ = {term.election_id()};
  elected_.notify_all();

  const std::stop_callback on_stop(stop_token, [&handle] { handle->depose(); });
  std::atomic<uint64_t> confirmed_count = 0;
  std::jthread confirmation_watch;
  // Without heartbeats the epoch is of no use, and the thread ends with it.
  const ScopeExit end_epoch([&handle] { handle->depose(); });
  confirmation_watch = std::jthread([&] { depose_if_unconfirmed(*handle, confirmed_count); });
  // The interval is measured from send to send, so that a lost heartbeat is replaced at once.
  auto send_time = Clock::now();
  unsigned ineligible_count = 0;
  while (sleep_unless_stopped(send_time + options_.heartbeat_interval - Clock::now(),
                              handle->get_stop_token())) {
    send_time = Clock::now();
    confirmed_count += handle->send_heartbeat() ? 1 : 0;
    // Only heartbeats that commit are counted: without a quorum, no other seed could take over.
    ineligible_count = options_.is_eligible() ? 0 : ineligible_count + (has_new_heartbeat_hint() ? 1 : 0);
    if (ineligible_count >= kIneligibleHeartbeatLimit) handle->depose();
  }
  spdlog::info("metadata.deposed epoch={}", term.epoch());
  if (!stop_token.stop_requested() && options_.is_eligible()) return;
  store_.commit_transaction(Transaction()
                                .require_value(std::string(kTermKey), term.SerializeAsString())
                                .delete_key(std::string(kHeartbeatKey)),
                            kResignTimeout);
}

}  // namespace roundtrip
