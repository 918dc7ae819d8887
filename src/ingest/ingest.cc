// An account belongs to the worker that its hash selects. Each transfer crosses the network twice:
//
//   1. Its reader sends (source ID, target ID) to the source's owner, which interns the source and queues
//      (source index, target ID).
//   2. Once every source is known and numbered, that owner sends the pair on to the target's owner, which
//   interns
//      the target and sorts the edges by (target index, source vertex) to remove duplicates.
//
// Accounts with an out-edge are numbered in an order that does not depend on timing. The others follow them
// in order of arrival.
#include "ingest/ingest.h"

#include <spdlog/spdlog.h>

#include "base/compute_pool.h"
#include "exchange/spill_queue.h"
#include "graph/shard.h"
#include "ingest/account_dictionary.h"
#include "ingest/account_stream.h"
#include "ingest/distinct_sorter.h"
#include "ingest/input_scan.h"
#include "ingest/input_warnings.h"

namespace roundtrip {
namespace {

// Shares of WorkerContext::memory_bytes. The sorter takes whatever the other three do not use at the time.
constexpr double kQueueMemoryShare = 0.5;
constexpr double kDictionaryMemoryShare = 0.42;
constexpr double kBufferMemoryShare = 0.04;  // of the file readers and the shard writer

// Shares of the phase's time, for progress reports.
constexpr double kReadProgressShare = 0.6;
constexpr double kForwardProgressShare = 0.25;

// An Array of this size has its own mapping, so the queue's memory is free for the sorter as soon as it is
// popped.
constexpr size_t kQueueBatchBytesMax = (6 << 20) - kArrayPaddingBytes;
constexpr size_t kQueueBatchCountMin = 8;
// Edges forwarded between two checks for cancellation and for received batches.
constexpr size_t kForwardCount = 2048;
constexpr size_t kChunkSize = AccountDictionary::kBatchSizeMax;

// The state of one pass over the input.
class ShardBuilder {
 public:
  explicit ShardBuilder(WorkerContext& context)
      : context_(context),
        worker_count_(context.exchange.get_worker_count()),
        numbering_(worker_count_),
        queue_batch_bytes_(std::min<size_t>(context.memory_bytes * kQueueMemoryShare / kQueueBatchCountMin,
                                            kQueueBatchBytesMax)),
        queue_memory_bytes_(context.memory_bytes * kQueueMemoryShare - queue_batch_bytes_),
        queue_(context, queue_memory_bytes_),
        sorter_(context) {}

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
    flush_queue_batch();
    return problem_count > 0;
  }

  void shuffle_by_target() {
    const Array<uint32_t> source_indices = dictionary_.sort_accounts();
    // The receiver knows the source's shard, so its local index is enough.
    index_codec_ = VertexCodec(context_.exchange.reduce_all(dictionary_.size(), Reduction::kMax));
    std::vector<AccountStream> outputs(worker_count_);
    inputs_.assign(worker_count_, {});
    Round round(context_.exchange,
                {[this](uint32_t sender, ByteSpan batch) { receive_edges(sender, batch); }});

    const uint64_t queued_bytes = queue_.get_size_bytes();
    AccountStream queue_input;
    while (queue_.try_pop_batch(queue_batch_)) {
      const uint8_t* input = queue_batch_.begin();
      while (input != queue_batch_.end()) {
        forward_edges(input, queue_input, source_indices, outputs, round);
        context_.throw_if_cancelled();
        ComputePool::run_pending_jobs();
        round.poll();
      }
      context_.counters.progress = kReadProgressShare + kForwardProgressShare *
                                                            (queued_bytes - queue_.get_size_bytes()) /
                                                            queued_bytes;
    }
    queue_batch_ = {};
    round.finish();
  }

  GraphShard write_shard(InputAnomalies& anomalies) {
    ShardWriter writer(context_.blobs, context_.exchange.get_worker_index());
    const size_t account_count = dictionary_.size();
    for (size_t index = 0; index < account_count; ++index) {
      const AccountView account = dictionary_.get_account(index);
      writer.append_account(account);
      count_account_form(account, anomalies);
    }
    dictionary_ = {};
    sorter_.drain_keys([&](std::span<const uint64_t> keys) {
      for (const uint64_t key : keys) writer.append_in_edge(key >> 32, static_cast<Vertex>(key));
      context_.counters.progress = std::lerp(kReadProgressShare + kForwardProgressShare, 1.0,
                                             static_cast<double>(keys.back() >> 32) / account_count);
    });
    return writer.finish();
  }

 private:
  uint32_t get_owner(AccountView account) const {
    return select_bucket(account.compute_hash(), worker_count_);
  }

  void receive_transfers(uint32_t sender, ByteSpan batch) {
    AccountStream stream = inputs_[sender];
    const uint8_t* end = batch.data() + batch.size();
    for (const uint8_t* input = batch.data(); input != end;) {
      const uint8_t* chunk_begin = input;
      size_t count = 0;
      for (; count < kChunkSize && input != end; ++count) {
        accounts_[count] = stream.read_account(input, end);
        targets_[count] = stream.read_account(input, end);
      }
      intern_chunk(count);
      const size_t size_max =
          (input - chunk_begin) + count * (sizeof(uint32_t) + AccountStream::kTokenBytesMax);
      if (queue_batch_.size() + size_max > queue_batch_bytes_) flush_queue_batch();
      uint8_t* output = queue_batch_.extend(size_max);
      AccountStream queue_output = queue_output_;
      for (size_t i = 0; i < count; ++i) {
        store_unaligned(output, indices_[i]);
        output = queue_output.write_account(output + sizeof(uint32_t), targets_[i]);
      }
      queue_output_ = queue_output;
      queue_batch_.resize(output - queue_batch_.data());
    }
    inputs_[sender] = stream;
  }

