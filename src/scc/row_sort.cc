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
  Vertex identity;
  uint32_t degree;
};

// Returns the indexes for which `is_selected` holds, ordered by label and then by index.
template <class Predicate>
Array<uint32_t> sort_indexes(const Array<OrderLabel>& labels, Predicate is_selected) {
  Array<uint64_t> keys;
  for (uint32_t index = 0; index < labels.size(); ++index) {
    if (is_selected(index)) keys.push_back(pack_key(labels[index].rank, index));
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
        order_(sort_indexes(labels_, [&](uint32_t index) { return graph.in_edges.get_degree(index) > 0; })),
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

  void renumber_sources() {
    std::vector<Buffer> new_indexes = merge_labels(exchange_buffers(worker_.exchange, encode_labels()));
    new_indexes = exchange_buffers(worker_.exchange, std::move(new_indexes));
    VertexRanges ranges(worker_.exchange, static_cast<uint32_t>(labels_.size()));
    Array<Vertex> new_vertices(graph_.get_row_count(), kNoVertex);
    const uint32_t* index = order_.data();
    for (uint32_t destination = 0; destination < new_indexes.size(); ++destination) {
      const Buffer bytes = std::move(new_indexes[destination]);
      for (ByteReader reader(bytes); !reader.is_at_end();) {
        new_vertices[*index++] = ranges.get_first_vertex(destination) + reader.read_value<uint32_t>();
      }
    }
    translate_vertices(worker_, graph_.ranges, new_vertices, graph_.in_edges.neighbors);
    graph_.ranges = std::move(ranges);
  }

  Array<OrderLabel> move_rows() {
    const std::vector<Buffer> runs = exchange_buffers(worker_.exchange, encode_runs());
    std::vector<ByteReader> readers(runs.begin(), runs.end());
    Adjacency& rows = graph_.in_edges;
    rows.offsets.assign(1, 0);
    rows.neighbors.resize(received_edge_count_);
    uint32_t edge_count = 0;
    for (const uint32_t sender : senders_) {
      const auto header = readers[sender].read_value<RowHeader>();
      const ByteSpan sources = readers[sender].read_bytes(header.degree * sizeof(Vertex));
      __builtin_prefetch(sources.data() + sources.size() + kArrayPaddingBytes);
      for (size_t offset = 0; offset < sources.size(); offset += sizeof(Vertex)) {
        const auto source = rows.neighbors[edge_count] = load_unaligned<Vertex>(&sources[offset]);
        edge_count += source == kNoVertex ? 0 : 1;
      }
      rows.offsets.push_back(edge_count);
      graph_.identities.push_back(header.identity);
    }
    rows.neighbors.resize(edge_count);
    return std::move(labels_);
  }

 private:
  SortKey get_sort_key(uint32_t index) const { return {labels_[index], graph_.ranges.get_vertex(index)}; }

  // A message is the run's edge count, and then its labels. Releases the labels.
  std::vector<Buffer> encode_labels() {
    const Array<OrderLabel> labels = std::move(labels_);
    std::vector<Buffer> messages;
    const uint32_t* index = order_.data();
    for (const auto [row_count, edge_count] : sent_runs_) {
      append_value(messages.emplace_back(), edge_count);
      uint8_t* output = messages.back().extend(row_count * sizeof(OrderLabel));
      for (size_t i = 0; i < row_count; ++i)
        store_unaligned(output + i * sizeof(OrderLabel), labels[*index++]);
    }
    return messages;
  }

  // Sets the labels and the senders of the worker's new rows. Returns each sender's new local indexes.
  std::vector<Buffer> merge_labels(std::vector<Buffer> messages) {
    Array<OrderLabel> labels;
    Array<uint32_t> senders;
    for (uint32_t sender = 0; sender < messages.size(); ++sender) {
      const Buffer bytes = std::exchange(messages[sender], {});
      ByteReader reader(bytes);
      received_edge_count_ += reader.read_value<uint32_t>();
      while (!reader.is_at_end()) {
        labels.push_back(reader.read_value<OrderLabel>());
        senders.push_back(sender);
      }
    }
    check_weight_capacity(worker_.memory, received_edge_count_ + kEdgesPerRowWeight * labels.size(),
                          worker_.context.memory_bytes);
    senders_ = sort_indexes(labels, [](uint32_t) { return true; });
    labels_.resize(labels.size());
    for (uint32_t index = 0; index < labels.size(); ++index) {
      const uint32_t arrival_index = senders_[index];
      labels_[index] = labels[arrival_index];
      senders_[index] = senders[arrival_index];
      append_value(messages[senders_[index]], index);
    }
    return messages;
  }

  // Releases the rows.
  std::vector<Buffer> encode_runs() {
    const Adjacency rows = std::move(graph_.in_edges);
    const Array<Vertex> identities = std::move(graph_.identities);
    std::vector<Buffer> runs;
    const uint32_t* index = order_.data();
    for (const auto [row_count, edge_count] : sent_runs_) {
      Buffer& run = runs.emplace_back();
      run.reserve(row_count * sizeof(RowHeader) + edge_count * sizeof(Vertex));
      for (const uint32_t* end = index + row_count; index != end; ++index) {
        if (order_.end() - index > 2 * kPrefetchDistance) {
          const uint32_t later_index = index[2 * kPrefetchDistance];
          __builtin_prefetch(&rows.offsets[later_index]);
          __builtin_prefetch(&identities[later_index]);
          __builtin_prefetch(rows.get_row(index[kPrefetchDistance]).data());
        }
        const std::span<const Vertex> row = rows.get_row(*index);
        append_value(run, RowHeader{identities[*index], rows.get_degree(*index)});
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
  uint64_t received_edge_count_ = 0;
  Array<uint32_t> senders_;  // by new local index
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
