#include "exchange/packet_router.h"

#include <algorithm>

namespace roundtrip {
namespace {

// How long a link that sends nothing more keeps its acknowledged packets.
constexpr std::chrono::milliseconds kReleaseInterval{100};

}  // namespace

PacketRouter::PacketRouter(Transport& transport, const GroupMembership& membership,
                           PacketSequencer& sequencer, PacketSender send_local_packet)
    : transport_(transport),
      membership_(membership),
      sequencer_(sequencer),
      send_local_packet_(std::move(send_local_packet)),
      node_addresses_(membership.worker_addresses.begin(), membership.worker_addresses.end()),
      sent_counts_(membership.worker_addresses.size()) {
  std::ranges::sort(node_addresses_);
  node_addresses_.erase(std::ranges::unique(node_addresses_).begin(), node_addresses_.end());
}

void PacketRouter::send_packet(Packet packet) {
  PacketHeader& header = packet.header;
  header.hop_sender = membership_.worker_index;
  header.hop_sequence = sent_counts_[header.destination]++;
  header.hop_received_count = sequencer_.get_received_count(header.destination);
  const std::string& address = membership_.worker_addresses[header.destination];
  if (address == transport_.get_address()) return send_local_packet_(std::move(packet));
  OutgoingMessage message{encode_packet_header(header, membership_.attempt_id), std::move(packet.body)};
  if (header.kind == PacketKind::kAbort) {
    return transport_.start_call(address, kDeliverAbort, std::move(message), {}, [](CallResult) {});
  }
  const std::scoped_lock lock(mutex_);
  open_link(address).send_packet(header, std::move(message));
  if (header.round_index <= finished_round_count_) return;
  finished_round_count_ = header.round_index;
  for (auto& [link_address, link] : links_) link.release_complete_rounds(finished_round_count_);
}

ReliableLink& PacketRouter::open_link(const std::string& address) {
  if (const auto entry = links_.find(address); entry != links_.end()) return entry->second;
  if (links_.empty()) event_thread_ = std::jthread(std::bind_front(&PacketRouter::run_events, this));
  return links_.try_emplace(address, transport_, sequencer_, events_, address).first->second;
}

void PacketRouter::run_events(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] { events_->wake_consumer(); });
  while (!stop_token.stop_requested()) {
    const std::vector<std::function<void()>> events = events_->pop_events(kReleaseInterval);
    const std::scoped_lock lock(mutex_);
    for (auto& [address, link] : links_) link.release_acknowledged_packets();
    for (const std::function<void()>& run_event : events) run_event();
    if (is_closing_) confirm_links();
  }
}

void PacketRouter::confirm_links() {
  bool has_pending_packets = false;
  for (auto& [address, link] : links_) {
    if (link.has_needed_packets()) link.request_confirmation();
    has_pending_packets |= link.has_needed_packets();
  }
  if (has_pending_packets) return;
  is_delivered_ = true;
  sequencer_.get_mailbox().push_packet({{.kind = PacketKind::kCredit}});  // a wake-up
}

void PacketRouter::wait_for_delivery() {
  {
    const std::scoped_lock lock(mutex_);
    is_closing_ = true;
    confirm_links();
  }
  for (std::vector<Packet> discarded; !is_delivered_; discarded.clear()) {
    sequencer_.get_mailbox().wait_for_packets(1, std::chrono::hours(1));
    sequencer_.get_mailbox().take_packets(discarded);
  }
}

}  // namespace roundtrip
