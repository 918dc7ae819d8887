#include "partition/component_edges.h"

#include "exchange/all_to_all.h"

namespace roundtrip {
namespace {

// The rows between two checks for cancellation.
constexpr uint32_t kCancellationRowCount = 1 << 16;

// The edges that a worker rejects of one sender, as varint distances between their positions.
struct RejectionWriter {
  Buffer distances;
  uint64_t accepted_run_length = 0;
};

class RejectionReader {
 public:
  explicit RejectionReader(ByteSpan distances) : distances_(distances) { read_distance(); }

  // Advances by one edge.
  bool is_next_rejected() {
    if (accepted_run_length_-- > 0) return false;
    read_distance();
    return true;
  }

 private:
  void read_distance() {
    accepted_run_length_ = distances_.is_at_end() ? UINT64_MAX : distances_.read_varint();
  }

  ByteReader distances_;
  uint64_t accepted_run_length_ = 0;
};

VertexCodec make_index_codec(Exchange& exchange, const GraphShard& shard) {
  const uint64_t account_count_max = exchange.reduce_all(shard.account_count(), Reduction::kMax);
  if (account_count_max > INT32_MAX) {
    throw Error(ErrorCode::kOutOfMemory, "a shard has {} accounts and the limit is {}; use more workers",
                account_count_max, INT32_MAX);
  }
  return VertexCodec(2 * account_count_max);
}

}  // namespace

ComponentEdges::ComponentEdges(WorkerContext& context, const PartitionRequest& request, size_t queue_bytes)
    : context_(context),
      numbering_(context.exchange.get_worker_count()),
      index_codec_(make_index_codec(context.exchange, request.shard())),
      in_edges_(load_in_edges(context.blobs, request.shard())),
      out_degrees_(request.shard().account_count(), 0),
      accepted_sources_(context, queue_bytes),
      edge_counts_(numbering_.get_shard_count()) {
  const Array<ComponentId> ids =
      read_component_ids(context.blobs, request.component_ids(), request.shard().account_count());
  drop_rejected_edges(ids,
                      exchange_buffers(context.exchange, send_sources(ids, request.largest_component_id())));
}

// A record is twice the source's local index. If the target's component is not the largest, the record is one
// more, and the component's ID follows. Returns the rejections by sender.
std::vector<Buffer> ComponentEdges::send_sources(const Array<ComponentId>& ids, ComponentId largest_id) {
  const VertexNumbering numbering = numbering_;
  const VertexCodec codec = index_codec_;
  std::vector<RejectionWriter> writers(numbering.get_shard_count());
  // Unlike `ids`, this fits the cache.
  std::vector<bool> is_in_largest(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) is_in_largest[index] = ids[index] == largest_id;
  Buffer accepted;
  const auto receive_sources = [&, codec](uint32_t sender, ByteSpan batch) {
    accepted.resize(sizeof(sender) + batch.size());
    store_unaligned(accepted.data(), sender);
    uint8_t* output = accepted.data() + sizeof(sender);
    uint64_t run_length = writers[sender].accepted_run_length;
    for (const uint8_t* input = batch.data(); input < batch.data() + batch.size();) {
      const uint32_t record = codec.load_vertex(input);
      input += codec.get_width();
      const bool has_id = record % 2 != 0;
      const bool is_same_component =
          has_id ? ids[record / 2] == load_unaligned<ComponentId>(input) : is_in_largest[record / 2];
      if (has_id) input += sizeof(ComponentId);
      if (is_same_component) {
        ++run_length;
        output = codec.store_vertex(output, record / 2);
      } else {
        append_varint(writers[sender].distances, std::exchange(run_length, 0));
      }
    }
    writers[sender].accepted_run_length = run_length;
    // A separate loop keeps more cache misses in flight.
    uint32_t* out_degrees = out_degrees_.data();
    for (const uint8_t* index = accepted.data() + sizeof(sender); index != output;
         index += codec.get_width()) {
      ++out_degrees[codec.load_vertex(index)];
    }
    accepted_sources_.push_batch({accepted.data(), output});
  };

  Round round(context_.exchange, {receive_sources});
  for (uint32_t index = 0; index < ids.size(); ++index) {
    if (index % kCancellationRowCount == 0) context_.throw_if_cancelled();
    if (ids[index] == kAcyclicComponent) continue;
    const bool has_id = ids[index] != largest_id;
    const size_t record_bytes = codec.get_width() + (has_id ? sizeof(ComponentId) : 0);
    const uint64_t suffix = uint64_t{ids[index]} << 8 * codec.get_width() | has_id;
    for (const Vertex source : in_edges_.get_row(index)) {
      const uint32_t shard = numbering.get_shard(source);
      uint8_t* record = round.reserve(shard, record_bytes);
      round.commit(shard, record + record_bytes);
      store_unaligned(record, suffix | numbering.get_local_index(source) << 1);
    }
  }
  round.finish();
  std::vector<Buffer> rejections;
  for (RejectionWriter& writer : writers) rejections.push_back(std::move(writer.distances));
  return rejections;
}

void ComponentEdges::drop_rejected_edges(const Array<ComponentId>& ids,
                                         const std::vector<Buffer>& rejections) {
  std::vector<RejectionReader> readers(rejections.begin(), rejections.end());
  const VertexNumbering numbering = numbering_;
  in_edges_.compact_rows([&](uint32_t index, std::span<Vertex> sources) {
    size_t kept_count = 0;
    if (ids[index] == kAcyclicComponent) return kept_count;
    for (const Vertex source : sources) {
      const uint32_t shard = numbering.get_shard(source);
      if (readers[shard].is_next_rejected()) continue;
      ++edge_counts_[shard];
      sources[kept_count++] = source;
    }
    return kept_count;
  });
}

void ComponentEdges::rank_sources(const Array<Vertex>& ranks, uint64_t vertex_count) {
  const VertexCodec rank_codec(vertex_count);
  const VertexCodec index_codec = index_codec_;
  Buffer replies(in_edges_.neighbors.size() * rank_codec.get_width());
  std::vector<uint8_t*> read_positions;
  uint8_t* position = replies.data();
  for (const uint64_t edge_count : edge_counts_) {
    read_positions.push_back(std::exchange(position, position + edge_count * rank_codec.get_width()));
  }

  std::vector<uint8_t*> write_positions = read_positions;
  Round round(context_.exchange, {[&](uint32_t sender, ByteSpan batch) {
                write_positions[sender] = std::ranges::copy(batch, write_positions[sender]).out;
              }});
  Buffer reply;
  for (Buffer batch; accepted_sources_.try_pop_batch(batch);) {
    context_.throw_if_cancelled();
    const size_t count = (batch.size() - sizeof(uint32_t)) / index_codec.get_width();
    const uint8_t* indexes = batch.data() + sizeof(uint32_t);
    reply.resize(count * rank_codec.get_width());
    uint8_t* output = reply.data();
    const Vertex* rank_table = ranks.data();
    for (size_t i = 0; i < count; ++i) {
      output = rank_codec.store_vertex(output, rank_table[index_codec.load_vertex(indexes, i)]);
    }
    send_bytes(round, load_unaligned<uint32_t>(batch.data()), reply);
  }
  round.finish();
  check_invariant(write_positions.back() == position, "every accepted source is answered");

  const VertexNumbering numbering = numbering_;
  for (Vertex& source : in_edges_.neighbors) {
    uint8_t*& next_rank = read_positions[numbering.get_shard(source)];
    source = rank_codec.load_vertex(std::exchange(next_rank, next_rank + rank_codec.get_width()));
  }
}

}  // namespace roundtrip
