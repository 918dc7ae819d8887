#include "search/query/zero_edge_query.h"

#include "search/query/key_blocks.h"
#include "search/query/query_format.h"

namespace roundtrip {
namespace {

Buffer read_zero_edges(const GraphPartition& partition, std::span<const uint32_t> keys) {
  const auto piece_count = static_cast<uint32_t>(partition.pieces.size());
  Buffer has_edge;
  for (const uint32_t key : keys) {
    has_edge.push_back(std::ranges::binary_search(
        partition.pieces[key % piece_count].rows_with_vertex_zero[kForward], key / piece_count));
  }
  return has_edge;
}

}  // namespace

Buffer answer_zero_edge_query(const GraphPartition& partition, ByteReader query) {
  Array<uint32_t> keys;
  read_key_blocks(partition.layout, partition.index, query, keys);
  return read_zero_edges(partition, keys);
}

Buffer fetch_zero_edges(PartitionClient& client, const GraphLayout& layout,
                        std::span<const Vertex> vertices) {
  const uint32_t partition_count = layout.partition_count();
  std::vector<Array<uint32_t>> keys(partition_count);
  for (const Vertex vertex : vertices) keys[vertex % partition_count].push_back(vertex / partition_count);
  std::vector<Buffer> queries(partition_count);
  for (uint32_t index = 0; index < partition_count; ++index) {
    if (keys[index].empty() || client.find_local_partition(index) != nullptr) continue;
    append_value(queries[index], QueryKind::kZeroEdges);
    append_key_blocks(layout, keys[index], queries[index]);
  }
  std::vector<Buffer> answers(partition_count);
  client.query_partitions(queries, answers, [] {});
  for (uint32_t index = 0; index < partition_count; ++index) {
    if (const GraphPartition* partition = client.find_local_partition(index))
      answers[index] = read_zero_edges(*partition, keys[index]);
    if (answers[index].size() != keys[index].size()) {
      throw Error(ErrorCode::kCorrupt, "partition {} answered {} keys with {} bytes", index,
                  keys[index].size(), answers[index].size());
    }
  }
  Buffer has_edge;
  std::vector<size_t> offsets(partition_count);
  for (const Vertex vertex : vertices)
    has_edge.push_back(answers[vertex % partition_count][offsets[vertex % partition_count]++]);
  return has_edge;
}

}  // namespace roundtrip
