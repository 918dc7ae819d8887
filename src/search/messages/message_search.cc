// The strategy dfs: the search of search/kernel.cc, in which no row leaves its partition and nothing is
// gathered. A cell has one worker per partition. The state of a vertex stays with its owner, and the four
// steps become messages:
//
//  1. Expand. The owner of a start vertex chooses the depths f and b. An owner reads the rows of the vertices
//     that have reached it at depth d, its part of layer d + 1, and sends each target to that target's owner.
//  2. Intersect. Both sides send a vertex to the same owner, so finding meeting vertices needs no message.
//  3. Unblock. Every edge is blocked at first. An owner returns the meeting vertices to the workers that sent
//     them, which unblock their edges into them, and return the sources of those edges in turn, from the
//     outermost layer inward.
//  4. Join. Partial paths leave the start vertex over unblocked edges. Each owner extends those that arrive,
//     and sends them on. The owner of a meeting vertex pairs its heads and tails.
//
// Proof. The union of the workers' parts of a layer is the kernel's layer, and steps 2 and 3 keep at least
// the edges that the kernel's proof needs. By induction on d, the owner of v receives every edge of every
// unblocked walk of d edges to v. So the owner of a meeting vertex has all its heads and tails, and no other
// worker has a meeting edge into it. A cycle has one meeting vertex, hence exactly one worker writes it. What
// is blocked depends on no path.
//
// Supersteps. Batches (search/messages/batch_scheduler.h) start in every superstep and take one step in each,
// so one message per peer carries all steps of many batches. Different cells, also on the same nodes, never
// wait for each other.
//
// Memory. Messages and frontiers spill, and inner layers are read twice instead of being stored. That leaves
// the outermost layers and the unblocked edges, for which a batch is admitted against credit. If a worker
// runs out nevertheless, it discards the youngest batches, so the deepest work drains. A batch that exceeds
// the memory alone is divided into ranges or slices. All workers discard a batch in the same superstep, and
// none has written a cycle of it by then. Before it is divided, one worker tries the path search
// (search/paths/path_fallback.h), which does fetch rows, and all learn which start vertices that has
// finished.
#include "search/messages/message_search.h"

#include <list>
#include <ranges>

#include "search/messages/batch_scheduler.h"
#include "search/messages/search_share.h"

namespace roundtrip {
namespace {

constexpr size_t kBatchMemoryPercent = 72;  // of the layers' memory
constexpr size_t kListMemoryPercent = 24;
constexpr size_t kMemoryBytesPerChunkKey = 256;
constexpr size_t kChunkSizeMin = 64;
// With less, a slice of one vertex at every position might not fit.
constexpr size_t kBytesPerHopAndWorkerMin = 128;
// A side is at most this much deeper than half the search, because each level costs three supersteps.
// A batch of several start vertices needs one search for each depth.
constexpr unsigned kDepthExcessMax = 2;
constexpr unsigned kSharedDepthExcessMax = 1;
// When one worker's block is this full, all write theirs, because each would otherwise delay one superstep.
constexpr double kFullBlockLoad = 0.75;
constexpr double kQuantaPerChild = 2;  // of the start vertices so far, which are the heaviest
// Relaying saves a packet but doubles the bytes, and the strategy is chosen where those limit the search.
constexpr size_t kRelayedBytesMax = 6 << 10;

// Calls `visit(start, forward_depth, expected_edge_count)` for the worker's vertices in [first, end) that
// have edges on both sides. Gives each hop to the side with fewer walks, if all later rows have the usual
// length.
void plan_starts(const CellWorker& worker, uint64_t first, uint64_t end, unsigned search_depth, auto visit) {
  const GraphPartition& partition = worker.partition;
  const uint32_t count = partition.layout.partition_count();
  uint64_t index = (first + count - 1 - partition.index) / count;
  for (uint64_t start = index * count + partition.index; start < end; start += count, ++index) {
    std::array<double, 2> sizes{};
    for (const Direction side : kDirections) sizes[side] = count_neighbors(partition, side, index, start);
    if (std::ranges::min(sizes) == 0) continue;
    std::array<unsigned, 2> depths = {1, 1};
    while (depths[kForward] + depths[kBackward] < search_depth) {
      const Direction side = sizes[kForward] <= sizes[kBackward] ? kForward : kBackward;
      sizes[side] *= std::max(worker.edges_per_row, 2.0);
      ++depths[side];
    }
    visit(start, depths[kForward], std::fmin(sizes[0] + sizes[1], partition.layout.edge_count()));
  }
}

// Collective. The mean of the first few start vertices of `task`; fewer at low ranks, where it falls fast.
double estimate_edges_per_start(Exchange& exchange, const CellWorker& worker, const SearchTask& task,
                                unsigned search_depth) {
  const uint64_t first = task.first_start();
  const uint64_t worker_count = exchange.get_worker_count();
  const uint64_t start_count =
      std::min(std::clamp(first / 8, worker_count, 256 * worker_count), task.end_start() - first);
  double edge_count = 0;
  plan_starts(worker, first, first + start_count, search_depth,
              [&](Vertex, unsigned, double count) { edge_count += count; });
  return static_cast<double>(exchange.reduce_all(static_cast<uint64_t>(edge_count), Reduction::kSum)) /
         static_cast<double>(start_count);
}

struct RunningBatch {
  Batch batch;
  unsigned level_count;
  unsigned step_count = 0;
  unsigned step = 0;
  std::deque<SearchShare> searches;  // one for the start vertices of each forward depth

