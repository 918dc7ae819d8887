// Finds the coordinator through the seeds and reports to it periodically, on a thread of its own.
#pragma once

#include <atomic>
#include <thread>

#include "cluster/node/command_handler.h"
#include "cluster/node/coordinator_locator.h"
#include "cluster/node/inventory_reporter.h"
#include "cluster/node/link_meter.h"

namespace roundtrip {

class HeartbeatSender {
 public:
  HeartbeatSender(NodeServices& services, CommandHandler& commands, const std::vector<std::string>& seeds,
                  std::function<bool()> is_start_complete);

 private:
  void run_heartbeats(const std::stop_token& stop_token);
  // Returns the term of a later coordinator as soon as one is found, and otherwise nothing.
  std::optional<CoordinatorTerm> send_heartbeat(const CoordinatorTerm& term,
                                                const std::stop_token& stop_token);
  void apply_reply(const Heartbeat& heartbeat, const HeartbeatReply& reply);
  Heartbeat make_heartbeat(const CoordinatorTerm& term);

  NodeServices& services_;
  CommandHandler& commands_;
  const std::function<bool()> is_start_complete_;  // see NodeOptions
  CoordinatorLocator locator_;
  LinkMeter link_meter_;
  double interval_seconds_;
  bool needs_full_inventory_ = true;
  bool has_joined_ = false;  // see JoinHistory
  InventoryReporter inventory_reporter_;
  // The heartbeats must not wait for the disk, or they could not report that it hangs.
  std::atomic<bool> is_saving_term_ = false;
  BlockingPool disk_pool_{1};
  std::jthread thread_;
};

}  // namespace roundtrip
