#include <gtest/gtest.h>

#include <random>

#include "base/sort.h"
#include "unit/support/graph_pieces.h"
#include "unit/support/memory_blobs.h"

namespace roundtrip {
namespace {

class GraphPieceVersionsTest : public testing::TestWithParam<uint32_t> {};

TEST_P(GraphPieceVersionsTest, BothVersionsHoldTheSameRows) {
  GraphLayout layout;
  layout.set_vertex_count(GetParam());
  std::mt19937 random;
  AccountList accounts;
  Array<uint32_t> offsets(1, 0);
  Array<Vertex> neighbors;
  while (accounts.size() < 3000) {
    accounts.push_back(AccountView::from_integer(accounts.size()));
    Array<Vertex> row(random() % 100);
    for (Vertex& neighbor : row) neighbor = random() % 50 == 0 ? GetParam() - 1 : random() % GetParam();
    sort_unique_keys(row);
    std::ranges::reverse(row);
    neighbors.append(row);
    offsets.push_back(neighbors.size());
  }
  MemoryBlobs blobs;
  const VertexCodec codec(GetParam());
  uint64_t earlier_size = UINT64_MAX;
  for (int version = 1; version <= 2; ++version) {
    const auto blob_writer = blobs.create_blob(std::to_string(version));
    layout.set_groups_degrees(version == 2);
    PieceWriter writer(*blob_writer, layout, accounts,
                       {Array<uint32_t>(std::span(offsets)), Array<uint32_t>(std::span(offsets))});
    for ([[maybe_unused]] const Direction direction : kDirections) {
      writer.start_rows(offsets);
      writer.append_neighbors(std::span(neighbors).first(77));
      writer.append_neighbors(std::span(neighbors).subspan(77));
      writer.finish_rows();
    }
    const BlobRef blob = blob_writer->finish();
    EXPECT_LT(blob.size(), std::exchange(earlier_size, blob.size()));
    const GraphPiece piece = read_graph_piece(blobs, codec, blob);
    for (const PackedRows& rows : piece.rows) {
      ASSERT_TRUE(std::ranges::equal(rows.offsets, offsets));
      for (size_t i = 0; i < neighbors.size(); ++i)
        ASSERT_EQ(codec.load_vertex(rows.neighbors.data(), i), neighbors[i]);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(VertexCounts, GraphPieceVersionsTest,
                         testing::Values(1, 256, 257, 1 << 24, (1 << 24) + 1, UINT32_MAX));

}  // namespace
}  // namespace roundtrip
