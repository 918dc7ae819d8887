// An account belongs to the worker that its hash selects. Each transfer crosses the network twice:
//
//   1. Its reader sends (source ID, target ID) to the source's owner, which interns the source and queues
//      (source index, target ID).
//   2. Once every source is known and numbered, that owner sends the pair on to the target's owner, which
//      interns the target and sorts the edges by (target index, source vertex) to remove duplicates.
//
// Accounts with an out-edge are numbered in an order that does not depend on timing. The others, the sinks,
// follow them in order of arrival.
//
// Step 2 may take several passes, each for the targets in one interval of that order. The edges of one pass
// then go to the disks while the next is shuffled.
#include "ingest/ingest.h"

#include <spdlog/spdlog.h>

#include "graph/shard.h"
#include "ingest/account_conflicts.h"
#include "ingest/account_dictionary.h"
#include "ingest/account_stream.h"
#include "ingest/distinct_sorter.h"
#include "ingest/edge_queue.h"
#include "ingest/input_scan.h"
#include "ingest/input_warnings.h"

namespace roundtrip {
namespace {

// Shares of WorkerContext::memory_bytes. The sorter takes whatever the other three do not use at the time.
constexpr double kQueueMemoryShare = 0.5;
constexpr double kDictionaryMemoryShare = 0.42;
constexpr double kBufferMemoryShare = 0.04;  // of the file readers and the shard writer
// With several passes, this part of the sorter's memory is for the edges into sinks.
constexpr double kSinkSorterShare = 0.25;

// Of the phase's time, for progress reports.
constexpr double kReadProgressShare = 0.55;

// Edges forwarded between two checks for cancellation and for received batches.
constexpr size_t kForwardCount = 2048;
constexpr size_t kChunkSize = AccountDictionary::kBatchSizeMax;

// The state of one scan of the input.
class ShardBuilder {
 public:
  ShardBuilder(WorkerContext& context, uint32_t pass_count_max)
      : context_(context),
        worker_count_(context.exchange.get_worker_count()),
        numbering_(worker_count_),
        sorter_(context),
        sink_sorter_(context) {
    // All workers have the same memory, so they agree.
    const auto queue_bytes = static_cast<size_t>(context.memory_bytes * kQueueMemoryShare);
    pass_count_ = std::max<size_t>(
        std::min<size_t>(pass_count_max, queue_bytes / EdgeQueue::kPreferredMemoryBytesMin), 1);
    for (uint32_t pass = 0; pass < pass_count_; ++pass)
      queues_.emplace_back(context, queue_bytes / pass_count_);
  }

  // Returns whether the scan of any worker has problems.
  bool shuffle_by_source(InputScan& scan) {
    std::vector<AccountStream> outputs(worker_count_);
    inputs_.assign(worker_count_, {});
    Round round(context_.exchange,
                {[this](uint32_t sender, ByteSpan batch) { receive_transfers(sender, batch); }});
    scan.read_splits([&](std::span<const AccountEdge> edges, double fraction_read) {
      for (const auto& [source, target] : edges) {
        const uint32_t owner = get_owner(source);
        uint8_t* output = round.reserve(
            owner, AccountStream::get_encoded_size_max(source) + AccountStream::get_encoded_size_max(target));
        AccountStream& stream = outputs[owner];
        round.commit(owner, stream.write_account(stream.write_account(output, source), target));
      }
      round.poll();
      fraction_read_ = fraction_read;
      context_.counters.progress = kReadProgressShare * fraction_read;
    });
    fraction_read_ = 1;
    const uint64_t problem_count = round.finish(scan.has_problems());
    for (EdgeQueue& queue : queues_) queue.finish_appending();
    return problem_count > 0;
  }

  GraphShard write_shard(const InputSpec& spec, InputAnomalies& anomalies) {
    const Array<uint32_t> source_indices = dictionary_.sort_accounts();
    // The receiver knows the source's shard, so its local index is enough.
    index_codec_ = VertexCodec(context_.exchange.reduce_all(dictionary_.size(), Reduction::kMax));
    ShardWriter writer(context_.blobs, context_.exchange.get_worker_index());
    for (uint32_t pass = 0; pass < pass_count_; ++pass) {
      shuffle_by_target(pass, source_indices);
      if (pass + 1 == pass_count_) {
        check_account_spellings(context_, spec, dictionary_);
        write_accounts(writer, anomalies);
      }
      write_edges(writer, sorter_, pass_count_ == 1 ? kNoVertex : source_indices.size());
    }
    write_edges(writer, sink_sorter_, kNoVertex);
    return writer.finish();
  }

