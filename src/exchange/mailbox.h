#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/monotonic_condition.h"
#include "exchange/packet.h"

namespace roundtrip {

// The inbound queue of one worker: any thread pushes, and the worker takes. The senders' credit bounds it.
class Mailbox {
 public:
  void push_packet(Packet packet);
  // Discards the packets, and makes the methods below throw kAborted with the first `reason`.
  void abort(std::string reason);

  // Moves the queued packets to the empty vector `packets`. Costs one atomic load if there are none.
  void take_packets(std::vector<Packet>& packets);
  // Blocks, without holding a compute slot, until `packet_count` packets are queued or one that should be
  // handled promptly. So the small packets of a collective step cause one wake-up, not one each. Returns
  // false after `timeout`.
  bool wait_for_packets(size_t packet_count, std::chrono::milliseconds timeout);

 private:
  bool is_ready() const { return has_urgent_packet_ || packets_.size() >= awaited_count_ || abort_reason_; }

  std::mutex mutex_;
  MonotonicCondition became_ready_;
  std::vector<Packet> packets_;
  std::optional<std::string> abort_reason_;
  size_t awaited_count_ = 1;
  bool has_urgent_packet_ = false;
  std::atomic<bool> has_changed_ = false;
};

}  // namespace roundtrip
