// Runs the search of a time-ordered job in this process, and a brute force that shares no code with it.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "graph/transfers/transfer_details.h"
#include "results/block_format.h"
#include "results/witness/witness_block.h"
#include "search/search.h"
#include "search/transfers/transfer_slice.h"
#include "unit/support/graph_pieces.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/transfer_pieces.h"
#include "unit/support/worker_group.h"

namespace roundtrip {

struct Payment {
  auto operator<=>(const Payment&) const = default;

  Vertex source;
  Vertex target;
  int64_t time;
  double amount = 0;
};

struct PaymentRule {
  bool can_follow(const Payment& earlier, const Payment& later) const {
    const int64_t gap = later.time - earlier.time;
    return gap >= min_gap && gap <= max_gap.value_or(gap) &&
           (!min_ratio || later.amount >= *min_ratio * (1 - 1e-14) * earlier.amount) &&
           (!max_ratio || later.amount <= *max_ratio * (1 + 1e-14) * earlier.amount);
  }

  int64_t min_gap = 1;
  std::optional<int64_t> max_gap;
  std::optional<int64_t> max_span;
  std::optional<double> min_ratio;
  std::optional<double> max_ratio;
};

struct PaymentOptions {
  PaymentRule rule;
  unsigned min_length = 1;
  unsigned max_length = 6;
  uint32_t partition_count = 3;
  size_t memory_bytes = kSearchMemoryBytesMin;
  double quantum_seconds = 3600;
  bool count_only = false;
  // Whether the pieces say which transfers cannot be extended. Finding that out takes quadratic time here.
  bool marks_dead_ends = false;
  bool strides_starts = false;
  size_t id_padding_bytes = 0;
  // If positive, the search of start vertex 0 begins with this many slices by hash. Excludes
  // `strides_starts`.
  uint64_t hash_part_count = 0;
};

// Indexes of payments, from the earliest.
using PaymentChain = std::vector<size_t>;

struct PaymentOutcome {
  std::vector<PaymentChain> witnesses;  // sorted
  CycleTotals totals;
  uint64_t first_start_cycle_count = 0;
  double work_share = 0;  // the start vertices that the tasks have not left to their children
  size_t task_count = 0;
  size_t slice_task_count = 0;
  size_t block_bytes_max = 0;
  size_t round_count = 0;
  size_t round_bytes_max = 0;  // of the answers of one round
  size_t answer_bytes = 0;
};

// The order of accounts is unrelated to that of ranks.
inline uint64_t get_payment_account(Vertex vertex) { return mix_bits(vertex) % 97 * 10'000'000 + vertex; }

// Tries every sequence of payments.
inline std::vector<PaymentChain> list_expected_witnesses(const std::vector<Payment>& payments,
                                                         const PaymentOptions& options) {
  std::multimap<Vertex, size_t> payments_by_source;
  for (size_t index = 0; index < payments.size(); ++index)
    payments_by_source.emplace(payments[index].source, index);
  const auto get_preference = [&](const PaymentChain& chain) {
    std::vector<std::pair<int64_t, double>> hops;
    for (const size_t index : chain) hops.emplace(hops.begin(), payments[index].time, payments[index].amount);
    return std::tuple(hops[0].first, ~get_payment_account(payments[chain[0]].source), hops);
  };
  std::map<std::vector<Vertex>, PaymentChain> witness_by_cycle;
  PaymentChain chain;
  std::vector<Vertex> path;
  const std::function<void(size_t)> visit_payment = [&](size_t index) {
    const Payment& payment = payments[index];
    chain.push_back(index);
    path.push_back(payment.source);
    const int64_t span = payment.time - payments[chain[0]].time;
    const bool meets_span = span <= options.rule.max_span.value_or(span);
    if (meets_span && payment.target == path[0] && path.size() >= options.min_length) {
      std::vector<Vertex> cycle = path;
      std::ranges::rotate(cycle, std::ranges::min_element(cycle));
      PaymentChain& witness = witness_by_cycle[cycle];
      if (witness.empty() || get_preference(chain) > get_preference(witness)) witness = chain;
    }
    if (meets_span && path.size() < options.max_length && std::ranges::count(path, payment.target) == 0) {
      for (auto [next, end] = payments_by_source.equal_range(payment.target); next != end; ++next) {
        if (options.rule.can_follow(payment, payments[next->second])) visit_payment(next->second);
      }
    }
    chain.pop_back();
    path.pop_back();
  };
  for (size_t index = 0; index < payments.size(); ++index) visit_payment(index);
  std::vector<PaymentChain> witnesses;
  for (const auto& [cycle, witness] : witness_by_cycle) witnesses.push_back(witness);
  std::ranges::sort(witnesses);
  return witnesses;
}

// Only partition 0 counts as local, so that both routes are used.
class PaymentPartitions : public PartitionClient {
 public:
  // `payments` are distinct. A transfer's ID is its index and then padding.
  PaymentPartitions(const std::vector<Payment>& payments, const PaymentOptions& options,
                    PaymentOutcome& outcome)
      : outcome_(outcome) {
    set_layout(payments, options);
    std::vector<TestTransfer> transfers;
    for (const Payment& payment : payments) {
      const std::string id = std::to_string(transfers.size()) + std::string(options.id_padding_bytes, '_');
      Buffer details;
      append_transfer_details(details, {.id = id}, {}, std::nullopt);
      TestTransfer& transfer =
          transfers.emplace_back(payment.source, payment.target, Transfer{payment.time, payment.amount},
                                 std::string(as_text(details)));
      if (!options.marks_dead_ends) continue;
      transfer.has_predecessor = std::ranges::any_of(payments, [&](const Payment& earlier) {
        return earlier.target == payment.source && options.rule.can_follow(earlier, payment);
      });
      transfer.has_successor = std::ranges::any_of(payments, [&](const Payment& later) {
        return later.source == payment.target && options.rule.can_follow(payment, later);
      });
    }
    MemoryBlobs blobs;
    std::vector<std::vector<BlobRef>> pieces(options.partition_count);
    for (uint32_t index = 0; index < layout.piece_count(); ++index) {
      const auto blob = blobs.create_blob(std::to_string(index));
      write_transfer_piece(
          layout, index, transfers, [](Vertex vertex) { return std::to_string(get_payment_account(vertex)); },
          *blob);
      pieces[index % options.partition_count].push_back(blob->finish());
    }
    for (uint32_t index = 0; index < options.partition_count; ++index)
      partitions_.push_back(
          load_graph_partition(layout, index, blobs, pieces[index], make_serial_loop(pieces[index].size())));
  }

