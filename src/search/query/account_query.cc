#include "search/query/account_query.h"

#include <numeric>

#include "base/grouped_loop.h"
#include "results/accounts/account_packing.h"
#include "search/query/query_format.h"

namespace roundtrip {
namespace {

// Overwrites `keys`.
void append_accounts(const GraphPartition& partition, std::span<uint32_t> keys, AccountList& accounts) {
  const Divider pieces(static_cast<uint32_t>(partition.pieces.size()));
  for (uint32_t& key : keys)
    key = partition.pieces[pieces.get_remainder(key)].first_account + pieces.get_quotient(key);
  accounts.append_selected(partition.accounts, keys);
}

}  // namespace

Buffer answer_account_query(const GraphPartition& partition, ByteReader query) {
  Buffer answer;
  const PackedSpan fields =
      read_fields(query, query.read_varint(), get_field_bit_count(get_key_mask(partition.layout)));
  Array<uint32_t> keys(fields.count);
  unpack_fields(fields, keys.data());
  check_keys(partition.layout, partition.index, keys);
  AccountList accounts;
  append_accounts(partition, keys, accounts);
  pack_accounts(accounts, answer);
  return answer;
}

void fetch_accounts(PartitionClient& client, const GraphLayout& layout, std::span<const Vertex> vertices,
                    AccountList& accounts) {
  const Divider partitions(layout.partition_count());
  Array<uint32_t> ends(layout.partition_count() + 1, 0);  // in `keys`, of partition p at index p + 1
  Array<uint32_t> indexes(vertices.size());               // in `keys`; at first, in `ends`
  Array<uint32_t> keys(vertices.size());
  run_grouped_loop(
      vertices.size(), [&](size_t i) { return partitions.get_remainder(vertices[i]) + 1; },
      [&](size_t i, uint32_t end_index) { ++ends[indexes[i] = end_index]; });
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  const auto load_index = [&](size_t i) { return indexes[i]; };
  run_grouped_loop(vertices.size(), load_index,
                   [&](size_t i, uint32_t end_index) { indexes[i] = ends[end_index]++; });
  run_grouped_loop(vertices.size(), load_index,
                   [&](size_t i, uint32_t index) { keys[index] = partitions.get_quotient(vertices[i]); });
  const auto get_keys = [&](uint32_t partition) {
    return std::span(keys).first(ends[partition + 1]).subspan(ends[partition]);
  };

  std::vector<Buffer> queries(layout.partition_count());
  for (uint32_t index = 0; index < queries.size(); ++index) {
    if (get_keys(index).empty() || client.find_local_partition(index) != nullptr) continue;
    append_value(queries[index], QueryKind::kAccounts);
    append_varint(queries[index], get_keys(index).size());
    append_packed(get_keys(index), get_field_bit_count(get_key_mask(layout)), queries[index]);
  }
  std::vector<Buffer> answers(queries.size());
  client.query_partitions(queries, answers, [] {});
  AccountList answered;
  for (uint32_t index = 0; index < answers.size(); ++index) {
    if (const GraphPartition* partition = client.find_local_partition(index))
      append_accounts(*partition, get_keys(index), answered);
    if (ByteReader answer(answers[index]); !answer.is_at_end()) unpack_accounts(answer, answered);
    if (answered.size() != ends[index + 1]) {
      throw Error(ErrorCode::kCorrupt, "partition {} answered {} keys with {} accounts", index,
                  get_keys(index).size(), answered.size() - ends[index]);
    }
  }
  accounts.clear();
  accounts.append_selected(answered, indexes);
}

}  // namespace roundtrip
