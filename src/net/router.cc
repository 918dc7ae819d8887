#include "net/router.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/clock.h"

namespace roundtrip {
namespace {

using Seconds = std::chrono::duration<double>;

// A link that has delivered a byte within this time is not cut.
constexpr double kCutSilenceSeconds = 0.5;
constexpr std::chrono::milliseconds kProbeTimeout{2000};
constexpr size_t kProbedRelayCount = 4;
// With this many confirmations, a search does not wait for its last relay, which may itself be silent.
constexpr size_t kSufficientConfirmationCount = 2;
// If many links stall at once, the network is congested or its links are waking up, and probes add to that.
constexpr size_t kStallSearchCountMax = 8;
// After a search without a result, and after a failed probe of a relayed peer's direct link.
constexpr double kProbeIntervalSeconds = 1;
constexpr unsigned kSendCountMax = 4;
// A route that no call has used for this long has not been probed, and may have healed.
constexpr double kIdleRouteSeconds = 10;

}  // namespace

std::string Router::Route::select_relay(TrafficClass traffic_class) {
  if (relays.empty()) return {};
  return relays[traffic_class == TrafficClass::kBulk ? bulk_call_count++ % relays.size() : 0];
}

template <class Decide>
void Router::update_routes(Decide decide) {
  Actions actions;
  {
    const std::scoped_lock lock(mutex_);
    decide(actions);
  }
  if (!actions.interrupted_peer.empty()) links_.interrupt_calls(actions.interrupted_peer);
  links_.start_calls(std::move(actions.calls));
  for (const std::shared_ptr<Call>& call : actions.failed_calls)
    call->original.on_result(std::move(call->failure));
}

void Router::start_calls(std::vector<OutgoingCall> calls) {
  const double now = get_monotonic_seconds();
  update_routes([&](Actions& actions) {
    for (OutgoingCall& call : calls) {
      if (call.peer == own_address_) {
        actions.calls.push_back(std::move(call));
      } else {
        send_call(std::make_shared<Call>(std::move(call), now), actions);
      }
    }
  });
}

void Router::send_call(const std::shared_ptr<Call>& call, Actions& actions) {
  const OutgoingCall& original = call->original;
  const auto route = routes_.find(original.peer);
  const std::string relay =
      route == routes_.end() ? "" : route->second.select_relay(original.method.traffic_class);
  OutgoingCall outgoing{original.peer, original.method, original.request, original.options};
  const double now = get_monotonic_seconds();
  if (call->send_count++ > 0)
    outgoing.options.timeout -=
        std::chrono::floor<std::chrono::milliseconds>(Seconds(now - call->start_time));
  outgoing.on_result = [this, call, relay, send_time = now](CallResult result) {
    if (result.link_failure != LinkFailure::kNone) {
      call->failure = std::move(result);
      return update_routes([&](Actions& next_actions) { handle_link_failure(call, relay, next_actions); });
    }
    if (!result.error && call->original.method.traffic_class == TrafficClass::kBulk)
      peers_.record_bulk_call(call->original.peer, get_monotonic_seconds() - send_time);
    call->original.request = {};
    call->original.on_result(std::move(result));
  };
  if (relay.empty()) return actions.calls.push_back(std::move(outgoing));
  actions.calls.push_back(wrap_relayed_call(std::move(outgoing), relay));
  route->second.use_time = now;
  if (now < route->second.next_probe_time) return;
  route->second.next_probe_time = INFINITY;
  actions.calls.push_back(make_probe(original.peer, "", nullptr));
}

void Router::handle_link_failure(const std::shared_ptr<Call>& call, const std::string& relay,
                                 Actions& actions) {
  const OutgoingCall& original = call->original;
  Route& route = routes_[original.peer];
  // If one relay cannot reach the peer, the others must be probed again too.
  if (std::erase(route.relays, relay) > 0 && call->failure.is_peer_unreachable) route.relays.clear();
  const bool may_repeat =
      call->send_count < kSendCountMax && (original.method.delivery == Delivery::kRepeatable ||
                                           call->failure.link_failure == LinkFailure::kNotConnected);
  if (!route.relays.empty())
    return may_repeat ? send_call(call, actions) : actions.failed_calls.push_back(call);
  if (has_failed_lately(original.peer)) {
    call->failure.is_peer_unreachable = route.is_failure_confirmed;
    return actions.failed_calls.push_back(call);
  }
  if (!route.search) start_search(original.peer, actions);
  const bool can_wait =
      Seconds(get_monotonic_seconds() - call->start_time) + kProbeTimeout < original.options.timeout;
  (may_repeat && can_wait ? route.search->waiting_calls : actions.failed_calls).push_back(call);
}

void Router::report_stall(const std::string& peer) {
  if (peer == own_address_ || peers_.get_link_status(peer).silent_seconds < kCutSilenceSeconds) return;
  update_routes([&](Actions& actions) {
    // Heartbeats that waited for a silent relay would make this node count as down too.
    for (auto& [other_peer, other_route] : routes_) {
      if (std::erase(other_route.relays, peer) > 0) actions.interrupted_peer = peer;
    }
    const Route& route = routes_[peer];
    if (!route.relays.empty()) {
      actions.interrupted_peer = peer;
    } else if (!route.search && search_count_ < kStallSearchCountMax && !has_failed_lately(peer)) {
      start_search(peer, actions);
    }
  });
}

bool Router::has_failed_lately(const std::string& peer) const {
  return get_monotonic_seconds() - routes_.at(peer).failure_time <
         std::min(kProbeIntervalSeconds, peers_.get_link_status(peer).silent_seconds);
}

void Router::start_search(const std::string& peer, Actions& actions) {
  std::vector<std::string> relays = peers_.select_responsive_peers(peer, kProbedRelayCount);
  relays.insert(relays.begin(), "");
  const auto search = routes_[peer].search = std::make_shared<Search>();
  search->pending_probe_count = relays.size();
  ++search_count_;
  for (const std::string& relay : relays) actions.calls.push_back(make_probe(peer, relay, search));
}

void Router::end_search(const std::string& peer, bool has_route, Actions& actions) {
  Route& route = routes_[peer];
  const std::shared_ptr<Search> search = std::exchange(route.search, nullptr);
  route.failure_time = has_route ? -INFINITY : get_monotonic_seconds();
  peers_.record_search(peer, !has_route && search->confirmation_count >= kSufficientConfirmationCount);
  if (!search) return;
  --search_count_;
  route.is_failure_confirmed = search->confirmation_count > 0;
  for (const std::shared_ptr<Call>& call : std::exchange(search->waiting_calls, {})) {
    call->failure.is_peer_unreachable = route.is_failure_confirmed;
    has_route ? send_call(call, actions) : actions.failed_calls.push_back(call);
  }
}

// `search` is null for the periodic probe of a relayed peer.
OutgoingCall Router::make_probe(const std::string& peer, const std::string& relay,
                                std::shared_ptr<Search> search) {
  OutgoingCall probe{peer, kRouteProbeMethod, {}, {.timeout = kProbeTimeout, .is_route_probe = true}};
  probe.on_result = [this, peer, relay, search = std::move(search)](const CallResult& result) {
    update_routes([&](Actions& actions) {
      Route& route = routes_[peer];
      if (!search)
        route.next_probe_time = get_monotonic_seconds() + (result.error ? kProbeIntervalSeconds : 0);
      if (!search) route.has_probe_failed = result.error.has_value();
      if (!result.error) return handle_probe_reply(peer, relay, actions);
      if (search && search == route.search) handle_probe_failure(peer, relay, result, actions);
    });
  };
  return relay.empty() ? probe : wrap_relayed_call(std::move(probe), relay);
}

void Router::handle_probe_reply(const std::string& peer, const std::string& relay, Actions& actions) {
  Route& route = routes_[peer];
  if (relay.empty()) {
    if (!std::exchange(route.relays, {}).empty()) spdlog::info("link_restored peer={}", peer);
  } else if (route.relays.empty()) {
    const bool is_silent = peers_.get_link_status(peer).silent_seconds >= kCutSilenceSeconds;
    if (is_silent) actions.interrupted_peer = peer;
    if (is_silent || (route.search && !route.search->waiting_calls.empty())) {
      route.relays.push_back(relay);
      spdlog::info("link_relayed peer={} relay={}", peer, relay);
    }
  } else if (std::ranges::count(route.relays, relay) == 0) {
    route.relays.push_back(relay);
  }
  end_search(peer, /*has_route=*/true, actions);
}

void Router::handle_probe_failure(const std::string& peer, const std::string& relay, const CallResult& result,
                                  Actions& actions) {
  Search& search = *routes_[peer].search;
  search.has_direct_probe_failed |= relay.empty();
  search.confirmation_count += result.is_peer_unreachable ? 1 : 0;
  const bool is_confirmed =
      search.has_direct_probe_failed && search.confirmation_count >= kSufficientConfirmationCount;
  if (--search.pending_probe_count <= (is_confirmed ? 1U : 0U))
    end_search(peer, /*has_route=*/false, actions);
}

bool Router::is_relayed(const std::string& peer) const {
  const std::scoped_lock lock(mutex_);
  const auto route = routes_.find(peer);
  return route != routes_.end() && !route->second.relays.empty();
}

std::vector<std::string> Router::list_cut_peers() const {
  std::vector<std::string> peers;
  const double now = get_monotonic_seconds();
  const std::scoped_lock lock(mutex_);
  for (const auto& [peer, route] : routes_) {
    if (!route.relays.empty() && route.has_probe_failed && now < route.use_time + kIdleRouteSeconds)
      peers.push_back(peer);
  }
  std::ranges::sort(peers);
  return peers;
}

}  // namespace roundtrip