  const GraphPartition* find_local_partition(uint32_t index) override {
    return index == 0 ? partitions_.data() : nullptr;
  }
  void query_partitions(std::span<Buffer> queries, std::span<Buffer> answers,
                        const std::function<void()>& while_waiting) override {
    while_waiting();
    size_t bytes = 0;
    for (size_t index = 0; index < queries.size(); ++index) {
      if (!queries[index].empty())
        answers[index] = answer_partition_query(partitions_[index], queries[index]);
      bytes += answers[index].size();
    }
    ++outcome_.round_count;
    outcome_.round_bytes_max = std::max(outcome_.round_bytes_max, bytes);
    outcome_.answer_bytes += bytes;
  }

  GraphLayout layout;

 private:
  void set_layout(const std::vector<Payment>& payments, const PaymentOptions& options) {
    int64_t tick_max = 0;
    for (const Payment& payment : payments) {
      tick_max = std::max(tick_max, payment.time);
      layout.set_vertex_count(
          std::max<uint64_t>({layout.vertex_count(), payment.source + 1, payment.target + 1}));
    }
    layout.set_partition_count(options.partition_count);
    layout.set_piece_count(2 * options.partition_count);
    layout.mutable_transfers()->mutable_time_scale()->set_tick_max(tick_max);
    TransferRuleRecord& rule = *layout.mutable_transfers()->mutable_rule();
    rule.set_min_gap(options.rule.min_gap);
    rule.set_max_span(std::min(options.rule.max_span.value_or(tick_max), tick_max));
    rule.set_max_gap(std::min(options.rule.max_gap.value_or(tick_max), rule.max_span()));
    if (options.rule.min_ratio) rule.set_min_ratio(*options.rule.min_ratio);
    if (options.rule.max_ratio) rule.set_max_ratio(*options.rule.max_ratio);
  }

