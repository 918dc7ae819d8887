#include "scc/pivot_traversal.h"

#include "base/divider.h"
#include "base/sort.h"
#include "scc/reached_filter.h"
#include "scc/round_credit.h"

namespace roundtrip {
namespace {

constexpr uint64_t kSparseRoundLimit = 24;
// The filter is updated after its own size in backward labels, or 1.5 per vertex if that is more. It is used
// if the edges suffice for this many updates, which keeps it below one byte per local edge.
constexpr uint64_t kFilterUpdateCountMin = 5;

class PivotTraversal {
 public:
  PivotTraversal(SccWorker& worker, const std::array<Adjacency, 2>& rows, unsigned label_bits)
      : worker_(worker),
        rows_(rows),
        worker_count_(worker.exchange.get_worker_count()),
        index_bits_(std::bit_width(worker.row_count_max)),
        record_bytes_(divide_rounding_up(index_bits_ + label_bits, 8)),
        filter_(worker) {
    for (Array<uint8_t>& pivots : labels_.pivots) pivots.assign(worker.row_count, kNoPivot);
    const uint64_t label_count =
        std::max(filter_.get_size_bytes() / record_bytes_, uint64_t{worker.row_count_max} * 3 / 2);
    const uint64_t edge_count_min =
        worker.exchange.reduce_all(rows[kBackward].neighbors.size(), Reduction::kMin);
    if (edge_count_min >= kFilterUpdateCountMin * label_count) labels_per_update_ = label_count;
  }

  void receive_label(Direction direction, uint32_t index, uint8_t label) {
    if (labels_.is_reached(direction, index)) return;
    labels_.pivots[direction][index] = label;
    frontiers_[direction].push_back(index);
  }

  PivotLabels run_rounds() {
    for (RoundCredit credit(worker_count_, kSparseRoundLimit); credit.allows_round();) {
      const uint64_t sent_count = run_round();
      if (sent_count == 0) break;
      credit.record_round(sent_count);
    }
    labels_.unexpanded_indexes = std::move(frontiers_[kBackward]);
    return std::move(labels_);
  }

 private:
  // Returns the number of labels that all workers sent.
  uint64_t run_round() {
    worker_.context.throw_if_cancelled();
    std::array<Array<uint32_t>, 2> frontiers = std::move(frontiers_);
    Round round(worker_.exchange, {make_handler(kForward), make_handler(kBackward)});
    const uint64_t forward_count = expand_frontier(round, kForward, frontiers[kForward], UINT64_MAX);
    const uint64_t backward_count =
        expand_frontier(round, kBackward, frontiers[kBackward], labels_per_update_);
    const uint64_t sent_count = round.finish(forward_count + backward_count);
    const auto is_dense = [&](uint64_t count) { return count / worker_count_ >= labels_per_update_ / 4 * 3; };
    if (is_dense(sent_count) && is_dense(worker_.exchange.reduce_all(backward_count, Reduction::kSum))) {
      filter_.update_bitmap(labels_.pivots[kBackward], kNoPivot);
    }
    return sent_count;
  }

  // Returns the number of labels sent. The vertices after `label_count_max` of them wait for the next round.
  uint64_t expand_frontier(Round& round, Direction direction, Array<uint32_t>& frontier,
                           uint64_t label_count_max) {
    constexpr size_t kPrefetchDistance = 8;
    const Adjacency& rows = rows_[direction];
    sort_keys(frontier);
    uint64_t sent_count = 0;
    size_t position = 0;
    for (; position < frontier.size() && sent_count < label_count_max; ++position) {
      if (position + 2 * kPrefetchDistance < frontier.size()) {
        __builtin_prefetch(&rows.offsets[frontier[position + 2 * kPrefetchDistance]]);
        __builtin_prefetch(rows.get_row(frontier[position + kPrefetchDistance]).data());
        if (direction == kBackward) filter_.prefetch_vertices(rows.get_row(frontier[position + 2]));
      }
      const uint8_t label = labels_.pivots[direction][frontier[position]];
      for (std::span<const Vertex> row = rows.get_row(frontier[position]); !row.empty();) {
        const std::span<const Vertex> neighbors = row.first(std::min<size_t>(row.size(), 64));
        row = row.subspan(neighbors.size());
        const uint64_t mask = direction == kBackward ? filter_.find_unreached(neighbors)
                                                     : UINT64_MAX >> (64 - neighbors.size());
        sent_count += send_label(round, direction, neighbors.data(), mask, label);
      }
    }
    frontiers_[direction].append(std::span(frontier).subspan(position));
    return sent_count;
  }

  // A record is the receiver's local index and then the label, packed into `record_bytes_` bytes.
  // Sends to the neighbors whose bit is set in `mask`, and returns their count.
  uint32_t send_label(Round& round, Direction direction, const Vertex* neighbors, uint64_t mask,
                      uint8_t label) const {
    const VertexNumbering numbering = worker_.numbering;
    const uint64_t shifted_label = uint64_t{label} << index_bits_;
    const size_t record_bytes = record_bytes_;
    uint32_t sent_count = 0;
    for (; mask != 0; mask &= mask - 1, ++sent_count) {
      const Vertex neighbor = neighbors[std::countr_zero(mask)];
      const uint32_t owner = numbering.get_shard(neighbor);
      uint8_t* record = round.reserve(owner, record_bytes, direction);
      round.commit(owner, record + record_bytes, direction);
      store_unaligned(record, shifted_label | numbering.get_local_index(neighbor));
    }
    return sent_count;
  }

  // receive_label without a branch, which would be unpredictable.
  BatchHandler make_handler(Direction direction) {
    return [this, direction](uint32_t, ByteSpan batch) {
      const unsigned index_bits = index_bits_;
      const size_t record_bytes = record_bytes_;
      const uint64_t record_mask = UINT64_MAX >> (64 - 8 * record_bytes);
      uint8_t* pivots = labels_.pivots[direction].data();
      Array<uint32_t>& frontier = frontiers_[direction];
      uint32_t* end = frontier.extend(batch.size() / record_bytes);
      for (size_t offset = 0; offset + record_bytes <= batch.size(); offset += record_bytes) {
        const uint64_t record = load_unaligned<uint64_t>(batch.data() + offset) & record_mask;
        const auto index = static_cast<uint32_t>(record & ((uint64_t{1} << index_bits) - 1));
        const unsigned previous = pivots[index];
        const unsigned new_count = (previous + 1) / (kNoPivot + 1);
        pivots[index] = static_cast<uint8_t>(previous & (record >> index_bits | (new_count - 1)));
        *end = index;
        end += new_count;
      }
      frontier.resize(end - frontier.data());
    };
  }

  SccWorker& worker_;
  const std::array<Adjacency, 2>& rows_;
  uint32_t worker_count_;
  unsigned index_bits_;
  size_t record_bytes_;
  PivotLabels labels_;
  std::array<Array<uint32_t>, 2> frontiers_;
  ReachedFilter filter_;
  uint64_t labels_per_update_ = UINT64_MAX;
};

}  // namespace

PivotLabels traverse_from_pivot(SccWorker& worker, const std::array<Adjacency, 2>& rows, uint32_t pivot,
                                unsigned label_bits) {
  PivotTraversal traversal(worker, rows, label_bits);
  for (const Direction direction : kDirections) {
    if (pivot != kNoVertex)
      traversal.receive_label(direction, pivot, label_bits > 0 ? worker.worker_index : 0);
  }
  return traversal.run_rounds();
}

}  // namespace roundtrip
