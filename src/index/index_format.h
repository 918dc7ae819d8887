// The account index of a complete job. For each account on a cycle, it has the number of cycles of each
// length, and for each length the postings: the blocks that have such a cycle. It consists of a root blob,
// which is an AccountIndexRoot, and of shards. The high bits of an account's hash select its shard and its
// bucket. A shard has its accounts by ascending hash, and then by ID.
//
//   shard     = "RTACIDX" version:u8 excerpt* postings* entry* directory
//   excerpt   = a segment block                      in the order of the root; see select_excerpt_shard
//   postings  = list*                                of one account, for each length that has a cycle
//   list      = count:varint gap:varint* score:u8*   only a list above kUnscoredListSizeMax has scores
//   gap       = a block's number minus that of the previous block, or minus 0
//   entry     = row postings_size:varint             see index/account_counts.h
//   directory = BucketOffsets*                       of each bucket, and of the end of the last
//
// The score of a posting is the greatest AccountScale::score_account of the first, and so the smallest,
// accounts of its cycles. The blocks with the highest scores therefore have the first cycles of the list.
//
// An excerpt has the cycles of one block up to some length. The first page of a busy account has only short
// cycles, from hundreds of blocks that consist almost entirely of long ones, so it reads their excerpts.
#pragma once

#include <span>
#include <string>

#include "graph/account.h"
#include "storage/blob.pb.h"

namespace roundtrip {

inline constexpr uint8_t kAccountIndexVersion = 1;
inline constexpr std::array<uint8_t, 8> kIndexShardMagic = {'R', 'T', 'A', 'C',
                                                            'I', 'D', 'X', kAccountIndexVersion};
inline constexpr size_t kUnscoredListSizeMax = 16;
inline constexpr size_t kIndexedTopCount = 1000;

// From the start of the shard.
struct BucketOffsets {
  uint64_t postings;
  uint64_t entries;
};
static_assert(sizeof(BucketOffsets) == 16);

// Identifies the segments that an index describes, in their order: `digest` is that of the earlier ones, or
// 0.
inline uint64_t digest_segments(uint64_t digest, const BlobRef& next_segment) {
  return compute_checksum(as_bytes(next_segment.id()), digest + next_segment.checksum());
}

// The blocks of a hub follow each other in one segment, and their excerpts go to different shards.
inline uint32_t select_excerpt_shard(uint32_t segment_index, uint32_t block_index, uint32_t shard_count) {
  return static_cast<uint32_t>(
      select_bucket(mix_bits(uint64_t{segment_index} << 32 | block_index), shard_count));
}

// Maps account IDs to one byte, such that a higher score means a smaller ID.
class AccountScale {
 public:
  static constexpr size_t kSplitterCountMax = UINT8_MAX - 1;

  // `splitters` has at most kSplitterCountMax ascending IDs.
  template <class Ids>
  explicit AccountScale(const Ids& splitters) {
    integers_.fill(UINT64_MAX);
    for (const std::string& id : splitters) {
      const AccountView splitter = AccountView::parse_text(id);
      has_only_integers_ &= splitter.is_integer();
      if (splitter.is_integer()) integers_.at(splitters_.size()) = splitter.get_integer();
      splitters_.push_back(splitter);
    }
  }

  // At least 1.
  uint8_t score_account(AccountView account) const {
    if (has_only_integers_ && account.is_integer())
      return score_by_search([&](size_t index) { return integers_[index] < account.get_integer(); });
    return score_by_search(
        [&](size_t index) { return index < splitters_.size() && splitters_[index] < account; });
  }

 private:
  // The search has no branch of its own, because it runs for every account of every block.
  static uint8_t score_by_search(auto is_splitter_smaller) {
    size_t smaller_count = 0;
    for (size_t step = std::bit_floor(kSplitterCountMax); step > 0; step /= 2)
      smaller_count += step & -size_t{is_splitter_smaller(smaller_count + step - 1)};
    return UINT8_MAX - smaller_count;
  }

  AccountList splitters_;
  std::array<uint64_t, kSplitterCountMax + 1> integers_;  // the splitters, and then UINT64_MAX
  bool has_only_integers_ = true;
};

}  // namespace roundtrip
