#include "search/query/long_row.h"

#include "base/compute_pool.h"
#include "results/bit_stream.h"
#include "search/query/owner_query.h"
#include "search/query/row_locator.h"

namespace roundtrip {
namespace {

constexpr uint32_t kBlockSizeMax = 64;
constexpr unsigned kCountBits = 7;
constexpr unsigned kWidthBits = 6;
constexpr size_t kBlockBytesMax = 2 + kBlockSizeMax * sizeof(Vertex);
// The neighbors that are encoded or decoded between two checks of the size and of the pending jobs.
constexpr uint32_t kGroupSize = 16 * kBlockSizeMax;
constexpr size_t kGroupBytesMax = kGroupSize / kBlockSizeMax * kBlockBytesMax;

BitWriter write_blocks(std::span<const Vertex> vertices, Vertex& previous_vertex, BitWriter writer) {
  Vertex previous = previous_vertex;
  while (!vertices.empty()) {
    const size_t count = std::min<size_t>(vertices.size(), kBlockSizeMax);
    uint32_t gap_bits = previous - vertices[0];
    for (size_t i = 1; i < count; ++i) gap_bits |= vertices[i - 1] - vertices[i];
    const unsigned width = std::bit_width(gap_bits);
    writer.write_bits(count, kCountBits);
    writer.write_bits(width, kWidthBits);
    for (const Vertex vertex : vertices.first(count))
      writer.write_bits(std::exchange(previous, vertex) - vertex, width);
    vertices = vertices.subspan(count);
  }
  previous_vertex = previous;
  return writer;
}

bool visit_blocks(BitReader reader, const GraphLayout& layout, const std::function<bool(Row)>& visit) {
  const VertexCodec codec(layout.vertex_count());
  Buffer neighbors(size_t{kGroupSize + (1U << kCountBits)} * codec.get_width());
  auto vertex = static_cast<Vertex>(layout.vertex_count());
  for (bool is_at_end = false; !is_at_end;) {
    uint8_t* target = neighbors.data();
    uint32_t size = 0;
    while (size < kGroupSize) {
      const auto count = static_cast<uint32_t>(reader.read_bits(kCountBits));
      is_at_end = count == 0;
      if (is_at_end) break;
      const auto width = static_cast<unsigned>(reader.read_bits(kWidthBits));
      for (uint32_t i = 0; i < count; ++i)
        target = codec.store_vertex(target, vertex -= reader.read_bits(width));
      size += count;
    }
    if (size > 0 && !visit({neighbors.data(), size})) return false;
    ComputePool::run_pending_jobs();
  }
  return true;
}

}  // namespace

Buffer answer_long_row(const GraphPartition& partition, ByteSpan query_bytes) {
  const auto query = ByteReader(query_bytes).read_value<LongRowQuery>();
  const GraphLayout& layout = partition.layout;
  const bool is_stored = query.vertex < layout.vertex_count() && query.direction <= kBackward &&
                         query.vertex % layout.partition_count() == partition.index;
  const Row row = is_stored
                      ? RowLocator(partition).find_row(query.vertex, static_cast<Direction>(query.direction))
                      : Row{};
  if (query.first_index >= query.end_index || query.end_index > row.size) {
    throw Error(ErrorCode::kCorrupt, "partition {} has no neighbors [{}, {}) of vertex {} in direction {}",
                partition.index, query.first_index, query.end_index, query.vertex, query.direction);
  }
  const VertexCodec codec(layout.vertex_count());
  const size_t group_count = (query.end_index - query.first_index) / kGroupSize + 1;
  Buffer answer(sizeof(uint32_t) + std::min<size_t>(query.answer_bytes_target, group_count * kGroupBytesMax) +
                kGroupBytesMax + 1);
  const uint8_t* const target_end = answer.end() - kGroupBytesMax - 1;
  BitWriter writer(answer.data() + sizeof(uint32_t));
  Array<Vertex> vertices(kGroupSize);
  auto previous_vertex = static_cast<Vertex>(layout.vertex_count());
  uint32_t index = query.first_index;
  do {
    const Row group{row.neighbors + size_t{index} * codec.get_width(),
                    std::min(query.end_index - index, kGroupSize)};
    Vertex* end = decode_rows(codec, {&group, 1}, vertices.data());
    if (!query.vertex_class.contains_all())
      end = std::remove_if(vertices.data(), end,
                           [&](Vertex vertex) { return !query.vertex_class.contains(vertex); });
    writer = write_blocks({vertices.data(), end}, previous_vertex, writer);
    index += group.size;
    ComputePool::run_pending_jobs();
  } while (index < query.end_index && writer.get_end() < target_end);
  writer.write_bits(0, kCountBits);
  answer.resize(writer.get_end() - answer.data());
  store_unaligned(answer.data(), index);
  return answer;
}

bool visit_long_row(PartitionClient& partitions, const GraphLayout& layout, LongRowQuery query,
                    const std::function<bool(Row)>& visit) {
  Buffer query_bytes(sizeof(query));
  while (query.first_index < query.end_index) {
    store_unaligned(query_bytes.data(), query);
    const Buffer answer = query_owner(partitions, layout, query.vertex, query_bytes);
    ByteReader reader(answer);
    query.first_index = reader.read_value<uint32_t>();
    if (!visit_blocks(BitReader(reader.read_bytes(reader.get_remaining_size())), layout, visit)) return false;
  }
  return true;
}

}  // namespace roundtrip
