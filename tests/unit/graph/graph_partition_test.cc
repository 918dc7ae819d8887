#include "graph/graph_partition.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/support/memory_blobs.h"

namespace roundtrip {
namespace {

constexpr uint32_t kVertexCount = 60'000;
constexpr uint32_t kPieceCount = 3;

// Rows have `size_min` to `size_max` neighbors, and every seventh ends with vertex 0, which padding also is.
GraphPiece make_piece(std::mt19937& random, uint32_t size_min, uint32_t size_max) {
  const VertexCodec codec(kVertexCount);
  GraphPiece piece;
  for (PackedRows& rows : piece.rows) rows.offsets.push_back(0);
  for (uint32_t row = 0; row < kVertexCount / kPieceCount; ++row) {
    piece.accounts.push_back(AccountView::from_integer(random()));
    for (PackedRows& rows : piece.rows) {
      const Vertex last = row % 7 == 0 ? 0 : 1 + random() % (kVertexCount / 2);
      for (uint32_t i = size_min + random() % (size_max - size_min + 1); i-- > 0;)
        codec.store_vertex(rows.neighbors.extend(codec.get_width()), last + i);
      rows.offsets.push_back(rows.neighbors.size() / codec.get_width());
    }
  }
  return piece;
}

TEST(GraphPartitionTest, WritesThePiecesThatItLoadedWithRegularAndIrregularDegrees) {
  GraphLayout layout;
  layout.set_vertex_count(kVertexCount);
  layout.set_partition_count(1);
  layout.set_piece_count(kPieceCount);
  std::mt19937 random(1);
  for (const auto& [size_min, size_max] : {std::pair(0, 0), {0, 1}, {5, 6}, {0, 70}}) {
    MemoryBlobs blobs;
    std::vector<BlobRef> pieces;
    for (uint32_t index = 0; index < kPieceCount; ++index) {
      const auto writer = blobs.create_blob(fmt::format("piece-{}", index));
      write_graph_piece(make_piece(random, size_min, size_max), *writer);
      pieces.push_back(writer->finish());
    }
    const GraphPartition partition = load_graph_partition(layout, 0, blobs, pieces, [](const auto& visit) {
      for (size_t index = 0; index < kPieceCount; ++index) visit(index);
    });
    for (uint32_t index = 0; index < kPieceCount; ++index) {
      const auto writer = blobs.create_blob(fmt::format("copy-{}", index));
      write_loaded_piece(partition, index, *writer);
      EXPECT_TRUE(std::ranges::equal(blobs.read_blob(writer->finish()), blobs.read_blob(pieces[index])))
          << "rows of up to " << size_max;
    }
  }
}

}  // namespace
}  // namespace roundtrip
