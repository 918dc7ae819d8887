#include "partition/piece_pass.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "partition/out_edge_codec.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/worker_group.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;

std::vector<Vertex> unpack_neighbors(const PackedRows& rows, VertexCodec codec) {
  std::vector<Vertex> neighbors;
  for (size_t i = 0; i < rows.offsets.back(); ++i)
    neighbors.push_back(codec.load_vertex(rows.neighbors.data(), i));
  return neighbors;
}

TEST(OutEdgeCodecTest, EscapesDistancesThatDoNotFit) {
  const OutEdgeCodec codec(20, 100);
  const std::vector<Vertex> targets = {0, 0, 4094, 8189, 8190, kNoVertex - 1};
  Buffer bytes(targets.size() * OutEdgeCodec::kRecordBytesMax);
  uint8_t* output = bytes.data();
  Vertex state = 0;
  for (const Vertex target : targets) output = codec.write_edge(output, ~target & 0xFFFFF, target, state);
  EXPECT_EQ(output - bytes.data(), 4 * (targets.size() + 2));
  const uint8_t* input = bytes.data();
  state = 0;
  for (const Vertex target : targets) {
    EXPECT_EQ(codec.read_edge(input, state), ~target & 0xFFFFF);
    EXPECT_EQ(state, target);
  }
}

// A layout with as many pieces as 2^31 vertices would need, of which one pass builds one.
TEST(PiecePassTest, BuildsOnlyTheRequestedPiecesWithRanksAbove31Bits) {
  constexpr uint32_t kPieceCount = 1 << 20;
  constexpr uint32_t kRowCount = 4000;
  constexpr Vertex kOtherRank = (kRowCount - 1) * kPieceCount + 1;
  GraphLayout layout;
  layout.set_vertex_count(uint64_t{kRowCount} * kPieceCount);
  layout.set_piece_count(kPieceCount);

  // Every vertex of piece 0 has a self-loop. Vertex 0 also has a 2-cycle with kOtherRank, of piece 1.
  MemoryBlobs blobs;
  ShardWriter writer(blobs, 0);
  Array<Vertex> ranks;
  Adjacency in_edges{.offsets = Array<uint32_t>(1, 0)};
  Array<uint32_t> degrees;
  const auto add_vertex = [&](Vertex rank, const std::vector<Vertex>& neighbors) {
    writer.append_account(AccountView::from_integer(rank));
    ranks.push_back(rank);
    in_edges.neighbors.append(neighbors);
    in_edges.offsets.push_back(static_cast<uint32_t>(in_edges.neighbors.size()));
    degrees.push_back(static_cast<uint32_t>(neighbors.size()));
  };
  std::vector<Vertex> expected = {kOtherRank, 0};
  add_vertex(kOtherRank, {0});
  for (uint32_t row = 1; row < kRowCount; ++row) {
    add_vertex(row * kPieceCount, {row * kPieceCount});
    expected.push_back(row * kPieceCount);
  }
  add_vertex(0, {0, kOtherRank});
  const GraphShard shard = writer.finish();

  std::vector<GraphPiece> pieces;
  run_worker_group({}, blobs, [&](WorkerContext& context) {
    pieces = build_pieces(context, {shard, ranks, in_edges, degrees}, layout, 0, 1);
  });
  ASSERT_EQ(pieces.size(), 1);
  EXPECT_EQ(pieces[0].accounts[kRowCount - 1].get_integer(), kOtherRank - 1);
  for (const PackedRows& rows : pieces[0].rows) {
    EXPECT_THAT(std::span(rows.offsets).first(3), ElementsAre(0, 2, 3));
    EXPECT_EQ(unpack_neighbors(rows, VertexCodec(layout.vertex_count())), expected);
  }
}

}  // namespace
}  // namespace roundtrip
