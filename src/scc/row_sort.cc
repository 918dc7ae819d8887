#include "scc/row_sort.h"

#include "base/hash.h"
#include "base/sort.h"
#include "graph/packed_key.h"
#include "scc/fetch.h"

namespace roundtrip {
namespace {

constexpr uint64_t kSamplesPerRange = 512;
constexpr ptrdiff_t kPrefetchDistance = 8;

struct SortKey {
  OrderLabel label;
  Vertex vertex;

  auto operator<=>(const SortKey&) const = default;
};

// The rows that one worker sends to another.
struct RunSize {
  uint32_t row_count = 0;
  uint32_t edge_count = 0;
};

// On the wire it precedes the row's sources.
struct RowHeader {
  OrderLabel label;
  Vertex identity;
  uint32_t degree;
};

// Returns the local indexes of the rows with edges, by ascending SortKey.
Array<uint32_t> sort_local_rows(const OrderedGraph& graph, const Array<OrderLabel>& labels) {
  Array<uint64_t> keys;
  for (uint32_t index = 0; index < labels.size(); ++index) {
    if (graph.in_edges.get_degree(index) > 0) keys.push_back(pack_key(labels[index].rank, index));
  }
  sort_keys(keys);
  for (size_t begin = 0, end = 0; begin < keys.size(); begin = end) {
    while (end < keys.size() && get_high_half(keys[end]) == get_high_half(keys[begin])) ++end;
    if (end - begin == 1) continue;
    const std::span<uint64_t> run(&keys[begin], end - begin);
    for (uint64_t& key : run) key = pack_key(labels[get_low_half(key)].distance, get_low_half(key));
    sort_keys(run);
  }
  Array<uint32_t> order(keys.size());
  std::ranges::transform(keys, order.begin(), get_low_half);
  return order;
}

std::vector<SortKey> decode_keys(std::span<const Buffer> buffers) {
  std::vector<SortKey> keys;
  for (const Buffer& buffer : buffers) {
    for (ByteReader reader(buffer); !reader.is_at_end();) keys.push_back(reader.read_value<SortKey>());
  }
  return keys;
}

class RowSorter {
 public:
  RowSorter(SccWorker& worker, OrderedGraph& graph, Array<OrderLabel> labels)
      : worker_(worker),
        graph_(graph),
        labels_(std::move(labels)),
        order_(sort_local_rows(graph, labels_)),
        sent_runs_(worker.exchange.get_worker_count()) {}

  std::vector<SortKey> select_splitters(uint64_t weight, uint32_t range_count) const {
    const uint64_t stride = weight / range_count / kSamplesPerRange + 1;
    std::vector<Buffer> outgoing(sent_runs_.size());
    uint64_t position = mix_bits(weight + worker_.worker_index) % stride;
    for (const uint32_t index : order_) {
      for (position += graph_.get_row_weight(index); position >= stride; position -= stride) {
        append_value(outgoing[0], get_sort_key(index));
      }
    }
    std::vector<SortKey> samples = decode_keys(exchange_buffers(worker_.exchange, std::move(outgoing)));
    std::ranges::sort(samples);
    Buffer splitters;
    for (size_t i = 1; i < range_count && !samples.empty(); ++i) {
      append_value(splitters, samples[i * samples.size() / range_count]);
    }
    return decode_keys(worker_.exchange.gather_all(splitters));
  }

  void divide_rows(std::span<const SortKey> splitters) {
    size_t destination = 0;
    for (const uint32_t index : order_) {
      while (destination < splitters.size() && splitters[destination] <= get_sort_key(index)) ++destination;
      ++sent_runs_[destination].row_count;
      sent_runs_[destination].edge_count += graph_.in_edges.get_degree(index);
    }
  }

