// What a transport has observed of each peer, on all connections in both directions. It lets a node judge a
// peer by its progress and against the other peers, instead of by a fixed timeout. Thread-safe.
#pragma once

#include <atomic>
#include <cmath>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "net/link_status.h"

namespace roundtrip {

class PeerTable {
 public:
  // For a connection to store the monotonic time at which bytes arrive. Valid as long as the table.
  std::atomic<double>& get_receive_time(const std::string& peer);
  void record_search(const std::string& peer, bool is_peer_unreachable);
  LinkStatus get_link_status(const std::string& peer) const;
  // Up to `count` peers other than `excluded_peer`: a random sample of those that were heard lately, and then
  // the least silent.
  std::vector<std::string> select_responsive_peers(const std::string& excluded_peer, size_t count);

  void record_bulk_call(const std::string& peer, double seconds);
  // The duration of recent bulk calls, at the median peer other than `excluded_peer`; 0 if there were none.
  double get_typical_call_seconds(const std::string& excluded_peer) const;

 private:
  struct Peer {
    std::atomic<double> receive_time = -INFINITY;
    double unreachable_time = -INFINITY;
    double call_seconds = 0;  // a moving average
    double call_end_time = -INFINITY;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Peer> peers_;
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace roundtrip
