#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "exchange/mailbox.h"

namespace roundtrip {

// The receiving end of a worker's links. Packets may arrive in any order and more than once; each reaches the
// mailbox once, in the order of PacketHeader::hop_sequence. Thread-safe.
class PacketSequencer {
 public:
  explicit PacketSequencer(size_t worker_count) : peers_(worker_count) {}

  Mailbox& get_mailbox() { return mailbox_; }
  void accept_packet(Packet packet);

  // The packets from `peer` that have reached the mailbox, modulo 2^32.
  uint32_t get_received_count(uint32_t peer) const { return peers_[peer].received_count; }
  // Whether `peer` has reported the arrival of this worker's packet `hop_sequence`.
  bool is_acknowledged(uint32_t peer, uint32_t hop_sequence) const {
    return is_before(hop_sequence, peers_[peer].acknowledged_count);
  }

 private:
  struct Peer {
    std::atomic<uint32_t> received_count = 0;
    std::atomic<uint32_t> acknowledged_count = 0;
  };

  static bool is_before(uint32_t left, uint32_t right) { return static_cast<int32_t>(left - right) < 0; }

  Mailbox mailbox_;
  std::mutex mutex_;
  std::vector<Peer> peers_;
  // By sender and sequence number. The senders' credit bounds it.
  std::map<std::pair<uint32_t, uint32_t>, Packet> reordered_packets_;
};

}  // namespace roundtrip
