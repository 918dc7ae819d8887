// What the queries of a time-ordered search share.
#pragma once

#include <vector>

#include "search/search.h"

namespace roundtrip {

// A row of a loaded partition.
struct RowLocation {
  const TransferTable* table;
  uint32_t row;
  Vertex vertex;
};

// The owner's side. A query names a vertex by its key, which is its index in its partition.
class RowLocator {
 public:
  // Throws kCorrupt unless the partition has transfers.
  explicit RowLocator(const GraphPartition& partition);

  // Throws kCorrupt.
  RowLocation locate_row(uint64_t key) const;

 private:
  const GraphPartition& partition_;
  Divider pieces_;
};

// The worker's side: one round of queries, in which local partitions answer while the others' answers travel.
class QueryRound {
 public:
  QueryRound(PartitionClient& client, const GraphLayout& layout);

  uint32_t get_partition_count() const { return partitions_.get_divisor(); }
  uint32_t get_partition(Vertex vertex) const { return partitions_.get_remainder(vertex); }
  uint32_t get_key(Vertex vertex) const { return partitions_.get_quotient(vertex); }

  // A query that stays empty is not sent.
  Buffer& get_query(uint32_t partition) { return queries_[partition]; }
  // Returns a reader of each partition's answer, valid until the next round, and empties the queries.
  std::vector<ByteReader> exchange_queries();

 private:
  PartitionClient& client_;
  Divider partitions_;
  std::vector<Buffer> queries_;
  std::vector<Buffer> answers_;
};

// In queries and answers, a transfer is its time as a varint, and its amount if the rule compares amounts.
inline void append_transfer(const TransferRule& rule, Transfer transfer, Buffer& buffer) {
  append_varint(buffer, transfer.time);
  if (rule.compares_amounts()) append_value(buffer, transfer.amount);
}

inline Transfer read_transfer(const TransferRule& rule, ByteReader& reader) {
  const auto time = static_cast<int64_t>(reader.read_varint());
  return {time, rule.compares_amounts() ? reader.read_value<double>() : 0};
}

}  // namespace roundtrip
