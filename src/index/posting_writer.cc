// The tasks of the index that read segments.
#include <cmath>
#include <numeric>

#include "index/block_counts.h"
#include "index/index.pb.h"
#include "index/index_format.h"
#include "index/index_tasks.h"
#include "pipeline/chunk_writer.h"
#include "results/block_codec.h"
#include "results/block_stream.h"

namespace roundtrip {
namespace {

constexpr size_t kSampleBytesMax = size_t{1} << 20;
// A first page has the smallest few of an account's cycles, so the splitters are spaced geometrically, from
// this quantile of the IDs on.
constexpr double kFirstSplitterQuantile = 1.0 / (1 << 15);
// An excerpt is at least this many times smaller than its source, so all take at most half of the segments'
// bytes.
constexpr size_t kExcerptRatioMin = 3;
// Decoding a smaller block takes less time than reading it.
constexpr size_t kExcerptedBytesMin = size_t{8} << 10;

// Returns the number of postings.
uint64_t write_block_records(BlockReader& reader, uint32_t block_index, const AccountIndexRoot& root,
                             const AccountScale& scale, ChunkWriter& writer) {
  const AccountList& accounts = reader.get_accounts();
  Array<uint8_t> scores(accounts.size());
  for (size_t index = 0; index < accounts.size(); ++index)
    scores[index] = scale.score_account(accounts[index]);
  const BlockCounts counts(reader, root.max_length(), scores);
  uint64_t posting_count = 0;
  LengthCounts cells;
  for (size_t index = 0; index < accounts.size(); ++index) {
    uint32_t mask = counts.read_cells(index, cells);
    if (mask == 0) continue;
    const AccountView account = accounts[index];
    const auto shard = static_cast<uint32_t>(select_bucket(account.compute_hash(), root.shard_count()));
    posting_count += std::popcount(mask);
    uint8_t* end =
        writer.reserve(shard, account.get_encoded_size_max() + (2 + std::popcount(mask)) * kVarintBytesMax);
    end = write_varint(write_varint(account.write_encoded(end), block_index), mask);
    for (; mask != 0; mask &= mask - 1) end = write_varint(end, cells[std::countr_zero(mask)]);
    writer.commit(shard, end);
  }
  return posting_count;
}

// The `max_length` of each excerpt that may be worth its bytes, in descending order.
std::vector<unsigned> select_excerpt_lengths(const CycleGraph& graph) {
  std::array<size_t, kCycleLengthMax + 1> pairing_counts{0, graph.self_loops.size()};  // up to each length
  for (const CycleGraph::PairingSet& set : graph.pairing_sets)
    pairing_counts[set.get_cycle_length()] += set.meetings.size();
  std::partial_sum(pairing_counts.begin(), pairing_counts.end(), pairing_counts.begin());
  std::vector<unsigned> lengths;
  size_t source_count = pairing_counts.back();
  for (unsigned length = kCycleLengthMax; pairing_counts[length] > 0; --length) {
    if (pairing_counts[length] * kExcerptRatioMin > source_count) continue;
    source_count = pairing_counts[length];
    lengths.push_back(length);
  }
  return lengths;
}

// `block` is the last one of `segment` so far. Each excerpt is derived from the previous one.
void write_excerpts(ByteSpan block, std::span<const unsigned> lengths, uint32_t shard_count,
                    IndexedSegment& segment, ChunkWriter& writer) {
  const uint32_t block_index = segment.block_sizes_size() - 1;
  const auto mark_all_accounts = [](const AccountList&, std::span<uint8_t> is_marked) {
    std::ranges::fill(is_marked, 1);
  };
  Buffer source;
  for (const unsigned length : lengths) {
    if (block.size() < kExcerptedBytesMin) return;
    const BlockReader reader(block, {mark_all_accounts, 1, length});
    Buffer bytes;
    encode_block(*reader.find_graph(), reader.get_accounts(), bytes);
    if (bytes.size() * kExcerptRatioMin > block.size()) continue;
    writer.append_values<uint8_t>(select_excerpt_shard(segment.segment_index(), block_index, shard_count),
                                  bytes);
    BlockExcerpt& excerpt = *segment.add_excerpts();
    excerpt.set_block_index(block_index);
    excerpt.set_max_length(length);
    excerpt.set_size(bytes.size());
    block = source = std::move(bytes);
  }
}

}  // namespace

std::string run_scale_task(TaskContext& context) {
  AccountList sample;
  for (size_t segment_count = 0; const BlobRef& segment : context.input_blobs) {
    const size_t bytes_max = kSampleBytesMax * ++segment_count / context.input_blobs.size();
    visit_blocks(context.blobs, segment, [&](ByteSpan block) {
      context.throw_if_cancelled();
      const AccountList accounts = read_block_accounts(block);
      // A block may list its accounts in their order, so the sample is spread over all of them.
      const size_t stride = 1 + accounts.get_memory_bytes() * context.input_blobs.size() / kSampleBytesMax;
      for (size_t index = stride / 2; index < accounts.size(); index += stride)
        sample.push_back(accounts[index]);
      return sample.get_memory_bytes() < bytes_max * 3 / 4;
    });
  }
  std::vector<AccountView> ids;
  for (size_t index = 0; index < sample.size(); ++index) ids.push_back(sample[index]);
  std::ranges::sort(ids);
  IndexTaskResult result;
  for (size_t index = 0; index < AccountScale::kSplitterCountMax && !ids.empty(); ++index) {
    const double quantile =
        std::pow(kFirstSplitterQuantile, 1 - static_cast<double>(index) / AccountScale::kSplitterCountMax);
    result.add_splitters(ids[static_cast<size_t>(quantile * static_cast<double>(ids.size()))].to_string());
  }
  return result.SerializeAsString();
}

std::string run_postings_task(TaskContext& context) {
  const AccountIndexRoot root = parse_task_message<IndexStageParameters>(context.parameters).root();
  const auto arguments = parse_task_message<IndexTaskArguments>(context.arguments);
  const AccountScale scale(root.splitters());
  ChunkWriter writer(context.runtime, kPostingChannel, root.shard_count());
  ChunkWriter excerpt_writer(context.runtime, kExcerptChannel, root.shard_count());
  AccountIndexRoot block_table;
  IndexTaskResult result;
  for (const BlobRef& segment : context.input_blobs) {
    const uint32_t segment_index = arguments.segment_indexes(block_table.segments_size());
    IndexedSegment& entry = *block_table.add_segments();
    entry.set_segment_index(segment_index);
    visit_blocks(context.blobs, segment, [&](ByteSpan block) {
      context.throw_if_cancelled();
      entry.add_block_sizes(block.size());
      std::vector<unsigned> excerpt_lengths;
      {
        BlockReader reader(block);
        result.set_posting_count(result.posting_count() +
                                 write_block_records(reader, result.block_count(), root, scale, writer));
        if (const CycleGraph* graph = reader.find_graph()) excerpt_lengths = select_excerpt_lengths(*graph);
      }
      write_excerpts(block, excerpt_lengths, root.shard_count(), entry, excerpt_writer);
      result.set_block_count(result.block_count() + 1);
      return true;
    });
  }
  writer.finish();
  excerpt_writer.finish();
  // Concatenated messages are one message with the segments of all.
  ChunkWriter table_writer(context.runtime, kBlockTableChannel, 1);
  table_writer.append_values<uint8_t>(0, as_bytes(block_table.SerializeAsString()));
  table_writer.finish();
  return result.SerializeAsString();
}

}  // namespace roundtrip
