#include "exchange/grid_step.h"

#include <cmath>

namespace roundtrip {
namespace {

uint32_t get_column_count(const Endpoint& endpoint) {
  return static_cast<uint32_t>(std::ceil(std::sqrt(endpoint.get_worker_count())));
}

// The worker that forwards this one's messages, by column. The row above fills in for a short last row.
std::vector<uint32_t> list_relays(const Endpoint& endpoint) {
  const uint32_t column_count = get_column_count(endpoint);
  const uint32_t row_begin = endpoint.get_worker_index() / column_count * column_count;
  std::vector<uint32_t> relays;
  for (uint32_t index = row_begin; index < row_begin + column_count; ++index) {
    relays.push_back(index < endpoint.get_worker_count() ? index : index - column_count);
  }
  return relays;
}

// The workers that have this one among their relays.
size_t count_relay_sources(const Endpoint& endpoint) {
  const uint32_t column_count = get_column_count(endpoint);
  const uint32_t index = endpoint.get_worker_index();
  const bool is_last_in_column = index + column_count >= endpoint.get_worker_count();
  return is_last_in_column ? endpoint.get_worker_count() - index / column_count * column_count : column_count;
}

std::vector<uint32_t> list_column_members(const Endpoint& endpoint) {
  const uint32_t column_count = get_column_count(endpoint);
  std::vector<uint32_t> members;
  for (uint32_t index = endpoint.get_worker_index() % column_count; index < endpoint.get_worker_count();
       index += column_count) {
    members.push_back(index);
  }
  return members;
}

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
    : endpoint_(endpoint), column_count_(get_column_count(endpoint)), bodies_(column_count_) {
  for (Buffer& body : bodies_) append_value(body, contribution);
}

void GridStep::open_links(Endpoint& endpoint) {
  for (const std::vector<uint32_t>& peers : {list_relays(endpoint), list_column_members(endpoint)}) {
    for (const uint32_t peer : peers) {
      if (peer != endpoint.get_worker_index()) endpoint.send_probe(peer);
    }
  }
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
  std::vector<Packet> packets = run_hop(list_relays(endpoint_), count_relay_sources(endpoint_));

  const std::vector<uint32_t> members = list_column_members(endpoint_);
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