  // Sends the next records of `queue_batch_`, from `input` on, to the owners of their targets.
  void forward_edges(const uint8_t*& input, AccountStream& queue_input, const Array<uint32_t>& source_indices,
                     std::span<AccountStream> outputs, Round& round) {
    const uint8_t* position = input;
    const uint8_t* end = queue_batch_.end();
    AccountStream stream = queue_input;
    size_t count = 0;
    for (; count < kForwardCount && position != end; ++count) {
      forwarded_sources_[count] = load_unaligned<uint32_t>(position);
      position += sizeof(uint32_t);
      forwarded_targets_[count] = stream.read_account(position, end);
    }
    input = position;
    queue_input = stream;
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
      uint64_t* keys = sorter_.append_keys(count, get_sorter_memory_bytes());
      for (size_t i = 0; i < count; ++i) keys[i] = uint64_t{indices_[i]} << 32 | sources[i];
    }
    inputs_[sender] = stream;
  }

  // Interns the first `count` elements of `accounts_` into `indices_`.
  void intern_chunk(size_t count) {
    const size_t dictionary_bytes = dictionary_.get_peak_memory_bytes(count);
    if (dictionary_bytes > context_.memory_bytes * kDictionaryMemoryShare)
      refuse_dictionary(dictionary_bytes);
    dictionary_.intern_accounts({accounts_.data(), count}, indices_.data());
    if (dictionary_.size() * worker_count_ >= kNoVertex) {
      throw Error(
          ErrorCode::kInvalidInput,
          "the graph has too many accounts: one of {} shards has {}, which needs more than {} vertex IDs",
          worker_count_, dictionary_.size(), kNoVertex - 1);
    }
  }

  // Accounts become known no faster than the input is read, which bounds the final size.
  [[noreturn]] void refuse_dictionary(size_t dictionary_bytes) const {
    const auto needed_bytes = static_cast<uint64_t>(dictionary_bytes / kDictionaryMemoryShare);
    const double fraction_read = std::max(fraction_read_, 0.001);
    throw Error(
        ErrorCode::kOutOfMemory,
        "ingest needs at least {} bytes for each of {} workers, and up to about {}, but has {}: one worker "
        "has {} accounts after {:.0f}% of the input; raise --node-memory or add nodes",
        needed_bytes, worker_count_, static_cast<uint64_t>(2 * needed_bytes / fraction_read),
        context_.memory_bytes, dictionary_.size(), 100 * fraction_read_);
  }

  void flush_queue_batch() {
    if (!queue_batch_.empty()) queue_.push_batch(queue_batch_);
    queue_batch_.clear();
  }

  size_t get_sorter_memory_bytes() const {
    const size_t used_bytes = context_.memory_bytes * kBufferMemoryShare + queue_batch_.capacity() +
                              std::min<uint64_t>(queue_.get_size_bytes(), queue_memory_bytes_) +
                              dictionary_.get_peak_memory_bytes(0);
    return context_.memory_bytes - std::min(used_bytes, context_.memory_bytes);
  }

  WorkerContext& context_;
  uint32_t worker_count_;
  VertexNumbering numbering_;
  VertexCodec index_codec_;
  std::vector<AccountStream> inputs_;  // by sender
  double fraction_read_ = 0;
  AccountDictionary dictionary_;

  size_t queue_batch_bytes_;
  size_t queue_memory_bytes_;
  SpillQueue queue_;  // of a 32-bit source index and a target account per edge
  AccountStream queue_output_;
  Buffer queue_batch_;
  Array<uint32_t> forwarded_sources_{kForwardCount};
  Array<AccountView> forwarded_targets_{kForwardCount};
  DistinctSorter sorter_;

  // The chunk of records that a handler is working on.
  Array<AccountView> accounts_{kChunkSize};
  Array<AccountView> targets_{kChunkSize};
  std::array<uint32_t, kChunkSize> indices_;
};

// Returns nothing if the input could not be split as planned.
std::optional<IngestResult> try_ingest(WorkerContext& context, const IngestRequest& request,
                                       bool is_text_split) {
  InputScan scan(context, request, is_text_split);
  ShardBuilder builder(context);
  if (builder.shuffle_by_source(scan) && !scan.try_resolve_problems()) return std::nullopt;
  builder.shuffle_by_target();
  IngestResult result;
  *result.mutable_shard() = builder.write_shard(*result.mutable_anomalies());
  scan.check_files_unchanged();
  scan.add_row_counts(result);
  context.counters.progress = 1;
  return result;
}

}  // namespace

IngestResult run_ingest(WorkerContext& context, const IngestRequest& request) {
  if (auto result = try_ingest(context, request, /*is_text_split=*/true)) return *std::move(result);
  if (context.exchange.get_worker_index() == 0) {
    spdlog::warn("ingest_restarted_unsplit cause=split_boundary_inside_quoted_field");
  }
  auto result = try_ingest(context, request, /*is_text_split=*/false);
  check_invariant(result.has_value(), "an unsplit file has no split boundary");
  return *std::move(result);
}

}  // namespace roundtrip
