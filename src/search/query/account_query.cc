#include "search/query/account_query.h"

#include "base/compute_pool.h"
#include "search/query/query_format.h"

namespace roundtrip {
namespace {

constexpr size_t kAccountChunkSize = 128;

// Each kind of cache miss has a loop of its own, because page walks overlap only within the reorder window.
AccountList read_accounts(const GraphPartition& partition, std::span<const uint32_t> keys) {
  const Divider piece_divider(static_cast<uint32_t>(partition.pieces.size()));
  AccountList accounts;
  std::array<std::pair<const AccountList*, uint32_t>, kAccountChunkSize> locations;
  for (size_t first = 0; first < keys.size(); first += kAccountChunkSize) {
    const std::span chunk = std::span(locations).first(std::min(kAccountChunkSize, keys.size() - first));
    for (size_t i = 0; i < chunk.size(); ++i) {
      const uint32_t key = keys[first + i];
      chunk[i] = {&partition.pieces[piece_divider.get_remainder(key)].accounts,
                  piece_divider.get_quotient(key)};
    }
    for (const auto& [list, index] : chunk) list->prefetch_account(index);
    for (const auto& [list, index] : chunk) list->prefetch_text(index);
    for (const auto& [list, index] : chunk) accounts.push_back((*list)[index]);
    ComputePool::run_pending_jobs();
  }
  return accounts;
}

}  // namespace

Buffer answer_account_query(const GraphPartition& partition, ByteReader query) {
  Buffer answer;
  const PackedSpan fields =
      read_fields(query, query.read_varint(), get_field_bit_count(get_key_mask(partition.layout)));
  Array<uint32_t> keys(fields.count);
  unpack_fields(fields, keys.data());
  check_keys(partition.layout, partition.index, keys);
  read_accounts(partition, keys).append_encoded(answer);
  return answer;
}

void fetch_accounts(PartitionClient& client, const GraphLayout& layout, std::span<const Vertex> vertices,
                    AccountList& accounts) {
  const uint32_t partition_count = layout.partition_count();
  const Divider divider(partition_count);
  std::vector<Array<uint32_t>> keys(partition_count);
  for (Array<uint32_t>& partition_keys : keys)
    partition_keys.reserve(vertices.size() * 5 / 4 / partition_count);
  for (const Vertex vertex : vertices)
    keys[divider.get_remainder(vertex)].push_back(divider.get_quotient(vertex));
  std::vector<Buffer> queries(partition_count);
  for (uint32_t index = 0; index < partition_count; ++index) {
    if (keys[index].empty() || client.find_local_partition(index) != nullptr) continue;
    append_value(queries[index], QueryKind::kAccounts);
    append_varint(queries[index], keys[index].size());
    append_packed(keys[index], get_field_bit_count(get_key_mask(layout)), queries[index]);
  }
  std::vector<Buffer> answers(partition_count);
  std::vector<AccountList> lists(partition_count);
  client.query_partitions(queries, answers, [&] {
    for (uint32_t index = 0; index < partition_count; ++index) {
      if (const GraphPartition* partition = client.find_local_partition(index))
        lists[index] = read_accounts(*partition, keys[index]);
    }
  });
  for (uint32_t index = 0; index < partition_count; ++index) {
    if (ByteReader answer(answers[index]); !answer.is_at_end())
      lists[index] = AccountList::read_encoded(answer);
    if (lists[index].size() != keys[index].size()) {
      throw Error(ErrorCode::kCorrupt, "partition {} answered {} keys with {} accounts", index,
                  keys[index].size(), lists[index].size());
    }
  }
  if (partition_count == 1) return std::swap(accounts, lists[0]);
  std::vector<uint32_t> used_counts(partition_count);
  accounts.clear();
  for (const Vertex vertex : vertices) {
    const uint32_t partition = divider.get_remainder(vertex);
    accounts.push_back(lists[partition][used_counts[partition]++]);
  }
}

}  // namespace roundtrip