 private:
  uint32_t get_owner(AccountView account) const {
    return select_bucket(account.compute_hash(), worker_count_);
  }
  uint32_t get_pass(AccountView target) const {
    return pass_count_ == 1 ? 0 : select_bucket(AccountDictionary::get_sort_key(target), pass_count_);
  }

  void shuffle_by_target(uint32_t pass, const Array<uint32_t>& source_indices) {
    std::vector<AccountStream> outputs(worker_count_);
    inputs_.assign(worker_count_, {});
    Round round(context_.exchange,
                {[this](uint32_t sender, ByteSpan batch) { receive_edges(sender, batch); }});
    EdgeQueue& queue = queues_[pass];
    const auto queued_bytes = static_cast<double>(queue.get_size_bytes());
    while (const size_t count = queue.pop_edges(forwarded_sources_, forwarded_targets_)) {
      forward_edges(count, source_indices, outputs, round);
      context_.throw_if_cancelled();
      round.poll();
      context_.counters.progress = std::lerp(
          kReadProgressShare, 1.0, (pass + 1 - queue.get_size_bytes() / queued_bytes) / (pass_count_ + 1));
    }
    round.finish();
  }

  void write_accounts(ShardWriter& writer, InputAnomalies& anomalies) {
    constexpr size_t kPrefetchDistance = 16;
    for (size_t index = 0; index < dictionary_.size(); ++index) {
      dictionary_.prefetch_account(index + kPrefetchDistance);
      const AccountView account = dictionary_.get_account(index);
      writer.append_account(account);
      count_account_form(account, anomalies);
    }
    dictionary_ = {};
  }

  // Drains `sorter`. The edges into targets from `first_deferred_index` on move to `sink_sorter_`.
  void write_edges(ShardWriter& writer, DistinctSorter& sorter, uint32_t first_deferred_index) {
    sorter.drain_keys([&](std::span<const uint64_t> keys) {
      const size_t count =
          std::ranges::lower_bound(keys, make_in_edge_key(first_deferred_index, 0)) - keys.begin();
      writer.append_in_edges(keys.first(count));
      if (count == keys.size()) return;
      std::ranges::copy(
          keys.subspan(count),
          sink_sorter_.append_keys(keys.size() - count, get_sorter_memory_bytes() * kSinkSorterShare));
    });
  }

  void receive_transfers(uint32_t sender, ByteSpan batch) {
    AccountStream stream = inputs_[sender];
    const uint8_t* end = batch.data() + batch.size();
    for (const uint8_t* input = batch.data(); input != end;) {
      size_t count = 0;
      for (; count < kChunkSize && input != end; ++count) {
        accounts_[count] = stream.read_account(input, end);
        targets_[count] = stream.read_account(input, end);
      }
      intern_chunk(count);
      for (size_t i = 0; i < count; ++i) queues_[get_pass(targets_[i])].append_edge(indices_[i], targets_[i]);
    }
    inputs_[sender] = stream;
  }

  // Sends the first `count` popped edges to the owners of their targets.
  void forward_edges(size_t count, const Array<uint32_t>& source_indices, std::span<AccountStream> outputs,
                     Round& round) {
    // In a loop of their own, the cache misses of these lookups overlap.
    for (size_t i = 0; i < count; ++i) forwarded_sources_[i] = source_indices[forwarded_sources_[i]];
    const VertexCodec codec = index_codec_;
    for (size_t i = 0; i < count; ++i) {
      const AccountView target = forwarded_targets_[i];
      const uint32_t owner = get_owner(target);
      uint8_t* output = round.reserve(owner, sizeof(Vertex) + AccountStream::get_encoded_size_max(target));
      round.commit(owner,
                   outputs[owner].write_account(codec.store_vertex(output, forwarded_sources_[i]), target));
    }
  }

