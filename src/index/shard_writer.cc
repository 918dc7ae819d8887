// The tasks of the index that write its blobs.
#include "base/compute_pool.h"
#include "base/sort.h"
#include "index/block_counts.h"
#include "index/index.pb.h"
#include "index/index_format.h"
#include "index/index_tasks.h"
#include "pipeline/chunk_writer.h"

namespace roundtrip {
namespace {

// The fields of a posting's key, from the least significant: score, block number, length - 1, account.
constexpr unsigned kBlockShift = BlockCounts::kScoreBits;
constexpr unsigned kLengthShift = kBlockShift + kBlockNumberBits;
constexpr unsigned kAccountShift = 64 - kPassAccountBits;
static_assert(1U << (kAccountShift - kLengthShift) == kCycleLengthMax);
constexpr size_t kWriteBytes = size_t{256} << 10;
constexpr size_t kBatchPostingCount = 64;

struct Posting {
  AccountView account;
  uint64_t hash;
  uint64_t cell;
  uint64_t block_number;
  unsigned length;
  uint32_t account_index;
};

class ShardWriter {
 public:
  explicit ShardWriter(TaskContext& context)
      : context_(context),
        parameters_(parse_task_message<IndexStageParameters>(context.parameters)),
        blob_(context.blobs.create_blob(fmt::format("index-shard-{}", context.task_index),
                                        BlobLifetime::kTemporary)) {
    postings_.append(kIndexShardMagic);
  }

  BlobRef write_shard() {
    context_.runtime.read_chunks(1, context_.task_index, [&](uint32_t, ByteSpan excerpts) {
      postings_.append(excerpts);
      if (postings_.size() >= kWriteBytes) flush_postings();
    });
    const uint64_t bucket_count = parameters_.root().bucket_count();
    for (uint64_t pass = 0; pass < parameters_.pass_count(); ++pass) {
      write_buckets(bucket_count * pass / parameters_.pass_count(),
                    bucket_count * (pass + 1) / parameters_.pass_count());
    }
    extend_directory(bucket_count);
    flush_postings();
    for (BucketOffsets& offsets : directory_) offsets.entries += written_bytes_;
    blob_->append(entries_);
    blob_->append(as_bytes(directory_));

    ChunkWriter writer(context_.runtime, 0, 1);
    top_accounts_.visit_rows([&](const CountRow& row) {
      Buffer record;
      row.append_encoded(record);
      writer.append_record(0, record);
    });
    writer.finish();
    return blob_->finish();
  }

 private:
  uint64_t get_bucket(uint64_t hash) const {
    const uint64_t bucket_count = parameters_.root().bucket_count();
    return select_bucket(hash, bucket_count * parameters_.root().shard_count()) -
           bucket_count * context_.task_index;
  }

  // Returns the keys of the postings of the buckets in [first_bucket, end_bucket), with the indexes of
  // `table`.
  Array<uint64_t> read_postings(uint64_t first_bucket, uint64_t end_bucket, AccountCountTable& table) const {
    Array<uint64_t> keys;
    Array<Posting> postings;
    context_.runtime.read_chunks(0, context_.task_index, [&](uint32_t producer, ByteSpan records) {
      const uint64_t first_block = parameters_.first_block_numbers(static_cast<int>(producer));
      for (ByteReader reader(records); !reader.is_at_end();) {
        // Each step of a batch prefetches for the next.
        postings.clear();
        while (postings.size() < kBatchPostingCount && !reader.is_at_end()) {
          const AccountView account = AccountView::read_encoded(reader);
          const uint64_t block_number = first_block + reader.read_varint();
          const uint64_t hash = account.compute_hash();
          const bool is_selected = get_bucket(hash) - first_bucket < end_bucket - first_bucket;
          table.prefetch_account(hash);
          for (uint64_t mask = reader.read_varint(); mask != 0; mask &= mask - 1) {
            const uint64_t cell = reader.read_varint();
            if (is_selected)
              postings.push_back({account, hash, cell, block_number, std::countr_zero(mask) + 1U});
          }
        }
        for (Posting& posting : postings) {
          posting.account_index = table.find_or_add_account(posting.account, posting.hash);
          table.prefetch_count(posting.account_index, posting.length);
        }
        for (const Posting& posting : postings) {
          table.add_count(posting.account_index, posting.length, posting.cell >> BlockCounts::kScoreBits);
          keys.push_back(uint64_t{posting.account_index} << kAccountShift |
                         uint64_t{posting.length - 1} << kLengthShift | posting.block_number << kBlockShift |
                         static_cast<uint8_t>(posting.cell));
        }
      }
      context_.throw_if_cancelled();
      if (const size_t bytes = keys.size_bytes() + table.get_memory_bytes() + entries_.size();
          bytes > context_.memory_bytes || table.size() >> kPassAccountBits != 0) {
        throw Error(ErrorCode::kOutOfMemory, "{} accounts of index shard {} need {} bytes; the task has {}",
                    table.size(), context_.task_index, bytes, context_.memory_bytes);
      }
    });
    return keys;
  }

