#include "search/paths/row_cache.h"

#include "search/query/zero_edge_query.h"

namespace roundtrip {
namespace {

constexpr size_t kBytesPerRow = 32;  // in a hash table that may have just grown
// A larger cache would only add misses of the processor's cache.
constexpr size_t kMemoryBytesMax = size_t{8} << 20;
// After an eviction every depth fetches its batch again, and those must leave room for progress.
constexpr size_t kBatchCountMin = size_t{2} * kCycleLengthMax;
constexpr size_t kFirstBatchSize = 64;

}  // namespace

RowCache::RowCache(GraphReader& reader, size_t memory_bytes)
    : reader_(reader),
      memory_bytes_(std::min(memory_bytes, kMemoryBytesMax)),
      batch_size_max_(1 + memory_bytes_ / kBatchCountMin / 2 / kBytesPerRow),
      batch_neighbor_count_max_(1 + memory_bytes_ / kBatchCountMin / 2 / sizeof(Vertex)),
      partitions_(reader.get_layout().partition_count()) {
  batch_sizes_.fill(std::min(kFirstBatchSize, batch_size_max_));
}

std::span<const Vertex> RowCache::get_later_neighbors(Vertex vertex) const {
  const Row* const row = find_row(vertex);
  if (row == nullptr || row->is_long()) return {};
  return std::span(neighbors_).subspan(row->offset + row->size);
}

// Reads no edge to vertex 0. Returns the number of neighbors. If that exceeds `neighbor_count_max`, the
// answers are unusable.
size_t RowCache::query_rows(std::span<const Vertex> vertices, VertexClass vertex_class,
                            size_t neighbor_count_max) {
  for (PartitionRows& rows : partitions_) rows = {};
  const auto partition_count = static_cast<uint32_t>(partitions_.size());
  for (const Vertex vertex : vertices)
    partitions_[vertex % partition_count].requests[kForward].keys.push_back(vertex / partition_count);
  // Exceeds the bytes of any answers with `neighbor_count_max` neighbors, their row ends and their rounding.
  const size_t bytes_max = (sizeof(Vertex) + 1) * neighbor_count_max + 3 * vertices.size();
  reader_.fetch_rows(partitions_, {.min_vertex = std::max(min_vertex_, 1U), .vertex_class = vertex_class},
                     bytes_max);
  size_t neighbor_count = 0;
  for (const PartitionRows& rows : partitions_) neighbor_count += rows.answers[kForward].neighbor_count;
  return neighbor_count;
}

Buffer RowCache::query_zero_edges(std::span<const Vertex> vertices) const {
  if (min_vertex_ > 0) return {vertices.size(), 0};
  return fetch_zero_edges(reader_.get_client(), reader_.get_layout(), vertices);
}

// For the vertices of the last query, in its order.
void RowCache::append_next_row(Vertex vertex, Array<Vertex>& neighbors) {
  RowSet& answer = partitions_[vertex % partitions_.size()].answers[kForward];
  const auto size = static_cast<uint32_t>(answer.row_ends.skip_rows(1));
  if (size > 0) unpack_fields(answer.neighbors.take_prefix(size), neighbors.extend(size));
}

void RowCache::fetch_rows(std::span<const Vertex> vertices, unsigned depth) {
  if (rows_.size() * kBytesPerRow + neighbors_.size_bytes() > memory_bytes_) {
    rows_.clear();
    neighbors_.clear();
  }
  size_t neighbor_count = 0;
  while ((neighbor_count = query_rows(vertices, {}, batch_neighbor_count_max_)) > batch_neighbor_count_max_) {
    if (vertices.size() == 1) {
      rows_[vertices[0]] = {UINT32_MAX, static_cast<uint32_t>(neighbor_count)};
      return;
    }
    batch_sizes_[depth] = 1 + (vertices.size() - 1) * batch_neighbor_count_max_ / neighbor_count / 2;
    vertices = vertices.first(batch_sizes_[depth]);
  }
  if (vertices.size() >= batch_sizes_[depth] && 2 * neighbor_count <= batch_neighbor_count_max_)
    batch_sizes_[depth] = std::min(2 * batch_sizes_[depth], batch_size_max_);
  const Buffer has_zero_edge = query_zero_edges(vertices);
  for (size_t index = 0; const Vertex vertex : vertices) {
    const size_t offset = neighbors_.size();
    append_next_row(vertex, neighbors_);
    if (has_zero_edge[index++] != 0) neighbors_.push_back(0);
    const Row row{static_cast<uint32_t>(offset), static_cast<uint32_t>(neighbors_.size() - offset)};
    if (!rows_.emplace(vertex, row).second) neighbors_.resize(offset);
  }
}

void RowCache::fetch_part(Vertex vertex, uint32_t row_size, size_t size_max, Cursor& cursor,
                          Array<Vertex>& neighbors) {
  constexpr uint64_t kKeyCount = uint64_t{1} << 32;
  uint64_t key_count = row_size <= size_max ? kKeyCount : 1 + kKeyCount / row_size * size_max * 3 / 4;
  for (;; key_count = divide_rounding_up(key_count, 2)) {
    key_count = std::min(key_count, kKeyCount - cursor.next_key);
    const VertexClass keys{static_cast<uint32_t>(cursor.next_key),
                           static_cast<uint32_t>(cursor.next_key + key_count - 1)};
    if (query_rows(std::span(&vertex, 1), keys, size_max) <= size_max) break;
  }
  neighbors.clear();
  append_next_row(vertex, neighbors);
  if (cursor.next_key == 0 && query_zero_edges(std::span(&vertex, 1))[0] != 0) neighbors.push_back(0);
  cursor.next_key += key_count;
  partitions_[vertex % partitions_.size()] = {};
}

}  // namespace roundtrip
