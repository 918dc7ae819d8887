#include "exchange/exchange.h"

#include <algorithm>

#include "exchange/endpoint.h"

namespace roundtrip {
namespace {

// With fewer records per pair of nodes, opening a connection costs more than forwarding them all does.
constexpr uint64_t kRecordsPerConnectionMin = 10'000;
// A larger group would need more connections than a virtual network sustains; see
// journal/separate-machines.md.
constexpr uint64_t kFullMeshNodeCountMax = 512;
constexpr size_t kDirectVectorSizeMax = 256;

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
Buffer run_tree_step(Endpoint& endpoint, const std::function<Buffer(const std::vector<Packet>&)>& combine) {
  const std::vector<uint32_t> children = endpoint.get_grid().list_tree_children();
  Buffer value = combine(endpoint.receive_step_packets(children.size()));
  if (const std::optional<uint32_t> parent = endpoint.get_grid().get_tree_parent()) {
    endpoint.send_step_packet(*parent, std::move(value));
    value = std::move(endpoint.receive_step_packets(1).front().body);
  }
  for (const uint32_t child : children) endpoint.send_step_packet(child, Buffer(ByteSpan(value)));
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
  const Buffer result = run_tree_step(endpoint_, [&](const std::vector<Packet>& packets) {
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
  const Buffer entries = run_tree_step(endpoint_, [&](const std::vector<Packet>& packets) {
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
  if (get_worker_count() <= kDirectWorkerCountMax) return;
  const Grid& grid = endpoint_.get_grid();
  for (const std::vector<uint32_t>& peers : {grid.list_relays(), grid.list_column_members()}) {
    for (const uint32_t peer : peers) {
      if (peer != get_worker_index()) endpoint_.send_probe(peer);
    }
  }
}

bool should_forward_batches(uint64_t worker_count, uint64_t node_count, uint64_t record_count) {
  return node_count > kFullMeshNodeCountMax ||
         (worker_count > kDirectWorkerCountMax &&
          record_count < kRecordsPerConnectionMin * node_count * node_count);
}

void Exchange::select_routes(uint64_t record_count) {
  if (should_forward_batches(get_worker_count(), endpoint_.get_node_count(), record_count))
    endpoint_.forward_unused_links();
}

void Exchange::limit_relayed_bytes(size_t bytes) { endpoint_.limit_relayed_bytes(bytes); }

void Exchange::delay_credit_reports() { endpoint_.delay_credit_reports(); }

void Exchange::abandon_group(std::string_view reason) {
  is_group_abandoned_ = true;
  const Grid& grid = endpoint_.get_grid();
  if (const std::optional<uint32_t> parent = grid.get_tree_parent()) endpoint_.send_abort(*parent, reason);
  for (const uint32_t child : grid.list_tree_children()) endpoint_.send_abort(child, reason);
}

}  // namespace roundtrip