  size_t bytes = 0;
  size_t expected_bytes = 0;
  std::array<size_t, kCycleLengthMax - 1> allocated_bytes{};  // so far, by position
  Overflow overflow{};
};

// Sums over the workers, which travel with the last packets of a round.
struct RoundTotals {
  static constexpr unsigned kCountBitCount = 13;
  static constexpr unsigned kSampleBitCount = 64 - 3 * kCountBitCount;
  static constexpr size_t kSampleUnitsPerMemory = 1024;

  uint64_t spent_worker_count : kCountBitCount;
  uint64_t full_block_count : kCountBitCount;
  uint64_t overflowed_worker_count : kCountBitCount;
  uint64_t sample_unit_count : kSampleBitCount;
};

class MessageSearch : BatchMemory {
 public:
  MessageSearch(WorkerContext& context, const SearchRequest& request, const GraphPartition& partition,
                const SearchPlanner& planner, WorkBudget& budget, BlockBuilder& blocks,
                PathFallback& fallback)
      : exchange_(context.exchange),
        budget_(budget),
        blocks_(blocks),
        fallback_(fallback),
        search_depth_(planner.get_search_depth()),
        memory_bytes_(exchange_.reduce_all(get_memory_share(planner, kBatchMemoryPercent), Reduction::kMin)),
        sample_unit_bytes_(memory_bytes_ / RoundTotals::kSampleUnitsPerMemory + 1),
        worker_{partition,
                *this,
                get_chunk_size(),
                {context, get_memory_share(planner, kListMemoryPercent), get_chunk_size()},
                {request, planner, budget, blocks, fallback}},
        scheduler_(request, search_depth_, memory_bytes_,
                   estimate_edges_per_start(exchange_, worker_, request.task(), search_depth_)) {}

  void run_supersteps() {
    for (bool is_spent = false;;) {
      if (!is_spent || !scheduler_.can_defer_rest()) {
        for (const Batch& batch : scheduler_.admit_batches()) start_batch(batch);
      }
      if (batches_.empty()) break;
      const RoundTotals totals = run_round();
      is_spent = totals.spent_worker_count > 0 || scheduler_.has_surplus_slices();
      if (totals.full_block_count > 0 && blocks_.get_load() > kFullBlockLoad / 2) blocks_.flush_block();
      release_batches(totals);
    }
    if (scheduler_.has_remaining_tasks() &&
        exchange_.reduce_all(budget_.is_path_search_preferred(), Reduction::kMax) > 0)
      budget_.prefer_path_search();
    if (worker_.partition.index > 0) return;
    for (SearchTask& task : scheduler_.list_remaining_tasks(budget_.get_range_time() / kQuantaPerChild))
      budget_.defer_task(std::move(task));
  }

 private:
  size_t get_chunk_size() const { return kChunkSizeMin + memory_bytes_ / kMemoryBytesPerChunkKey; }
  size_t get_memory_share(const SearchPlanner& planner, size_t percent) const {
    const size_t bytes_min = kBytesPerHopAndWorkerMin * search_depth_ * (1 + exchange_.get_worker_count());
    return std::max(planner.get_layer_bytes_max(/*is_slice=*/true) * percent / 100, bytes_min);
  }

