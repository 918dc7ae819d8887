// A piece is a frame stream of a header frame, the accounts (graph/account_frames.h), and the parts below.
// The header has varints: the row count, each direction's bytes of neighbors in the graph's VertexCodec, and
// from version 2 on the graph's vertex count.
//
//   version 1  out-offsets, out-rows, in-offsets, in-rows; as arrays
//   version 2  out-degrees, out-rows, in-degrees, in-rows; as frames of ValueGroups
//   version 3  out-degrees, in-degrees, in-rows, and the degrees and rows of the out-edges that are cut
//   version 4  the transfers of a time-ordered job; see graph/transfers/transfer_piece.cc
#include "graph/graph_piece.h"

#include <tmmintrin.h>

#include <numeric>

#include "graph/account_frames.h"

namespace roundtrip {
namespace {

constexpr std::array<std::string_view, 4> kMagics = {"RTPIECE1", "RTPIECE2", "RTPIECE3", "RTPIECE4"};
// A decoded frame stays in the cache.
constexpr size_t kGroupFrameBytes = 32 << 10;

void append_packed_vertices(const ValueGroup& vertices, size_t width, Buffer& output) {
  static constexpr uint8_t kLowBytes[sizeof(Vertex)][sizeof(__m128i)] = {
      {0, 4, 8, 12},
      {0, 1, 4, 5, 8, 9, 12, 13},
      {0, 1, 2, 4, 5, 6, 8, 9, 10, 12, 13, 14},
      {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}};
  const __m128i low_bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(kLowBytes[width - 1]));
  uint8_t* const packed = output.extend(vertices.size() * width);
  for (size_t i = 0, count = vertices.size(); i < count; i += sizeof(__m128i) / sizeof(Vertex)) {
    const __m128i vector = _mm_loadu_si128(reinterpret_cast<const __m128i*>(vertices.begin() + i));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(packed + i * width), _mm_shuffle_epi8(vector, low_bytes));
  }
}

}  // namespace

int get_piece_version(const GraphLayout& layout) {
  if (layout.has_transfers()) return 4;
  if (layout.omits_local_out_edges()) return 3;
  return layout.groups_degrees() ? 2 : 1;
}

std::array<Direction, 2> list_stored_directions(const GraphLayout& layout) {
  return layout.omits_local_out_edges() ? std::array{kBackward, kForward} : kDirections;
}

FrameWriter start_piece(BlobWriter& blob, const GraphLayout& layout, const AccountList& accounts,
                        std::array<uint32_t, 2> edge_counts) {
  FrameWriter frames(blob, kMagics.at(get_piece_version(layout) - 1));
  Buffer header;
  append_varint(header, accounts.size());
  for (const uint64_t edge_count : edge_counts)
    append_varint(header, edge_count * VertexCodec(layout.vertex_count()).get_width());
  if (get_piece_version(layout) > 1) append_varint(header, layout.vertex_count());
  frames.write_frame(header);
  AccountFrameWriter account_writer(frames);
  for (size_t i = 0; i < accounts.size(); ++i) account_writer.append_account(accounts[i]);
  account_writer.finish();
  return frames;
}

PieceWriter::PieceWriter(BlobWriter& blob, const GraphLayout& layout, const AccountList& accounts,
                         const std::array<Array<uint32_t>, 2>& offsets)
    : frames_(start_piece(blob, layout, accounts, {offsets[kForward].back(), offsets[kBackward].back()})),
      version_(get_piece_version(layout)),
      vertex_count_(layout.vertex_count()) {
  if (layout.omits_local_out_edges()) write_degrees(offsets[kForward]);
}

void PieceWriter::start_rows(const Array<uint32_t>& offsets) {
  if (version_ == 1) {
    write_array(frames_, offsets);
    version1_neighbors_.emplace(frames_, uint64_t{offsets.back()} * VertexCodec(vertex_count_).get_width());
  } else {
    write_degrees(offsets);
  }
}

void PieceWriter::write_degrees(const Array<uint32_t>& offsets) {
  for (size_t end = 1; end < offsets.size(); ++end) {
    group_.push_back(offsets[end] - offsets[end - 1]);
    if (group_.is_full() || end + 1 == offsets.size()) flush_group(/*has_neighbors=*/false);
  }
  flush_frame();
}

void PieceWriter::append_neighbors(std::span<const Vertex> neighbors) {
  while (!neighbors.empty()) {
    neighbors = group_.append_prefix(neighbors);
    if (group_.is_full()) flush_group(/*has_neighbors=*/true);
  }
}

