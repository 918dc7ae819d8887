#include "graph/transfers/transfer_table.h"

#include <algorithm>
#include <ranges>

namespace roundtrip {
namespace {

ByteSpan read_details(ByteReader& reader) { return reader.read_bytes(reader.read_varint()); }

}  // namespace

TransferTable::TransferTable(const GraphLayout& layout, uint32_t piece_index, FrameReader& frames)
    : piece_index_(piece_index), entry_bytes_(EntryCodec(layout).get_entry_bytes()) {
  for (const Direction direction : {kBackward, kForward}) {
    read_rows(direction, count_interleaved_vertices(layout, piece_index, layout.piece_count()), frames);
    index_pairs(layout, rows_[direction]);
  }
  index_details();
}

void TransferTable::read_rows(Direction direction, uint32_t row_count, FrameReader& frames) {
  Rows& rows = rows_[direction];
  for (ByteSpan frame = frames.read_frame(); !frame.empty(); frame = frames.read_frame()) {
    rows.entries.append(frame);
    if (direction == kBackward) details_.append(frames.read_frame());
  }
  rows.entries.shrink_to_fit();
  details_.shrink_to_fit();
  rows.offsets = read_array<uint32_t>(frames, size_t{row_count} + 1);
  if (rows.offsets[0] != 0 || !std::ranges::is_sorted(rows.offsets) ||
      size_t{rows.offsets.back()} * entry_bytes_ != rows.entries.size()) {
    throw Error(ErrorCode::kCorrupt, "the offsets of piece {} do not match its {} bytes of transfers",
                frames.get_blob().id(), rows.entries.size());
  }
}

void TransferTable::index_details() {
  details_offsets_.reserve(divide_rounding_up(get_in_entry_count(), kDetailsStride));
  ByteReader reader(details_);
  for (size_t index = 0; index < get_in_entry_count(); ++index) {
    if (index % kDetailsStride == 0)
      details_offsets_.push_back(details_.size() - reader.get_remaining_size());
    read_details(reader);
  }
}

void TransferTable::index_pairs(const GraphLayout& layout, Rows& rows) const {
  const EntryCodec codec(layout);
  const auto get_entry = [&](uint32_t index) { return &rows.entries[size_t{index} * entry_bytes_]; };
  const auto get_pair_key = [&](uint32_t index) {
    const RowEntry entry = codec.load_entry(get_entry(index));
    return std::tuple(entry.neighbor, entry.transfer.time, entry.transfer.amount);
  };
  for (uint32_t row = 0; row + 1 < rows.offsets.size(); ++row) {
    if (rows.offsets[row + 1] - rows.offsets[row] <= kScannedRowSizeMax) continue;
    const Vertex vertex = row * layout.piece_count() + piece_index_;
    const size_t first = rows.pair_index.size();
    for (uint32_t index = rows.offsets[row]; index < rows.offsets[row + 1]; ++index) {
      if (is_pair_read_in_row(vertex, codec.load_neighbor(get_entry(index))))
        rows.pair_index.push_back(index);
    }
    std::ranges::sort(std::span(rows.pair_index).subspan(first), {}, get_pair_key);
  }
  rows.pair_index.shrink_to_fit();
}

size_t TransferTable::get_memory_bytes() const {
  size_t bytes = details_.size() + details_offsets_.size_bytes();
  for (const Rows& rows : rows_)
    bytes += rows.offsets.size_bytes() + rows.entries.size() + rows.pair_index.size_bytes();
  return bytes;
}

uint32_t TransferTable::list_pair_transfers(const EntryCodec& codec, Direction direction, uint32_t row,
                                            Vertex neighbor, uint32_t first_index, uint32_t count_max,
                                            Array<Transfer>& transfers) const {
  const Rows& rows = rows_[direction];
  const uint32_t first = rows.offsets[row];
  const uint32_t end = rows.offsets[row + 1];
  const auto get_entry = [&](uint32_t index) { return &rows.entries[size_t{index} * entry_bytes_]; };
  const auto get_transfer = [&](uint32_t index) { return codec.load_entry(get_entry(index)).transfer; };
  std::array<uint32_t, kScannedRowSizeMax> scanned_indexes;
  std::span<const uint32_t> indexes;
  if (end - first <= kScannedRowSizeMax) {
    size_t count = 0;
    for (uint32_t index = first; index < end; ++index) {
      if (codec.load_neighbor(get_entry(index)) == neighbor) scanned_indexes[count++] = index;
    }
    std::ranges::sort(std::span(scanned_indexes).first(count), {}, get_transfer);
    indexes = std::span(scanned_indexes).first(count);
  } else {
    // The entries of earlier rows count as lower than every neighbor, and those of later rows as higher.
    indexes =
        std::ranges::equal_range(rows.pair_index, int64_t{neighbor}, {}, [&](uint32_t index) -> int64_t {
          if (index < first) return -1;
          return index < end ? codec.load_neighbor(get_entry(index)) : INT64_MAX;
        });
  }
  for (size_t i = first_index; i < std::min(indexes.size(), size_t{first_index} + count_max); ++i)
    transfers.push_back(get_transfer(indexes[i]));
  return indexes.size();
}

std::optional<ByteSpan> TransferTable::find_details(const TransferRule& rule, const EntryCodec& codec,
                                                    uint32_t row, Vertex source, Transfer transfer) const {
  const TransferRow entries = get_row(kBackward, row);
  const auto get_key = [&](uint32_t index) {
    return get_row_order_key(rule, codec.load_entry(entries.get_entry(index)));
  };
  const RowOrderKey key = get_row_order_key(rule, {transfer, source, false});
  const auto indexes = std::views::iota(0U, entries.size);
  const auto found = std::ranges::lower_bound(indexes, key, {}, get_key);
  if (found == indexes.end() || get_key(*found) != key) return std::nullopt;
  const uint32_t index = rows_[kBackward].offsets[row] + *found;
  ByteReader reader(ByteSpan(details_).subspan(details_offsets_[index / kDetailsStride]));
  for (uint32_t skipped_count = 0; skipped_count < index % kDetailsStride; ++skipped_count)
    read_details(reader);
  return read_details(reader);
}

void TransferTable::write_piece(const GraphLayout& layout, const AccountList& accounts,
                                BlobWriter& blob) const {
  const EntryCodec codec(layout);
  TransferPieceWriter writer(blob, layout, piece_index_, accounts);
  ByteReader details(details_);
  for (const Direction direction : {kBackward, kForward}) {
    for (uint32_t row = 0; row < get_row_count(); ++row) {
      const TransferRow entries = get_row(direction, row);
      for (uint32_t index = 0; index < entries.size; ++index) {
        const RowEntry entry = codec.load_entry(entries.get_entry(index));
        direction == kBackward ? writer.append_in_entry(row, entry, read_details(details))
                               : writer.append_out_entry(row, entry);
      }
    }
  }
  writer.finish();
}

}  // namespace roundtrip
