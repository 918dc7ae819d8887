#include "results/vertex_numbering.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace roundtrip {
namespace {

// The vertices differ only in their low bits, or only in their high bits.
TEST(VertexNumberingTest, NumbersVerticesInTheOrderOfTheirFirstOccurrence) {
  std::mt19937 random(1);
  for (const size_t size : {0, 1, 63, 64, 20'000}) {
    for (const unsigned shift : {0, 18}) {
      std::vector<Vertex> vertices(size);
      for (Vertex& vertex : vertices) vertex = random() % size << shift;
      std::vector<Vertex> numbers = vertices;
      const Array<Vertex> distinct = number_vertices(
          std::array{std::span(numbers).first(size / 3), std::span(numbers).subspan(size / 3)});
      std::map<Vertex, uint32_t> expected;
      for (size_t i = 0; i < size; ++i) {
        ASSERT_EQ(numbers[i], expected.try_emplace(vertices[i], expected.size()).first->second);
        ASSERT_EQ(distinct[numbers[i]], vertices[i]);
      }
      EXPECT_EQ(distinct.size(), expected.size());
    }
  }
}

}  // namespace
}  // namespace roundtrip
