// Turns the rows that `read` and `translate` have sent to a shard into the records of pruning_rounds.h.
#pragma once

#include <optional>

#include "graph/shard.h"
#include "graph/transfers/transfer_stream.h"
#include "ingest/transfers/transfer_payload.h"

namespace roundtrip {

class RowDecoder {
 public:
  explicit RowDecoder(const IngestParameters& parameters)
      : numbering_(parameters.shard_count()),
        ordinal_stride_(parameters.ordinal_stride()),
        ticks_(parameters.time_scale()),
        keeps_self_transfers_(parameters.pruning().min_length() <= 1),
        keeps_other_transfers_(parameters.pruning().max_length() > 1) {}

  uint32_t get_shard(uint32_t source_ordinal) const { return ordinal_stride_.get_quotient(source_ordinal); }
  uint32_t get_local_index(uint32_t source_ordinal) const {
    return ordinal_stride_.get_remainder(source_ordinal);
  }

  // The transfer as its target sees it, or nothing if it cannot be in a cycle of the job's lengths.
  std::optional<TransferRecord> try_make_record(uint32_t target_shard, uint32_t target_index,
                                                uint32_t source_ordinal,
                                                const TransferPayload& payload) const {
    const Vertex source = numbering_.make_vertex(get_local_index(source_ordinal), get_shard(source_ordinal));
    const bool is_self_transfer = source == numbering_.make_vertex(target_index, target_shard);
    if (!(is_self_transfer ? keeps_self_transfers_ : keeps_other_transfers_)) return std::nullopt;
    return TransferRecord{target_index,
                          source,
                          {ticks_.to_tick(payload.time), payload.amount},
                          is_self_transfer ? uint8_t{0} : TransferRecord::kAllFlags,
                          payload.details};
  }

 private:
  VertexNumbering numbering_;
  Divider ordinal_stride_;
  TickConverter ticks_;
  bool keeps_self_transfers_;
  bool keeps_other_transfers_;
};

}  // namespace roundtrip