void PieceWriter::finish_rows() {
  if (!group_.empty()) flush_group(/*has_neighbors=*/true);
  flush_frame();
  if (version1_neighbors_) version1_neighbors_->finish();
}

void PieceWriter::flush_group(bool has_neighbors) {
  if (version1_neighbors_) {
    append_packed_vertices(group_, VertexCodec(vertex_count_).get_width(), frame_);
    group_.clear();
  } else {
    uint8_t* output = frame_.extend(group_.get_encoded_bytes_max());
    output = has_neighbors ? group_.write_rows(output, vertex_count_, last_neighbor_)
                           : group_.write_values(output);
    frame_.resize(output - frame_.data());
  }
  if (frame_.size() >= kGroupFrameBytes) flush_frame();
}

void PieceWriter::flush_frame() {
  if (frame_.empty()) return;
  version1_neighbors_ ? version1_neighbors_->append_bytes(frame_) : frames_.write_frame(frame_);
  frame_.clear();
}

PieceReader::PieceReader(BlobSource& blobs, const BlobRef& blob) : frames_(blobs, blob, kMagics.back()) {
  ByteReader header(frames_.read_frame());
  row_count_ = header.read_varint();
  for (uint64_t& bytes : neighbor_bytes_) bytes = header.read_varint();
  if (frames_.get_version() > 1) vertex_count_ = header.read_varint();
  if (row_count_ > blob.size()) {
    throw Error(ErrorCode::kCorrupt, "piece {} has {} rows in {} bytes", blob.id(), row_count_, blob.size());
  }
}

Array<uint32_t> PieceReader::read_degrees_as_offsets() {
  Array<uint32_t> offsets;
  offsets.reserve(row_count_ + 1);
  offsets.push_back(0);
  ValueGroup degrees;
  while (offsets.size() <= row_count_) {
    for (ByteReader frame(frames_.read_frame()); !frame.is_at_end(); offsets.append(degrees))
      degrees.read_values(frame);
  }
  offsets.resize(row_count_ + 1);
  std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
  return offsets;
}

Array<uint32_t> PieceReader::read_offsets(Direction direction, VertexCodec codec) {
  Array<uint32_t> offsets =
      get_version() == 1 ? read_array<uint32_t>(frames_, row_count_ + 1) : read_degrees_as_offsets();
  if (offsets[0] != 0 || !std::ranges::is_sorted(offsets) ||
      uint64_t{offsets.back()} * codec.get_width() != neighbor_bytes_[direction]) {
    throw Error(ErrorCode::kCorrupt, "the offsets of piece {} do not match its {} bytes of neighbors",
                frames_.get_blob().id(), neighbor_bytes_[direction]);
  }
  if (get_version() == 1) read_array_header(frames_, neighbor_bytes_[direction]);
  return offsets;
}

ByteSpan PieceReader::read_neighbor_frame() {
  if (get_version() == 1) return frames_.read_frame();
  neighbors_.clear();
  ValueGroup group;
  for (ByteReader frame(frames_.read_frame()); !frame.is_at_end();) {
    group.read_rows(frame, vertex_count_, last_neighbor_);
    append_packed_vertices(group, VertexCodec(vertex_count_).get_width(), neighbors_);
  }
  return neighbors_;
}

void write_piece(const GraphLayout& layout, uint32_t partition_index, const AccountList& accounts,
                 const PieceRowReader& read_row, BlobWriter& blob) {
  Array<Vertex> neighbors;
  const auto load_row = [&](Direction direction, uint32_t row, bool omits_local_edges) {
    neighbors.clear();
    read_row(direction, row, neighbors);
    const auto is_omitted = [&](Vertex neighbor) {
      return omits_local_edges && neighbor % layout.partition_count() == partition_index;
    };
    return std::span(neighbors.begin(), std::ranges::remove_if(neighbors, is_omitted).begin());
  };
  const auto compute_offsets = [&](Direction direction, bool omits_local_edges) {
    Array<uint32_t> offsets(1, 0);
    for (uint32_t row = 0; row < accounts.size(); ++row)
      offsets.push_back(offsets.back() + load_row(direction, row, omits_local_edges).size());
    return offsets;
  };
  PieceWriter writer(blob, layout, accounts,
                     {compute_offsets(kForward, false), compute_offsets(kBackward, false)});
  for (const Direction direction : list_stored_directions(layout)) {
    const bool omits_local_edges = direction == kForward && layout.omits_local_out_edges();
    writer.start_rows(compute_offsets(direction, omits_local_edges));
    for (uint32_t row = 0; row < accounts.size(); ++row)
      writer.append_neighbors(load_row(direction, row, omits_local_edges));
    writer.finish_rows();
  }
}

}  // namespace roundtrip
