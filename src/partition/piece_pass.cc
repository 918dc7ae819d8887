#include "partition/piece_pass.h"

#include "partition/piece_builder.h"

namespace roundtrip {
namespace {

constexpr uint32_t kNoWorker = UINT32_MAX;
constexpr size_t kFragmentNeighborCountMax = 128;
// The rows between two checks for cancellation.
constexpr uint32_t kCancellationRowCount = 1 << 14;

class PiecePass {
 public:
  PiecePass(WorkerContext& context, const GraphLayout& layout, uint32_t first_piece, uint32_t end_piece)
      : context_(context),
        codec_(layout.vertex_count()),
        piece_divider_(layout.piece_count()),
        workers_(layout.piece_count(), kNoWorker),
        builder_indexes_(layout.piece_count()) {
    const uint32_t worker_count = context.exchange.get_worker_count();
    for (uint32_t piece = first_piece; piece < end_piece; ++piece) {
      workers_[piece] = piece % worker_count;
      if (workers_[piece] != context.exchange.get_worker_index()) continue;
      builder_indexes_[piece] = static_cast<uint32_t>(builders_.size());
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
    Round round(context_.exchange, {[this](uint32_t, ByteSpan batch) { receive_out_edges(batch); },
                                    [this](uint32_t, ByteSpan batch) { receive_in_edges(batch); }});
    for (uint32_t index = 0; index < shard.ranks.size(); ++index) {
      if (index % kCancellationRowCount == 0) context_.throw_if_cancelled();
      if (shard.ranks[index] == kNoVertex) continue;
      send_out_edges(round, shard.in_edges.get_row(index), shard.ranks[index]);
      send_in_edges(round, shard.in_edges.get_row(index), shard.ranks[index]);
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
  uint32_t get_worker(Vertex rank) const { return workers_[piece_divider_.get_remainder(rank)]; }
  PieceBuilder& get_builder(Vertex rank) {
    return builders_[builder_indexes_[piece_divider_.get_remainder(rank)]];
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

  // A record is a source and a target.
  void send_out_edges(Round& round, std::span<const Vertex> sources, Vertex target) const {
    const size_t record_bytes = size_t{2} * codec_.get_width();
    const uint64_t shifted_target = uint64_t{target} << 8 * codec_.get_width();
    for (const Vertex source : sources) {
      const uint32_t worker = get_worker(source);
      if (worker == kNoWorker) continue;
      uint8_t* record = round.reserve(worker, record_bytes, kForward);
      round.commit(worker, record + record_bytes, kForward);
      store_unaligned(record, shifted_target | source);
    }
  }

  void receive_out_edges(ByteSpan batch) {
    const VertexCodec codec = codec_;
    for (size_t offset = 0; offset < batch.size(); offset += size_t{2} * codec.get_width()) {
      const Vertex source = codec.load_vertex(&batch[offset]);
      get_builder(source).add_out_edge(get_row(source), codec.load_vertex(&batch[offset], 1));
    }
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
  VertexCodec codec_;
  Divider piece_divider_;
  std::vector<uint32_t> workers_;          // by piece; kNoWorker if the piece is not in this pass
  std::vector<uint32_t> builder_indexes_;  // by piece; only this worker's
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
