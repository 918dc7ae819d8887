// The traversal that all steps share. In one round every active vertex sends a label along its row, in both
// directions at once, and each receiver decides whether it becomes active for the next round.
//
// A policy supplies:
//   uint32_t get_label(Direction, uint32_t index)            the label that an active vertex sends
//   bool receive_label(Direction, uint32_t index, uint32_t)  true to activate the vertex in that direction
#pragma once

#include <vector>

#include "base/divider.h"
#include "base/sort.h"
#include "scc/worker.h"

namespace roundtrip {

class Traversal {
 public:
  // Labels are below 2^label_bits. `rows` is indexed by Direction.
  Traversal(SccWorker& worker, const std::array<Adjacency, 2>& rows, unsigned label_bits)
      : worker_(worker),
        rows_(rows),
        index_bits_(std::bit_width(worker.row_count_max)),
        record_bytes_(divide_rounding_up(index_bits_ + label_bits, 8)),
        is_active_{std::vector<bool>(worker.row_count), std::vector<bool>(worker.row_count)} {}

  void activate_vertex(Direction direction, uint32_t index) {
    if (is_active_[direction][index]) return;
    is_active_[direction][index] = true;
    frontiers_[direction].push_back(index);
  }
  // True if the vertex has a label that it has not sent yet.
  bool is_active(Direction direction, uint32_t index) const { return is_active_[direction][index]; }

  // Returns the number of labels that all workers sent.
  template <class Policy>
  uint64_t run_round(Policy& policy) {
    worker_.context.throw_if_cancelled();
    std::array<Array<uint32_t>, 2> frontiers = std::move(frontiers_);
    Round round(worker_.exchange, {make_handler(kForward, policy), make_handler(kBackward, policy)});
    uint64_t sent_count = 0;
    for (const Direction direction : kDirections) {
      sort_keys(frontiers[direction]);
      for (const uint32_t index : frontiers[direction]) {
        is_active_[direction][index] = false;
        const std::span<const Vertex> row = rows_[direction].get_row(index);
        send_label(round, direction, row, policy.get_label(direction, index));
        sent_count += row.size();
      }
    }
    return round.finish(sent_count);
  }

  // Returns true once no vertex is active, or false once the traversal is bound by latency. It may run
  // `sparse_round_limit` rounds ahead of those that its labels pay for, so it crosses short links between
  // large communities but does not follow a long chain.
  template <class Policy>
  bool try_converge(Policy& policy, uint64_t sparse_round_limit) {
    constexpr uint64_t kWorkerLabelsPerRound = 1024;
    const uint64_t round_cost = kWorkerLabelsPerRound * worker_.exchange.get_worker_count();
    const uint64_t credit_max = sparse_round_limit * round_cost;
    for (uint64_t credit = credit_max; credit >= round_cost;) {
      const uint64_t sent_count = run_round(policy);
      if (sent_count == 0) return true;
      credit = std::min(credit - round_cost + sent_count, credit_max);
    }
    return false;
  }

 private:
  // A record is the receiver's local index and then the label, packed into `record_bytes_` bytes.
  void send_label(Round& round, Direction direction, std::span<const Vertex> row, uint32_t label) const {
    const VertexNumbering numbering = worker_.numbering;
    const uint64_t shifted_label = uint64_t{label} << index_bits_;
    const size_t record_bytes = record_bytes_;
    for (const Vertex neighbor : row) {
      const uint32_t shard = numbering.get_shard(neighbor);
      uint8_t* record = round.reserve(shard, record_bytes, direction);
      round.commit(shard, record + record_bytes, direction);
      store_unaligned(record, shifted_label | numbering.get_local_index(neighbor));
    }
  }

  template <class Policy>
  BatchHandler make_handler(Direction direction, Policy& policy) {
    return [this, direction, &policy](uint32_t, ByteSpan batch) {
      const unsigned index_bits = index_bits_;
      const size_t record_bytes = record_bytes_;
      const uint64_t record_mask = UINT64_MAX >> (64 - 8 * record_bytes);
      for (size_t offset = 0; offset < batch.size(); offset += record_bytes) {
        const uint64_t record = load_unaligned<uint64_t>(batch.data() + offset) & record_mask;
        const auto index = static_cast<uint32_t>(record & ((uint64_t{1} << index_bits) - 1));
        if (policy.receive_label(direction, index, static_cast<uint32_t>(record >> index_bits))) {
          activate_vertex(direction, index);
        }
      }
    };
  }

  SccWorker& worker_;
  const std::array<Adjacency, 2>& rows_;
  unsigned index_bits_;
  size_t record_bytes_;
  std::array<std::vector<bool>, 2> is_active_;
  std::array<Array<uint32_t>, 2> frontiers_;
};

}  // namespace roundtrip
