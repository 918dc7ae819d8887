// A piece is a frame stream of a header frame, the accounts (graph/account_frames.h), and the rows of each
// direction. The header has varints: the row count, each direction's bytes of neighbors in the graph's
// VertexCodec, and from version 2 on the graph's vertex count.
//
//   version 1  the offsets and the neighbors, as arrays
//   version 2  frames of ValueGroups with the degrees, then frames of ValueGroups with the rows
#include "graph/graph_piece.h"

#include <tmmintrin.h>

#include <numeric>

#include "graph/account_frames.h"

namespace roundtrip {
namespace {

constexpr std::array<std::string_view, PieceWriter::kLatestVersion> kMagics = {"RTPIECE1", "RTPIECE2"};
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

PieceWriter::PieceWriter(BlobWriter& blob, int version, const GraphLayout& layout,
                         const AccountList& accounts, std::array<uint64_t, 2> edge_counts)
    : frames_(blob, kMagics.at(version - 1)), version_(version), vertex_count_(layout.vertex_count()) {
  append_varint(frame_, accounts.size());
  for (const uint64_t count : edge_counts)
    append_varint(frame_, count * VertexCodec(vertex_count_).get_width());
  if (version_ > 1) append_varint(frame_, vertex_count_);
  flush_frame();
  AccountFrameWriter account_writer(frames_);
  for (size_t i = 0; i < accounts.size(); ++i) account_writer.append_account(accounts[i]);
  account_writer.finish();
}

void PieceWriter::start_rows(const Array<uint32_t>& offsets) {
  if (version_ == 1) {
    write_array(frames_, offsets);
    version1_neighbors_.emplace(frames_, uint64_t{offsets.back()} * VertexCodec(vertex_count_).get_width());
    return;
  }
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

AccountList PieceReader::read_accounts() { return read_account_frames(frames_, row_count_); }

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

void write_graph_piece(const GraphPiece& piece, BlobWriter& blob) {
  FrameWriter frames(blob, "RTPIECE1");
  Buffer header;
  append_varint(header, piece.accounts.size());
  for (const PackedRows& rows : piece.rows) append_varint(header, rows.neighbors.size());
  frames.write_frame(header);
  AccountFrameWriter accounts(frames);
  for (size_t i = 0; i < piece.accounts.size(); ++i) accounts.append_account(piece.accounts[i]);
  accounts.finish();
  for (const PackedRows& rows : piece.rows) {
    write_array(frames, rows.offsets);
    write_array(frames, rows.neighbors);
  }
}

AccountList read_graph_piece_accounts(BlobSource& blobs, const BlobRef& blob) {
  return PieceReader(blobs, blob).read_accounts();
}

}  // namespace roundtrip
