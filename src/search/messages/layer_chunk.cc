#include "search/messages/layer_chunk.h"

#include <ranges>

#include "search/query/query_format.h"
#include "search/query/row_ends.h"
#include "search/query/row_reader.h"

namespace roundtrip {
namespace {

// The targets of a usual chunk stay in the second-level cache.
constexpr size_t kChunkRowCountMax = 4096;
constexpr size_t kChunkRowCountMin = 256;
constexpr size_t kChunkCountMin = 8;
constexpr size_t kReservedEdgesPerRow = 32;

// The neighbors from `min_vertex` on.
auto view_row(const GraphPartition& partition, Direction side, uint32_t index, Vertex min_vertex) {
  const VertexCodec codec(partition.layout.vertex_count());
  const RowTable::Extent row = partition.rows[side].find_row(index);
  const uint8_t* const neighbors = partition.rows[side].get_neighbors() + row.offset * codec.get_width();
  const auto get_neighbor = [=](size_t position) { return codec.load_vertex(neighbors, position); };
  const auto positions = std::views::iota(0U, row.size);
  const uint32_t count =
      std::ranges::upper_bound(positions, min_vertex, std::greater(), get_neighbor) - positions.begin();
  return std::views::iota(0U, count) | std::views::transform(get_neighbor);
}

struct ChunkReader {
  void read_parts(KeySpan sources, size_t part_size) const {
    for (size_t first = 0; first < sources.size(); first += part_size)
      read_chunk(sources.subspan(first, std::min(part_size, sources.size() - first)));
  }

  void read_chunk(KeySpan sources) const {
    Array<uint32_t>& indexes = worker.sources;
    indexes.resize(sources.size());
    std::ranges::transform(sources, indexes.begin(),
                           [space = keys](uint32_t key) { return space.get_index(key); });
    check_keys(worker.partition.layout, worker.partition.index, indexes);
    LayerChunk chunk{Array<uint32_t>(sources)};
    chunk.rows.reserve(sources.size_bytes() * kReservedEdgesPerRow);
    chunk.edge_count = read_rows(worker.partition, side, indexes, {}, options, kUnpackedBitCount, chunk.rows);
    worker.lists.poll_round();
    if (chunk.edge_count == 0) return;
    if (chunk.edge_count > worker.chunk_size) {
      chunk = {};
      return sources.size() == 1 ? read_long_row(sources[0])
                                 : read_parts(sources, divide_rounding_up(sources.size(), 16));
    }
    std::span targets = chunk.get_targets();
    for (RowEndCursor row_ends(&chunk.rows[targets.size_bytes()]); !sources.empty();) {
      const uint32_t copy = keys.get_copy(sources[0]);
      const size_t row_count =
          std::ranges::upper_bound(sources, keys.make_key(worker.partition.index, copy + 1, 0) - 1) -
          sources.begin();
      sources = sources.subspan(row_count);
      const size_t edge_count = sources.empty() ? targets.size() : row_ends.skip_rows(row_count);
      keys.convert_vertices(targets.first(edge_count), copy);
      targets = targets.subspan(edge_count);
    }
    visit(chunk);
  }

  void read_long_row(uint32_t source) const {
    const auto row = view_row(worker.partition, side, keys.get_index(source), options.min_vertex);
    for (auto neighbor = row.begin(); neighbor != row.end(); worker.lists.poll_round()) {
      LayerChunk chunk{Array<uint32_t>(1, source), Buffer(worker.chunk_size * (sizeof(Vertex) + 1), 0)};
      for (; neighbor != row.end() && chunk.edge_count < worker.chunk_size; ++neighbor) {
        if (options.vertex_class.contains(*neighbor))
          store_unaligned(&chunk.rows[chunk.edge_count++ * sizeof(Vertex)], *neighbor);
      }
      keys.convert_vertices(chunk.get_targets(), keys.get_copy(source));
      if (chunk.edge_count > 0) visit(chunk);
    }
  }

  CellWorker& worker;
  const KeySpace keys;
  const Direction side;
  const RowOptions options;
  const std::function<void(LayerChunk&)>& visit;
};

}  // namespace

uint32_t count_neighbors(const GraphPartition& partition, Direction side, uint32_t index, Vertex min_vertex) {
  return view_row(partition, side, index, min_vertex).size();
}

void LayerChunk::select_edges(const VertexFilter& filter) {
  const std::span targets = get_targets();
  auto row_finder = RowEndCursor(&rows[targets.size_bytes()]).make_row_finder();
  Array<uint64_t> bits(divide_rounding_up(edge_count, 64));
  edge_count = test_vertices({.filter = filter}, targets, bits.data());
  const Array<uint32_t> row_sources = std::exchange(sources, Array<uint32_t>(edge_count));
  visit_set_bits(bits.data(), edge_count, [&, count = 0](uint32_t index) mutable {
    targets[count] = targets[index];
    sources[count++] = row_sources[row_finder.count_others_before(index)];
  });
}

void LayerChunk::retain_edges(const VertexFilter& filter, KeyRange range) {
  const std::span targets = get_targets();
  KeyBits bits = test_keys(filter, targets);
  for (size_t i = 0; i < targets.size(); ++i) bits[i / 64] |= uint64_t{range.contains(targets[i])} << i % 64;
  auto row_finder = RowEndCursor(&rows[targets.size_bytes()]).make_row_finder();
  edge_count = count_set_bits(bits);
  Buffer row_ends(divide_rounding_up(edge_count + sources.size(), 8), UINT8_MAX);
  visit_set_bits(bits.data(), edge_count, [&, count = size_t{0}](uint32_t index) mutable {
    const size_t position = count + row_finder.count_others_before(index);
    row_ends[position / 8] &= ~(1U << position % 8);
    targets[count++] = targets[index];
  });
  rows.resize(edge_count * sizeof(uint32_t));
  rows.append(row_ends);
}

bool LayerChunk::try_allocate(const SearchScope& scope, Direction side, unsigned depth) {
  scope.worker.memory.try_allocate(sources.size_bytes(),
                                   scope.slice.get_position(side, std::max(depth - 1, 1U)));
  return scope.try_allocate_edges(side, depth, get_targets(), sizeof(uint32_t));
}

void read_row_chunks(const SearchScope& scope, Direction side, RowOptions targets, KeySpan sources,
                     const std::function<void(LayerChunk&)>& visit) {
  targets.neighbor_count_max = static_cast<uint32_t>(scope.worker.chunk_size);
  const size_t part_size =
      std::min({std::max(scope.worker.chunk_size / kReservedEdgesPerRow, kReservedEdgesPerRow),
                kChunkRowCountMax, std::max(sources.size() / kChunkCountMin, kChunkRowCountMin)});
  // The later copies have higher start vertices, and so need fewer neighbors.
  const Vertex min_vertex = targets.min_vertex;
  for (size_t first = 0; first < sources.size(); first += part_size) {
    targets.min_vertex = min_vertex + scope.keys.get_copy(sources[first]) * scope.ranks_per_copy;
    ChunkReader{scope.worker, scope.keys, side, targets, visit}.read_chunk(
        sources.subspan(first, std::min(part_size, sources.size() - first)));
  }
}

// A self-loop is a local cycle.
void read_layer_chunks(const SearchScope& scope, Direction side, unsigned depth, KeySpan sources,
                       const std::function<void(LayerChunk&)>& visit) {
  read_row_chunks(scope, side,
                  {.min_vertex = scope.slice.start + (depth == 1 && !scope.home ? 0 : 1),
                   .vertex_class = scope.slice.get_class(side, depth)},
                  sources, visit);
}

}  // namespace roundtrip
