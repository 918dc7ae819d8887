#include "partition/piece_pass.h"

#include "base/sort.h"
#include "graph/packed_key.h"
#include "partition/out_edge_codec.h"
#include "partition/piece_builder.h"

namespace roundtrip {
namespace {

constexpr uint32_t kNoWorker = UINT32_MAX;
constexpr size_t kFragmentNeighborCountMax = 128;
// The rows between two checks for cancellation.
constexpr uint32_t kCancellationRowCount = 1 << 14;
constexpr size_t kPrefetchRowCount = 4;
constexpr size_t kVerticesPerCacheLine = 16;

// Where a piece is built.
struct PieceRoute {
  uint32_t worker = kNoWorker;  // if the piece is not in this pass
  uint32_t builder_index = 0;
};

// A source's position is its row, then `builder_bits` bits of its builder's index.
OutEdgeCodec make_out_edge_codec(const GraphLayout& layout, uint64_t worker_count, unsigned builder_bits) {
  const uint64_t edge_count_per_pair = (layout.edge_count() / worker_count / layout.piece_count()) + 1;
  return {static_cast<unsigned>(std::bit_width(layout.vertex_count() / layout.piece_count())) + builder_bits,
          layout.vertex_count() / edge_count_per_pair >> builder_bits};
}

// Returns packed keys (rank, local index), ascending.
Array<uint64_t> sort_by_rank(const Array<Vertex>& ranks) {
  Array<uint64_t> keys;
  keys.reserve(ranks.size());
  for (uint32_t index = 0; index < ranks.size(); ++index) {
    if (ranks[index] != kNoVertex) keys.push_back(pack_key(ranks[index], index));
  }
  sort_keys(keys);
  return keys;
}

class PiecePass {
 public:
  PiecePass(WorkerContext& context, const GraphLayout& layout, uint32_t first_piece, uint32_t end_piece)
      : context_(context),
        worker_count_(context.exchange.get_worker_count()),
        codec_(layout.vertex_count()),
        piece_divider_(layout.piece_count()),
        builder_bits_(std::bit_width((end_piece - first_piece - 1) / worker_count_)),
        out_edge_codec_(make_out_edge_codec(layout, worker_count_, builder_bits_)),
        routes_(layout.piece_count()),
        sent_targets_(worker_count_),
        received_targets_(worker_count_) {
    for (uint32_t piece = first_piece; piece < end_piece; ++piece) {
      routes_[piece] = {piece % worker_count_, (piece - first_piece) / worker_count_};
      if (routes_[piece].worker != context.exchange.get_worker_index()) continue;
      const uint64_t row_count =
          (layout.vertex_count() + layout.piece_count() - 1 - piece) / layout.piece_count();
      builders_.emplace_back(static_cast<uint32_t>(row_count), codec_);
    }
  }

  // A record is the rank, the out-degree and the in-degree as varints, then the account.
  void send_vertices(const RankedShard& shard) {
    Round round(context_.exchange, {[this](uint32_t, ByteSpan batch) { receive_vertices(batch); }});
    scan_accounts(context_.blobs, shard.shard, [&](uint32_t first_index, const AccountList& accounts) {
      context_.throw_if_cancelled();
      for (uint32_t i = 0; i < accounts.size(); ++i) {
        const uint32_t index = first_index + i;
        const Vertex rank = shard.ranks[index];
        const uint32_t worker = rank == kNoVertex ? kNoWorker : get_worker(rank);
        if (worker == kNoWorker) continue;
        uint8_t* record = round.reserve(worker, 3 * kVarintBytesMax + accounts[i].get_encoded_size_max());
        for (const uint32_t value : {rank, shard.out_degrees[index], shard.in_edges.get_degree(index)}) {
          record = write_varint(record, value);
        }
        round.commit(worker, accounts[i].write_encoded(record));
      }
    });
    round.finish();
    for (PieceBuilder& builder : builders_) builder.allocate_rows();
  }

  // The channel is the Direction.
  void send_edges(const RankedShard& shard) {
    const Array<uint64_t> keys = sort_by_rank(shard.ranks);
    const auto get_index = [&](size_t i) { return get_low_half(keys[std::min(i, keys.size() - 1)]); };
    Round round(context_.exchange,
                {[this](uint32_t sender, ByteSpan batch) { receive_out_edges(sender, batch); },
                 [this](uint32_t, ByteSpan batch) { receive_in_edges(batch); }});
    for (size_t i = 0; i < keys.size(); ++i) {
      if (i % kCancellationRowCount == 0) context_.throw_if_cancelled();
      __builtin_prefetch(&shard.in_edges.offsets[get_index(i + 2 * kPrefetchRowCount)]);
      const Vertex* later_row = shard.in_edges.get_row(get_index(i + kPrefetchRowCount)).data();
      __builtin_prefetch(later_row);
      __builtin_prefetch(later_row + kVerticesPerCacheLine);
      const Vertex rank = get_high_half(keys[i]);
      send_out_edges(round, shard.in_edges.get_row(get_index(i)), rank);
      send_in_edges(round, shard.in_edges.get_row(get_index(i)), rank);
    }
    round.finish();
  }

