// Delivers one worker's packets to another node at least once. They normally travel on one stream, and are
// kept until a packet in the opposite direction acknowledges them or a ping confirms them. While the stream
// is broken or silent, they travel as calls through another node of the group.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_queue.h"
#include "exchange/packet_sequencer.h"
#include "net/transport.h"

namespace roundtrip {

inline constexpr Method kDeliverPacket{100, "exchange.packet", TrafficClass::kBulk};

// Makes the node a relay. That needs no worker, so it outlasts the node's part of an attempt.
void register_relay_handler(Transport& transport);

// Not thread-safe: the transport's callbacks only queue events, which the owner runs.
class ReliableLink {
 public:
  using Events = EventQueue<std::function<void()>>;

  // Aborts the mailbox of `sequencer` if the stream and all `relays` fail in a row.
  ReliableLink(Transport& transport, PacketSequencer& sequencer, std::shared_ptr<Events> events,
               std::string address, std::vector<std::string> relays);
  ReliableLink(const ReliableLink&) = delete;

  void send_packet(const PacketHeader& header, OutgoingMessage message);
  // Pings, unless nothing is pending or a ping is in flight.
  void request_confirmation();
  // `queue_seconds` is an upper estimate of the time that a packet waits behind the worker's other packets.
  void check_timeouts(double queue_seconds);

  bool has_pending_packets() const { return !pending_packets_.empty(); }
  size_t get_pending_bytes() const { return pending_bytes_; }

 private:
  static constexpr uint64_t kNotOnStream = UINT64_MAX;

  struct PendingPacket {
    uint32_t destination;
    uint32_t hop_sequence;
    OutgoingMessage message;
    double send_time;
    uint64_t stream_position = kNotOnStream;
  };

  template <class Predicate>
  void release_packets(Predicate is_delivered);
  void release_acknowledged_packets();

  MessageStream& open_stream();
  void stream_packet(PendingPacket& packet);
  void handle_pong(uint64_t stream_position);
  void handle_stream_failure();

  void start_route();
  void relay_packet(const PendingPacket& packet);
  void handle_route_failure(uint64_t route_index, const Error& error);

  Transport& transport_;
  PacketSequencer& sequencer_;
  const std::shared_ptr<Events> events_;
  const std::string address_;
  std::deque<PendingPacket> pending_packets_;
  size_t pending_bytes_ = 0;

  std::unique_ptr<MessageStream> stream_;
  uint64_t streamed_count_ = 0;
  std::optional<double> ping_time_;
  double reconnect_time_ = 0;

  // While this is false, every pending packet is on `stream_`.
  bool is_relaying_ = false;
  // The relays, and then `address_` for a call on a new connection. They are used cyclically.
  std::vector<std::string> routes_;
  uint64_t route_index_ = 0;
  double route_progress_time_ = 0;
  // Since the last delivery.
  unsigned route_timeout_count_ = 0;
  std::set<uint64_t> failed_routes_;
  bool has_logged_relay_ = false;
};

}  // namespace roundtrip