  // A worker's new rows are the senders' runs, one after the other.
  void renumber_sources() {
    std::vector<Vertex> first_vertices;
    uint64_t weight = 0;
    for (const RunSize& run : exchange_values(worker_.exchange, sent_runs_)) {
      first_vertices.push_back(received_size_.row_count);
      received_size_.row_count += run.row_count;
      received_size_.edge_count += run.edge_count;
      weight += run.edge_count + kEdgesPerRowWeight * run.row_count;
    }
    check_weight_capacity(worker_.memory, weight, worker_.context.memory_bytes);
    VertexRanges ranges(worker_.exchange, received_size_.row_count);
    first_vertices = exchange_values(worker_.exchange, first_vertices);

    Array<Vertex> new_vertices(graph_.get_row_count(), kNoVertex);
    const uint32_t* index = order_.data();
    for (uint32_t destination = 0; destination < sent_runs_.size(); ++destination) {
      const Vertex first = ranges.get_first_vertex(destination) + first_vertices[destination];
      for (uint32_t i = 0; i < sent_runs_[destination].row_count; ++i) new_vertices[*index++] = first + i;
    }
    translate_vertices(worker_, graph_.ranges, new_vertices, graph_.in_edges.neighbors);
    graph_.ranges = std::move(ranges);
  }

  Array<OrderLabel> move_rows() {
    std::vector<Buffer> runs = exchange_buffers(worker_.exchange, encode_runs());
    Adjacency& rows = graph_.in_edges;
    rows.offsets.assign(1, 0);
    rows.neighbors.resize(received_size_.edge_count);
    uint32_t edge_count = 0;
    for (Buffer& run : runs) {
      for (ByteReader reader(run); !reader.is_at_end();) {
        const auto header = reader.read_value<RowHeader>();
        const ByteSpan sources = reader.read_bytes(header.degree * sizeof(Vertex));
        for (size_t offset = 0; offset < sources.size(); offset += sizeof(Vertex)) {
          const auto source = rows.neighbors[edge_count] = load_unaligned<Vertex>(&sources[offset]);
          edge_count += source == kNoVertex ? 0 : 1;
        }
        rows.offsets.push_back(edge_count);
        graph_.identities.push_back(header.identity);
        labels_.push_back(header.label);
      }
      run = {};
    }
    rows.neighbors.resize(edge_count);
    return std::move(labels_);
  }

 private:
  SortKey get_sort_key(uint32_t index) const { return {labels_[index], graph_.ranges.get_vertex(index)}; }

  // Releases the rows.
  std::vector<Buffer> encode_runs() {
    const Adjacency rows = std::move(graph_.in_edges);
    const Array<Vertex> identities = std::move(graph_.identities);
    const Array<OrderLabel> labels = std::move(labels_);
    std::vector<Buffer> runs;
    const uint32_t* index = order_.data();
    for (const auto [row_count, edge_count] : sent_runs_) {
      Buffer& run = runs.emplace_back();
      run.reserve(row_count * sizeof(RowHeader) + edge_count * sizeof(Vertex));
      for (const uint32_t* end = index + row_count; index != end; ++index) {
        if (order_.end() - index > 2 * kPrefetchDistance) {
          const uint32_t later_index = index[2 * kPrefetchDistance];
          __builtin_prefetch(&rows.offsets[later_index]);
          __builtin_prefetch(&labels[later_index]);
          __builtin_prefetch(&identities[later_index]);
          __builtin_prefetch(rows.get_row(index[kPrefetchDistance]).data());
        }
        const std::span<const Vertex> row = rows.get_row(*index);
        append_value(run, RowHeader{labels[*index], identities[*index], rows.get_degree(*index)});
        std::memcpy(run.extend(row.size_bytes()), row.data(), row.size_bytes());
      }
    }
    return runs;
  }

  SccWorker& worker_;
  OrderedGraph& graph_;
  Array<OrderLabel> labels_;
  Array<uint32_t> order_;
  std::vector<RunSize> sent_runs_;  // by destination
  RunSize received_size_;
};

}  // namespace

Array<OrderLabel> sort_rows(SccWorker& worker, OrderedGraph& graph, Array<OrderLabel> labels, uint64_t weight,
                            uint32_t range_count) {
  RowSorter sorter(worker, graph, std::move(labels));
  sorter.divide_rows(sorter.select_splitters(weight, range_count));
  sorter.renumber_sources();
  return sorter.move_rows();
}

}  // namespace roundtrip
