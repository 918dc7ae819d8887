#include "search/transfers/transfer_partitions.h"

namespace roundtrip {

RowLocator::RowLocator(const GraphPartition& partition) : partition_(partition) {
  if (partition.transfers.empty())
    throw Error(ErrorCode::kCorrupt, "partition {} has no transfers", partition.index);
  pieces_ = Divider(partition.transfers.size());
}

RowLocation RowLocator::locate_row(uint64_t key) const {
  const uint64_t vertex = key * partition_.layout.partition_count() + partition_.index;
  if (key > UINT32_MAX || vertex >= partition_.layout.vertex_count())
    throw Error(ErrorCode::kCorrupt, "partition {} has no key {}", partition_.index, key);
  return {&partition_.transfers[pieces_.get_remainder(key)], pieces_.get_quotient(key),
          static_cast<Vertex>(vertex)};
}

QueryRound::QueryRound(PartitionClient& client, const GraphLayout& layout)
    : client_(client), partitions_(layout.partition_count()), queries_(layout.partition_count()) {}

std::vector<ByteReader> QueryRound::exchange_queries() {
  std::vector<Buffer> queries = std::exchange(queries_, std::vector<Buffer>(get_partition_count()));
  answers_ = std::vector<Buffer>(get_partition_count());
  std::vector<std::pair<const GraphPartition*, Buffer>> local_queries;
  for (uint32_t index = 0; index < queries.size(); ++index) {
    const GraphPartition* partition = queries[index].empty() ? nullptr : client_.find_local_partition(index);
    if (partition != nullptr) local_queries.emplace_back(partition, std::exchange(queries[index], {}));
  }
  client_.query_partitions(queries, answers_, [&] {
    for (const auto& [partition, query] : local_queries)
      answers_[partition->index] = answer_partition_query(*partition, query);
  });
  std::vector<ByteReader> readers;
  for (const Buffer& answer : answers_) readers.emplace_back(answer);
  return readers;
}

}  // namespace roundtrip
