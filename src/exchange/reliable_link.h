// Delivers one worker's packets to another node at least once. They normally travel on one stream, and are
// kept until a packet in the opposite direction acknowledges them, their round is complete, or a ping
// confirms them. While the stream is broken, they travel as calls, which the transport relays around a cut
// link.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "base/event_queue.h"
#include "exchange/packet_sequencer.h"
#include "net/transport.h"

namespace roundtrip {

inline constexpr Method kDeliverPacket{100, "exchange.packet", TrafficClass::kBulk, Delivery::kRepeatable};

// Not thread-safe: the transport's callbacks only queue events, which the owner runs.
class ReliableLink {
 public:
  using Events = EventQueue<std::function<void()>>;

  // Aborts the mailbox of `sequencer` if no route leads to `address`.
  ReliableLink(Transport& transport, PacketSequencer& sequencer, std::shared_ptr<Events> events,
               std::string address);
  ReliableLink(const ReliableLink&) = delete;

  void send_packet(const PacketHeader& header, OutgoingMessage message);
  // Pings, unless nothing is pending or a ping is in flight.
  void request_confirmation();
  void release_acknowledged_packets();
  // Releases the packets that their destinations must have handled, given `finished_round_count` at any
  // worker.
  void release_complete_rounds(uint64_t finished_round_count);

  // Whether the destinations may need a pending packet even if this worker sends no other.
  bool has_needed_packets() const;

 private:
  static constexpr uint64_t kNotOnStream = UINT64_MAX;

  struct PendingPacket {
    uint32_t destination;
    uint32_t hop_sequence;
    uint64_t round_index;
    bool is_credit;
    OutgoingMessage message;
    uint64_t stream_position = kNotOnStream;
  };

  template <class Predicate>
  void release_packets(Predicate is_delivered);

  void stream_packet(PendingPacket& packet);
  void handle_stream_failure();
  void start_packet_call(const PendingPacket& packet);

  Transport& transport_;
  PacketSequencer& sequencer_;
  const std::shared_ptr<Events> events_;
  const std::string address_;
  std::deque<PendingPacket> pending_packets_;
  size_t pending_bytes_ = 0;
  uint64_t finished_round_count_ = 0;

  std::unique_ptr<MessageStream> stream_;
  uint64_t streamed_count_ = 0;
  bool is_ping_in_flight_ = false;
  double reconnect_time_ = 0;
};

}  // namespace roundtrip
