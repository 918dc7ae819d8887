#include "scc/labeling.h"

#include "base/sort.h"
#include "exchange/all_to_all.h"
#include "graph/packed_key.h"
#include "results/component_table.h"

namespace roundtrip {
namespace {

// The local accounts of one component, as packed keys (representative, local index).
using MemberKeys = std::span<const uint64_t>;

Vertex get_representative(uint64_t key) { return get_high_half(key); }
uint32_t get_index(uint64_t key) { return get_low_half(key); }

template <class Visitor>
void visit_components(MemberKeys keys, Visitor visit) {
  for (size_t begin = 0, end = 0; begin < keys.size(); begin = end) {
    while (end < keys.size() && get_representative(keys[end]) == get_representative(keys[begin])) ++end;
    visit(get_representative(keys[begin]), keys.subspan(begin, end - begin));
  }
}

// By local index: whether the vertex is an account that is alone in its component.
std::vector<bool> find_lone_accounts(SccWorker& worker) {
  std::vector<bool> is_alone(worker.row_count, true);
  is_alone[worker.get_proxy_index()] = false;
  Round round(worker.exchange, {handle_records<uint32_t>([&](uint32_t index) { is_alone[index] = false; })});
  std::array<Vertex, 64> recent_vertices;
  recent_vertices.fill(kNoVertex);
  for (uint32_t index = 0; index < worker.get_proxy_index(); ++index) {
    const Vertex representative = worker.representatives[index];
    if (representative == worker.get_vertex(index)) continue;
    is_alone[index] = false;
    if (std::exchange(recent_vertices[representative % recent_vertices.size()], representative) ==
        representative)
      continue;
    const VertexLocation location = worker.locate_vertex(representative);
    round.send(location.worker_index, location.index);
  }
  round.finish();
  return is_alone;
}

// A request is the representative's local index, the sender's member count, and its smallest member.
void append_requests(const SccWorker& worker, const AccountList& accounts, MemberKeys keys,
                     std::vector<Buffer>& requests) {
  visit_components(keys, [&](Vertex representative, MemberKeys members) {
    AccountView smallest = accounts[get_index(members[0])];
    for (const uint64_t key : members.subspan(1)) smallest = std::min(smallest, accounts[get_index(key)]);
    Buffer& request = requests[worker.numbering.get_shard(representative)];
    append_varint(request, worker.numbering.get_local_index(representative));
    append_varint(request, members.size());
    smallest.append_encoded(request);
  });
}

template <class Visitor>
void visit_requests(const Buffer& requests, Visitor visit) {
  for (ByteReader reader(requests); !reader.is_at_end();) {
    const uint64_t index = reader.read_varint();
    const uint64_t member_count = reader.read_varint();
    visit(static_cast<uint32_t>(index), static_cast<uint32_t>(member_count),
          AccountView::read_encoded(reader));
  }
}

// A reply is the component's size and, unless that is one, its label.
std::vector<Buffer> answer_requests(const SccWorker& worker, const std::vector<bool>& is_alone,
                                    std::vector<Buffer> requests, SccResult& result) {
  Array<uint32_t> sizes(worker.row_count);
  std::ranges::copy(is_alone, sizes.begin());
  Array<AccountView> labels(worker.row_count);
  for (const Buffer& batch : requests) {
    visit_requests(batch, [&](uint32_t index, uint32_t member_count, AccountView account) {
      if (sizes[index] == 0 || account < labels[index]) labels[index] = account;
      sizes[index] += member_count;
    });
  }
  std::vector<Buffer> replies(requests.size());
  for (size_t sender = 0; sender < requests.size(); ++sender) {
    visit_requests(requests[sender], [&](uint32_t index, uint32_t, AccountView) {
      append_varint(replies[sender], sizes[index]);
      if (sizes[index] > 1) labels[index].append_encoded(replies[sender]);
    });
  }
  const uint32_t* largest = std::ranges::max_element(sizes);
  result.set_largest_component_id(worker.get_vertex(static_cast<uint32_t>(largest - sizes.begin())));
  result.mutable_totals()->set_largest_component_size(*largest);
  result.mutable_totals()->set_component_count(sizes.size() - std::ranges::count(sizes, 0));
  return replies;
}

}  // namespace

ComponentLabeler::ComponentLabeler(SccWorker& worker, const ShardLayout& layout, SccResult& result)
    : worker_(worker), shards_(layout.get_local_shards()) {
  const std::vector<bool> is_alone = find_lone_accounts(worker);
  std::vector<Buffer> requests(worker.exchange.get_worker_count());
  uint64_t member_count = 0;
  for (const LocalShard& local : shards_) {
    Array<uint64_t>& keys = member_keys_.emplace_back();
    for (uint32_t index = 0; index < local.shard.account_count(); ++index) {
      if (!is_alone[local.first_index + index])
        keys.push_back(pack_key(worker.representatives[local.first_index + index], index));
    }
    if (keys.empty()) continue;
    keys.shrink_to_fit();
    sort_keys(keys);
    append_requests(worker, load_accounts(worker.context.blobs, local.shard), keys, requests);
    member_count += keys.size();
    uint64_t request_bytes = 0;
    for (const Buffer& request : requests) request_bytes += request.size();
    check_labeling_memory(layout.get_local_totals(), shards_.size(), member_count, request_bytes,
                          worker.context.memory_bytes);
  }
  requests = exchange_buffers(worker.exchange, std::move(requests));
  replies_ =
      exchange_buffers(worker.exchange, answer_requests(worker, is_alone, std::move(requests), result));
  reply_readers_ = std::vector<ByteReader>(replies_.begin(), replies_.end());
}

ShardComponents ComponentLabeler::read_next_shard() {
  ShardComponents components{
      .component_indexes = Array<uint32_t>(shards_[next_shard_].shard.account_count(), kSingletonComponent)};
  const Array<uint64_t> keys = std::move(member_keys_[next_shard_++]);
  visit_components(keys, [&](Vertex representative, MemberKeys members) {
    ByteReader& reply = reply_readers_[worker_.numbering.get_shard(representative)];
    const uint64_t size = reply.read_varint();
    // A proxy may represent a single account.
    if (size == 1) return;
    for (const uint64_t key : members) {
      components.component_indexes[get_index(key)] = static_cast<uint32_t>(components.sizes.size());
    }
    components.labels.push_back(AccountView::read_encoded(reply));
    components.sizes.push_back(size);
  });
  return components;
}

}  // namespace roundtrip