  void write_buckets(uint64_t first_bucket, uint64_t end_bucket) {
    AccountCountTable table(parameters_.root().max_length());
    Array<uint64_t> keys = read_postings(first_bucket, end_bucket, table);
    const Array<uint32_t> indexes = table.sort_indexes();
    Array<uint32_t> positions(indexes.size());
    for (uint32_t position = 0; position < indexes.size(); ++position)
      positions[indexes[position]] = position;
    for (uint64_t& key : keys)
      key = uint64_t{positions[key >> kAccountShift]} << kAccountShift |
            key << kPassAccountBits >> kPassAccountBits;
    sort_keys(keys);

    std::span<const uint64_t> remaining_keys = keys;
    for (uint64_t position = 0; position < indexes.size(); ++position) {
      const CountRow row = table.get_row(indexes[position]);
      extend_directory(get_bucket(row.account.compute_hash()));
      const size_t previous_size = postings_.size();
      while (!remaining_keys.empty() && remaining_keys[0] >> kAccountShift == position)
        append_list(remaining_keys);
      row.append_encoded(entries_);
      append_varint(entries_, postings_.size() - previous_size);
      top_accounts_.add_row(row);
      if (postings_.size() >= kWriteBytes) flush_postings();
    }
  }

  // Removes the leading keys of one account and length from `keys`.
  void append_list(std::span<const uint64_t>& keys) {
    size_t count = 1;
    while (count < keys.size() && keys[count] >> kLengthShift == keys[0] >> kLengthShift) ++count;
    const std::span list = std::exchange(keys, keys.subspan(count)).first(count);
    uint8_t* end = write_varint(postings_.extend((count + 1) * kVarintBytesMax), count);
    for (uint64_t previous_number = 0; const uint64_t key : list) {
      const uint64_t block_number = key >> kBlockShift & ((uint64_t{1} << kBlockNumberBits) - 1);
      end = write_varint(end, block_number - std::exchange(previous_number, block_number));
    }
    if (count > kUnscoredListSizeMax) {
      for (const uint64_t key : list) *end++ = static_cast<uint8_t>(key);
    }
    postings_.resize(end - postings_.data());
  }

  // The buckets up to `last_bucket` that have no offsets yet start here.
  void extend_directory(uint64_t last_bucket) {
    while (directory_.size() <= last_bucket)
      directory_.push_back({written_bytes_ + postings_.size(), entries_.size()});
  }

  void flush_postings() {
    context_.throw_if_cancelled();
    blob_->append(postings_);
    written_bytes_ += postings_.size();
    postings_.clear();
    ComputePool::run_pending_jobs();
  }

  TaskContext& context_;
  const IndexStageParameters parameters_;
  const std::unique_ptr<BlobWriter> blob_;
  uint64_t written_bytes_ = 0;
  Buffer postings_;  // not yet written
  Buffer entries_;
  Array<BucketOffsets> directory_;
  TopAccounts top_accounts_{kIndexedTopCount};
};

}  // namespace

std::string run_shard_task(TaskContext& context) {
  IndexTaskResult result;
  *result.mutable_blob() = ShardWriter(context).write_shard();
  return result.SerializeAsString();
}

std::string run_root_task(TaskContext& context) {
  std::string root_bytes =
      parse_task_message<IndexStageParameters>(context.parameters).root().SerializeAsString();
  context.runtime.read_chunks(0, 0, [&](uint32_t, ByteSpan bytes) { root_bytes += as_text(bytes); });
  TopAccounts top_accounts(kIndexedTopCount);
  context.runtime.read_chunks(1, 0, [&](uint32_t, ByteSpan rows) {
    visit_count_rows(rows, [&](const CountRow& row) { top_accounts.add_row(row); });
  });
  Buffer top_rows;
  top_accounts.visit_rows([&](const CountRow& row) { row.append_encoded(top_rows); });
  auto root = parse_task_message<AccountIndexRoot>(root_bytes);
  root.set_top_rows(as_text(top_rows));

  const std::unique_ptr<BlobWriter> blob = context.blobs.create_blob("index-root", BlobLifetime::kTemporary);
  blob->append(as_bytes(root.SerializeAsString()));
  IndexTaskResult result;
  *result.mutable_blob() = blob->finish();
  return result.SerializeAsString();
}

}  // namespace roundtrip
