#include "scc/edge_sample.h"

#include <numeric>

#include "base/hash.h"

namespace roundtrip {
namespace {

constexpr uint32_t kSampledInEdgeCount = 3;

// `edges` holds (row index, neighbor) keys.
Adjacency build_rows(const Array<uint64_t>& edges, uint32_t row_count) {
  Adjacency rows{Array<uint32_t>(row_count + 1, 0), Array<Vertex>(edges.size())};
  for (const uint64_t edge : edges) ++rows.offsets[get_high_half(edge)];
  // Each offset starts at the end of its row and moves back as the row fills.
  std::inclusive_scan(rows.offsets.begin(), rows.offsets.end(), rows.offsets.begin());
  for (const uint64_t edge : edges) rows.neighbors[--rows.offsets[get_high_half(edge)]] = get_low_half(edge);
  return rows;
}

}  // namespace

Adjacency sample_out_edges(SccWorker& worker, const Adjacency& in_edges) {
  // A record is the source's local index and the target.
  const VertexCodec index_codec(worker.row_count_max);
  const VertexCodec vertex_codec(uint64_t{worker.row_count_max} * worker.exchange.get_worker_count());
  const size_t record_bytes = index_codec.get_width() + vertex_codec.get_width();
  Array<uint64_t> edges;
  Round round(worker.exchange,
              {[&edges, &worker, index_codec, vertex_codec, record_bytes](uint32_t, ByteSpan batch) {
                const size_t count =
                    std::min(batch.size() / record_bytes, worker.memory.sample_capacity - edges.size());
                const uint8_t* record = batch.data();
                for (uint64_t& edge : std::span(edges.extend(count), count)) {
                  edge = pack_key(index_codec.load_vertex(record),
                                  vertex_codec.load_vertex(record + index_codec.get_width()));
                  record += record_bytes;
                }
              }});
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    const std::span<const Vertex> sources = in_edges.get_row(index);
    const Vertex target = worker.get_vertex(index);
    const size_t stride = std::max<size_t>(sources.size() / kSampledInEdgeCount, 1);
    const size_t first = select_bucket(mix_bits(target), stride);
    for (size_t i = 0; i < std::min<size_t>(sources.size(), kSampledInEdgeCount); ++i) {
      const VertexLocation source = worker.locate_vertex(sources[first + i * stride]);
      uint8_t* record = round.reserve(source.worker_index, record_bytes);
      round.commit(source.worker_index, record + record_bytes);
      vertex_codec.store_vertex(index_codec.store_vertex(record, source.index), target);
    }
  }
  round.finish();
  return build_rows(edges, worker.row_count);
}

}  // namespace roundtrip
