#pragma once

#include <mutex>
#include <thread>
#include <unordered_map>

#include "exchange/endpoint.h"
#include "exchange/exchange_service.h"
#include "exchange/reliable_link.h"

namespace roundtrip {

// An abort is a call of its own, because the failure of the worker's link may be its cause.
inline constexpr Method kDeliverAbort{101, "exchange.abort", TrafficClass::kControl, Delivery::kRepeatable};

// Sends one worker's packets: to `send_local_packet` within the node, and over one ReliableLink per other
// node. A thread runs the links' events, so that they recover while the worker computes.
class PacketRouter {
 public:
  PacketRouter(Transport& transport, const GroupMembership& membership, PacketSequencer& sequencer,
               PacketSender send_local_packet);

  size_t get_node_count() const { return node_addresses_.size(); }
  void send_packet(Packet packet);
  // A receiver cannot tell a lost packet from a late one, so the sender stays until it knows.
  void wait_for_delivery();

 private:
  ReliableLink& open_link(const std::string& address);
  void run_events(const std::stop_token& stop_token);
  void confirm_links();

  Transport& transport_;
  const GroupMembership& membership_;
  PacketSequencer& sequencer_;
  const PacketSender send_local_packet_;
  std::vector<std::string_view> node_addresses_;  // ascending
  std::vector<uint32_t> sent_counts_;             // by worker index
  const std::shared_ptr<ReliableLink::Events> events_ = std::make_shared<ReliableLink::Events>();

  std::mutex mutex_;  // for the links
  std::unordered_map<std::string_view, ReliableLink> links_;
  uint64_t finished_round_count_ = 0;  // the highest of the sent packets
  bool is_closing_ = false;
  std::atomic<bool> is_delivered_ = false;
  std::jthread event_thread_;  // started with the first link
};

}  // namespace roundtrip
