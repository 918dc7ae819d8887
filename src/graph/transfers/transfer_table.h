// The transfers of one piece (graph/transfers/transfer_piece.h) in memory. Immutable once loaded.
#pragma once

#include <array>
#include <optional>

#include "graph/transfers/transfer_piece.h"

namespace roundtrip {

// The entries of one vertex in one direction, in ascending order of RowOrderKey. Does not own them.
struct TransferRow {
  const uint8_t* get_entry(uint32_t index) const { return entries + size_t{index} * entry_bytes; }

  const uint8_t* entries;  // in the graph's EntryCodec
  uint32_t size;
  uint32_t entry_bytes;
};

class TransferTable {
 public:
  TransferTable() = default;
  // `frames` is positioned after the accounts of the piece. Throws kCorrupt.
  TransferTable(const GraphLayout& layout, uint32_t piece_index, FrameReader& frames);

  uint32_t get_row_count() const { return rows_[kForward].offsets.size() - 1; }
  TransferRow get_row(Direction direction, uint32_t row) const {
    const Rows& rows = rows_[direction];
    return {rows.entries.data() + size_t{rows.offsets[row]} * entry_bytes_,
            rows.offsets[row + 1] - rows.offsets[row], entry_bytes_};
  }
  void prefetch_offset(Direction direction, uint32_t row) const {
    __builtin_prefetch(rows_[direction].offsets.data() + row);
  }
  size_t get_details_bytes() const { return details_.size(); }
  size_t get_in_entry_count() const { return rows_[kBackward].offsets.back(); }
  size_t get_memory_bytes() const;

  // Of the transfers between a row's vertex and `neighbor` in ascending order, appends at most `count_max`
  // from `first_index` on, and returns the number of all. Requires is_pair_read_in_row.
  uint32_t list_pair_transfers(const EntryCodec& codec, Direction direction, uint32_t row, Vertex neighbor,
                               uint32_t first_index, uint32_t count_max, Array<Transfer>& transfers) const;
  // Of the transfer from `source` to a row's vertex.
  std::optional<ByteSpan> find_details(const TransferRule& rule, const EntryCodec& codec, uint32_t row,
                                       Vertex source, Transfer transfer) const;

  // Writes the same bytes from which the table was loaded.
  void write_piece(const GraphLayout& layout, const AccountList& accounts, BlobWriter& blob) const;

 private:
  struct Rows {
    Array<uint32_t> offsets;  // in entries; one per row and one more
    Buffer entries;
    // The entries of long rows for which is_pair_read_in_row holds, by row, neighbor, time and amount.
    Array<uint32_t> pair_index;
  };

  void read_rows(Direction direction, uint32_t row_count, FrameReader& frames);
  void index_details();
  void index_pairs(const GraphLayout& layout, Rows& rows) const;

  uint32_t piece_index_ = 0;
  uint32_t entry_bytes_ = 0;
  std::array<Rows, 2> rows_;         // by Direction
  Buffer details_;                   // for each entry of the in-rows, a varint size and the bytes
  Array<uint64_t> details_offsets_;  // of every kDetailsStride-th entry
};

}  // namespace roundtrip
