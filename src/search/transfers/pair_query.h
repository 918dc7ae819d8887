// Reads all transfers from one vertex to another, and the details of single transfers.
//
//   pair query     = QueryKind count_max:varint (pair first_index:varint)*
//   pair           = 2 * key + direction:varint neighbor:varint
//   pair answer    = (count:varint transfer*)*     count is of all the pair's transfers
//   amount query   = QueryKind count_max:varint pair amounts:AmountInterval
//   amount answer  = is_whole:u8 transfer*         in any order; none if there are more than count_max
//   details query  = QueryKind bytes_max:varint (key:varint source:varint transfer)*
//   details answer = (size:varint details)*        ends early once it exceeds bytes_max
#pragma once

#include "search/query/query_format.h"
#include "search/transfers/key_numbering.h"
#include "search/transfers/transfer_partitions.h"

namespace roundtrip {

// The transfers of a set of pairs, in ascending order. A pair may have millions, so those of a pair with more
// than a few are read in pages when they are needed, and cached.
class PairTransfers {
 public:
  // Apart from the cache.
  static constexpr size_t kBytesPerPair = 176;

  PairTransfers(PartitionClient& client, const GraphLayout& layout, size_t cache_bytes);

  void clear();
  // Returns the number of the pair. Pairs should be added in the order in which they will be read.
  uint32_t add_pair(Vertex source, Vertex target) { return pair_keys_.insert_key(pack_key(source, target)); }
  // Must be called between add_pair and the methods below.
  void fetch_pairs();

  Vertex get_source(uint32_t pair) const { return get_high_half(pair_keys_.get_key(pair)); }
  Vertex get_target(uint32_t pair) const { return get_low_half(pair_keys_.get_key(pair)); }
  uint32_t get_count(uint32_t pair) const { return pairs_[pair].count; }
  // May wait for a round of queries.
  Transfer get_transfer(uint32_t pair, uint32_t index) {
    const auto [count, offset] = pairs_[pair];
    return count <= kShortCountMax ? short_transfers_[offset + index] : get_paged_transfer(pair, index);
  }
  // Replaces `transfers` with those of the pair whose amounts are in `amounts`, in ascending order. Returns
  // false if there are more than `count_max`. Takes a round of queries.
  bool try_fetch_by_amount(uint32_t pair, AmountInterval amounts, uint32_t count_max,
                           Array<Transfer>& transfers);

 private:
  static constexpr uint32_t kShortCountMax = 4;

  struct Pair {
    uint32_t count;
    uint32_t offset;  // in short_transfers_
  };

  // The partition that answers for the pair.
  uint32_t get_partition(uint32_t pair) const;
  Buffer& append_pair(QueryKind kind, uint32_t pair, uint32_t count_max);
  void append_request(uint32_t pair, uint32_t first_index, uint32_t count_max);
  // Appends the answered transfers, and returns the number of all.
  uint32_t read_answer(ByteReader& answer, uint32_t first_index, uint32_t count_max,
                       Array<Transfer>& transfers) const;
  Transfer get_paged_transfer(uint32_t pair, uint32_t index);
  void fetch_pages(uint32_t pair, uint32_t page);

  TransferRule rule_;
  QueryRound round_;
  size_t cached_count_max_;
  uint32_t page_size_;

  KeyNumbering pair_keys_;  // of the source and the target
  Array<Pair> pairs_;
  Array<Transfer> short_transfers_;
  KeyNumbering page_keys_;  // of the pair and the page's index
  Array<uint32_t> page_offsets_;
  Array<Transfer> cached_transfers_;
};

struct TransferKey {
  Vertex source;
  Vertex target;
  Transfer transfer;
};

class DetailsReader {
 public:
  DetailsReader(PartitionClient& client, const GraphLayout& layout);

  // Replaces `details` with those of `transfers`, valid until the next call. Returns false if they would take
  // much more than `bytes_max`, which is never so for the transfers of one cycle.
  bool try_fetch_details(std::span<const TransferKey> transfers, size_t bytes_max,
                         std::vector<ByteSpan>& details);

 private:
  TransferRule rule_;
  QueryRound round_;
};

// In each, `query` is positioned after its kind. Thread-safe. They throw kCorrupt.
Buffer answer_pair_query(const GraphPartition& partition, ByteReader query);
Buffer answer_amount_query(const GraphPartition& partition, ByteReader query);
Buffer answer_details_query(const GraphPartition& partition, ByteReader query);

}  // namespace roundtrip