  void start_batch(const Batch& batch) {
    const uint32_t start_count = batch.get_start_count();
    const unsigned depth_max = std::min(
        search_depth_ - 1, search_depth_ / 2 + (start_count == 1 ? kDepthExcessMax : kSharedDepthExcessMax));
    const unsigned first_depth = batch.is_slice() ? batch.slice.depths[kForward] : search_depth_ - depth_max;
    const unsigned last_depth = batch.is_slice() ? first_depth : depth_max;
    const KeySpace keys(worker_.partition.layout, start_count);
    std::array<Array<uint32_t>, kCycleLengthMax> start_keys;  // by forward depth
    const Divider copies(divide_rounding_up(start_count, keys.get_copy_count()));
    plan_starts(worker_, batch.slice.start, batch.end_start, search_depth_,
                [&](Vertex start, unsigned depth, double) {
                  const uint32_t copy = copies.get_quotient(start - batch.slice.start);
                  start_keys[std::clamp(depth, first_depth, last_depth)].push_back(keys.get_key(start, copy));
                });
    RunningBatch& running = batches_.emplace_back(batch, std::max(last_depth, search_depth_ - first_depth));
    Slice slice = batch.slice;
    for (unsigned depth = first_depth; depth <= last_depth; ++depth) {
      slice.depths = {depth, search_depth_ - depth};
      const SearchShare& search = running.searches.emplace_back(
          SearchScope{worker_, slice, start_count == 1, keys}, std::move(start_keys[depth]));
      running.step_count = std::max(running.step_count, search.get_step_count());
    }
  }

  // ---- One superstep ----

  RoundTotals run_round() {
    worker_.lists.start_round();
    RoundTotals totals{budget_.is_spent(), blocks_.get_load() > kFullBlockLoad, 0, 0};
    uint64_t sample_bytes = 0;
    double sent_bytes = 0;  // to each worker; the usual depths send their outermost layers in two steps
    for (RunningBatch& running : batches_) {
      run_step(running);
      if (running.step - search_depth_ / 2 < 2)
        sent_bytes += scheduler_.estimate_message_bytes(running.batch) / 2;
      const bool has_overflowed = running.overflow.bytes > 0;
      totals.overflowed_worker_count |= has_overflowed;
      if (running.batch.is_sample && (has_overflowed || running.step == running.level_count))
        sample_bytes += running.expected_bytes;
    }
    totals.sample_unit_count =
        std::min<uint64_t>(divide_rounding_up(sample_bytes, sample_unit_bytes_),
                           (1U << RoundTotals::kSampleBitCount) / exchange_.get_worker_count() - 1);
    return std::bit_cast<RoundTotals>(
        worker_.lists.finish_round(std::bit_cast<uint64_t>(totals), sent_bytes > 2 * kRelayedBytesMax));
  }

  void run_step(RunningBatch& running) {
    current_batch_ = &running;
    for (SearchShare& search : running.searches) {
      if (running.step >= search.get_step_count()) continue;
      const size_t other_bytes = running.bytes - (running.step == 0 ? 0 : search.get_memory_bytes());
      search.run_step(running.step);
      if (running.overflow.bytes > 0) {
        running.overflow.forward_depth = search.get_slice().depths[kForward];
        running.overflow.position = select_split_position(running);
        discard_batch(running);
        break;
      }
      set_batch_bytes(running, other_bytes + search.get_memory_bytes());
    }
    for (Array<uint32_t>* scratch :
         {&worker_.sides[0].keys, &worker_.sides[1].keys, &worker_.targets, &worker_.sources}) {
      if (scratch->capacity() > 3 * worker_.chunk_size) *scratch = {};
    }
    ++running.step;
    budget_.poll_node();
  }

  // Collective. Tries the path search for each batch that would otherwise be divided, at the owner of its
  // first start vertex. Returns, by batch, the number of leading start vertices whose cycles that has
  // written.
  std::vector<uint64_t> try_path_searches(std::span<const uint64_t> overflows) {
    std::vector<uint64_t> done_counts(overflows.size());
    std::vector<std::pair<size_t, const Batch*>> candidates;
    for (size_t index = 0; RunningBatch& running : batches_) {
      if (scheduler_.needs_division(running.batch, std::bit_cast<Overflow>(overflows[index]))) {
        discard_batch(running);
        candidates.emplace_back(index, &running.batch);
      }
      ++index;
    }
    if (candidates.empty()) return done_counts;
    for (const auto& [index, batch] : candidates) {
      if (batch->slice.start % exchange_.get_worker_count() != worker_.partition.index) continue;
      done_counts[index] = batch->get_start_count() == 1
                               ? fallback_.try_write_cycles(std::span(&batch->slice, 1))
                               : fallback_.write_leading_starts({batch->slice.start, batch->end_start, 1});
    }
    exchange_.reduce_all(done_counts, Reduction::kMax);
    for (const auto& [index, batch] : candidates) {
      if (done_counts[index] == 0) budget_.record_abandoned_start(batch->slice.start);
    }
    return done_counts;
  }

