#include "exchange/reliable_link.h"

#include <algorithm>

#include "base/clock.h"

namespace roundtrip {
namespace {

// Bounds the packets that are kept if none travels in the opposite direction.
constexpr size_t kPingBytes = size_t{4} << 20;
constexpr double kReconnectDelaySeconds = 1;
constexpr std::chrono::seconds kCallTimeout{60};

}  // namespace

ReliableLink::ReliableLink(Transport& transport, PacketSequencer& sequencer, std::shared_ptr<Events> events,
                           std::string address)
    : transport_(transport),
      sequencer_(sequencer),
      events_(std::move(events)),
      address_(std::move(address)) {}

template <class Predicate>
void ReliableLink::release_packets(Predicate is_delivered) {
  std::erase_if(pending_packets_, [&](const PendingPacket& packet) {
    if (!is_delivered(packet)) return false;
    pending_bytes_ -= packet.message.body.get_bytes().size();
    return true;
  });
}

void ReliableLink::release_acknowledged_packets() {
  release_packets([&](const PendingPacket& packet) {
    return sequencer_.is_acknowledged(packet.destination, packet.hop_sequence);
  });
}

// A round can end without its kCredit packets, but the packets after a lost one would never be delivered.
void ReliableLink::release_complete_rounds(uint64_t finished_round_count) {
  finished_round_count_ = finished_round_count;
  release_packets([&](const PendingPacket& packet) {
    return !packet.is_credit && is_round_complete(packet.round_index, finished_round_count);
  });
}

// A packet that travels as a call may have been overtaken by later ones, which wait for it.
bool ReliableLink::has_needed_packets() const {
  return !std::ranges::all_of(pending_packets_, [&](const PendingPacket& packet) {
    return packet.stream_position != kNotOnStream &&
           is_round_complete(packet.round_index, finished_round_count_);
  });
}

void ReliableLink::send_packet(const PacketHeader& header, OutgoingMessage message) {
  release_acknowledged_packets();
  pending_bytes_ += message.body.get_bytes().size();
  pending_packets_.push_back({header.destination, header.hop_sequence, header.round_index,
                              header.kind == PacketKind::kCredit, std::move(message)});
  if (stream_ == nullptr && get_monotonic_seconds() < reconnect_time_)
    return start_packet_call(pending_packets_.back());
  stream_packet(pending_packets_.back());
  if (pending_bytes_ >= kPingBytes) request_confirmation();
}

void ReliableLink::request_confirmation() {
  release_acknowledged_packets();
  if (pending_packets_.empty() || pending_packets_.back().stream_position == kNotOnStream ||
      std::exchange(is_ping_in_flight_, true)) {
    return;
  }
  stream_->confirm_delivery([this, events = events_, position = streamed_count_] {
    events->push_event([this, position] {
      is_ping_in_flight_ = false;
      release_packets([&](const PendingPacket& packet) { return packet.stream_position < position; });
    });
  });
}

void ReliableLink::stream_packet(PendingPacket& packet) {
  if (stream_ == nullptr) {
    stream_ = transport_.open_stream(address_, kDeliverPacket, [this, events = events_](const Error&) {
      events->push_event([this] { handle_stream_failure(); });
    });
  }
  packet.stream_position = streamed_count_++;
  stream_->send_message(packet.message);
}

void ReliableLink::handle_stream_failure() {
  stream_.reset();
  is_ping_in_flight_ = false;
  reconnect_time_ = get_monotonic_seconds() + kReconnectDelaySeconds;
  release_acknowledged_packets();
  for (PendingPacket& packet : pending_packets_) {
    if (std::exchange(packet.stream_position, kNotOnStream) != kNotOnStream) start_packet_call(packet);
  }
}

void ReliableLink::start_packet_call(const PendingPacket& packet) {
  const auto handle_result = [this, destination = packet.destination,
                              hop_sequence = packet.hop_sequence](const std::optional<Error>& error) {
    if (error && !sequencer_.is_acknowledged(destination, hop_sequence))
      return sequencer_.get_mailbox().abort(fmt::format("no route leads to {}: {}", address_, error->what()));
    release_packets([&](const PendingPacket& other) {
      return other.destination == destination && other.hop_sequence == hop_sequence;
    });
  };
  transport_.start_call(address_, kDeliverPacket, packet.message, {kCallTimeout},
                        [events = events_, handle_result](const CallResult& result) {
                          events->push_event(std::bind_front(handle_result, result.error));
                        });
}

}  // namespace roundtrip
