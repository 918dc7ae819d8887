// After the accounts, a piece of version 4 has its in-rows and then its out-rows, each as:
//
//   frames of entries in the graph's EntryCodec; for in-rows, each is followed by a frame with its entries'
//       details, as a varint size and the bytes
//   an empty frame
//   the offsets of the rows, counted in entries, as an array
#include "graph/transfers/transfer_piece.h"

#include <numeric>

namespace roundtrip {
namespace {

constexpr size_t kFrameBytes = size_t{128} << 10;

uint64_t get_byte_mask(size_t byte_count) { return UINT64_MAX >> (64 - 8 * byte_count); }

}  // namespace

EntryCodec::EntryCodec(const GraphLayout& layout)
    : neighbor_offset_(get_byte_width(layout.transfers().time_scale().tick_max())),
      amount_offset_(neighbor_offset_ + get_byte_width(2 * layout.vertex_count())),
      entry_bytes_(amount_offset_ +
                   (TransferRule(layout.transfers().rule()).compares_amounts() ? sizeof(double) : 0)),
      time_mask_(static_cast<int64_t>(get_byte_mask(neighbor_offset_))),
      neighbor_mask_(get_byte_mask(amount_offset_ - neighbor_offset_)),
      amount_mask_(entry_bytes_ > amount_offset_ ? UINT64_MAX : 0) {}

void EntryCodec::append_entry(const RowEntry& entry, Buffer& entries) const {
  uint8_t* const bytes = entries.extend(entry_bytes_);
  store_unaligned(bytes, entry.transfer.time);
  store_unaligned(bytes + neighbor_offset_, uint64_t{entry.neighbor} << 1 | (entry.is_extensible ? 1 : 0));
  store_unaligned(bytes + amount_offset_, entry.transfer.amount);
}

TransferPieceWriter::TransferPieceWriter(BlobWriter& blob, const GraphLayout& layout, uint32_t piece_index,
                                         const AccountList& accounts)
    : rule_(layout.transfers().rule()),
      codec_(layout),
      frames_(start_piece(blob, layout, accounts, {})),
      piece_index_(piece_index),
      piece_count_(layout.piece_count()),
      offsets_(accounts.size() + 1, 0),
      memory_bytes_(accounts.get_memory_bytes()) {}

void TransferPieceWriter::append_in_entry(uint32_t row, const RowEntry& entry, ByteSpan details) {
  check_invariant(direction_ == kBackward, "in-rows precede out-rows");
  if (entry_count_ % kDetailsStride == 0) memory_bytes_ += sizeof(uint64_t);
  append_varint(details_, details.size());
  details_.append(details);
  append_entry(row, entry);
}

void TransferPieceWriter::append_out_entry(uint32_t row, const RowEntry& entry) {
  if (direction_ == kBackward) finish_direction();
  append_entry(row, entry);
}

uint64_t TransferPieceWriter::finish() {
  if (direction_ == kBackward) finish_direction();
  finish_direction();
  return memory_bytes_;
}

void TransferPieceWriter::append_entry(uint32_t row, const RowEntry& entry) {
  const RowOrderKey key = get_row_order_key(rule_, entry);
  check_invariant(row + 1 < offsets_.size(), "an entry belongs to a row of the piece");
  check_invariant(entry_count_ == 0 || row > row_ || (row == row_ && key > last_key_),
                  "the entries of a piece are distinct and ascending");
  if (++entry_count_ > UINT32_MAX) {
    throw Error(ErrorCode::kOutOfMemory, "piece {} has more than {} transfers; use more partitions",
                piece_index_, UINT32_MAX);
  }
  if (row != row_) finish_row();
  row_ = row;
  last_key_ = key;
  ++offsets_[row + 1];
  if (is_pair_read_in_row(row * piece_count_ + piece_index_, entry.neighbor)) ++pair_entry_count_;
  codec_.append_entry(entry, entries_);
  if (entries_.size() + details_.size() >= kFrameBytes) flush_frames();
}

void TransferPieceWriter::finish_row() {
  if (pair_entry_count_ > 0 && offsets_[row_ + 1] > kScannedRowSizeMax)
    memory_bytes_ += pair_entry_count_ * sizeof(uint32_t);
  pair_entry_count_ = 0;
}

void TransferPieceWriter::flush_frames() {
  if (entries_.empty()) return;
  frames_.write_frame(entries_);
  if (direction_ == kBackward) frames_.write_frame(details_);
  memory_bytes_ += entries_.size() + details_.size();
  entries_.clear();
  details_.clear();
}

void TransferPieceWriter::finish_direction() {
  finish_row();
  flush_frames();
  frames_.write_frame({});
  std::inclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin());
  write_array(frames_, offsets_);
  memory_bytes_ += offsets_.size_bytes();
  std::ranges::fill(offsets_, 0);
  entry_count_ = 0;
  direction_ = kForward;
}

}  // namespace roundtrip
