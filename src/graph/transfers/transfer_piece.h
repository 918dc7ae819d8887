// A piece of a time-ordered job (see graph/graph_piece.h): its accounts, and their transfers in both
// directions.
//
// Every transfer is an entry in the out-row of its source and in the in-row of its target. The in-row also
// has its details, the opaque bytes from which a witness shows the transfer's ID and amount. A row is in
// ascending order of RowOrderKey, and has no two entries with the same key. A self-transfer is in both rows
// of its vertex.
#pragma once

#include <array>
#include <tuple>

#include "graph/graph_piece.h"
#include "graph/transfers/transfer_rule.h"

namespace roundtrip {

struct RowEntry {
  Transfer transfer;
  Vertex neighbor;  // a rank
  // In an out-row, false only if no transfer out of `neighbor` can follow this one. In an in-row, false only
  // if no transfer into `neighbor` can precede it. Self-transfers of `neighbor` do not count.
  bool is_extensible;
};

// Amount bucket, time, amount and neighbor.
using RowOrderKey = std::tuple<uint64_t, int64_t, double, Vertex>;

inline RowOrderKey get_row_order_key(const TransferRule& rule, const RowEntry& entry) {
  return {rule.get_amount_bucket(entry.transfer.amount), entry.transfer.time, entry.transfer.amount,
          entry.neighbor};
}

// Stores entries in the fewest whole bytes that the graph allows: the time, the neighbor with the flag, and
// the amount if the rule compares amounts. Loads and stores touch eight bytes, so the memory must be padded.
class EntryCodec {
 public:
  explicit EntryCodec(const GraphLayout& layout);

  size_t get_entry_bytes() const { return entry_bytes_; }
  int64_t load_time(const uint8_t* entry) const { return load_unaligned<int64_t>(entry) & time_mask_; }
  Vertex load_neighbor(const uint8_t* entry) const { return load_flagged_neighbor(entry) >> 1; }
  double load_amount(const uint8_t* entry) const {
    return std::bit_cast<double>(load_unaligned<uint64_t>(entry + amount_offset_) & amount_mask_);
  }
  RowEntry load_entry(const uint8_t* entry) const {
    return {{load_time(entry), load_amount(entry)},
            load_neighbor(entry),
            (load_flagged_neighbor(entry) & 1) != 0};
  }
  void append_entry(const RowEntry& entry, Buffer& entries) const;

  size_t get_time_bytes() const { return neighbor_offset_; }

 private:
  uint64_t load_flagged_neighbor(const uint8_t* entry) const {
    return load_unaligned<uint64_t>(entry + neighbor_offset_) & neighbor_mask_;
  }

  size_t neighbor_offset_;
  size_t amount_offset_;
  size_t entry_bytes_;
  int64_t time_mask_;
  uint64_t neighbor_mask_;
  uint64_t amount_mask_;
};

// A loaded piece has an index of the transfers between two given vertices. They are read at the vertex with
// the higher rank, which has fewer neighbors, and only a row of more than kScannedRowSizeMax entries is
// indexed.
inline constexpr uint32_t kScannedRowSizeMax = 32;
inline bool is_pair_read_in_row(Vertex row_vertex, Vertex neighbor) { return neighbor <= row_vertex; }
// A loaded piece has the offset of the details of every kDetailsStride-th entry.
inline constexpr uint32_t kDetailsStride = 16;

// Writes a whole piece. Its memory is one offset per row and one frame, however long a row is.
class TransferPieceWriter {
 public:
  // `layout` has transfers. `accounts` has one element per row. `blob` must outlive the writer.
  TransferPieceWriter(BlobWriter& blob, const GraphLayout& layout, uint32_t piece_index,
                      const AccountList& accounts);

  // All entries of in-rows come first, and then those of out-rows, each by ascending row and RowOrderKey.
  // Both throw kOutOfMemory if a direction gets 2^32 entries.
  void append_in_entry(uint32_t row, const RowEntry& entry, ByteSpan details);
  void append_out_entry(uint32_t row, const RowEntry& entry);
  // Returns the PieceRecord::memory_bytes of the piece. The caller finishes the blob.
  uint64_t finish();

 private:
  void append_entry(uint32_t row, const RowEntry& entry);
  void finish_row();
  void flush_frames();
  void finish_direction();

  TransferRule rule_;
  EntryCodec codec_;
  FrameWriter frames_;
  uint32_t piece_index_;
  uint32_t piece_count_;
  Direction direction_ = kBackward;
  Array<uint32_t> offsets_;  // until the direction is finished, element i + 1 is the size of row i
  uint64_t entry_count_ = 0;
  uint32_t row_ = 0;  // of the last entry
  RowOrderKey last_key_;
  uint64_t pair_entry_count_ = 0;  // in that row
  Buffer entries_;
  Buffer details_;
  uint64_t memory_bytes_;
};

}  // namespace roundtrip
