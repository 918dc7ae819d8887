#include "exchange/endpoint.h"

#include <algorithm>

#include "base/compute_pool.h"

namespace roundtrip {
namespace {

// A budget that leaves less per pair of workers is exceeded rather than obeyed.
constexpr size_t kWindowBytesMin = 2048;
constexpr size_t kBatchBytesMin = 256;
// Larger batches save no system calls worth having, and fall out of the cache before they are sent.
constexpr size_t kBatchBytesMax = size_t{256} << 10;
constexpr size_t kBatchesPerWindow = 3;
// A receiver reports its consumed bytes when this fraction of the window is unreported. That is more than one
// batch, so in an all-to-all round the reports mostly travel with the batches of the opposite direction.
constexpr size_t kReportsPerWindow = 2;
// Sending this many bytes a second time costs about as much as a packet does, or as opening a connection.
constexpr size_t kBytesPerPacketCost = size_t{32} << 10;
constexpr size_t kBytesPerConnectionCost = size_t{96} << 10;
constexpr size_t kAbortReasonBytesMax = 512;

[[noreturn]] void throw_protocol_error(const PacketHeader& header, std::string_view problem) {
  throw Error(ErrorCode::kAborted, "exchange packet {} from worker {} to worker {}: {}", header.sequence,
              header.sender, header.destination, problem);
}

}  // namespace

Endpoint::Endpoint(const EndpointOptions& options, Mailbox& mailbox, PacketSender sender)
    : options_(options),
      grid_(options.worker_index, options.worker_count),
      mailbox_(mailbox),
      sender_(std::move(sender)),
      links_(options.worker_count) {
  check_invariant(options.worker_index < options.worker_count, "worker_index is below worker_count");
  window_bytes_ = std::max(options.buffer_bytes / 3 / options.worker_count, kWindowBytesMin);
  report_bytes_ = window_bytes_ / kReportsPerWindow;
}

// Open batches need only a third of a window, and the two windows get the rest of their budget.
void Endpoint::delay_credit_reports() {
  window_bytes_ = window_bytes_ * 3 * kBatchesPerWindow / (2 * kBatchesPerWindow + 1);
  report_bytes_ = window_bytes_ - window_bytes_ / kBatchesPerWindow;
}

void Endpoint::forward_unused_links() {
  for (uint32_t peer = 0; peer < links_.size(); ++peer) {
    const uint32_t relay = grid_.get_relay(peer);
    if (links_[peer].sent_packet_count == 0)
      links_[peer].is_forwarded = relay != peer && relay != options_.worker_index;
  }
}

size_t Endpoint::get_batch_bytes(uint32_t destination, size_t channel_count) const {
  const size_t direct_bytes = std::clamp(window_bytes_ / std::max<size_t>(channel_count, kBatchesPerWindow),
                                         kBatchBytesMin, kBatchBytesMax);
  return std::max(direct_bytes, get_relayed_bytes_max(destination, channel_count));
}

// Relayed batches need no credit, but at most a window per pair of workers is relayed in a round.
size_t Endpoint::get_relayed_bytes_max(uint32_t destination, size_t channel_count) const {
  if (options_.worker_count <= kDirectWorkerCountMax) return 0;
  const bool is_connected = links_[destination].sent_packet_count > 0 && !links_[destination].is_forwarded;
  return std::min({relayed_bytes_max_, window_bytes_ / channel_count,
                   is_connected ? kBytesPerPacketCost : kBytesPerConnectionCost});
}

template <class Function>
void Endpoint::wait_until_complete(Function get_missing_count) {
  poll();
  while (const size_t missing_count = get_missing_count()) {
    if (!mailbox_.wait_for_packets(missing_count, options_.probe_delay)) send_probes();
    poll();
  }
}

void Endpoint::open_round(std::vector<BatchHandler> handlers) {
  check_invariant(!handlers_, "one round is open at a time");
  handlers_ = std::move(handlers);
  handled_batch_count_ = 0;
  for (Link& link : links_) link.round_batch_count = 0;
}

void Endpoint::close_round() {
  handlers_.reset();
  is_in_handler_ = false;
  ++round_index_;
  for (Link& link : links_) {
    link.acknowledged_bytes =
        std::max(link.acknowledged_bytes, std::exchange(link.closed_sent_bytes, link.sent_bytes));
    link.reported_bytes =
        std::max(link.reported_bytes, std::exchange(link.closed_consumed_bytes, link.consumed_bytes));
  }
}

void Endpoint::send_batch(uint32_t destination, uint32_t channel, Buffer batch,
                          std::optional<uint64_t> contribution) {
  Link& link = links_[destination];
  if (!batch.empty()) {
    wait_until_complete([&]() -> size_t {
      // The second case admits an oversized batch once no further report can be expected.
      const uint64_t in_flight_bytes = link.sent_bytes - link.acknowledged_bytes;
      const bool has_credit =
          in_flight_bytes + batch.size() <= window_bytes_ || in_flight_bytes < report_bytes_;
      return has_credit ? 0 : 1;
    });
    link.sent_bytes += batch.size();
    ++link.round_batch_count;
  }
  send_packet({.kind = contribution ? PacketKind::kLastBatch : PacketKind::kBatch,
               .channel = static_cast<uint16_t>(channel),
               .destination = destination,
               .contribution = contribution.value_or(0)},
              std::move(batch));
}

void Endpoint::handle_indirect_batch(uint32_t sender, uint64_t channel, ByteSpan batch) {
  if (channel >= handlers_->size()) {
    throw Error(ErrorCode::kCorrupt, "worker {} sent a batch on channel {} of {}", sender, channel,
                handlers_->size());
  }
  poll();
  call_handler(sender, static_cast<uint32_t>(channel), batch);
}

void Endpoint::wait_for_batches(uint64_t batch_count) {
  wait_until_complete([&] { return batch_count - std::min(batch_count, handled_batch_count_); });
  if (handled_batch_count_ != batch_count) {
    throw Error(ErrorCode::kAborted, "worker {} received {} batches in round {}, but {} were sent",
                options_.worker_index, handled_batch_count_, round_index_, batch_count);
  }
}

void Endpoint::send_step_packet(uint32_t destination, Buffer body) {
  send_packet({.kind = PacketKind::kStep, .destination = destination}, std::move(body));
}

std::vector<Packet> Endpoint::receive_step_packets(size_t packet_count) {
  std::vector<Packet>& packets = step_packets_[step_index_ % kOpenStepCountMax];
  wait_until_complete([&] { return packet_count - std::min(packet_count, packets.size()); });
  if (packets.size() > packet_count) throw_protocol_error(packets.back().header, "surplus step packet");
  return std::exchange(packets, {});
}

void Endpoint::poll() {
  check_invariant(!is_in_handler_, "a batch handler does not use the exchange");
  ComputePool::run_pending_jobs();
  arrived_packets_.clear();
  mailbox_.take_packets(arrived_packets_);
  for (Packet& packet : arrived_packets_) accept_packet(std::move(packet));
  if (!handlers_) return;
  for (std::deque<Packet>& batches = batches_[round_index_ % 2]; !batches.empty(); batches.pop_front()) {
    handle_batch(batches.front());
    ComputePool::run_pending_jobs();
  }
}

void Endpoint::send_probes() {
  for (uint32_t peer = 0; peer < links_.size(); ++peer) {
    const Link& link = links_[peer];
    if (link.needs_probe && !is_round_complete(link.last_round_index, round_index_)) send_probe(peer);
  }
}

void Endpoint::send_probe(uint32_t destination) {
  send_packet({.kind = PacketKind::kCredit, .destination = destination}, {});
  links_[destination].needs_probe = false;
}

void Endpoint::send_abort(uint32_t destination, std::string_view reason) {
  send_packet({.kind = PacketKind::kAbort, .destination = destination},
              Buffer(as_bytes(reason.substr(0, kAbortReasonBytesMax))));
}

void Endpoint::send_packet(PacketHeader header, Buffer body) {
  Link& link = links_[header.destination];
  header.sender = options_.worker_index;
  header.sequence = link.sent_packet_count++;
  header.round_index = round_index_;
  header.step_index = step_index_;
  header.consumed_bytes = link.reported_bytes = link.consumed_bytes;
  link.needs_probe = true;
  link.last_round_index = round_index_;
  if (link.is_forwarded && header.kind != PacketKind::kAbort) {
    header.is_forwarded = 1;
    header.final_destination = std::exchange(header.destination, grid_.get_relay(header.destination));
  }
  sender_({header, std::move(body)});
}

// The sequence number and the credit concern the sender and the final destination alone.
void Endpoint::forward_packet(Packet packet) {
  PacketHeader& header = packet.header;
  if (header.final_destination >= links_.size() || header.final_destination == options_.worker_index) {
    throw_protocol_error(header, "invalid final destination");
  }
  header.destination = header.final_destination;
  header.is_forwarded = 0;
  sender_(std::move(packet));
}

void Endpoint::accept_packet(Packet packet) {
  if (packet.header.is_forwarded != 0) return forward_packet(std::move(packet));
  const PacketHeader header = packet.header;
  if (header.sender >= links_.size() || header.sender == options_.worker_index) {
    throw_protocol_error(header, "invalid sender");
  }
  Link& link = links_[header.sender];
  if (header.sequence != link.received_packet_count) {
    throw_protocol_error(header, fmt::format("expected sequence number {}", link.received_packet_count));
  }
  ++link.received_packet_count;
  if (header.consumed_bytes > link.sent_bytes) throw_protocol_error(header, "credit for bytes never sent");
  link.acknowledged_bytes = std::max(link.acknowledged_bytes, header.consumed_bytes);

  const bool is_last_batch = header.kind == PacketKind::kLastBatch;
  if (header.kind == PacketKind::kBatch || (is_last_batch && !packet.body.empty())) {
    if (header.round_index - round_index_ > 1) throw_protocol_error(header, "batch of another round");
    batches_[header.round_index % 2].push_back({header, std::exchange(packet.body, {})});
  }
  if (header.kind == PacketKind::kStep || is_last_batch) {
    if (header.step_index - step_index_ >= kOpenStepCountMax)
      throw_protocol_error(header, "packet of another step");
    step_packets_[header.step_index % kOpenStepCountMax].push_back(std::move(packet));
  }
}

void Endpoint::handle_batch(const Packet& packet) {
  const PacketHeader& header = packet.header;
  if (header.channel >= handlers_->size()) throw_protocol_error(header, "invalid channel");
  call_handler(header.sender, header.channel, packet.body);
  ++handled_batch_count_;
  Link& link = links_[header.sender];
  link.consumed_bytes += packet.body.size();
  if (link.consumed_bytes - link.reported_bytes >= report_bytes_) {
    send_packet({.kind = PacketKind::kCredit, .destination = header.sender}, {});
  }
}

void Endpoint::call_handler(uint32_t sender, uint32_t channel, ByteSpan batch) {
  is_in_handler_ = true;
  (*handlers_)[channel](sender, batch);
  is_in_handler_ = false;
}

}  // namespace roundtrip
