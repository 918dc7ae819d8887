// The strategy dfs: the search of search/kernel.cc, in which no row leaves its partition and nothing is
// gathered. A cell has one worker per partition. The state of a vertex stays with its owner, and the four
// steps become messages:
//
//   1. Expand. The owner of a start vertex chooses the depths f and b. An owner reads the rows of the
//   vertices that have
//      reached it at depth d, keeps them as its part of layer d + 1, and sends each target to that target's
//      owner.
//   2. Intersect. Both sides send a vertex to the same owner, so finding the meeting vertices needs no
//   message.
//   3. Unblock. Every edge is blocked at first. An owner returns the meeting vertices to the workers that
//   sent them, which
//      unblock their edges into them, and return the sources of those edges in turn, from the outermost layer
//      inward.
//   4. Join. Partial paths leave the start vertex over unblocked edges. Each owner extends those that arrive,
//   and sends
//      them to the owners of their next vertices. The owner of a meeting vertex pairs its heads and tails.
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
// Memory. A batch is admitted against credit for its expected size. If a worker runs out nevertheless, it
// discards the youngest batches, so the deepest work drains. A batch that exceeds the memory alone is divided
// into ranges or slices. All workers discard a batch in the same superstep, and none has written a cycle of
// it by then. A worker cannot refuse a message while its own layers still hold the memory, so what arrives
// during a round waits in a queue that spills.
#include "search/messages/message_search.h"

#include <ranges>

#include "exchange/spill_queue.h"
#include "search/messages/batch_scheduler.h"
#include "search/messages/search_share.h"

namespace roundtrip {
namespace {

// Of the layers' memory. The rest is for the copies and filters of one step.
constexpr double kBatchMemoryShare = 0.75;
constexpr double kInboxMemoryShare = 0.07;
// With less, a slice of one vertex at every position might not fit.
constexpr size_t kBytesPerHopAndWorkerMin = 128;
// Decoding multiplies a record's size by about this.
constexpr size_t kDecodedBytesPerByte = 2;
// A side is at most this much deeper than half the search, because each level costs three supersteps.
// Start vertices that share their layers are light, and need one search for each depth.
constexpr unsigned kDepthExcessMax = 2;
constexpr unsigned kSharedDepthExcessMax = 1;

// The neighbors from `start` on.
uint32_t count_neighbors(const GraphPartition& partition, Direction side, uint32_t key, Vertex start) {
  const VertexCodec codec(partition.layout.vertex_count());
  const RowTable::Extent row = partition.rows[side].find_row(key);
  const uint8_t* const neighbors = partition.rows[side].get_neighbors() + row.offset * codec.get_width();
  const auto indexes = std::views::iota(0U, row.size);
  return std::ranges::partition_point(indexes,
                                      [&](size_t index) {
                                        return codec.load_vertex(neighbors + index * codec.get_width()) >=
                                               start;
                                      }) -
         indexes.begin();
}

struct RunningBatch {
  // One more superstep confirms that the last records have fit everywhere.
  bool has_ended() const { return step > SearchShare::get_step_count(level_count); }

  Batch batch;
  unsigned level_count;
  unsigned step = 0;
  // One search for the start vertices of each forward depth; null while this worker has no part in it.
  std::array<std::unique_ptr<SearchShare>, kCycleLengthMax> searches;
  std::array<size_t, kCycleLengthMax> search_bytes{};
  size_t bytes = 0;       // their sum
  size_t peak_bytes = 0;  // projections included
  std::optional<Overflow> overflow;
  bool is_released = false;  // on all workers
};

// Sums over the workers, which travel with the last packets of a round.
struct RoundTotals {
  static constexpr unsigned kCountBitCount = 13;

  uint64_t spent_worker_count : kCountBitCount;
  uint64_t overflowed_worker_count : kCountBitCount;
  uint64_t sample_bytes : 64 - 2 * kCountBitCount;  // the highest field, so that it can only wrap around
};

class MessageSearch {
 public:
  MessageSearch(WorkerContext& context, const SearchRequest& request, const GraphPartition& partition,
                const SearchPlanner& planner, WorkBudget& budget, BlockBuilder& blocks)
      : exchange_(context.exchange),
        partition_(partition),
        budget_(budget),
        search_depth_(planner.get_search_depth()),
        memory_bytes_(exchange_.reduce_all(
            std::max(get_memory_share(planner, kBatchMemoryShare),
                     kBytesPerHopAndWorkerMin * search_depth_ * (1 + exchange_.get_worker_count())),
            Reduction::kMin)),
        scheduler_(request, search_depth_, memory_bytes_),
        inbox_(context, get_memory_share(planner, kInboxMemoryShare)),
        joiner_(request, planner, budget, blocks),
        share_context_{
            partition, budget, 2 * planner.get_fetch_row_count_max(),
            [this](size_t bytes, size_t projected_bytes) { return try_reserve(bytes, projected_bytes); }},
        path_context_{partition, joiner_, planner.get_pruned_edge_count_max()} {}

