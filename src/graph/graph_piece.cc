// A piece is a block stream of: a header block (varint vertex count, then varint neighbor bytes of each
// direction); the accounts, as blocks of one AccountList each; then per direction the offsets and the
// neighbors, as arrays.
#include "graph/graph_piece.h"

#include "graph/block_stream.h"

namespace roundtrip {
namespace {

constexpr std::string_view kMagic = "RTPIECE1";
constexpr size_t kAccountBlockBytes = size_t{128} << 10;

struct PieceHeader {
  uint64_t vertex_count = 0;
  std::array<uint64_t, 2> neighbor_bytes{};
};

PieceHeader read_header(BlockReader& reader, const BlobRef& blob) {
  ByteReader block(reader.read_block());
  PieceHeader header{.vertex_count = block.read_varint()};
  for (uint64_t& bytes : header.neighbor_bytes) bytes = block.read_varint();
  if (std::max({header.vertex_count, header.neighbor_bytes[0], header.neighbor_bytes[1]}) > blob.size()) {
    throw Error(ErrorCode::kCorrupt, "the header of piece {} has sizes above the blob's {} bytes", blob.id(),
                blob.size());
  }
  return header;
}

void write_accounts(const AccountList& accounts, BlockWriter& writer) {
  AccountList run;
  Buffer block;
  for (size_t i = 0; i < accounts.size(); ++i) {
    run.push_back(accounts[i]);
    if (run.get_memory_bytes() < kAccountBlockBytes && i + 1 < accounts.size()) continue;
    block.clear();
    run.append_encoded(block);
    writer.write_block(block);
    run.clear();
  }
}

AccountList read_accounts(BlockReader& reader, uint64_t count) {
  AccountList accounts;
  while (accounts.size() < count) {
    ByteReader block(reader.read_block());
    const AccountList run = AccountList::read_encoded(block);
    for (size_t i = 0; i < run.size(); ++i) accounts.push_back(run[i]);
  }
  if (accounts.size() != count) {
    throw Error(ErrorCode::kCorrupt, "piece has {} accounts; {} expected", accounts.size(), count);
  }
  return accounts;
}

}  // namespace

void write_graph_piece(const GraphPiece& piece, BlobWriter& writer) {
  BlockWriter blocks(writer, kMagic);
  Buffer header;
  append_varint(header, piece.accounts.size());
  for (const PackedRows& rows : piece.rows) append_varint(header, rows.neighbors.size());
  blocks.write_block(header);
  write_accounts(piece.accounts, blocks);
  for (const PackedRows& rows : piece.rows) {
    check_invariant(rows.offsets.size() == piece.accounts.size() + 1, "a piece has one row per account");
    write_array(blocks, rows.offsets);
    write_array(blocks, rows.neighbors);
  }
}

GraphPiece read_graph_piece(BlobSource& blobs, const BlobRef& blob) {
  BlockReader reader(blobs, blob, kMagic);
  const PieceHeader header = read_header(reader, blob);
  GraphPiece piece;
  piece.accounts = read_accounts(reader, header.vertex_count);
  for (const Direction direction : {kForward, kBackward}) {
    piece.rows[direction].offsets = read_array<uint32_t>(reader, header.vertex_count + 1);
    piece.rows[direction].neighbors = read_array<uint8_t>(reader, header.neighbor_bytes[direction]);
  }
  return piece;
}

AccountList read_graph_piece_accounts(BlobSource& blobs, const BlobRef& blob) {
  BlockReader reader(blobs, blob, kMagic);
  return read_accounts(reader, read_header(reader, blob).vertex_count);
}

}  // namespace roundtrip
