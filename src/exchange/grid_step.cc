#include "exchange/grid_step.h"

namespace roundtrip {
namespace {

void append_message(Buffer& body, const GridMessage& message) {
  for (const uint64_t value : {uint64_t{message.peer}, message.tag, uint64_t{message.bytes.size()}}) {
    append_varint(body, value);
  }
  body.append(message.bytes);
}

// Calls `visit` with each message of `packet`, and returns its sum of contributions.
template <class Visitor>
uint64_t visit_messages(const Packet& packet, uint32_t worker_count, Visitor visit) {
  ByteReader reader(packet.body);
  const auto sum = reader.read_value<uint64_t>();
  while (!reader.is_at_end()) {
    const uint64_t peer = reader.read_varint();
    if (peer >= worker_count) {
      throw Error(ErrorCode::kCorrupt, "worker {} relays a message of peer {}, which is not below {}",
                  packet.header.sender, peer, worker_count);
    }
    const uint64_t tag = reader.read_varint();
    visit(GridMessage{static_cast<uint32_t>(peer), tag, reader.read_bytes(reader.read_varint())});
  }
  return sum;
}

}  // namespace

GridStep::GridStep(Endpoint& endpoint, uint64_t contribution)
    : endpoint_(endpoint), column_count_(endpoint.get_grid().get_column_count()), bodies_(column_count_) {
  for (Buffer& body : bodies_) append_value(body, contribution);
}

void GridStep::add_message(const GridMessage& message) {
  append_message(bodies_[message.peer % column_count_], message);
}

// Sends element i of `bodies_` to destinations[i]. One of those, and one of the sources, is this worker.
std::vector<Packet> GridStep::run_hop(const std::vector<uint32_t>& destinations, size_t source_count) {
  const uint32_t own_index = endpoint_.get_worker_index();
  const size_t own_position = std::ranges::find(destinations, own_index) - destinations.begin();
  for (size_t offset = 1; offset < destinations.size(); ++offset) {
    const size_t position = (own_position + offset) % destinations.size();
    endpoint_.send_step_packet(destinations[position], std::move(bodies_[position]));
  }
  std::vector<Packet> packets = endpoint_.receive_step_packets(source_count - 1);
  endpoint_.finish_step();
  packets.push_back({{.sender = own_index}, std::move(bodies_[own_position])});
  return packets;
}

uint64_t GridStep::exchange_messages() {
  const uint32_t worker_count = endpoint_.get_worker_count();
  const Grid& grid = endpoint_.get_grid();
  std::vector<Packet> packets = run_hop(grid.list_relays(), grid.count_relay_sources());

  const std::vector<uint32_t> members = grid.list_column_members();
  bodies_ = std::vector<Buffer>(members.size());
  for (Buffer& body : bodies_) body.resize(sizeof(uint64_t));
  uint64_t row_sum = 0;
  for (Packet& packet : packets) {
    row_sum += visit_messages(packet, worker_count, [&](const GridMessage& message) {
      if (message.peer % column_count_ != members.front()) {
        throw Error(ErrorCode::kCorrupt, "worker {} sent a message for worker {} to column {}",
                    packet.header.sender, message.peer, members.front());
      }
      append_message(bodies_[message.peer / column_count_],
                     {packet.header.sender, message.tag, message.bytes});
    });
    packet.body = {};
  }
  for (Buffer& body : bodies_) store_unaligned(body.data(), row_sum);

  received_packets_ = run_hop(members, members.size());
  uint64_t sum = 0;
  for (const Packet& packet : received_packets_) {
    sum += visit_messages(packet, worker_count,
                          [&](const GridMessage& message) { received_messages_.push_back(message); });
  }
  return sum;
}

}  // namespace roundtrip
