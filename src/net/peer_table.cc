#include "net/peer_table.h"

#include <algorithm>
#include <ranges>

#include "base/clock.h"
#include "base/median.h"

namespace roundtrip {
namespace {

// Older observations say nothing about a link. Some virtual networks suspend one after 30 idle seconds.
constexpr double kRecentSeconds = 10;
constexpr double kNewCallWeight = 0.25;

}  // namespace

std::atomic<double>& PeerTable::get_receive_time(const std::string& peer) {
  const std::scoped_lock lock(mutex_);
  return peers_[peer].receive_time;
}

void PeerTable::record_search(const std::string& peer, bool is_peer_unreachable) {
  const std::scoped_lock lock(mutex_);
  peers_[peer].unreachable_time = is_peer_unreachable ? get_monotonic_seconds() : -INFINITY;
}

LinkStatus PeerTable::get_link_status(const std::string& peer) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return {};
  const double receive_time = entry->second.receive_time;
  return {get_monotonic_seconds() - receive_time, entry->second.unreachable_time > receive_time};
}

std::vector<std::string> PeerTable::select_responsive_peers(const std::string& excluded_peer, size_t count) {
  const double now = get_monotonic_seconds();
  std::multimap<std::pair<double, uint64_t>, std::string_view> addresses_by_silence;
  const std::scoped_lock lock(mutex_);
  for (const auto& [address, peer] : peers_) {
    const double silent_seconds = std::max(now - peer.receive_time, kRecentSeconds);
    if (address != excluded_peer && std::isfinite(silent_seconds))
      addresses_by_silence.emplace(std::pair(silent_seconds, random_()), address);
  }
  std::vector<std::string> addresses;
  for (const auto& [silence, address] : addresses_by_silence | std::views::take(count))
    addresses.emplace_back(address);
  return addresses;
}

void PeerTable::record_bulk_call(const std::string& peer, double seconds) {
  const double now = get_monotonic_seconds();
  const std::scoped_lock lock(mutex_);
  Peer& entry = peers_[peer];
  const bool is_average_recent = now < entry.call_end_time + kRecentSeconds;
  entry.call_seconds = is_average_recent ? std::lerp(entry.call_seconds, seconds, kNewCallWeight) : seconds;
  entry.call_end_time = now;
}

double PeerTable::get_typical_call_seconds(const std::string& excluded_peer) const {
  const double now = get_monotonic_seconds();
  std::vector<double> durations;
  const std::scoped_lock lock(mutex_);
  for (const auto& [address, peer] : peers_) {
    if (now < peer.call_end_time + kRecentSeconds && address != excluded_peer)
      durations.push_back(peer.call_seconds);
  }
  return find_median(std::move(durations));
}

}  // namespace roundtrip