  void receive_edges(uint32_t sender, ByteSpan batch) {
    AccountStream stream = inputs_[sender];
    std::array<Vertex, kChunkSize> sources;
    const uint8_t* end = batch.data() + batch.size();
    for (const uint8_t* input = batch.data(); input != end;) {
      size_t count = 0;
      for (; count < kChunkSize && input != end; ++count) {
        sources[count] = numbering_.make_vertex(index_codec_.load_vertex(input), sender);
        input += index_codec_.get_width();
        accounts_[count] = stream.read_account(input, end);
      }
      intern_chunk(count);
      uint64_t* keys = sorter_.append_keys(
          count, get_sorter_memory_bytes() * (pass_count_ == 1 ? 1 : 1 - kSinkSorterShare));
      for (size_t i = 0; i < count; ++i) keys[i] = make_in_edge_key(indices_[i], sources[i]);
    }
    inputs_[sender] = stream;
  }

  // Interns the first `count` elements of `accounts_` into `indices_`.
  void intern_chunk(size_t count) {
    const size_t dictionary_bytes = dictionary_.get_peak_memory_bytes(count);
    if (dictionary_bytes > context_.memory_bytes * kDictionaryMemoryShare)
      throw_dictionary_too_large(dictionary_bytes);
    dictionary_.intern_accounts({accounts_.data(), count}, indices_.data());
    if (dictionary_.size() * worker_count_ >= kNoVertex) {
      throw Error(
          ErrorCode::kInvalidInput,
          "the graph has too many accounts: one of {} shards has {}, which needs more than {} vertex IDs",
          worker_count_, dictionary_.size(), kNoVertex - 1);
    }
  }

  // Accounts become known no faster than the input is read, which bounds the final size.
  [[noreturn]] void throw_dictionary_too_large(size_t dictionary_bytes) const {
    const auto needed_bytes = static_cast<uint64_t>(dictionary_bytes / kDictionaryMemoryShare);
    const double fraction_read = std::max(fraction_read_, 0.001);
    throw Error(
        ErrorCode::kOutOfMemory,
        "ingest needs at least {} bytes for each of {} workers, and up to about {}, but has {}: one worker "
        "has {} accounts after {:.0f}% of the input; raise --node-memory or add nodes",
        needed_bytes, worker_count_, static_cast<uint64_t>(2 * needed_bytes / fraction_read),
        context_.memory_bytes, dictionary_.size(), 100 * fraction_read_);
  }

  size_t get_sorter_memory_bytes() const {
    size_t used_bytes = context_.memory_bytes * kBufferMemoryShare + dictionary_.get_peak_memory_bytes(0);
    for (const EdgeQueue& queue : queues_) used_bytes += queue.get_memory_bytes();
    return context_.memory_bytes - std::min(used_bytes, context_.memory_bytes);
  }

  WorkerContext& context_;
  uint32_t worker_count_;
  VertexNumbering numbering_;
  VertexCodec index_codec_;
  std::vector<AccountStream> inputs_;  // by sender
  double fraction_read_ = 0;
  AccountDictionary dictionary_;

  uint32_t pass_count_;
  std::vector<EdgeQueue> queues_;  // by pass
  Array<uint32_t> forwarded_sources_{kForwardCount};
  Array<AccountView> forwarded_targets_{kForwardCount};
  DistinctSorter sorter_;
  DistinctSorter sink_sorter_;

  // The chunk of records that a handler is working on.
  Array<AccountView> accounts_{kChunkSize};
  Array<AccountView> targets_{kChunkSize};
  std::array<uint32_t, kChunkSize> indices_;
};

// Returns nothing if the input could not be split as planned.
std::optional<IngestResult> try_ingest(WorkerContext& context, const IngestRequest& request,
                                       bool is_text_split) {
  InputScan scan(context, request, is_text_split);
  ShardBuilder builder(context, request.pass_count_max());
  if (builder.shuffle_by_source(scan) && !scan.try_resolve_problems()) return std::nullopt;
  IngestResult result;
  *result.mutable_shard() = builder.write_shard(request.spec(), *result.mutable_anomalies());
  scan.check_files_unchanged();
  scan.add_statistics(result);
  context.counters.progress = 1;
  return result;
}

}  // namespace

IngestResult run_ingest(WorkerContext& context, const IngestRequest& request) {
  context.exchange.select_routes(request.estimated_row_count());
  if (auto result = try_ingest(context, request, /*is_text_split=*/true)) return *std::move(result);
  if (context.exchange.get_worker_index() == 0) {
    spdlog::warn("ingest_restarted_unsplit cause=split_boundary_inside_quoted_field");
  }
  auto result = try_ingest(context, request, /*is_text_split=*/false);
  check_invariant(result.has_value(), "an unsplit file has no split boundary");
  return *std::move(result);
}

}  // namespace roundtrip
