// Reads the account index (index_format.h). Thread-safe. Every method throws kUnavailable if a blob is
// unreachable, and kCorrupt if it is malformed.
#pragma once

#include "index/account_counts.h"
#include "index/index.pb.h"
#include "index/index_format.h"
#include "storage/blob_access.h"

namespace roundtrip {

struct AccountPostings {
  struct List {
    Array<uint32_t> block_numbers;  // ascending
    Array<uint8_t> scores;          // by block; empty in a short list
  };

  LengthCounts counts{};
  std::array<List, kCycleLengthMax> lists;  // element 0 is of length 1
};

// A block of a segment, or an excerpt of one.
struct IndexedBlock {
  uint64_t offset;
  uint32_t size;
  uint32_t blob_index;  // of the segment, or of an excerpt's shard
  uint8_t max_length;   // it lacks the longer cycles
  bool is_excerpt;
};

class AccountIndex {
 public:
  // `index_blobs` has the root and then the shards. `segment_digest` is that of the job's segments; an index
  // of other segments counts as malformed. `blobs` must outlive the index.
  AccountIndex(BlobSource& blobs, std::vector<BlobRef> index_blobs, uint64_t segment_digest);

  // An account without cycles has no postings.
  AccountPostings find_postings(std::string_view id) const;

  // Blocks that have the first `cycle_count` cycles of `postings` after `after_key`, or all of
  // those if there are fewer. No cycle is in two. Sets `max_length` to a length that none of those cycles
  // exceeds.
  std::vector<IndexedBlock> select_blocks(const AccountPostings& postings, std::string_view after_key,
                                          uint64_t cycle_count, unsigned& max_length) const;
  // The block, or its smallest excerpt that has the cycles up to `max_length`.
  const IndexedBlock& get_block(uint32_t block_number, unsigned max_length = kCycleLengthMax) const;
  const BlobRef& get_shard(uint32_t shard_index) const { return index_blobs_[1 + shard_index]; }

  // Visits the rows of about 1 MiB of accounts whose hash is at least `hash_first`, by ascending hash and
  // then by ID. Returns the greatest hash that the visit has covered.
  uint64_t visit_rows(uint64_t hash_first, const CountRowVisitor& visit) const;
  // The kIndexedTopCount accounts with the most cycles, in the order of TopAccounts.
  void visit_top_rows(const CountRowVisitor& visit) const {
    visit_count_rows(as_bytes(root_.top_rows()), visit);
  }

 private:
  uint64_t get_total_bucket_count() const { return uint64_t{root_.shard_count()} * root_.bucket_count(); }
  const BlobRef& get_bucket_shard(uint64_t bucket) const { return get_shard(bucket / root_.bucket_count()); }
  // The offsets of `count` buckets of one shard from `bucket` on, and of the end of the last.
  Array<BucketOffsets> read_directory(uint64_t bucket, size_t count) const;
  Buffer read_bytes(const BlobRef& shard, uint64_t begin, uint64_t end) const;
  void add_blocks(const IndexedSegment& segment, std::span<uint64_t> excerpt_offsets);
  void decode_postings(ByteSpan bytes, AccountPostings& postings) const;

  BlobSource& blobs_;
  const std::vector<BlobRef> index_blobs_;
  AccountIndexRoot root_;  // without its segments
  const AccountScale scale_;
  Array<IndexedBlock> blocks_;       // each block is followed by its excerpts
  Array<uint32_t> block_positions_;  // in `blocks_`, by block number
};

}  // namespace roundtrip
