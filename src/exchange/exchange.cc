#include "exchange/exchange.h"

#include <algorithm>

#include "exchange/endpoint.h"
#include "exchange/grid_step.h"

namespace roundtrip {
namespace {

// Two levels span 1,057 workers, and a parent's packets cost about as much as one network hop.
constexpr uint32_t kTreeFanout = 32;
// Long vectors are bound by bandwidth, so they use a binary tree instead.
constexpr size_t kShortVectorSizeMax = 16384;
constexpr size_t kDirectVectorSizeMax = 256;

// A worker's neighbors in the complete tree of the given fanout whose root is worker 0.
struct TreePosition {
  TreePosition(const Endpoint& endpoint, uint32_t fanout) {
    const uint64_t index = endpoint.get_worker_index();
    const uint64_t worker_count = endpoint.get_worker_count();
    if (index > 0) parent = (index - 1) / fanout;
    children_begin = std::min(index * fanout + 1, worker_count);
    children_end = std::min(index * fanout + 1 + fanout, worker_count);
  }

  std::optional<uint32_t> parent;
  uint32_t children_begin;
  uint32_t children_end;
};

// Sends `bytes` to every other worker and returns their packets.
std::vector<Packet> run_direct_step(Endpoint& endpoint, ByteSpan bytes) {
  const uint32_t worker_count = endpoint.get_worker_count();
  for (uint32_t offset = 1; offset < worker_count; ++offset) {
    endpoint.send_step_packet((endpoint.get_worker_index() + offset) % worker_count, Buffer(bytes));
  }
  std::vector<Packet> packets = endpoint.receive_step_packets(worker_count - 1);
  endpoint.finish_step();
  return packets;
}

// `combine` turns the children's packets into this subtree's value. Returns the root's value.
Buffer run_tree_step(Endpoint& endpoint, uint32_t fanout,
                     const std::function<Buffer(const std::vector<Packet>&)>& combine) {
  const TreePosition position(endpoint, fanout);
  Buffer value = combine(endpoint.receive_step_packets(position.children_end - position.children_begin));
  if (position.parent) {
    endpoint.send_step_packet(*position.parent, std::move(value));
    value = std::move(endpoint.receive_step_packets(1).front().body);
  }
  for (uint32_t child = position.children_begin; child < position.children_end; ++child) {
    endpoint.send_step_packet(child, Buffer(ByteSpan(value)));
  }
  endpoint.finish_step();
  return value;
}

Buffer encode_values(std::span<const uint64_t> values) {
  Buffer bytes;
  for (const uint64_t value : values) append_varint(bytes, value);
  return bytes;
}

uint64_t reduce_pair(uint64_t left, uint64_t right, Reduction reduction) {
  if (reduction == Reduction::kSum) return left + right;
  return reduction == Reduction::kMin ? std::min(left, right) : std::max(left, right);
}

void reduce_packets(const std::vector<Packet>& packets, std::span<uint64_t> values, Reduction reduction) {
  for (const Packet& packet : packets) {
    ByteReader reader(packet.body);
    for (uint64_t& value : values) value = reduce_pair(value, reader.read_varint(), reduction);
    if (!reader.is_at_end()) {
      throw Error(ErrorCode::kCorrupt, "worker {} reduces more than the expected {} values",
                  packet.header.sender, values.size());
    }
  }
}

}  // namespace

uint32_t Exchange::get_worker_index() const { return endpoint_.get_worker_index(); }
uint32_t Exchange::get_worker_count() const { return endpoint_.get_worker_count(); }

void Exchange::reduce_all(std::span<uint64_t> values, Reduction reduction) {
  if (get_worker_count() == 1) return endpoint_.poll();
  if (get_worker_count() <= kDirectWorkerCountMax && values.size() <= kDirectVectorSizeMax) {
    return reduce_packets(run_direct_step(endpoint_, encode_values(values)), values, reduction);
  }
  const uint32_t fanout = values.size() <= kShortVectorSizeMax ? kTreeFanout : 2;
  const Buffer result = run_tree_step(endpoint_, fanout, [&](const std::vector<Packet>& packets) {
    reduce_packets(packets, values, reduction);
    return encode_values(values);
  });
  ByteReader reader(result);
  for (uint64_t& value : values) value = reader.read_varint();
}

uint64_t Exchange::reduce_all(uint64_t value, Reduction reduction) {
  reduce_all({&value, 1}, reduction);
  return value;
}

std::vector<Buffer> Exchange::gather_all(ByteSpan bytes) {
  std::vector<Buffer> results(get_worker_count());
  if (get_worker_count() <= kDirectWorkerCountMax) {
    results[get_worker_index()].append(bytes);
    for (Packet& packet : run_direct_step(endpoint_, bytes)) {
      results[packet.header.sender] = std::move(packet.body);
    }
    return results;
  }
  // A subtree's value is a sequence of (worker index, size, bytes).
  const Buffer entries = run_tree_step(endpoint_, kTreeFanout, [&](const std::vector<Packet>& packets) {
    Buffer subtree_entries;
    append_varint(subtree_entries, get_worker_index());
    append_varint(subtree_entries, bytes.size());
    subtree_entries.append(bytes);
    for (const Packet& packet : packets) subtree_entries.append(packet.body);
    return subtree_entries;
  });
  for (ByteReader reader(entries); !reader.is_at_end();) {
    const uint64_t index = reader.read_varint();
    if (index >= results.size()) {
      throw Error(ErrorCode::kCorrupt, "gathered worker index {} is not below {}", index, results.size());
    }
    results[index].append(reader.read_bytes(reader.read_varint()));
  }
  return results;
}

void Exchange::open_links() {
  if (get_worker_count() > kDirectWorkerCountMax) GridStep::open_links(endpoint_);
}

void Exchange::propagate_abort(std::string_view reason) {
  const TreePosition position(endpoint_, kTreeFanout);
  if (position.parent) endpoint_.send_abort(*position.parent, reason);
  for (uint32_t child = position.children_begin; child < position.children_end; ++child) {
    endpoint_.send_abort(child, reason);
  }
}

}  // namespace roundtrip
