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
std::vector<Buffer> answer_requests(const SccWorker& worker, std::vector<Buffer> requests,
                                    SccResult& result) {
  Array<uint32_t> sizes(worker.row_count, 0);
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

ShardComponents read_replies(const SccWorker& worker, MemberKeys keys, std::span<ByteReader> replies) {
  ShardComponents components{.component_indexes = Array<uint32_t>(keys.size(), kSingletonComponent)};
  visit_components(keys, [&](Vertex representative, MemberKeys members) {
    ByteReader& reply = replies[worker.numbering.get_shard(representative)];
    const uint64_t size = reply.read_varint();
    if (size == 1) return;
    for (const uint64_t key : members) {
      components.component_indexes[get_index(key)] = static_cast<uint32_t>(components.sizes.size());
    }
    components.labels.push_back(AccountView::read_encoded(reply));
    components.sizes.push_back(size);
  });
  return components;
}

}  // namespace

std::vector<ShardComponents> label_components(SccWorker& worker, std::span<const LocalShard> shards,
                                              std::span<const AccountList> accounts, SccResult& result) {
  std::vector<Array<uint64_t>> keys_by_shard;
  std::vector<Buffer> messages(worker.exchange.get_worker_count());
  for (size_t i = 0; i < shards.size(); ++i) {
    const std::span<const Vertex> representatives = shards[i].select_values(worker.representatives);
    Array<uint64_t>& keys = keys_by_shard.emplace_back(representatives.size());
    for (uint32_t index = 0; index < keys.size(); ++index)
      keys[index] = pack_key(representatives[index], index);
    sort_keys(keys);
    append_requests(worker, accounts[i], keys, messages);
  }
  messages = exchange_buffers(worker.exchange, std::move(messages));
  messages = exchange_buffers(worker.exchange, answer_requests(worker, std::move(messages), result));

  std::vector<ByteReader> replies(messages.begin(), messages.end());
  std::vector<ShardComponents> components;
  for (const Array<uint64_t>& keys : keys_by_shard) components.push_back(read_replies(worker, keys, replies));
  return components;
}

}  // namespace roundtrip
