#include "cluster/node/seed/term_watchdog.h"

#include <fmt/format.h>

#include <algorithm>

#include "metadata/supervisor/start_rule.h"

namespace roundtrip {
namespace {

constexpr unsigned kFactorMax = 64;

}  // namespace

TermWatchdog::TermWatchdog(std::vector<std::string> seeds, std::string own_address, bool has_external_etcd)
    : seeds_(std::move(seeds)), own_address_(std::move(own_address)), has_external_etcd_(has_external_etcd) {}

void TermWatchdog::start_term(uint64_t epoch) {
  const std::lock_guard lock(mutex_);
  // A resignation is useless if no other seed takes over.
  const bool is_reelected = resigned_epoch_ != 0 && epoch == resigned_epoch_ + 1;
  silence_factor_ = is_reelected ? std::min(2 * silence_factor_, kFactorMax) : 1;
  epoch_ = epoch;
  stall_tick_count_ = 0;
  tick_ = other_node_tick_ = 0;
  for (const std::string& seed : seeds_) heartbeat_tick_by_seed_[seed] = 0;
}

void TermWatchdog::record_progress() {
  const std::lock_guard lock(mutex_);
  stall_tick_count_ = 0;
}

void TermWatchdog::record_heartbeat(const std::string& address) {
  const std::lock_guard lock(mutex_);
  stall_tick_count_ = 0;
  if (address != own_address_) other_node_tick_ = tick_;
  if (const auto entry = heartbeat_tick_by_seed_.find(address); entry != heartbeat_tick_by_seed_.end())
    entry->second = tick_;
}

void TermWatchdog::end_term() {
  const std::lock_guard lock(mutex_);
  epoch_ = 0;
}

bool TermWatchdog::is_reached() const {
  const auto is_recent = [this](uint64_t tick) {
    return tick_ - tick < uint64_t{kSilenceTickLimit} * silence_factor_;
  };
  if (has_external_etcd_)
    return std::ranges::count(seeds_, own_address_) == std::ssize(seeds_) || is_recent(other_node_tick_);
  const size_t heard_count = std::ranges::count_if(seeds_, [&](const std::string& seed) {
    return seed == own_address_ || is_recent(heartbeat_tick_by_seed_.at(seed));
  });
  return heard_count >= get_quorum_size(seeds_.size());
}

std::string TermWatchdog::advance_tick() {
  const std::lock_guard lock(mutex_);
  if (epoch_ == 0 && abstention_tick_count_ > 0) --abstention_tick_count_;
  if (epoch_ == 0 || epoch_ == resigned_epoch_) return {};
  // A busy thread has not read the heartbeats that have arrived.
  if (stall_tick_count_++ == 0) ++tick_;
  std::string reason;
  if (stall_tick_count_ > kStallTickLimit * stall_factor_) {
    reason = fmt::format("its thread has made no progress for {} s", kStallTickLimit * stall_factor_);
    stall_factor_ = std::min(2 * stall_factor_, kFactorMax);
  } else if (!is_reached()) {
    reason = fmt::format("too few seeds have reached it for {} s", kSilenceTickLimit * silence_factor_);
  } else {
    return {};
  }
  resigned_epoch_ = epoch_;
  abstention_tick_count_ = kAbstentionTickCount;
  return reason;
}

bool TermWatchdog::is_candidacy_allowed() const {
  const std::lock_guard lock(mutex_);
  return abstention_tick_count_ == 0;
}

}  // namespace roundtrip
