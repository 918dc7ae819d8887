// Extends chains by one transfer. The states of the chains that end at a vertex travel to its owner, which
// finds the transfers that can extend them by binary search, so that only those leave the row.
//
//   query   = QueryKind ExtensionOptions first_index:varint answer_count_max:varint request*
//   request = key:varint start:varint (excluded + 1):varint state* 0
//   state   = (time - origin + 1):varint transfer
//   answer  = finished_request_count:u32 next_index:u32 hop*
//   hop     = skipped_request_count:varint entry (time - origin):varint        the entry is as in the row
//
// An answer ends after answer_count_max hops, even within a row. The next query then begins with that
// request, and its first_index is the answer's next_index. Rows are equal in all replicas, so any of them can
// continue.
#pragma once

#include <functional>

#include "search/transfers/state_set.h"
#include "search/transfers/transfer_partitions.h"
#include "search/transfers/transfer_slice.h"

namespace roundtrip {

struct ExtensionOptions {
  HopBounds bounds;
  // Only the hops whose compute_sample_hash has none of these bits are answered.
  uint32_t sample_mask = 0;
  uint16_t direction = kForward;
  // If not 0, only the hops that lead to the start vertex are answered.
  uint16_t only_closes = 0;
};

struct ExtensionRequest {
  Vertex vertex;
  // A hop leads to a higher rank or, only in the forward direction, to the start vertex itself.
  Vertex start;
  Vertex excluded_neighbor;  // or kNoVertex
  uint32_t tag;              // for the states of the hops
  // Ascending by time. If there is none, each transfer of the row begins a chain.
  std::span<const ChainState> states;
};

struct ExtensionHop {
  ChainState state;
  Vertex start;
  Vertex neighbor;
};

uint64_t compute_sample_hash(Vertex vertex, const HopKeys& keys);

class ExtensionReader {
 public:
  // Returns false to receive no more hops.
  using HopConsumer = std::function<bool(std::span<const ExtensionHop>)>;

  // The queries of a round have about `round_size` states, and its answers at most that many hops.
  ExtensionReader(PartitionClient& client, const GraphLayout& layout, size_t round_size);

  // Passes each hop to `consume` once, and returns false if that has stopped it. `consume` may change
  // options.sample_mask for the following rounds.
  bool read_hops(const ExtensionOptions& options, std::span<const ExtensionRequest> requests,
                 const HopConsumer& consume);

 private:
  // What one partition has not answered yet.
  struct Cursor {
    std::span<const uint32_t> request_indexes;
    uint32_t first_index = 0;  // in the row of the first request
  };

  std::vector<Cursor> distribute_requests(std::span<const ExtensionRequest> requests);
  void append_request(Direction direction, const ExtensionRequest& request, Buffer& query) const;
  bool read_answer(Direction direction, std::span<const ExtensionRequest> requests, ByteReader answer,
                   Cursor& cursor, const HopConsumer& consume) const;

  TransferRule rule_;
  EntryCodec codec_;
  QueryRound round_;
  size_t round_size_;
  Array<uint32_t> request_indexes_;  // by partition
};

// `query` is positioned after its kind. Thread-safe. Throws kCorrupt.
Buffer answer_extension_query(const GraphPartition& partition, ByteReader query);

}  // namespace roundtrip
