#include "partition/piece_assembly.h"

#include <numeric>

#include "base/scatter_loop.h"
#include "graph/graph_piece.h"
#include "partition/row_sort.h"
#include "partition/transfers/transfer_assembly.h"
#include "storage/content_checksum.h"

namespace roundtrip {
namespace {

// Two offsets, two account keys, and the order of arrival and its inverse.
constexpr uint64_t kBytesPerVertex = 32;
// A target and the low byte of its row.
constexpr uint64_t kBytesPerEdge = 5;
constexpr uint32_t kBucketRowCount = 256;
constexpr size_t kPrefetchDistanceBytes = 64;
constexpr size_t kPrefetchRowCount = 8;

class PieceAssembly {
 public:
  explicit PieceAssembly(const PartitionTask& task)
      : task_(task),
        layout_(task.get_parameters().layout()),
        row_count_(count_interleaved_vertices(layout_, task.get_index(), layout_.piece_count())) {}

  PartitionResult store_piece() {
    receive_vertices();
    if (!layout_.has_transfers()) check_size();
    PartitionResult result;
    list_heavy_accounts(*result.mutable_plan());
    count_text_sizes(*result.mutable_plan()->mutable_account_count_by_text_size());
    ContentChecksumWriter blob(
        task_.get_context().blobs.create_blob(fmt::format("piece-{}", task_.get_index())));
    blob.defer_sync();
    PieceRecord& record = *result.add_pieces();
    record.set_index(task_.get_index());
    record.set_memory_bytes(
        layout_.has_transfers()
            ? write_transfer_piece(task_, accounts_,
                                   estimate_assembly_bytes(row_count_, 0, 0) + account_bytes_, blob)
            : write_edge_piece(blob));
    record.set_content_checksum(blob.get_checksum());
    *record.mutable_blob() = blob.finish();
    return result;
  }

 private:
  uint32_t get_degree(Direction direction, size_t row) const {
    return offsets_[direction][row + 1] - offsets_[direction][row];
  }
  size_t get_bucket_end(size_t first_row) const { return std::min(first_row + kBucketRowCount, row_count_); }
  uint8_t* get_bucket(size_t first_row) {
    return reinterpret_cast<uint8_t*>(neighbors_.data()) + offsets_[kForward][first_row] * kBytesPerEdge;
  }

  // Returns the PieceRecord::memory_bytes.
  uint64_t write_edge_piece(BlobWriter& blob) {
    neighbors_.resize(std::max(divide_rounding_up(edge_counts_[kForward] * kBytesPerEdge, sizeof(Vertex)),
                               edge_counts_[kBackward]));
    PieceWriter writer(blob, layout_, accounts_, offsets_);
    for (const Direction direction : list_stored_directions(layout_)) {
      direction == kForward ? write_out_edges(writer) : write_in_edges(writer);
      writer.finish_rows();
    }
    neighbors_ = {};
    return accounts_.get_memory_bytes() + 2 * offsets_[kForward].size_bytes() +
           (edge_counts_[kForward] + edge_counts_[kBackward]) *
               VertexCodec(layout_.vertex_count()).get_width();
  }

  void receive_vertices() {
    task_.check_memory(estimate_assembly_bytes(row_count_, 0, 0));
    for (Array<uint32_t>& offsets : offsets_) offsets.assign(row_count_ + 1, 0);
    Array<uint32_t> arrival_indexes(row_count_);
    arrived_rows_.reserve(row_count_);
    AccountList arrived_accounts;
    task_.read_blocks(PartitionChannel::kVertices, [&](uint32_t, ByteSpan block) {
      for (ByteReader reader(block); !reader.is_at_end();) {
        const uint64_t row = reader.read_varint();
        check_invariant(row < row_count_, "a vertex belongs to the piece that receives it");
        for (const Direction direction : kDirections) {
          edge_counts_[direction] += offsets_[direction][row + 1] = reader.read_varint();
        }
        arrival_indexes[row] = arrived_rows_.size();
        arrived_rows_.push_back(row);
        arrived_accounts.push_back(AccountView::read_encoded(reader));
      }
      account_bytes_ = arrived_accounts.get_memory_bytes() - arrived_accounts.size() * sizeof(uint64_t);
      task_.check_memory(estimate_assembly_bytes(row_count_, 0, account_bytes_));
    });
    check_invariant(arrived_rows_.size() == row_count_, "every row of a piece has one vertex");
    for (const uint32_t index : arrival_indexes) accounts_.push_back(arrived_accounts[index]);
    for (Array<uint32_t>& offsets : offsets_)
      std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
  }

