// A piece is a frame stream of: a header frame (varint vertex count, then varint neighbor bytes of each
// direction); the accounts (graph/account_frames.h); then per direction the offsets and the
// neighbors, as arrays.
#include "graph/graph_piece.h"

#include "graph/account_frames.h"
#include "graph/frame_stream.h"

namespace roundtrip {
namespace {

constexpr std::string_view kMagic = "RTPIECE1";

}  // namespace

PieceWriter::PieceWriter(BlobWriter& blob, const AccountList& accounts,
                         std::array<uint64_t, 2> neighbor_bytes)
    : frames_(blob, kMagic), neighbor_bytes_(neighbor_bytes) {
  Buffer header;
  append_varint(header, accounts.size());
  for (const uint64_t bytes : neighbor_bytes) append_varint(header, bytes);
  frames_.write_frame(header);
  AccountFrameWriter account_writer(frames_);
  for (size_t i = 0; i < accounts.size(); ++i) account_writer.append_account(accounts[i]);
  account_writer.finish();
}

ArrayWriter PieceWriter::start_rows(Direction direction, const Array<uint32_t>& offsets) {
  write_array(frames_, offsets);
  return {frames_, neighbor_bytes_[direction]};
}

PieceReader::PieceReader(BlobSource& blobs, const BlobRef& blob) : frames_(blobs, blob, kMagic) {
  ByteReader header(frames_.read_frame());
  vertex_count_ = header.read_varint();
  for (uint64_t& bytes : neighbor_bytes_) bytes = header.read_varint();
  if (std::max(vertex_count_, std::ranges::max(neighbor_bytes_)) > blob.size()) {
    throw Error(ErrorCode::kCorrupt, "the header of piece {} has sizes above the blob's {} bytes", blob.id(),
                blob.size());
  }
}

AccountList PieceReader::read_accounts() { return read_account_frames(frames_, vertex_count_); }

Array<uint32_t> PieceReader::read_offsets(Direction direction, VertexCodec codec) {
  Array<uint32_t> offsets = read_array<uint32_t>(frames_, vertex_count_ + 1);
  if (offsets[0] != 0 || !std::ranges::is_sorted(offsets) ||
      uint64_t{offsets.back()} * codec.get_width() != neighbor_bytes_[direction]) {
    throw Error(ErrorCode::kCorrupt, "the offsets of piece {} do not match its {} bytes of neighbors",
                frames_.get_blob().id(), neighbor_bytes_[direction]);
  }
  read_array_header(frames_, neighbor_bytes_[direction]);
  return offsets;
}

void write_graph_piece(const GraphPiece& piece, BlobWriter& blob) {
  PieceWriter writer(blob, piece.accounts,
                     {piece.rows[kForward].neighbors.size(), piece.rows[kBackward].neighbors.size()});
  for (const Direction direction : kDirections) {
    const PackedRows& rows = piece.rows[direction];
    check_invariant(rows.offsets.size() == piece.accounts.size() + 1, "a piece has one row per account");
    ArrayWriter neighbors = writer.start_rows(direction, rows.offsets);
    neighbors.append_bytes(rows.neighbors);
    neighbors.finish();
  }
}

AccountList read_graph_piece_accounts(BlobSource& blobs, const BlobRef& blob) {
  return PieceReader(blobs, blob).read_accounts();
}

}  // namespace roundtrip