  PaymentOutcome& outcome_;
  std::vector<GraphPartition> partitions_;
};

// Throws kCorrupt if a hop's account or time is not that of the payment that its ID names.
inline void read_witnesses(ByteSpan segment, const std::vector<Payment>& payments, PaymentOutcome& outcome) {
  while (!segment.empty()) {
    const size_t block_size = get_block_size(segment);
    outcome.block_bytes_max = std::max(outcome.block_bytes_max, block_size);
    const WitnessBatch batch = decode_witness_block(segment.first(block_size));
    batch.visit_witnesses([&](std::span<const WitnessHop> hops) {
      PaymentChain& chain = outcome.witnesses.emplace_back();
      for (const WitnessHop& hop : hops) {
        TransferDetails details;
        decode_transfer_details(hop.details, hop.time, details);
        const Payment& payment = payments.at(chain.emplace_back(std::stoull(details.id)));
        if (hop.time.whole != payment.time ||
            batch.accounts[hop.source_index].get_integer() != get_payment_account(payment.source))
          throw Error(ErrorCode::kCorrupt, "the hop with the ID {} has another time or source", details.id);
      }
    });
    segment = segment.subspan(block_size);
  }
}

inline PaymentOutcome search_payments(const std::vector<Payment>& payments, const PaymentOptions& options) {
  PaymentOutcome outcome;
  PaymentPartitions partitions(payments, options, outcome);
  SearchRequest request;
  *request.mutable_layout() = partitions.layout;
  request.set_min_length(options.min_length);
  request.set_max_length(options.max_length);
  request.set_count_only(options.count_only);
  request.set_quantum_seconds(options.quantum_seconds);
  request.add_counted_starts(0);
  request.add_account_count_by_text_size(partitions.layout.vertex_count());
  const uint32_t stride = options.strides_starts ? options.partition_count : 1;
  std::vector<SearchTask> tasks(std::min<uint64_t>(stride, partitions.layout.vertex_count()));
  for (uint32_t first = 0; first < tasks.size(); ++first) {
    tasks[first].set_first_start(first);
    tasks[first].set_end_start(partitions.layout.vertex_count());
    tasks[first].set_start_stride(stride);
  }
  if (options.hash_part_count > 0) {
    tasks[0].set_first_start(1);
    for (const TransferSlice& part : TransferSlice().split_hashes(0, options.hash_part_count))
      tasks.push_back(part.to_task(0));
  }
  MemoryBlobs blobs;
  run_worker_group({.memory_bytes = options.memory_bytes}, blobs, [&](WorkerContext& context) {
    while (!tasks.empty()) {
      *request.mutable_task() = std::move(tasks.back());
      tasks.pop_back();
      const SearchResult result = run_search(context, partitions, request);
      ++outcome.task_count;
      outcome.slice_task_count += request.task().has_slice() ? 1 : 0;
      outcome.work_share += estimate_start_count(request.task());
      for (const SearchTask& child : result.children())
        outcome.work_share -= estimate_start_count(tasks.emplace_back(child));
      add_totals(outcome.totals, result.totals());
      for (const auto& [start, count] : result.cycle_count_by_start())
        outcome.first_start_cycle_count += count;
      if (!result.has_segment()) continue;
      read_witnesses(blobs.read_blob(result.segment()), payments, outcome);
      blobs.delete_blob(result.segment());
    }
  });
  std::ranges::sort(outcome.witnesses);
  return outcome;
}

}  // namespace roundtrip