  void check_size() const {
    const uint64_t edge_count = std::ranges::max(edge_counts_);
    if (edge_count > UINT32_MAX) {
      throw Error(ErrorCode::kOutOfMemory, "a piece has {} edges and the limit is {}; use more partitions",
                  edge_count, UINT32_MAX);
    }
    uint64_t bucket_size_max = 0;
    for (size_t row = 0; row < row_count_; row += kBucketRowCount) {
      bucket_size_max = std::max<uint64_t>(bucket_size_max,
                                           offsets_[kForward][get_bucket_end(row)] - offsets_[kForward][row]);
    }
    task_.check_memory(estimate_assembly_bytes(row_count_, edge_count, account_bytes_) +
                       bucket_size_max * sizeof(Vertex));
  }

  void list_heavy_accounts(SearchPlan& plan) const {
    for (size_t row = 0; row < row_count_; ++row) {
      const uint64_t vertex = row * layout_.piece_count() + task_.get_index();
      if (vertex / layout_.partition_count() >= kHeavyAccountCountMax) break;
      HeavyAccount& heavy = *plan.add_heavy_accounts();
      heavy.set_vertex(static_cast<Vertex>(vertex));
      heavy.set_account(accounts_[row].to_string());
      heavy.set_out_degree(get_degree(kForward, row));
      heavy.set_in_degree(get_degree(kBackward, row));
    }
  }

  void count_text_sizes(google::protobuf::RepeatedField<uint64_t>& counts) const {
    for (size_t row = 0; row < row_count_; ++row) {
      const int size =
          accounts_[row].is_integer() ? 0 : static_cast<int>(accounts_[row].get_non_integer().size());
      if (size >= counts.size()) counts.resize(size + 1, 0);
      ++counts[size];
    }
  }

  // Storing an out-edge straight into its row would miss the cache twice. So it is appended to the bucket of
  // its row, and write_out_edges distributes each bucket while that is in the cache.
  void receive_out_edges() {
    for (size_t row = 0; row < row_count_; row += kBucketRowCount) bucket_ends_.push_back(get_bucket(row));
    uint64_t edge_count = 0;
    ValueGroup rows;
    ValueGroup targets;
    task_.read_records(PartitionChannel::kOutEdges, [&](uint32_t, ByteReader& reader) {
      rows.read_values(reader);
      targets.read_ascending(reader);
      edge_count += rows.size();
      run_scatter_loop(
          rows.size(), kBytesPerEdge,
          [&rows, ends = bucket_ends_.data()](size_t i) { return ends + rows[i] / kBucketRowCount; },
          [&](size_t i, uint8_t* entry) {
            __builtin_prefetch(entry + kPrefetchDistanceBytes, 1);
            entry[0] = static_cast<uint8_t>(rows[i]);
            store_unaligned(entry + 1, targets[i]);
          });
    });
    check_invariant(edge_count == edge_counts_[kForward] || layout_.omits_local_out_edges(),
                    "a piece receives all its out-edges");
  }

  // Returns the offsets of the rows in the buckets.
  Array<uint32_t> count_received_out_edges() {
    Array<uint32_t> offsets(row_count_ + 1, 0);
    for (size_t first_row = 0; first_row < row_count_; first_row += kBucketRowCount) {
      const uint8_t* const end = bucket_ends_[first_row / kBucketRowCount];
      for (const uint8_t* entry = get_bucket(first_row); entry != end; entry += kBytesPerEdge)
        ++offsets[first_row + entry[0] + 1];
    }
    std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
    return offsets;
  }

