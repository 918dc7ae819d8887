#include "exchange/packet_sequencer.h"

#include <fmt/format.h>

namespace roundtrip {

void PacketSequencer::accept_packet(Packet packet) {
  const PacketHeader header = packet.header;
  if (header.kind == PacketKind::kAbort) return mailbox_.push_packet(std::move(packet));
  if (header.hop_sender >= peers_.size()) {
    return mailbox_.abort(
        fmt::format("exchange packet from worker {} of {}", header.hop_sender, peers_.size()));
  }
  Peer& peer = peers_[header.hop_sender];
  const auto deliver_packet = [&](Packet next) {
    ++peer.received_count;
    peer.acknowledged_count = next.header.hop_received_count;
    mailbox_.push_packet(std::move(next));
  };
  const std::scoped_lock lock(mutex_);
  if (is_before(header.hop_sequence, peer.received_count)) return;
  if (header.hop_sequence != peer.received_count) {
    reordered_packets_.try_emplace({header.hop_sender, header.hop_sequence}, std::move(packet));
    return;
  }
  deliver_packet(std::move(packet));
  while (auto entry = reordered_packets_.extract({header.hop_sender, peer.received_count})) {
    deliver_packet(std::move(entry.mapped()));
  }
}

}  // namespace roundtrip