  // Agrees on the batches that have overflowed, and writes the cycles of the others that have ended.
  void release_batches(RoundTotals totals) {
    std::vector<uint64_t> overflows;
    for (const RunningBatch& running : batches_)
      overflows.push_back(std::bit_cast<uint64_t>(running.overflow));
    if (totals.overflowed_worker_count > 0) exchange_.reduce_all(overflows, Reduction::kMax);
    uint64_t sample_start_count = 0;
    const std::vector<uint64_t> done_counts = try_path_searches(overflows);
    auto next = batches_.begin();
    for (size_t index = 0; index < overflows.size(); ++index) {
      const uint64_t overflow = overflows[index];
      const auto running = next++;
      if ((overflow != 0 || running->step == running->level_count) &&
          std::exchange(running->batch.is_sample, false))
        sample_start_count += running->batch.get_start_count();
      if (overflow != 0) {
        scheduler_.retry_batch(running->batch, std::bit_cast<Overflow>(overflow), done_counts[index]);
      } else if (running->step == running->step_count) {
        for (SearchShare& search : running->searches) search.write_cycles();
        scheduler_.finish_batch(running->batch);
      } else {
        continue;
      }
      set_batch_bytes(*running, 0);
      batches_.erase(running);
    }
    scheduler_.record_samples(sample_start_count, totals.sample_unit_count * sample_unit_bytes_);
  }

  // ---- Memory ----

  bool try_allocate(size_t bytes, unsigned position) override {
    current_batch_->allocated_bytes[position] += bytes;
    set_batch_bytes(*current_batch_, current_batch_->bytes + bytes);
    return try_expect(0);
  }

  bool try_expect(size_t bytes) override {
    RunningBatch& running = *current_batch_;
    running.expected_bytes += bytes;
    const size_t peak_bytes = std::max(running.bytes, running.expected_bytes);
    if (running.overflow.bytes == 0 && peak_bytes <= memory_bytes_) {
      for (auto other = batches_.rbegin(); used_bytes_ > memory_bytes_ && &*other != &running; ++other) {
        if (other->bytes > 0) discard_batch(*other);
      }
      if (used_bytes_ <= memory_bytes_ || running.bytes == 0) return true;
    }
    running.overflow.bytes = peak_bytes;
    return false;
  }

  void set_batch_bytes(RunningBatch& running, size_t bytes) {
    used_bytes_ += bytes - std::exchange(running.bytes, bytes);
  }

  void discard_batch(RunningBatch& running) {
    if (running.overflow.bytes == 0) running.overflow.bytes = std::min(running.bytes, memory_bytes_);
    running.searches.clear();
    set_batch_bytes(running, 0);
  }

  // The divisible position with the most memory. Favors the meeting position, whose division stores no half
  // path twice.
  unsigned select_split_position(const RunningBatch& running) const {
    return std::ranges::max(std::views::iota(0U, search_depth_ - 1), {}, [&](unsigned position) -> size_t {
      if (running.batch.slice.classes[position].get_key_count() == 1) return 0;
      return (1 + running.allocated_bytes[position]) * (position == Slice::kMeetingPosition ? 2 : 1);
    });
  }

  Exchange& exchange_;
  WorkBudget& budget_;
  BlockBuilder& blocks_;
  PathFallback& fallback_;
  const unsigned search_depth_;
  const size_t memory_bytes_;  // for all batches
  const size_t sample_unit_bytes_;
  CellWorker worker_;
  BatchScheduler scheduler_;

  std::list<RunningBatch> batches_;  // the oldest first; the same on every worker
  RunningBatch* current_batch_ = nullptr;
  size_t used_bytes_ = 0;
};

}  // namespace

void search_by_messages(WorkerContext& context, const SearchRequest& request, const GraphPartition& partition,
                        const SearchPlanner& planner, WorkBudget& budget, BlockBuilder& blocks,
                        PathFallback& fallback) {
  check_invariant(context.exchange.get_worker_count() >> RoundTotals::kCountBitCount == 0,
                  "RoundTotals can count the workers");
  context.exchange.limit_relayed_bytes(kRelayedBytesMax);
  MessageSearch(context, request, partition, planner, budget, blocks, fallback).run_supersteps();
}

}  // namespace roundtrip
