#include "scc/pivot_traversal.h"

#include "base/divider.h"
#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr uint64_t kSparseRoundLimit = 24;
constexpr size_t kPrefetchDistance = 8;

}  // namespace

PivotTraversal::PivotTraversal(SccWorker& worker, const std::array<Adjacency, 2>& rows, uint32_t pivot,
                               uint32_t label_count)
    : worker_(worker),
      rows_(rows),
      label_count_(label_count),
      sender_(worker.exchange, worker.memory.label_capacity),
      credit_(worker.exchange.get_worker_count(), kSparseRoundLimit) {
  for (const Direction direction : kDirections) {
    labels_.pivots[direction].assign(worker.row_count, kNoPivot);
    if (pivot == kNoVertex) continue;
    labels_.pivots[direction][pivot] = worker.worker_index % label_count;
    labels_.frontiers[direction].push_back(pivot);
  }
}

bool PivotTraversal::try_run_round() {
  if (!credit_.allows_round()) return false;
  worker_.context.throw_if_cancelled();
  std::array<Array<uint32_t>, 2> frontiers = std::move(labels_.frontiers);
  Round round(worker_.exchange, {[this](uint32_t, ByteSpan batch) { receive_labels(kForward, batch); },
                                 [this](uint32_t, ByteSpan batch) { receive_labels(kBackward, batch); }});
  uint64_t edge_count = 0;
  for (const Direction direction : kDirections)
    edge_count += expand_frontier(round, direction, std::move(frontiers[direction]));
  edge_count = round.finish(edge_count);
  credit_.record_round(edge_count);
  followed_edge_count_ += edge_count;
  return edge_count > 0;
}

uint64_t PivotTraversal::expand_frontier(Round& round, Direction direction, Array<uint32_t> frontier) {
  const Adjacency& rows = rows_[direction];
  const VertexNumbering numbering = worker_.numbering;
  const uint32_t label_count = label_count_;
  sort_keys(frontier);
  sender_.start_sets(round, direction, worker_.row_count_max * label_count);
  uint64_t edge_count = 0;
  for (size_t position = 0; position < frontier.size(); ++position) {
    if (position + 2 * kPrefetchDistance < frontier.size()) {
      __builtin_prefetch(&rows.offsets[frontier[position + 2 * kPrefetchDistance]]);
      const std::span<const Vertex> later_row = rows.get_row(frontier[position + kPrefetchDistance]);
      __builtin_prefetch(later_row.data());
      __builtin_prefetch(later_row.data() + later_row.size());
    }
    const uint32_t index = frontier[position];
    const uint32_t label = label_count > 1 ? labels_.pivots[direction][index] : 0;
    for (const Vertex neighbor : rows.get_row(index))
      sender_.add_value(numbering.get_shard(neighbor),
                        numbering.get_local_index(neighbor) * label_count + label);
    edge_count += rows.get_degree(index);
  }
  sender_.finish();
  return edge_count;
}

// A branch on the previous label would be unpredictable.
void PivotTraversal::receive_labels(Direction direction, ByteSpan batch) {
  Array<uint32_t>& frontier = labels_.frontiers[direction];
  SetSender::visit_values(batch, [&](const ValueGroup& values) {
    const Divider divider(label_count_);
    uint8_t* const pivots = labels_.pivots[direction].data();
    uint32_t* end = frontier.extend(values.size());
    for (const uint32_t value : values) {
      const uint32_t index = divider.get_quotient(value);
      const unsigned previous = pivots[index];
      const unsigned new_count = (previous + 1) / (kNoPivot + 1);
      pivots[index] = static_cast<uint8_t>(previous & (divider.get_remainder(value) | (new_count - 1)));
      *end = index;
      end += new_count;
    }
    frontier.resize(end - frontier.data());
  });
}

}  // namespace roundtrip
