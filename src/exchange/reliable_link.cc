#include "exchange/reliable_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/clock.h"

namespace roundtrip {
namespace {

// The header is the destination's address, kAddressTerminator, and the header of kDeliverPacket.
constexpr Method kRelayPacket{102, "exchange.relay", TrafficClass::kBulk};
constexpr char kAddressTerminator = '\n';
constexpr std::chrono::seconds kRelayCallTimeout{60};

// A packet without an acknowledgment causes a ping after this long, plus the time in the queue.
constexpr double kPingDelaySecondsMin = 0.1;
constexpr double kPingDelaySecondsMax = 0.5;
// Bounds the packets that are kept if none travels in the opposite direction.
constexpr size_t kPingBytes = size_t{4} << 20;
// A route without progress for this long, plus the time in the queue, is replaced. It doubles each time.
constexpr double kRouteTimeoutSeconds = 0.2;
constexpr double kReconnectDelaySeconds = 1;

}  // namespace

void register_relay_handler(Transport& transport) {
  transport.register_handler(kRelayPacket, [&transport](Message message, const Responder& responder) {
    const size_t address_size = message.header.find(kAddressTerminator);
    if (address_size == std::string::npos)
      throw Error(ErrorCode::kCorrupt, "a relayed packet has no address");
    transport.start_call(std::string_view(message.header).substr(0, address_size), kDeliverPacket,
                         {message.header.substr(address_size + 1), std::move(message.body)},
                         {kRelayCallTimeout}, [responder](const CallResult& result) {
                           result.error ? responder.send_error(*result.error) : responder.send_reply();
                         });
  });
}

ReliableLink::ReliableLink(Transport& transport, PacketSequencer& sequencer, std::shared_ptr<Events> events,
                           std::string address, std::vector<std::string> relays)
    : transport_(transport),
      sequencer_(sequencer),
      events_(std::move(events)),
      address_(std::move(address)),
      routes_(std::move(relays)) {
  routes_.push_back(address_);
}

template <class Predicate>
void ReliableLink::release_packets(Predicate is_delivered) {
  std::erase_if(pending_packets_, [&](const PendingPacket& packet) {
    if (!is_delivered(packet)) return false;
    pending_bytes_ -= packet.message.body.get_bytes().size();
    route_timeout_count_ = 0;
    failed_routes_.clear();
    return true;
  });
}

void ReliableLink::release_acknowledged_packets() {
  release_packets([&](const PendingPacket& packet) {
    return sequencer_.is_acknowledged(packet.destination, packet.hop_sequence);
  });
}

void ReliableLink::send_packet(const PacketHeader& header, OutgoingMessage message) {
  release_acknowledged_packets();
  pending_bytes_ += message.body.get_bytes().size();
  pending_packets_.push_back(
      {header.destination, header.hop_sequence, std::move(message), get_monotonic_seconds()});
  if (is_relaying_) return relay_packet(pending_packets_.back());
  stream_packet(pending_packets_.back());
  if (pending_bytes_ >= kPingBytes) request_confirmation();
}

void ReliableLink::request_confirmation() {
  const double now = get_monotonic_seconds();
  if (pending_packets_.empty() || ping_time_ || now < reconnect_time_) return;
  ping_time_ = now;
  open_stream().confirm_delivery([this, events = events_, position = streamed_count_] {
    events->push_event([this, position] { handle_pong(position); });
  });
}

void ReliableLink::check_timeouts(double queue_seconds) {
  release_acknowledged_packets();
  if (pending_packets_.empty()) return;
  const double now = get_monotonic_seconds();
  const double send_time = pending_packets_.front().send_time;
  if (now > send_time + std::min(kPingDelaySecondsMin + queue_seconds, kPingDelaySecondsMax)) {
    request_confirmation();
  }
  const double progress_time =
      std::max(send_time, is_relaying_ ? route_progress_time_ : ping_time_.value_or(now));
  if (now < progress_time + (kRouteTimeoutSeconds + queue_seconds) * std::exp2(route_timeout_count_)) return;
  if (is_relaying_) {
    ++route_timeout_count_;
    ++route_index_;
  }
  start_route();
}

MessageStream& ReliableLink::open_stream() {
  if (stream_ == nullptr) {
    stream_ = transport_.open_stream(address_, kDeliverPacket, [this, events = events_](const Error&) {
      events->push_event([this] { handle_stream_failure(); });
    });
  }
  return *stream_;
}

void ReliableLink::stream_packet(PendingPacket& packet) {
  packet.stream_position = streamed_count_++;
  open_stream().send_message(packet.message);
}

void ReliableLink::handle_pong(uint64_t stream_position) {
  ping_time_.reset();
  is_relaying_ = false;
  release_packets([&](const PendingPacket& packet) { return packet.stream_position < stream_position; });
  for (PendingPacket& packet : pending_packets_) {
    if (packet.stream_position == kNotOnStream) stream_packet(packet);
  }
}

void ReliableLink::handle_stream_failure() {
  stream_.reset();
  ping_time_.reset();
  reconnect_time_ = get_monotonic_seconds() + kReconnectDelaySeconds;
  for (PendingPacket& packet : pending_packets_) packet.stream_position = kNotOnStream;
  if (!is_relaying_) start_route();
}

void ReliableLink::start_route() {
  is_relaying_ = true;
  route_progress_time_ = get_monotonic_seconds();
  for (const PendingPacket& packet : pending_packets_) relay_packet(packet);
}

void ReliableLink::relay_packet(const PendingPacket& packet) {
  const std::string& route = routes_[route_index_ % routes_.size()];
  const bool is_direct = route == address_;
  OutgoingMessage message = packet.message;
  if (!is_direct) message.header.insert(0, address_ + kAddressTerminator);
  const auto handle_result =
      [this, &route, route_index = route_index_,
       key = std::pair(packet.destination, packet.hop_sequence)](const std::optional<Error>& error) {
        if (error) return handle_route_failure(route_index, *error);
        route_progress_time_ = get_monotonic_seconds();
        release_packets([&](const PendingPacket& other) {
          return std::pair(other.destination, other.hop_sequence) == key;
        });
        if (is_relaying_ && !std::exchange(has_logged_relay_, true)) {
          spdlog::info("exchange_relayed destination={} relay={}", address_, route);
        }
      };
  transport_.start_call(route, is_direct ? kDeliverPacket : kRelayPacket, std::move(message),
                        {kRelayCallTimeout}, [events = events_, handle_result](const CallResult& result) {
                          events->push_event(std::bind_front(handle_result, result.error));
                        });
}

void ReliableLink::handle_route_failure(uint64_t route_index, const Error& error) {
  release_acknowledged_packets();
  if (!is_relaying_ || pending_packets_.empty()) return;
  failed_routes_.insert(route_index % routes_.size());
  if (failed_routes_.size() == routes_.size()) {
    return sequencer_.get_mailbox().abort(fmt::format("no route leads to {}: {}", address_, error.what()));
  }
  if (route_index != route_index_) return;
  ++route_index_;
  start_route();
}

}  // namespace roundtrip
