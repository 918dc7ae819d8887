// Lists the simple cycles of accounts on which some choice of transfers meets the rule of
// graph/transfers/transfer_rule.h, each with its witness. Such a choice is a chain.
//
// A cycle belongs to its lowest-ranked vertex, the start vertex s, so a search never enters a larger hub. The
// earliest transfer of a chain may leave any vertex m of the cycle. Cut at s, the chain is a forward half
// from s to m, which goes forward in time, and a backward half from s to m against the transfers, which goes
// backward in time. If m is s, the forward half is the whole cycle. For a batch of start vertices:
//
// 1. Expand (transfer_layers.cc). Each side grows one layer of transfers per round of queries. A
//    transfer enters a layer only if it can extend a chain of the previous layer, and only once, however many
//    chains lead to it.
// 2. Join (half_join.cc). At each vertex m that both sides reach, the halves are traced back to s as
//    simple paths. Two disjoint halves that meet the rule at s, and the span, give a candidate: a cycle and
//    its first hop.
// 3. Select (witness_writer.cc). The witness is found among all transfers of the cycle's pairs of accounts.
//    The cycle is written if the witness begins with the candidate's first hop, and is in the task's slice.
//
// Nothing is missed. Let W be the witness of a cycle. Exactly one task has its start vertex and, if that is
// divided, a slice that admits W (transfer_slice.h). By induction on the depth, each hop of W is in its layer
// of that task, with an origin at least as late as its own: a hop is left out only if it cannot extend a
// chain, is outside the slice, repeats a vertex, or neither can be extended nor meets the other side. So step
// 2 traces both halves of W, and lists the cycle with the first hop of W.
//
// Nothing is written twice. A cycle and a first hop determine m and both halves, so step 2 lists them at most
// once in a search. Step 3 finds the same W in every task, and accepts only its first hop and its slice.
//
// Steps 1 and 2 have limits on their memory and work, and write nothing. A batch that exceeds them is
// repeated with fewer start vertices, and a single start vertex is divided into slices, which become child
// tasks. Slices multiply if the rule confines neither their times nor their amounts. So such a start vertex
// first tries to list all its cycles of accounts, each with every first hop, in place of steps 1 and 2
// (account_cycles.cc).
#include "search/transfers/transfer_search.h"

#include <algorithm>

#include "search/task_splitting.h"
#include "search/transfers/account_cycles.h"
#include "search/transfers/slice_splitting.h"
#include "search/transfers/witness_writer.h"

namespace roundtrip {
namespace {

// The witnesses take one part in this many of the memory, and the layers and the join take the rest.
constexpr size_t kWitnessMemoryDivisor = 4;
// A search of this size takes a few tenths of a second. A larger one would leave other nodes idle.
constexpr size_t kStateCountMax = size_t{1} << 20;
// The load for which the size of a batch is chosen. Start vertices differ, and an overflow wastes the batch.
constexpr double kBatchLoad = 0.3;
constexpr double kBatchGrowthFactorMax = 8;
constexpr uint32_t kBatchShrinkFactor = 4;
// The first batch of a task ends at a rank that is greater by one part in this many, so its vertices are
// alike.
constexpr double kFirstBatchDivisor = 8;
// Of write_candidates. A larger factor saves rounds of queries, and lets a task overrun its quantum further.
constexpr uint64_t kFirstCandidateCount = 64;
constexpr uint64_t kCandidateGrowthFactor = 3;
constexpr double kHashPartCountMax = 32;

size_t select_state_count_max(size_t memory_bytes) {
  const size_t bytes = memory_bytes - memory_bytes / kWitnessMemoryDivisor;
  return std::clamp(bytes / (TransferLayers::kBytesPerState + HalfJoin::kBytesPerState),
                    TransferLayers::kStateCountMin, kStateCountMax);
}

class TransferSearch {
 public:
  TransferSearch(WorkerContext& context, PartitionClient& partitions, const SearchRequest& request,
                 size_t memory_bytes)
      : partitions_(partitions),
        request_(request),
        rule_(request.layout().transfers().rule()),
        slice_(request.task().slice()),
        state_count_max_(select_state_count_max(memory_bytes)),
        budget_(context, request.quantum_seconds()),
        layers_(partitions, request, slice_, state_count_max_, budget_),
        join_(request, rule_, slice_, layers_, state_count_max_, budget_),
        writer_(context, partitions, request, rule_, slice_, memory_bytes / kWitnessMemoryDivisor, budget_) {}

  SearchResult search_starts(const StartRange starts) {
    set_batch_size(starts.first / kFirstBatchDivisor / starts.stride);
    for (StartRange rest = starts; !rest.is_empty();) {
      const uint32_t done_count = starts.get_count() - rest.get_count();
      if (done_count > 0 && budget_.is_spent(static_cast<double>(rest.get_count()) / done_count)) {
        defer_starts(rest, done_count);
        break;
      }
      const uint32_t count = select_start_count(rest);
      if (try_search_batch(StartRange(rest).take_prefix(count))) {
        rest.take_prefix(count);
        budget_.record_progress();
      }
    }
    SearchResult result = writer_.finish();
    result.mutable_children()->Assign(budget_.get_deferred_tasks().begin(),
                                      budget_.get_deferred_tasks().end());
    return result;
  }

 private:
  void set_batch_size(double size) {
    batch_size_ =
        static_cast<uint32_t>(std::clamp(size, 1.0, kBatchLoad * static_cast<double>(state_count_max_)));
  }

  // A start vertex that had most states of an overflow is searched alone.
  uint32_t select_start_count(StartRange rest) const {
    if (heavy_start_ && *heavy_start_ >= rest.first)
      return std::clamp((*heavy_start_ - rest.first) / rest.stride, 1U, batch_size_);
    return std::min(batch_size_, rest.get_count());
  }