  void run_supersteps() {
    for (bool is_spent = false;;) {
      if (!is_spent || !scheduler_.has_progress()) {
        for (const Batch& batch : scheduler_.admit_batches()) start_batch(batch);
      }
      if (batches_.empty()) break;
      const RoundTotals totals = run_round();
      is_spent = totals.spent_worker_count > 0 || scheduler_.has_surplus_slices();
      release_batches(totals);
      deliver_records();
      std::erase_if(batches_, [](const RunningBatch& running) { return running.is_released; });
    }
    if (partition_.index > 0) return;
    for (SearchTask& task : scheduler_.list_remaining_tasks(budget_.get_elapsed_time()))
      budget_.defer_task(std::move(task));
  }

 private:
  static size_t get_memory_share(const SearchPlanner& planner, double share) {
    return static_cast<size_t>(share * static_cast<double>(planner.get_layer_bytes_max(/*is_slice=*/true)));
  }

  // ---- Starting a batch ----

  // Gives each hop to the side with fewer walks, as if every row after the first had the mean length. Returns
  // 0 if a side has no edge.
  unsigned select_forward_depth(uint32_t key, Vertex start, unsigned depth_max) const {
    const double growth = std::max(static_cast<double>(partition_.layout.edge_count()) /
                                       static_cast<double>(partition_.layout.vertex_count()),
                                   2.0);
    std::array<double, 2> walk_counts{};
    for (const Direction side : kDirections) {
      walk_counts[side] = count_neighbors(partition_, side, key, start);
      if (walk_counts[side] == 0) return 0;
    }
    std::array<unsigned, 2> depths = {1, 1};
    while (depths[kForward] + depths[kBackward] < search_depth_) {
      const Direction side = walk_counts[kForward] <= walk_counts[kBackward] ? kForward : kBackward;
      walk_counts[side] *= growth;
      ++depths[side];
    }
    return std::clamp(depths[kForward], search_depth_ - depth_max, depth_max);
  }

  void start_batch(const Batch& batch) {
    const unsigned depth_excess = batch.get_start_count() == 1 ? kDepthExcessMax : kSharedDepthExcessMax;
    const unsigned depth_max = std::min(search_depth_ - 1, search_depth_ / 2 + depth_excess);
    RunningBatch& running =
        batches_.emplace_back(batch, batch.is_slice() ? std::ranges::max(batch.slice.depths) : depth_max);
    const uint64_t partition_count = partition_.layout.partition_count();
    std::array<Array<uint32_t>, kCycleLengthMax> keys_by_depth;
    for (uint64_t key = (batch.slice.start + partition_count - 1 - partition_.index) / partition_count;;
         ++key) {
      const uint64_t start = key * partition_count + partition_.index;
      if (start >= batch.end_start) break;
      keys_by_depth[batch.is_slice() ? batch.slice.depths[kForward]
                                     : select_forward_depth(key, start, depth_max)]
          .push_back(key);
    }
    for (unsigned depth = 1; depth < search_depth_; ++depth) {
      if (!keys_by_depth[depth].empty()) add_search(running, depth, std::move(keys_by_depth[depth]));
    }
  }

  void add_search(RunningBatch& running, unsigned forward_depth, Array<uint32_t> start_keys) {
    Slice slice = running.batch.slice;
    slice.depths = {forward_depth, search_depth_ - forward_depth};
    running.searches[forward_depth] = std::make_unique<SearchShare>(
        share_context_, path_context_, slice, running.batch.get_start_count() == 1, std::move(start_keys));
  }

  // ---- One superstep ----

  RoundTotals run_round() {
    Round round(exchange_, {[this](uint32_t sender, ByteSpan records) {
                  Buffer message;
                  message.reserve(sizeof(sender) + records.size());
                  append_value(message, sender);
                  message.append(records);
                  inbox_.move_batch(message);
                }});
    RecordSender sender(round, partition_.layout);
    RoundTotals totals{budget_.is_spent() ? 1U : 0U, 0, 0};
    for (batch_index_ = 0; batch_index_ < batches_.size(); ++batch_index_) {
      RunningBatch& running = batches_[batch_index_];
      run_step(running, sender);
      if (++running.step == running.level_count) round.poll();
      budget_.poll_node();
      if (running.overflow) totals.overflowed_worker_count = 1;
      if (running.batch.is_sample && (running.overflow || running.step == running.level_count))
        totals.sample_bytes += running.peak_bytes;
    }
    return std::bit_cast<RoundTotals>(round.finish(std::bit_cast<uint64_t>(totals)));
  }

  void run_step(RunningBatch& running, RecordSender& sender) {
    for (forward_depth_ = 1; forward_depth_ < search_depth_; ++forward_depth_) {
      SearchShare* const search = running.searches[forward_depth_].get();
      if (search == nullptr) continue;
      if (running.step < SearchShare::get_step_count(running.level_count)) {
        sender.set_search_id(batch_index_ * search_depth_ + forward_depth_);
        search->run_step(running.step, running.level_count, sender);
        record_search_bytes(search->get_memory_bytes());
      } else if (!search->get_paths().can_write_cycles()) {
        discard_batch(running, {memory_bytes_});
      }
    }
  }

