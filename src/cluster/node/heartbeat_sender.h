// Finds the coordinator through the seeds and reports to it periodically, on a thread of its own.
#pragma once

#include <thread>

#include "cluster/node/node_services.h"

namespace roundtrip {

class HeartbeatSender {
 public:
  HeartbeatSender(NodeServices& services, std::vector<std::string> seeds);

 private:
  void run_heartbeats(const std::stop_token& stop_token);
  // Throws kUnavailable with every seed's reason, or kConflict.
  CoordinatorTerm locate_coordinator(const std::stop_token& stop_token);
  void send_heartbeat(const CoordinatorTerm& term, const std::stop_token& stop_token);
  InventoryUpdate make_inventory_update();

  NodeServices& services_;
  std::vector<std::string> seeds_;
  double interval_seconds_;
  // What the coordinator has acknowledged, or is being sent.
  bool needs_full_inventory_ = true;
  uint64_t inventory_sequence_ = 0;
  uint64_t inventory_version_ = 0;
  std::vector<std::string> inventory_;
  std::jthread thread_;
};

}  // namespace roundtrip