  // Returns false, having written and deferred nothing, if the batch must be smaller.
  bool try_search_batch(StartRange batch) {
    const uint32_t count = batch.get_count();
    const bool layers_fit = layers_.try_expand_starts(batch);
    if (layers_fit && join_.try_list_candidates(/*is_limited=*/true)) {
      write_candidates(batch, join_.get_candidates());
      const double load =
          std::max({layers_.get_load(), join_.get_load(), kBatchLoad / kBatchGrowthFactorMax});
      if (count == batch_size_ || load > kBatchLoad) set_batch_size(count * kBatchLoad / load);
      return true;
    }
    if (count > 1) {
      heavy_start_ = layers_fit ? std::nullopt : layers_.find_heaviest_start();
      set_batch_size(heavy_start_ ? count / 2 : count / kBatchShrinkFactor);
      return false;
    }
    std::vector<TransferSlice> parts;
    if (layers_fit) {
      parts = split_paths(slice_, rule_, layers_, join_.get_heavier_side());
    } else {
      const TransferLayers::LayerSample sample = layers_.sample_largest_layer();
      if (!slice_.has_hop_bounds() && !is_divisible_by_time(rule_, sample) &&
          try_write_account_cycles(batch,
                                   is_divisible_by_amount(slice_, rule_, request_.max_length(), sample)))
        return true;
      parts = split_largest_layer(slice_, rule_, request_.max_length(), sample, state_count_max_);
    }
    for (const TransferSlice& part : parts) budget_.defer_task(part.to_task(batch.first));
    if (parts.empty()) {  // There is at most one half of each length, so the join is small after all.
      join_.try_list_candidates(/*is_limited=*/false);
      write_candidates(batch, join_.get_candidates());
    }
    return true;
  }

  // Slices by amount list only the cycles that have a chain, so they are faster for all but a few cycles.
  bool try_write_account_cycles(StartRange batch, bool has_amount_slices) {
    join_.release_memory();
    AccountCycles cycles(partitions_, request_, state_count_max_, budget_);
    if (!cycles.try_list_cycles(batch.first) ||
        (has_amount_slices && cycles.get_candidate_count() > kFirstCandidateCount))
      return false;
    write_candidates(batch, cycles);
    return true;
  }

  // Under a ratio, one witness can cost a pass over a pair's transfers. The candidates of a single start
  // vertex are then taken in growing intervals of their hash, and the rest is deferred if it would exceed the
  // quantum.
  void write_candidates(StartRange batch, const auto& candidates) {
    const auto add_candidates = [&](HashInterval hashes) {
      candidates.visit_candidates([&](Candidate candidate) {
        if (hashes.contains(compute_cycle_hash(candidate.cycle))) writer_.add_candidate(candidate);
      });
    };
    const HashInterval hashes = slice_.get_hashes();
    if (batch.get_count() > 1 || !rule_.compares_amounts() ||
        candidates.get_candidate_count() <= kFirstCandidateCount)
      return add_candidates(hashes);
    writer_.flush_candidates();
    const double start_time = budget_.get_elapsed_time();
    uint64_t size = kFirstCandidateCount * HashInterval().get_size() / candidates.get_candidate_count();
    for (uint64_t first = hashes.first; first < hashes.end; size *= kCandidateGrowthFactor) {
      const uint64_t end = std::min(first + size, hashes.end);
      add_candidates({std::exchange(first, end), end});
      writer_.flush_candidates();
      const double task_count = budget_.count_tasks_for_rest(
          start_time, static_cast<double>(hashes.end - end) / static_cast<double>(end - hashes.first));
      if (task_count == 0) continue;
      for (const TransferSlice& part : slice_.split_hashes(end, std::min(task_count, kHashPartCountMax)))
        budget_.defer_task(part.to_task(batch.first));
      return;
    }
  }

  // Each slice that is already deferred counts as a quantum of the work of the `done_count` start vertices.
  void defer_starts(StartRange rest, uint32_t done_count) {
    const double time = budget_.get_elapsed_time() + static_cast<double>(budget_.get_deferred_tasks().size());
    for (SearchTask& task : split_range(rest.first, rest.end, done_count, time, rest.stride))
      budget_.defer_task(std::move(task));
  }

  PartitionClient& partitions_;
  const SearchRequest& request_;
  const TransferRule rule_;
  const TransferSlice slice_;
  const size_t state_count_max_;
  WorkBudget budget_;
  TransferLayers layers_;
  HalfJoin join_;
  WitnessWriter writer_;

  uint32_t batch_size_ = 1;
  std::optional<Vertex> heavy_start_;
};

}  // namespace

SearchResult search_transfers(WorkerContext& context, PartitionClient& partitions,
                              const SearchRequest& request, size_t memory_bytes) {
  if (request.send_paths()) throw Error(ErrorCode::kInternal, "a time-ordered search cannot run on a cell");
  return TransferSearch(context, partitions, request, memory_bytes)
      .search_starts(StartRange::from_task(request.task()));
}

Buffer answer_transfer_query(const GraphPartition& partition, QueryKind kind, ByteReader query) {
  if (kind == QueryKind::kExtensions) return answer_extension_query(partition, query);
  if (kind == QueryKind::kPairs) return answer_pair_query(partition, query);
  if (kind == QueryKind::kPairAmounts) return answer_amount_query(partition, query);
  if (kind == QueryKind::kDetails) return answer_details_query(partition, query);
  throw Error(ErrorCode::kCorrupt, "a query for transfers has the kind {}", static_cast<int>(kind));
}

}  // namespace roundtrip