  void write_out_edges(PieceWriter& writer) {
    receive_out_edges();
    Array<uint32_t> cut_offsets;
    if (layout_.omits_local_out_edges()) cut_offsets = count_received_out_edges();
    const Array<uint32_t>& offsets = cut_offsets.empty() ? offsets_[kForward] : cut_offsets;
    writer.start_rows(offsets);
    Array<Vertex> targets;
    std::array<Vertex*, kBucketRowCount> row_ends{};
    for (size_t first_row = 0; first_row < row_count_; first_row += kBucketRowCount) {
      task_.get_context().throw_if_cancelled();
      const size_t end_row = get_bucket_end(first_row);
      targets.resize(offsets[end_row] - offsets[first_row]);
      const auto get_row_begin = [&](size_t row) {
        return targets.data() + (offsets[row] - offsets[first_row]);
      };
      for (size_t row = first_row; row < end_row; ++row) row_ends[row - first_row] = get_row_begin(row);
      const uint8_t* const entries = get_bucket(first_row);
      run_scatter_loop(
          targets.size(), 1, [&row_ends, entries](size_t i) { return &row_ends[entries[i * kBytesPerEdge]]; },
          [entries](size_t i, Vertex* end) {
            *end = load_unaligned<Vertex>(entries + i * kBytesPerEdge + 1);
          });
      // The bucket's entries are no longer needed, and its targets are smaller.
      Vertex* const sorted =
          neighbors_.data() + offsets_[kForward][first_row] * kBytesPerEdge / sizeof(Vertex);
      for (size_t row = first_row; row < end_row; ++row) {
        sort_row({get_row_begin(row), get_row_begin(row + 1)}, sorted + (offsets[row] - offsets[first_row]));
      }
      writer.append_neighbors({sorted, targets.size()});
    }
  }

  void write_in_edges(PieceWriter& writer) {
    writer.start_rows(offsets_[kBackward]);
    receive_in_edges();
    writer.append_neighbors({neighbors_.data(), edge_counts_[kBackward]});
  }

  void receive_in_edges() {
    const auto get_offset = [&](size_t arrival_index) {
      return &offsets_[kBackward][arrived_rows_[std::min(arrival_index, row_count_ - 1)]];
    };
    size_t arrival_index = 0;
    std::span<Vertex> unfilled;  // of the current row
    std::vector<Vertex> last_sources(task_.get_shard_count());
    ValueGroup sources;
    task_.read_records(PartitionChannel::kInEdges, [&](uint32_t shard, ByteReader& reader) {
      sources.read_rows(reader, layout_.vertex_count(), last_sources[shard]);
      for (std::span<const Vertex> rest = sources; !rest.empty();) {
        if (unfilled.empty()) {
          __builtin_prefetch(get_offset(arrival_index + 2 * kPrefetchRowCount));
          const Vertex* later_row = neighbors_.data() + *get_offset(arrival_index + kPrefetchRowCount);
          __builtin_prefetch(later_row, 1);
          __builtin_prefetch(later_row + kPrefetchDistanceBytes / sizeof(Vertex), 1);
          const uint32_t* offset = get_offset(arrival_index++);
          unfilled = {neighbors_.data() + offset[0], neighbors_.data() + offset[1]};
        }
        const size_t count = std::min(unfilled.size(), rest.size());
        std::copy_n(rest.begin(), count, unfilled.begin());
        unfilled = unfilled.subspan(count);
        rest = rest.subspan(count);
      }
    });
    check_invariant(arrival_index == row_count_ && unfilled.empty(), "a piece receives all its in-edges");
  }

  const PartitionTask& task_;
  const GraphLayout& layout_;
  size_t row_count_;
  AccountList accounts_;
  uint64_t account_bytes_ = 0;
  std::array<Array<uint32_t>, 2> offsets_;  // by Direction
  std::array<uint64_t, 2> edge_counts_{};   // by Direction
  Array<uint32_t> arrived_rows_;
  Array<Vertex> neighbors_;  // the buckets of out-edges, or the rows of in-edges
  std::vector<uint8_t*> bucket_ends_;
};

}  // namespace

uint64_t estimate_assembly_bytes(uint64_t vertex_count, uint64_t edge_count, uint64_t account_bytes) {
  // The accounts exist twice only before the edges arrive.
  return vertex_count * kBytesPerVertex + account_bytes + std::max(account_bytes, edge_count * kBytesPerEdge);
}

PartitionResult assemble_piece(const PartitionTask& task) { return PieceAssembly(task).store_piece(); }

}  // namespace roundtrip
