// Sends calls around a cut link, through a node that reaches both ends.
//
// A search for a route begins when a connection fails, or when it stalls while the peer is silent on all
// connections. It probes the peer directly and through a few responsive nodes, and the first answer decides.
// A congested link still delivers bytes, and a paused peer answers no relay, so neither is rerouted. While a
// relay is in use, the direct link is probed and preferred.
//
// A call whose connection fails waits for the search, and is sent again if its method allows that.
// Thread-safe.
#pragma once

#include <unordered_map>

#include "net/peer_table.h"
#include "net/relay.h"

namespace roundtrip {

class Router {
 public:
  struct Links {
    DirectCallStarter start_calls;
    // See ClientConnection::interrupt_calls.
    std::function<void(const std::string& peer)> interrupt_calls;
  };

  Router(std::string own_address, PeerTable& peers, Links links)
      : own_address_(std::move(own_address)), peers_(peers), links_(std::move(links)) {}

  void start_calls(std::vector<OutgoingCall> calls);
  // A connection to `peer` delivers nothing. Call it periodically while that lasts.
  void report_stall(const std::string& peer);

  bool is_relayed(const std::string& peer) const;
  // See Transport::list_cut_peers.
  std::vector<std::string> list_cut_peers() const;

 private:
  struct Call {
    OutgoingCall original;
    double start_time;
    unsigned send_count = 0;
    CallResult failure;  // of the last sending
  };
  struct Search {
    std::vector<std::shared_ptr<Call>> waiting_calls;
    size_t pending_probe_count = 0;
    size_t confirmation_count = 0;  // relays that do not reach the peer either
    bool has_direct_probe_failed = false;
  };
  struct Route {
    // Empty for the direct link. Bulk calls take turns on them, so that no relay becomes the bottleneck.
    std::vector<std::string> relays;
    size_t bulk_call_count = 0;
    std::shared_ptr<Search> search;
    // Of the last search that found no route.
    double failure_time = -INFINITY;
    bool is_failure_confirmed = false;
    // The probes of the direct link, while `relays` are in use. The time is infinite while one is in flight.
    double next_probe_time = 0;
    double use_time = 0;
    bool has_probe_failed = false;

    std::string select_relay(TrafficClass traffic_class);
  };
  // What a method decides under the mutex, and performs after releasing it.
  struct Actions {
    std::vector<OutgoingCall> calls;
    std::vector<std::shared_ptr<Call>> failed_calls;
    std::string interrupted_peer;
  };

  template <class Decide>
  void update_routes(Decide decide);

  // These require the mutex.
  void send_call(const std::shared_ptr<Call>& call, Actions& actions);
  void handle_link_failure(const std::shared_ptr<Call>& call, const std::string& relay, Actions& actions);
  bool has_failed_lately(const std::string& peer) const;
  void start_search(const std::string& peer, Actions& actions);
  void end_search(const std::string& peer, bool has_route, Actions& actions);
  OutgoingCall make_probe(const std::string& peer, const std::string& relay, std::shared_ptr<Search> search);
  void handle_probe_reply(const std::string& peer, const std::string& relay, Actions& actions);
  void handle_probe_failure(const std::string& peer, const std::string& relay, const CallResult& result,
                            Actions& actions);

  const std::string own_address_;
  PeerTable& peers_;
  const Links links_;
  mutable std::mutex mutex_;
  std::unordered_map<std::string, Route> routes_;  // only of peers whose link has failed or stalled
  size_t search_count_ = 0;
};

}  // namespace roundtrip
