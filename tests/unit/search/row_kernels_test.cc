#include "search/query/row_kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>
#include <set>

namespace roundtrip {
namespace {

// The parameter is an instruction set of this processor.
class RowKernelsTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // In descending order.
  std::vector<Vertex> draw_vertices(size_t count, uint64_t vertex_count) {
    std::set<Vertex> vertices;
    while (vertices.size() < count) vertices.insert(static_cast<Vertex>(random_() % vertex_count));
    return {vertices.rbegin(), vertices.rend()};
  }

 private:
  std::mt19937_64 random_{1};
};

INSTANTIATE_TEST_SUITE_P(InstructionSets, RowKernelsTest,
                         testing::ValuesIn(hwy::SupportedAndGeneratedTargets()));

std::vector<Vertex> list_admitted(const VertexFilter& filter, const std::vector<Vertex>& vertices) {
  Array<uint32_t> indexes;
  list_contained(filter, Array<Vertex>(vertices), indexes);
  std::vector<Vertex> admitted;
  for (const uint32_t index : indexes) admitted.push_back(vertices[index]);
  return admitted;
}

Buffer pack_row(VertexCodec codec, const std::vector<Vertex>& row) {
  Buffer packed(1 + row.size() * codec.get_width(), 0xFF);
  for (size_t i = 0; i < row.size(); ++i) codec.store_vertex(&packed[i * codec.get_width()], row[i]);
  return packed;
}

// Packs `row`, copies it with `predicate`, and decodes the copy.
std::vector<Vertex> copy_row(VertexCodec codec, const std::vector<Vertex>& row,
                             const NeighborPredicate& predicate) {
  const Buffer stored = pack_row(codec, row);
  Buffer copy(stored.size());
  Row copied{stored.data(), static_cast<uint32_t>(row.size())};
  const uint8_t* end = copy_rows(codec, {&copied, 1}, predicate, copy.data());
  EXPECT_EQ(end - copy.data(), copied.size * codec.get_width());
  copied.neighbors = copy.data();
  Array<Vertex> decoded(row.size() + 1);
  return {decoded.data(), decode_rows(codec, {&copied, 1}, decoded.data())};
}

TEST_P(RowKernelsTest, CopiesTheSelectedNeighborsAtEveryWidthAndSize) {
  for (const uint64_t vertex_count : {1ULL << 8, 1ULL << 16, 1ULL << 24, (1ULL << 32) - 1}) {
    const VertexCodec codec(vertex_count);
    for (size_t size = 0; size < 70; ++size) {
      std::vector<Vertex> row = draw_vertices(size, vertex_count);
      EXPECT_EQ(copy_row(codec, row, {}), row);

      const auto min_vertex = static_cast<Vertex>(vertex_count * (size % 7) / 7);
      std::vector<Vertex> prefix = row;
      std::erase_if(prefix, [&](Vertex vertex) { return vertex < min_vertex; });
      EXPECT_EQ(copy_row(codec, row, {.min_vertex = min_vertex}), prefix);
      Buffer words;
      const VertexFilter filter =
          build_filter(Array<Vertex>(draw_vertices(40, vertex_count)), {8, 1}, {}, words);
      EXPECT_EQ(copy_row(codec, row, {.min_vertex = min_vertex, .filter = filter}),
                list_admitted(filter, prefix));

      const VertexClass vertex_class{1U << 30, 3U << 30};
      std::erase_if(prefix, [&](Vertex vertex) { return !vertex_class.contains(vertex); });
      EXPECT_EQ(copy_row(codec, row, {min_vertex, vertex_class}), prefix);
    }
  }
}

TEST_P(RowKernelsTest, CopiesFingerprintsAtEveryBitCountAndSize) {
  for (const uint64_t vertex_count : {1ULL << 16, 1ULL << 24, (1ULL << 32) - 1}) {
    const VertexCodec codec(vertex_count);
    const auto min_vertex = static_cast<Vertex>(vertex_count / 5);
    for (unsigned bit_count = kFingerprintBitCountMin; bit_count <= kFingerprintBitCountMax; bit_count += 2) {
      std::vector<Buffer> stored;
      std::vector<Row> rows;
      std::vector<Vertex> expected;
      for (uint32_t size = 0; size < 70; ++size) {
        const std::vector<Vertex> row = draw_vertices(size, vertex_count);
        rows.push_back({stored.emplace_back(pack_row(codec, row)).data(), size});
        for (const Vertex vertex : row) {
          if (vertex >= min_vertex) expected.push_back(vertex % (1U << bit_count));
        }
      }
      const RowCodec fingerprint_codec = RowCodec::for_fingerprints(bit_count);
      Buffer copy(expected.size() * sizeof(Vertex));
      const uint8_t* end = copy_fingerprints(codec, rows, min_vertex, fingerprint_codec, copy.data());
      const uint8_t* position = copy.data();
      for (Row& row : rows)
        row.neighbors = std::exchange(position, position + fingerprint_codec.get_row_bytes(row.size));
      EXPECT_EQ(position, end);
      Array<Vertex> decoded(expected.size());
      EXPECT_EQ(std::vector(decoded.data(), decode_rows(fingerprint_codec, rows, decoded.data())), expected);
    }
  }
}

TEST_P(RowKernelsTest, FilterOfFingerprintsAdmitsTheirVertices) {
  constexpr Vertex kMask = (1U << 14) - 1;
  const std::vector<Vertex> members = draw_vertices(100, UINT32_MAX);
  Array<Vertex> fingerprints;
  for (const Vertex vertex : members) fingerprints.push_back(vertex & kMask);
  Buffer words;
  EXPECT_EQ(list_admitted(build_filter(fingerprints, {400}, {.vertex_mask = kMask}, words), members),
            members);
}

TEST_P(RowKernelsTest, FilterAdmitsItsVerticesAndFewOthers) {
  const std::vector<Vertex> members = draw_vertices(1001, UINT32_MAX);
  const std::vector<Vertex> others = draw_vertices(20'000, UINT32_MAX);
  for (unsigned seed = 0; seed < VertexHash::kSeedCount; ++seed) {
    for (unsigned probe_count = 1; probe_count <= VertexFilter::kProbeCountMax; ++probe_count) {
      Buffer words;
      const VertexFilter filter =
          build_filter(Array<Vertex>(members), {VertexFilter::get_size_bytes(members.size(), 8), probe_count},
                       {seed}, words);
      EXPECT_EQ(list_admitted(filter, members), members);
      EXPECT_LT(list_admitted(filter, others).size(), others.size() * (probe_count == 1 ? 13 : 7) / 100);
    }
  }
}

// A worker and the node that applies its filter may have different processors.
TEST_P(RowKernelsTest, FilterIsTheSameForEveryInstructionSet) {
  const Array<Vertex> members(draw_vertices(100, UINT32_MAX));
  Buffer words, default_words;
  build_filter(members, {100}, {}, words);
  hwy::SetSupportedTargetsForTest(0);
  build_filter(members, {100}, {}, default_words);
  EXPECT_EQ(as_text(words), as_text(default_words));
}

}  // namespace
}  // namespace roundtrip
