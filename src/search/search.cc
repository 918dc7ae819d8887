// One worker's attempt at a task: works off a stack of ranges and slices until its time slice ends.
#include "search/search.h"

#include <optional>

#include "search/heavy/slice_planner.h"
#include "search/heavy/slice_search.h"
#include "search/light/batch_search.h"
#include "search/light/range_split.h"
#include "search/paths/path_router.h"

namespace roundtrip {
namespace {

// With this many planned slices of one start vertex, the worker stops so that others can share them at once.
constexpr size_t kSharedSliceCountMin = 4;
constexpr size_t kStackSizeMax = 512;
constexpr uint64_t kProbeGrowthMin = 2;

// Accounts are spread over the pieces regardless of their length, so any local piece is a fair sample.
size_t estimate_account_bytes(PartitionClient& partitions, const GraphLayout& layout) {
  constexpr size_t kAssumedBytes = 48;
  for (uint32_t index = 0; index < layout.partition_count(); ++index) {
    if (const GraphPartition* partition = partitions.find_local_partition(index)) {
      const AccountList& accounts = partition->pieces.front().accounts;
      return accounts.get_memory_bytes() / std::max<size_t>(accounts.size(), 1);
    }
  }
  return kAssumedBytes;
}

class SearchWorker {
 public:
  SearchWorker(WorkerContext& context, PartitionClient& partitions, const SearchRequest& request)
      : context_(context),
        partitions_(partitions),
        request_(request),
        limits_(request, context.memory_bytes, estimate_account_bytes(partitions, request.layout())),
        tasks_(request),
        account_reader_(partitions, request.layout()),
        writer_([this](auto vertices, auto& accounts) { account_reader_.fetch_accounts(vertices, accounts); },
                request.count_only() ? BlockConsumer() : [this](ByteSpan block) { store_block(block); }),
        collector_(request, limits_, tasks_, [this](CycleGraph& block) { run_path_pass(block); }) {
    if (request.send_paths()) router_.emplace(context, request.layout(), limits_.path_queue_bytes, writer_);
  }

  SearchResult run_task() {
    if (request_.has_task()) {
      tasks_.push_task(request_.task());
      while (run_next_step() && !tasks_.get_tasks().empty() &&
             (tasks_.get_elapsed_time() < 1 || has_only_probed()) &&
             tasks_.get_tasks().size() < kStackSizeMax) {
        context_.throw_if_cancelled();
      }
      batch_search_.reset();
      collector_.flush_block();
    }
    SearchResult result;
    list_children(result);
    while (router_ && router_->run_wave({}, false)) {
    }
    if (segment_) *result.mutable_segment() = segment_->finish();
    *result.mutable_totals() = writer_.get_totals();
    result.mutable_cycle_count_by_start()->insert(writer_.get_heaviest_starts().begin(),
                                                  writer_.get_heaviest_starts().end());
    return result;
  }

 private:
  // Returns false if the attempt should end.
  bool run_next_step() {
    ++step_count_;
    const SearchTask task = tasks_.pop_task();
    const GraphLayout& layout = request_.layout();
    if (!task.has_slice()) {
      if (!batch_search_) batch_search_.emplace(partitions_, layout, limits_, tasks_, collector_);
      batch_search_->search_prefix(balance_batches(task));
    } else if (task.slice().forward_depth() == 0) {
      batch_search_.reset();
      const std::vector<Slice> slices =
          plan_slices(partitions_, layout, limits_, task.first_start(), request_.time_slice_seconds());
      tasks_.push_slices(slices);
      return slices.size() < kSharedSliceCountMin;
    } else {
      batch_search_.reset();
      search_slice(context_, partitions_, layout, limits_, tasks_, collector_,
                   Slice::from_task(task, limits_.search_depth));
    }
    // The other workers of a cell wait for this one in every wave.
    if (router_ && context_.exchange.get_worker_count() > 1) collector_.flush_block();
    return true;
  }

  void run_path_pass(CycleGraph& block) {
    context_.throw_if_cancelled();
    if (router_) {
      router_->run_wave(block, true);
    } else {
      writer_.write_block(block);
    }
  }

  void store_block(ByteSpan block) {
    if (!segment_)
      segment_ = context_.blobs.create_blob(fmt::format("segment-{}", context_.exchange.get_worker_index()));
    segment_->append(block);
  }

  // Whether the attempt has run only the first batch of a root task, and that batch was far too small. Its
  // time was spent in round trips then, and says nothing about the rest of the range.
  bool has_only_probed() const {
    const std::vector<SearchTask>& tasks = tasks_.get_tasks();
    return step_count_ == 1 && request_.task().batch_start_count() == 0 && tasks.size() == 1 &&
           tasks[0].batch_start_count() >
               kProbeGrowthMin * (tasks[0].first_start() - request_.task().first_start());
  }

  void list_children(SearchResult& result) const {
    for (const SearchTask& task : tasks_.get_tasks()) {
      const uint32_t done_count = task.first_start() - request_.task().first_start();
      for (SearchTask& child : split_range(task, done_count, tasks_.get_elapsed_time()))
        *result.add_children() = std::move(child);
    }
  }

  WorkerContext& context_;
  PartitionClient& partitions_;
  const SearchRequest& request_;
  SearchLimits limits_;
  TaskStack tasks_;
  uint64_t step_count_ = 0;
  GraphReader account_reader_;
  std::unique_ptr<BlobWriter> segment_;
  SegmentWriter writer_;
  std::optional<PathRouter> router_;
  CycleCollector collector_;
  std::optional<BatchSearch> batch_search_;  // released while a slice needs its memory
};

}  // namespace

SearchResult run_search(WorkerContext& context, PartitionClient& partitions, const SearchRequest& request) {
  const SearchTask& task = request.task();
  if (request.max_length() < 1 || request.max_length() > kCycleLengthMax ||
      (request.has_task() &&
       (task.first_start() >= task.end_start() || task.end_start() > request.layout().vertex_count()))) {
    throw Error(ErrorCode::kInternal, "search of starts [{}, {}) with max_length {} is out of range",
                task.first_start(), task.end_start(), request.max_length());
  }
  return SearchWorker(context, partitions, request).run_task();
}

}  // namespace roundtrip
