// One worker's ordered, flow-controlled links to the other workers of its group. Exchange and Round build
// their protocols on two kinds of traffic:
//
// - Batches belong to a round. The bytes in flight per pair of workers are limited by credit.
// - Step packets belong to a collective operation, which no worker finishes before all have begun it. An
//   operation takes one step, or two in a GridStep.
//
// A round ends with such an operation, so a sender is at most one round and two steps ahead of any receiver.
// A worker that has closed round r therefore knows, without a message, that all batches and step packets of
// the rounds before r have been handled. Packets are numbered per pair of workers, and a gap or a repetition
// aborts the worker.
#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "exchange/exchange.h"
#include "exchange/grid.h"
#include "exchange/mailbox.h"

namespace roundtrip {

// Pushes the packet to its destination's Mailbox, in order and without blocking, or aborts the sender's.
using PacketSender = std::function<void(Packet)>;

struct EndpointOptions {
  uint32_t worker_index = 0;
  uint32_t worker_count = 1;
  // The workers of one node share its connections.
  uint32_t node_count = 1;
  // Equal for all workers. A third each is for open batches, sent batches and received batches.
  size_t buffer_bytes = 0;
  // A worker that has waited this long calls send_probes.
  std::chrono::milliseconds probe_delay{2000};
};

class Endpoint {
 public:
  Endpoint(const EndpointOptions& options, Mailbox& mailbox, PacketSender sender);

  uint32_t get_worker_index() const { return options_.worker_index; }
  uint32_t get_worker_count() const { return options_.worker_count; }
  uint32_t get_node_count() const { return options_.node_count; }
  const Grid& get_grid() const { return grid_; }
  // From now on, a link that has carried no packet yet leads through the grid. Its relay forwards a packet
  // when it polls. It cannot end too early, because the packets that close a round take the same hops later.
  void forward_unused_links();
  // The capacity of the next batch for `destination`.
  size_t get_batch_bytes(uint32_t destination, size_t channel_count) const;
  // Up to this size, a round's last batch for `destination` is cheaper to relay than to send directly.
  size_t get_relayed_bytes_max(uint32_t destination, size_t channel_count) const;
  void limit_relayed_bytes(size_t bytes) { relayed_bytes_max_ = bytes; }
  void delay_credit_reports();

  // From now until close_round, poll and every wait pass the round's batches to `handlers`.
  void open_round(std::vector<BatchHandler> handlers);
  void close_round();
  // Waits for credit. With a `contribution`, the batch is also this worker's step packet for `destination`.
  void send_batch(uint32_t destination, uint32_t channel, Buffer batch, std::optional<uint64_t> contribution);
  // For a batch that did not arrive on its sender's link: the worker's own, or a relayed one.
  void handle_indirect_batch(uint32_t sender, uint64_t channel, ByteSpan batch);
  // In the open round.
  uint64_t get_sent_batch_count(uint32_t destination) const { return links_[destination].round_batch_count; }
  // Waits until `batch_count` batches from other workers have been handled in the open round.
  void wait_for_batches(uint64_t batch_count);

  void send_step_packet(uint32_t destination, Buffer body);
  // Waits for the next `packet_count` packets of the current step.
  std::vector<Packet> receive_step_packets(size_t packet_count);
  void finish_step() { ++step_index_; }

  // Handles what has arrived, and runs the compute pool's pending jobs.
  void poll();
  // Sends one more packet on each link used since the last call, which reveals a lost final packet as a gap.
  // Omits the links that only rounds known to be complete have used.
  void send_probes();
  void send_probe(uint32_t destination);
  void send_abort(uint32_t destination, std::string_view reason);

 private:
  static constexpr size_t kOpenStepCountMax = 3;

  struct Link {
    uint32_t sent_packet_count = 0;
    uint32_t received_packet_count = 0;
    uint64_t round_batch_count = 0;
    uint64_t sent_bytes = 0;
    uint64_t acknowledged_bytes = 0;  // of sent_bytes, those that the peer has reported as handled
    uint64_t consumed_bytes = 0;
    uint64_t reported_bytes = 0;  // of consumed_bytes, those that the peer has been told of
    // The values of sent_bytes and consumed_bytes at the end of the last closed round.
    uint64_t closed_sent_bytes = 0;
    uint64_t closed_consumed_bytes = 0;
    uint64_t last_round_index = 0;  // of the last sent packet
    bool needs_probe = false;
    bool is_forwarded = false;
  };

  void send_packet(PacketHeader header, Buffer body);
  void forward_packet(Packet packet);
  void accept_packet(Packet packet);
  void handle_batch(const Packet& packet);
  void call_handler(uint32_t sender, uint32_t channel, ByteSpan batch);
  // `get_missing_count` returns a lower bound on the packets still needed, or zero to end the wait.
  template <class Function>
  void wait_until_complete(Function get_missing_count);

  EndpointOptions options_;
  Grid grid_;
  Mailbox& mailbox_;
  PacketSender sender_;
  size_t window_bytes_;
  size_t report_bytes_;  // a receiver reports its consumed bytes when this many are unreported
  size_t relayed_bytes_max_ = SIZE_MAX;
  std::vector<Link> links_;
  std::vector<Packet> arrived_packets_;

  uint64_t round_index_ = 0;
  std::optional<std::vector<BatchHandler>> handlers_;
  bool is_in_handler_ = false;
  uint64_t handled_batch_count_ = 0;
  std::array<std::deque<Packet>, 2> batches_;  // by the parity of the round

  uint64_t step_index_ = 0;
  std::array<std::vector<Packet>, kOpenStepCountMax> step_packets_;  // by step index, cyclically
};

}  // namespace roundtrip
