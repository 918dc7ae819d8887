#include "search/query/row_stream.h"

namespace roundtrip {
namespace {

// The index, the partition, the length, and the key in the query and in its copy.
constexpr size_t kRequestBytes = 16;
constexpr size_t kRequestMemoryDivisor = 3;
// Larger queries save few packets, and their answers leave the caches.
constexpr size_t kRowsPerPartitionMax = size_t{24} << 10;
constexpr double kAnswerFillTarget = 0.9;

}  // namespace

RowStream::RowStream(PartitionClient& partitions, const GraphLayout& layout, size_t memory_bytes)
    : partitions_(partitions),
      layout_(layout),
      codec_(layout.vertex_count()),
      row_count_max_(std::clamp<size_t>(memory_bytes / kRequestMemoryDivisor / kRequestBytes, 1,
                                        layout.partition_count() * kRowsPerPartitionMax)),
      answer_bytes_max_(static_cast<uint32_t>(memory_bytes - memory_bytes / kRequestMemoryDivisor)),
      partition_share_(answer_bytes_max_ / codec_.get_width() / layout.partition_count() + 1) {}

uint64_t RowStream::count_neighbors(std::span<const Vertex> vertices, Direction direction,
                                    Vertex min_vertex) {
  GraphReader reader(partitions_, layout_);
  reader.request_rows(vertices, direction);
  reader.fetch_rows({.min_vertex = min_vertex, .neighbor_bytes_max = 0});
  std::array<Row, kGroupSize> rows{};
  uint64_t neighbor_count = 0;
  for (size_t first = 0; first < vertices.size(); first += kGroupSize)
    neighbor_count +=
        reader.read_rows({rows.data(), std::min(kGroupSize, vertices.size() - first)}).neighbor_count;
  return neighbor_count;
}

size_t RowStream::select_request_count(size_t row_count, size_t neighbor_count) const {
  const double capacity = kAnswerFillTarget * partition_share_ * layout_.partition_count();
  const double request_count =
      static_cast<double>(row_count) * std::max(1.0, capacity / static_cast<double>(neighbor_count + 1));
  return static_cast<size_t>(std::clamp(request_count, 1.0, static_cast<double>(row_count_max_)));
}

}  // namespace roundtrip
