// A piece is a frame stream of: a header frame (varint vertex count, then varint neighbor bytes of each
// direction); the accounts (graph/account_frames.h); then per direction the offsets and the
// neighbors, as arrays.
#include "graph/graph_piece.h"

#include "graph/account_frames.h"
#include "graph/frame_stream.h"

namespace roundtrip {
namespace {

constexpr std::string_view kMagic = "RTPIECE1";

struct PieceHeader {
  uint64_t vertex_count = 0;
  std::array<uint64_t, 2> neighbor_bytes{};
};

PieceHeader read_header(FrameReader& reader) {
  const BlobRef& blob = reader.get_blob();
  ByteReader frame(reader.read_frame());
  PieceHeader header{.vertex_count = frame.read_varint()};
  for (uint64_t& bytes : header.neighbor_bytes) bytes = frame.read_varint();
  if (std::max({header.vertex_count, header.neighbor_bytes[0], header.neighbor_bytes[1]}) > blob.size()) {
    throw Error(ErrorCode::kCorrupt, "the header of piece {} has sizes above the blob's {} bytes", blob.id(),
                blob.size());
  }
  return header;
}

}  // namespace

void write_graph_piece(const GraphPiece& piece, BlobWriter& writer) {
  FrameWriter frames(writer, kMagic);
  Buffer header;
  append_varint(header, piece.accounts.size());
  for (const PackedRows& rows : piece.rows) append_varint(header, rows.neighbors.size());
  frames.write_frame(header);
  AccountFrameWriter account_writer(frames);
  for (size_t i = 0; i < piece.accounts.size(); ++i) account_writer.append_account(piece.accounts[i]);
  account_writer.finish();
  for (const PackedRows& rows : piece.rows) {
    check_invariant(rows.offsets.size() == piece.accounts.size() + 1, "a piece has one row per account");
    write_array(frames, rows.offsets);
    write_array(frames, rows.neighbors);
  }
}

GraphPiece read_graph_piece(BlobSource& blobs, const BlobRef& blob) {
  FrameReader reader(blobs, blob, kMagic);
  const PieceHeader header = read_header(reader);
  GraphPiece piece;
  piece.accounts = read_account_frames(reader, header.vertex_count);
  for (const Direction direction : kDirections) {
    piece.rows[direction].offsets = read_array<uint32_t>(reader, header.vertex_count + 1);
    piece.rows[direction].neighbors = read_array<uint8_t>(reader, header.neighbor_bytes[direction]);
  }
  return piece;
}

AccountList read_graph_piece_accounts(BlobSource& blobs, const BlobRef& blob) {
  FrameReader reader(blobs, blob, kMagic);
  return read_account_frames(reader, read_header(reader).vertex_count);
}

}  // namespace roundtrip
