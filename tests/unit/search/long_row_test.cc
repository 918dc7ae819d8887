#include "search/query/long_row.h"

#include <gtest/gtest.h>

#include <random>

#include "search_fixture.h"

namespace roundtrip {
namespace {

constexpr Vertex kVertexCount = 70'000;
constexpr Vertex kHub = 1;

// The gaps range from 1 to half of the graph.
EdgeSet make_hub_edges() {
  std::mt19937_64 random(1);
  EdgeSet edges = {{kHub, 0}, {kHub, kVertexCount - 1}};
  for (Vertex vertex = 0; vertex < kVertexCount / 2; vertex += 1 + random() % (1 + vertex / 1000))
    edges.emplace(kHub, vertex);
  return edges;
}

TEST(LongRowTest, ReturnsTheSelectedNeighborsWhateverTheAnswerSize) {
  const EdgeSet edges = make_hub_edges();
  LocalPartitions partitions(edges, kVertexCount, 2);
  for (const VertexClass vertex_class :
       {VertexClass(), VertexClass{1U << 30, 1U << 31}, VertexClass::from_vertex(0)}) {
    for (const uint32_t answer_bytes_target : {0, 1000, 1 << 20}) {
      const auto end_index = static_cast<uint32_t>(edges.size() - answer_bytes_target % 3);
      std::vector<Vertex> expected;
      for (auto edge = edges.rbegin(); expected.size() < end_index; ++edge) expected.push_back(edge->second);
      std::erase_if(expected, [&](Vertex vertex) { return !vertex_class.contains(vertex); });
      std::vector<Vertex> actual;
      const LongRowQuery query{.vertex = kHub,
                               .end_index = end_index,
                               .vertex_class = vertex_class,
                               .answer_bytes_target = answer_bytes_target};
      EXPECT_TRUE(visit_long_row(partitions, partitions.layout, query, [&](Row row) {
        for (uint32_t i = 0; i < row.size; ++i)
          actual.push_back(VertexCodec(kVertexCount).load_vertex(row.neighbors, i));
        return true;
      }));
      EXPECT_EQ(actual, expected);
    }
  }
}

TEST(LongRowTest, RejectsMalformedQueries) {
  LocalPartitions partitions({{0, 1}, {0, 2}, {1, 0}}, 3, 2);
  const auto answer_query = [&](const LongRowQuery& query) {
    Buffer bytes;
    append_value(bytes, query);
    return answer_partition_query(*partitions.find_local_partition(0), bytes);
  };
  EXPECT_FALSE(answer_query({.end_index = 2}).empty());
  EXPECT_THROW(answer_query({.end_index = 3}), Error);
  EXPECT_THROW(answer_query({.first_index = 2, .end_index = 2}), Error);
  EXPECT_THROW(answer_query({.direction = 2, .end_index = 1}), Error);
  EXPECT_THROW(answer_query({.vertex = 1, .end_index = 1}), Error);
  EXPECT_THROW(answer_query({.vertex = 4, .end_index = 1}), Error);
}

}  // namespace
}  // namespace roundtrip