  void deliver_records() {
    for (Buffer message; inbox_.try_pop_batch(message); budget_.poll_node()) {
      ByteReader reader(message);
      const auto sender = reader.read_value<uint32_t>();
      while (!reader.is_at_end()) {
        const SearchRecord record = SearchRecord::read_record(reader);
        batch_index_ = record.search_id / search_depth_;
        forward_depth_ = record.search_id % search_depth_;
        if (batch_index_ >= batches_.size() || forward_depth_ == 0)
          throw Error(ErrorCode::kCorrupt, "a record has unknown search_id {}", record.search_id);
        RunningBatch& running = batches_[batch_index_];
        if (running.overflow) {
          if (running.overflow->bytes > memory_bytes_)
            running.overflow->bytes += kDecodedBytesPerByte * record.payload.size();
          continue;
        }
        if (!running.searches[forward_depth_]) add_search(running, forward_depth_, {});
        record_search_bytes(running.search_bytes[forward_depth_] +
                            running.searches[forward_depth_]->receive_record(sender, record));
      }
    }
  }

  // Agrees on the batches that have overflowed, and writes the cycles of the others that have ended.
  void release_batches(RoundTotals totals) {
    std::vector<uint64_t> overflows;
    for (const RunningBatch& running : batches_)
      overflows.push_back(running.overflow ? running.overflow->to_word() : 0);
    if (totals.overflowed_worker_count > 0) exchange_.reduce_all(overflows, Reduction::kMax);

    uint64_t sample_start_count = 0;
    for (size_t index = 0; index < batches_.size(); ++index) {
      RunningBatch& running = batches_[index];
      if ((overflows[index] != 0 || running.step == running.level_count) &&
          std::exchange(running.batch.is_sample, false))
        sample_start_count += running.batch.get_start_count();
      running.is_released = overflows[index] != 0 || running.has_ended();
      if (overflows[index] != 0) {
        discard_batch(running, {});
        scheduler_.retry_batch(running.batch, Overflow::from_word(overflows[index]));
      } else if (running.has_ended()) {
        for (std::unique_ptr<SearchShare>& search : running.searches) {
          if (search) std::exchange(search, nullptr)->get_paths().write_cycles();
        }
        used_bytes_ -= std::exchange(running.bytes, 0);
        scheduler_.finish_batch(running.batch);
      }
    }
    scheduler_.record_samples(sample_start_count, totals.sample_bytes);
  }

  // ---- Memory ----

  // After the search at hand has changed. Discards its batch if that does not fit.
  void record_search_bytes(size_t search_bytes) {
    RunningBatch& running = batches_[batch_index_];
    if (running.overflow || !try_reserve(search_bytes, 0)) discard_batch(running, *running.overflow);
  }

  // See ShareContext.
  bool try_reserve(size_t search_bytes, size_t projected_bytes) {
    RunningBatch& running = batches_[batch_index_];
    const size_t added_bytes =
        search_bytes - std::exchange(running.search_bytes[forward_depth_], search_bytes);
    running.bytes += added_bytes;
    used_bytes_ += added_bytes;
    running.peak_bytes =
        std::max({running.peak_bytes, running.bytes, running.bytes - search_bytes + projected_bytes});
    if (running.peak_bytes <= memory_bytes_) {
      for (size_t index = batches_.size() - 1; used_bytes_ > memory_bytes_ && index > batch_index_; --index) {
        if (batches_[index].bytes > 0) discard_batch(batches_[index], {batches_[index].peak_bytes});
      }
      if (used_bytes_ <= memory_bytes_) return true;
    }
    running.overflow = {running.peak_bytes, forward_depth_,
                        running.searches[forward_depth_]->select_split_position()};
    return false;
  }

  void discard_batch(RunningBatch& running, Overflow overflow) {
    running.overflow = overflow;
    running.searches = {};
    used_bytes_ -= std::exchange(running.bytes, 0);
  }

  Exchange& exchange_;
  const GraphPartition& partition_;
  WorkBudget& budget_;
  const unsigned search_depth_;
  const size_t memory_bytes_;  // for all batches
  BatchScheduler scheduler_;
  SpillQueue inbox_;
  PathJoiner joiner_;
  ShareContext share_context_;
  PathContext path_context_;

  std::deque<RunningBatch> batches_;  // the oldest first; the same on every worker
  size_t used_bytes_ = 0;
  // The search at hand.
  size_t batch_index_ = 0;
  unsigned forward_depth_ = 0;
};

}  // namespace

void search_by_messages(WorkerContext& context, const SearchRequest& request, const GraphPartition& partition,
                        const SearchPlanner& planner, WorkBudget& budget, BlockBuilder& blocks) {
  check_invariant(context.exchange.get_worker_count() >> RoundTotals::kCountBitCount == 0,
                  "RoundTotals can count the workers");
  MessageSearch(context, request, partition, planner, budget, blocks).run_supersteps();
}

}  // namespace roundtrip
