#include "index/account_index.h"

#include "base/sort.h"
#include "index/cycle_key.h"
#include "pipeline/stage.h"

namespace roundtrip {
namespace {

constexpr size_t kVisitedBucketCountMax = 2048;
constexpr size_t kVisitedBytesMax = size_t{1} << 20;

void check_index_format(bool condition, std::string_view violation) {
  if (!condition) throw Error(ErrorCode::kCorrupt, "the account index is malformed: {}", violation);
}

// Appends the blocks that have the first `cycle_count` cycles of `list` whose score is below `score_end`, and
// every cycle with a higher score. Returns a lower bound for the number of the former in those blocks.
uint64_t select_first_blocks(const AccountPostings::List& list, unsigned score_end, uint64_t cycle_count,
                             Array<uint32_t>& block_numbers) {
  std::array<uint32_t, UINT8_MAX + 1> block_counts{};  // by score
  for (const uint8_t score : list.scores) ++block_counts[score];
  // Each block has a cycle with the block's own score.
  uint64_t selected_count = 0;
  unsigned score_min = score_end;
  while (score_min > 0 && selected_count < cycle_count) selected_count += block_counts[--score_min];
  for (size_t index = 0; index < list.block_numbers.size(); ++index) {
    if (list.scores.empty() || list.scores[index] >= score_min)
      block_numbers.push_back(list.block_numbers[index]);
  }
  return selected_count;
}

}  // namespace

AccountIndex::AccountIndex(BlobSource& blobs, std::vector<BlobRef> index_blobs, uint64_t segment_digest)
    : blobs_(blobs),
      index_blobs_(std::move(index_blobs)),
      root_(parse_task_message<AccountIndexRoot>(as_text(blobs.read_blob(index_blobs_.at(0))))),
      scale_(root_.splitters()) {
  check_index_format(root_.version() == kAccountIndexVersion, "it has another version");
  check_index_format(root_.segment_digest() == segment_digest, "it describes other segments");
  check_index_format(root_.shard_count() + 1 == index_blobs_.size() && get_total_bucket_count() > 0,
                     "it has another number of shards");
  std::vector<uint64_t> excerpt_offsets(root_.shard_count(), kIndexShardMagic.size());
  for (const IndexedSegment& segment : root_.segments()) add_blocks(segment, excerpt_offsets);
  google::protobuf::RepeatedPtrField<IndexedSegment>().Swap(root_.mutable_segments());
}

// `excerpt_offsets` has the offset of each shard's next excerpt.
void AccountIndex::add_blocks(const IndexedSegment& segment, std::span<uint64_t> excerpt_offsets) {
  const auto add_block = [&](bool is_excerpt, unsigned max_length, uint32_t blob_index, uint64_t& offset,
                             uint32_t size) {
    blocks_.push_back({std::exchange(offset, offset + size), size, blob_index,
                       static_cast<uint8_t>(max_length), is_excerpt});
  };
  auto excerpt = segment.excerpts().begin();
  uint64_t offset = 0;
  for (uint32_t block_index = 0; const uint32_t size : segment.block_sizes()) {
    block_positions_.push_back(blocks_.size());
    add_block(/*is_excerpt=*/false, kCycleLengthMax, segment.segment_index(), offset, size);
    const uint32_t shard = select_excerpt_shard(segment.segment_index(), block_index, root_.shard_count());
    for (; excerpt != segment.excerpts().end() && excerpt->block_index() == block_index; ++excerpt)
      add_block(/*is_excerpt=*/true, excerpt->max_length(), shard, excerpt_offsets[shard], excerpt->size());
    ++block_index;
  }
}

const IndexedBlock& AccountIndex::get_block(uint32_t block_number, unsigned max_length) const {
  const IndexedBlock* block = &blocks_[block_positions_[block_number]];
  while (block + 1 != blocks_.end() && block[1].is_excerpt && block[1].max_length >= max_length) ++block;
  return *block;
}

Buffer AccountIndex::read_bytes(const BlobRef& shard, uint64_t begin, uint64_t end) const {
  check_index_format(begin <= end && end <= shard.size(), "an offset is out of range");
  Buffer bytes(end - begin);
  if (!bytes.empty()) blobs_.read_range(shard, begin, bytes);
  return bytes;
}

Array<BucketOffsets> AccountIndex::read_directory(uint64_t bucket, size_t count) const {
  const BlobRef& shard = get_bucket_shard(bucket);
  const uint64_t begin =
      shard.size() - (root_.bucket_count() + 1 - bucket % root_.bucket_count()) * sizeof(BucketOffsets);
  const Buffer bytes = read_bytes(shard, begin, begin + (count + 1) * sizeof(BucketOffsets));
  Array<BucketOffsets> directory(count + 1);
  std::memcpy(directory.data(), bytes.data(), bytes.size());
  return directory;
}

AccountPostings AccountIndex::find_postings(std::string_view id) const {
  const AccountView account = AccountView::parse_text(id);
  const uint64_t bucket = select_bucket(account.compute_hash(), get_total_bucket_count());
  const Array<BucketOffsets> directory = read_directory(bucket, 1);
  const Buffer entries = read_bytes(get_bucket_shard(bucket), directory[0].entries, directory[1].entries);
  AccountPostings postings;
  uint64_t end = directory[0].postings;
  for (ByteReader reader(entries); !reader.is_at_end();) {
    const CountRow row = CountRow::read_encoded(reader);
    const uint64_t begin = std::exchange(end, end + reader.read_varint());
    if (row.account != account) continue;
    postings.counts = row.counts;
    decode_postings(read_bytes(get_bucket_shard(bucket), begin, end), postings);
    break;
  }
  return postings;
}

void AccountIndex::decode_postings(ByteSpan bytes, AccountPostings& postings) const {
  ByteReader reader(bytes);
  for (unsigned index = 0; index < kCycleLengthMax; ++index) {
    if (postings.counts[index] == 0) continue;
    AccountPostings::List& list = postings.lists[index];
    const uint64_t count = reader.read_varint();
    for (uint64_t block_number = 0; list.block_numbers.size() < count;) {
      block_number += reader.read_varint();
      check_index_format(block_number < block_positions_.size(), "a block number is out of range");
      list.block_numbers.push_back(block_number);
    }
    if (count > kUnscoredListSizeMax) list.scores.append(reader.read_bytes(count));
  }
  check_index_format(reader.is_at_end(), "bytes follow the postings of an account");
}

std::vector<IndexedBlock> AccountIndex::select_blocks(const AccountPostings& postings,
                                                      std::string_view after_key, uint64_t cycle_count,
                                                      unsigned& max_length) const {
  AccountList after_cycle;
  decode_cycle_key(after_key, after_cycle);
  Array<uint32_t> block_numbers;
  Array<uint64_t> keys;  // a block's number, above a byte with a length that is needed of it
  max_length = 1;
  for (unsigned length = std::max<size_t>(after_cycle.size(), 1);
       length <= root_.max_length() && cycle_count > 0; ++length) {
    // Of the key's length, only the cycles with a lower score than the key's are known to follow it.
    const bool is_key_length = length == after_cycle.size();
    const uint64_t selected_count = select_first_blocks(
        postings.lists[length - 1], is_key_length ? scale_.score_account(after_cycle[0]) : UINT8_MAX + 1,
        cycle_count, block_numbers);
    cycle_count -= std::min(cycle_count, is_key_length ? selected_count : postings.counts[length - 1]);
    max_length = length;
    for (const uint64_t block_number : block_numbers) keys.push_back(block_number << 8 | length);
    block_numbers.clear();
  }
  sort_keys(keys);
  std::vector<IndexedBlock> blocks;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index + 1 == keys.size() || keys[index + 1] >> 8 != keys[index] >> 8)
      blocks.push_back(get_block(keys[index] >> 8, static_cast<uint8_t>(keys[index])));
  }
  return blocks;
}

uint64_t AccountIndex::visit_rows(uint64_t hash_first, const CountRowVisitor& visit) const {
  const uint64_t bucket = select_bucket(hash_first, get_total_bucket_count());
  size_t count =
      std::min<uint64_t>(kVisitedBucketCountMax, root_.bucket_count() - bucket % root_.bucket_count());
  const Array<BucketOffsets> directory = read_directory(bucket, count);
  while (count > 1 && directory[count].entries - directory[0].entries > kVisitedBytesMax) --count;
  const Buffer entries = read_bytes(get_bucket_shard(bucket), directory[0].entries, directory[count].entries);
  for (ByteReader reader(entries); !reader.is_at_end(); reader.read_varint()) {
    const CountRow row = CountRow::read_encoded(reader);
    if (row.account.compute_hash() >= hash_first) visit(row);
  }
  // The inverse of select_bucket.
  return static_cast<uint64_t>(((static_cast<__uint128_t>(bucket + count) << 64) - 1) /
                               get_total_bucket_count());
}

}  // namespace roundtrip
