// A record is a ValueGroup of the sources' local indexes, and one of the targets', which ascend.
#include "scc/edge_sample.h"

#include <numeric>

#include "base/hash.h"
#include "graph/value_group.h"

namespace roundtrip {
namespace {

struct EdgeGroup {
  ValueGroup sources;
  ValueGroup targets;
};

void send_sample(const SccWorker& worker, const Adjacency& in_edges, Round& round) {
  std::vector<EdgeGroup> groups(worker.exchange.get_worker_count());
  const auto send_group = [&](uint32_t destination) {
    auto& [sources, targets] = groups[destination];
    if (sources.empty()) return;
    uint8_t* output = round.reserve(destination, 2 * sources.get_encoded_bytes_max());
    round.commit(destination, targets.write_ascending(sources.write_values(output)));
  };
  const VertexNumbering numbering = worker.numbering;
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    const std::span<const Vertex> row = in_edges.get_row(index);
    const size_t stride = std::max<size_t>(row.size() / kSampledInEdgeCount, 1);
    const size_t first = select_bucket(mix_bits(worker.get_vertex(index)), stride);
    for (size_t i = 0; i < std::min<size_t>(row.size(), kSampledInEdgeCount); ++i) {
      const Vertex source = row[first + i * stride];
      auto& [sources, targets] = groups[numbering.get_shard(source)];
      sources.push_back(numbering.get_local_index(source));
      targets.push_back(index);
      if (sources.is_full()) send_group(numbering.get_shard(source));
    }
  }
  for (uint32_t destination = 0; destination < groups.size(); ++destination) send_group(destination);
}

// Keeps the records encoded until all have arrived.
class SampleReceiver {
 public:
  explicit SampleReceiver(const SccWorker& worker) : worker_(worker), offsets_(worker.row_count + 1, 0) {}

  void receive_batch(uint32_t sender, ByteSpan batch) {
    if (bytes_.size() + edge_count_ * sizeof(Vertex) > worker_.memory.sample_bytes ||
        edge_count_ > worker_.memory.sample_edge_capacity)
      return;
    bytes_.append(batch);
    batches_.push_back({sender, batch.size()});
    ValueGroup sources;
    for (ByteReader reader(batch); !reader.is_at_end(); ValueGroup::skip_ascending(reader)) {
      sources.read_values(reader);
      for (const uint32_t source : sources) ++offsets_[source];
      edge_count_ += sources.size();
    }
  }

  Adjacency build_rows() {
    // Each offset starts at the end of its row and moves back as the row fills.
    std::inclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin());
    Array<Vertex> neighbors(edge_count_);
    const VertexNumbering numbering = worker_.numbering;
    auto [sources, targets] = EdgeGroup();
    ByteReader all_bytes(bytes_);
    for (const auto [sender, size_bytes] : batches_) {
      for (ByteReader reader(all_bytes.read_bytes(size_bytes)); !reader.is_at_end();) {
        sources.read_values(reader);
        targets.read_ascending(reader);
        ValueGroup& positions = sources;
        for (uint32_t& value : positions) __builtin_prefetch(&neighbors[value = --offsets_[value]], 1);
        for (size_t i = 0; i < positions.size(); ++i)
          neighbors[positions[i]] = numbering.make_vertex(targets[i], sender);
      }
    }
    return {std::move(offsets_), std::move(neighbors)};
  }

 private:
  struct Batch {
    uint32_t sender;
    size_t size_bytes;
  };

  const SccWorker& worker_;
  Array<uint32_t> offsets_;  // the degrees, until build_rows
  Buffer bytes_;
  Array<Batch> batches_;
  uint64_t edge_count_ = 0;
};

}  // namespace

Adjacency sample_out_edges(SccWorker& worker, const Adjacency& in_edges) {
  SampleReceiver receiver(worker);
  Round round(worker.exchange, {std::bind_front(&SampleReceiver::receive_batch, &receiver)});
  send_sample(worker, in_edges, round);
  round.finish();
  return receiver.build_rows();
}

}  // namespace roundtrip