  std::vector<GraphPiece> finish() {
    std::vector<GraphPiece> pieces;
    for (PieceBuilder& builder : builders_) {
      context_.throw_if_cancelled();
      pieces.push_back(builder.finish());
    }
    return pieces;
  }

 private:
  uint32_t get_worker(Vertex rank) const { return routes_[piece_divider_.get_remainder(rank)].worker; }
  PieceBuilder& get_builder(Vertex rank) {
    return builders_[routes_[piece_divider_.get_remainder(rank)].builder_index];
  }
  uint32_t get_row(Vertex rank) const { return piece_divider_.get_quotient(rank); }

  void receive_vertices(ByteSpan batch) {
    for (ByteReader reader(batch); !reader.is_at_end();) {
      const auto rank = static_cast<Vertex>(reader.read_varint());
      std::array<uint32_t, 2> degrees;
      for (uint32_t& degree : degrees) degree = static_cast<uint32_t>(reader.read_varint());
      get_builder(rank).add_vertex(get_row(rank), degrees, AccountView::read_encoded(reader));
    }
  }

  void send_out_edges(Round& round, std::span<const Vertex> sources, Vertex target) {
    const OutEdgeCodec codec = out_edge_codec_;
    const Divider divider = piece_divider_;
    for (const Vertex source : sources) {
      const auto [worker, builder_index] = routes_[divider.get_remainder(source)];
      if (worker == kNoWorker) continue;
      const uint64_t position = uint64_t{divider.get_quotient(source)} << builder_bits_ | builder_index;
      uint8_t* record = round.reserve(worker, OutEdgeCodec::kRecordBytesMax, kForward);
      round.commit(worker, codec.write_edge(record, position, target, sent_targets_[worker]), kForward);
    }
  }

  void receive_out_edges(uint32_t sender, ByteSpan batch) {
    const OutEdgeCodec codec = out_edge_codec_;
    const unsigned builder_bits = builder_bits_;
    PieceBuilder* builders = builders_.data();
    Vertex target = received_targets_[sender];
    for (const uint8_t* input = batch.data(); input < batch.data() + batch.size();) {
      const uint64_t position = codec.read_edge(input, target);
      builders[position & ((1u << builder_bits) - 1)].add_out_edge(position >> builder_bits, target);
    }
    received_targets_[sender] = target;
  }

  // A record is a target, one byte with a number of sources, and those sources.
  void send_in_edges(Round& round, std::span<const Vertex> sources, Vertex target) const {
    const VertexCodec codec = codec_;
    const uint32_t worker = get_worker(target);
    while (worker != kNoWorker && !sources.empty()) {
      const size_t count = std::min(sources.size(), kFragmentNeighborCountMax);
      uint8_t* record =
          codec.store_vertex(round.reserve(worker, 1 + (count + 1) * codec.get_width(), kBackward), target);
      *record++ = static_cast<uint8_t>(count);
      for (const Vertex source : sources.first(count)) record = codec.store_vertex(record, source);
      round.commit(worker, record, kBackward);
      sources = sources.subspan(count);
    }
  }

  void receive_in_edges(ByteSpan batch) {
    const size_t width = codec_.get_width();
    for (const uint8_t* record = batch.data(); record < batch.data() + batch.size();) {
      const uint32_t count = record[width];
      const Vertex target = codec_.load_vertex(record);
      get_builder(target).add_in_edges(get_row(target), record + width + 1, count);
      record += 1 + (count + 1) * width;
    }
  }

  WorkerContext& context_;
  uint32_t worker_count_;
  VertexCodec codec_;
  Divider piece_divider_;
  unsigned builder_bits_;
  OutEdgeCodec out_edge_codec_;
  std::vector<PieceRoute> routes_;  // by piece
  // The last target of an out-edge, by peer.
  std::vector<Vertex> sent_targets_;
  std::vector<Vertex> received_targets_;
  std::vector<PieceBuilder> builders_;
};

}  // namespace

std::vector<GraphPiece> build_pieces(WorkerContext& context, const RankedShard& shard,
                                     const GraphLayout& layout, uint32_t first_piece, uint32_t end_piece) {
  PiecePass pass(context, layout, first_piece, end_piece);
  pass.send_vertices(shard);
  pass.send_edges(shard);
  return pass.finish();
}

}  // namespace roundtrip
