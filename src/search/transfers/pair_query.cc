#include "search/transfers/pair_query.h"

#include <algorithm>
#include <ranges>

#include "graph/transfers/transfer_details.h"
#include "results/cycle_graph.h"

namespace roundtrip {
namespace {

constexpr size_t kPageSizeMax = 1024;
// The cache holds at least this many pages, which is enough for the binary searches in a few long pairs.
constexpr size_t kPageCountMin = 64;
// The memory per cached transfer, including its encoding in an answer and its share of a page's key.
constexpr size_t kBytesPerCachedTransfer = 40;
// The details of a partition may exceed their expected share of the limit by this factor.
constexpr size_t kDetailsImbalanceFactor = 2;

}  // namespace

PairTransfers::PairTransfers(PartitionClient& client, const GraphLayout& layout, size_t cache_bytes)
    : rule_(layout.transfers().rule()),
      round_(client, layout),
      cached_count_max_(std::max(cache_bytes / kBytesPerCachedTransfer, kPageCountMin * kShortCountMax)),
      page_size_(std::min(cached_count_max_ / kPageCountMin, kPageSizeMax)) {}

void PairTransfers::clear() {
  pair_keys_.clear();
  pairs_.clear();
  short_transfers_.clear();
  page_keys_.clear();
  page_offsets_.clear();
  cached_transfers_.clear();
}

uint32_t PairTransfers::get_partition(uint32_t pair) const {
  const Vertex source = get_source(pair);
  const Vertex target = get_target(pair);
  return round_.get_partition(is_pair_read_in_row(source, target) ? source : target);
}

Buffer& PairTransfers::append_pair(QueryKind kind, uint32_t pair, uint32_t count_max) {
  const Vertex source = get_source(pair);
  const Vertex target = get_target(pair);
  const Direction direction = is_pair_read_in_row(source, target) ? kForward : kBackward;
  Buffer& query = round_.get_query(get_partition(pair));
  if (query.empty()) {
    append_value(query, kind);
    append_varint(query, count_max);
  }
  append_varint(query, 2 * uint64_t{round_.get_key(direction == kForward ? source : target)} + direction);
  append_varint(query, direction == kForward ? target : source);
  return query;
}

void PairTransfers::append_request(uint32_t pair, uint32_t first_index, uint32_t count_max) {
  append_varint(append_pair(QueryKind::kPairs, pair, count_max), first_index);
}

bool PairTransfers::try_fetch_by_amount(uint32_t pair, AmountInterval amounts, uint32_t count_max,
                                        Array<Transfer>& transfers) {
  append_value(append_pair(QueryKind::kPairAmounts, pair, count_max), amounts);
  ByteReader answer = round_.exchange_queries()[get_partition(pair)];
  transfers.clear();
  if (answer.read_value<uint8_t>() == 0) return false;
  while (!answer.is_at_end()) transfers.push_back(read_transfer(rule_, answer));
  std::ranges::sort(transfers, std::less<>());
  return true;
}

uint32_t PairTransfers::read_answer(ByteReader& answer, uint32_t first_index, uint32_t count_max,
                                    Array<Transfer>& transfers) const {
  const uint64_t count = answer.read_varint();
  if (count <= first_index || count > UINT32_MAX)
    throw Error(ErrorCode::kCorrupt, "a pair has {} transfers; more than {} expected", count, first_index);
  for (uint64_t index = first_index; index < std::min(count, uint64_t{first_index} + count_max); ++index)
    transfers.push_back(read_transfer(rule_, answer));
  return count;
}

void PairTransfers::fetch_pairs() {
  for (uint32_t pair = 0; pair < pair_keys_.size(); ++pair) append_request(pair, 0, kShortCountMax);
  std::vector<ByteReader> answers = round_.exchange_queries();
  for (uint32_t pair = 0; pair < pair_keys_.size(); ++pair) {
    const uint32_t offset = short_transfers_.size();
    pairs_.push_back(
        {read_answer(answers[get_partition(pair)], 0, kShortCountMax, short_transfers_), offset});
  }
}

Transfer PairTransfers::get_paged_transfer(uint32_t pair, uint32_t index) {
  const uint64_t key = pack_key(pair, index / page_size_);
  uint32_t number = page_keys_.find_number(key);
  if (number == KeyNumbering::kAbsent) {
    fetch_pages(pair, index / page_size_);
    number = page_keys_.find_number(key);
  }
  return cached_transfers_[page_offsets_[number] + index % page_size_];
}

// A pair of one page is fetched together with as many later ones as fill half of the cache.
void PairTransfers::fetch_pages(uint32_t pair, uint32_t page) {
  const size_t count_max = cached_count_max_ / 2;
  std::vector<std::pair<uint32_t, uint32_t>> pages = {{pair, page}};
  size_t count = std::min(get_count(pair), page_size_);
  for (uint32_t later_pair = pair + 1; get_count(pair) <= page_size_ && later_pair < pairs_.size();
       ++later_pair) {
    const uint32_t later_count = get_count(later_pair);
    if (later_count <= kShortCountMax || later_count > page_size_) continue;
    if (count + later_count > count_max ||
        page_keys_.find_number(pack_key(later_pair, 0)) != KeyNumbering::kAbsent)
      break;
    pages.emplace_back(later_pair, 0);
    count += later_count;
  }
  if (cached_transfers_.size() + count > cached_count_max_) {
    page_keys_.clear();
    page_offsets_.clear();
    cached_transfers_.clear();
  }
  for (const auto& [page_pair, index] : pages) append_request(page_pair, index * page_size_, page_size_);
  std::vector<ByteReader> answers = round_.exchange_queries();
  for (const auto& [page_pair, index] : pages) {
    page_keys_.insert_key(pack_key(page_pair, index));
    page_offsets_.push_back(cached_transfers_.size());
    if (read_answer(answers[get_partition(page_pair)], index * page_size_, page_size_, cached_transfers_) !=
        get_count(page_pair))
      throw Error(ErrorCode::kCorrupt, "a pair no longer has {} transfers", get_count(page_pair));
  }
}

DetailsReader::DetailsReader(PartitionClient& client, const GraphLayout& layout)
    : rule_(layout.transfers().rule()), round_(client, layout) {}

bool DetailsReader::try_fetch_details(std::span<const TransferKey> transfers, size_t bytes_max,
                                      std::vector<ByteSpan>& details) {
  std::vector<size_t> counts(round_.get_partition_count());
  for (const TransferKey& key : transfers) ++counts[round_.get_partition(key.target)];
  const size_t bytes_per_transfer = transfers.size() <= kCycleLengthMax
                                        ? kVarintBytesMax + kTransferDetailsBytesMax
                                        : kDetailsImbalanceFactor * bytes_max / transfers.size();
  for (const TransferKey& key : transfers) {
    const uint32_t partition = round_.get_partition(key.target);
    Buffer& query = round_.get_query(partition);
    if (query.empty()) {
      append_value(query, QueryKind::kDetails);
      append_varint(query, counts[partition] * bytes_per_transfer);
    }
    append_varint(query, round_.get_key(key.target));
    append_varint(query, key.source);
    append_transfer(rule_, key.transfer, query);
  }
  std::vector<ByteReader> answers = round_.exchange_queries();
  details.clear();
  for (const TransferKey& key : transfers) {
    ByteReader& answer = answers[round_.get_partition(key.target)];
    if (answer.is_at_end() && transfers.size() > kCycleLengthMax) return false;
    details.push_back(answer.read_bytes(answer.read_varint()));
  }
  return true;
}

Buffer answer_pair_query(const GraphPartition& partition, ByteReader query) {
  const RowLocator locator(partition);
  const TransferRule rule(partition.layout.transfers().rule());
  const EntryCodec codec(partition.layout);
  const uint32_t count_max = query.read_varint();
  Buffer answer;
  Array<Transfer> transfers;
  while (!query.is_at_end()) {
    const uint64_t directed_key = query.read_varint();
    const RowLocation location = locator.locate_row(directed_key / 2);
    const Vertex neighbor = query.read_varint();
    const uint32_t first_index = query.read_varint();
    transfers.clear();
    append_varint(answer, location.table->list_pair_transfers(codec, static_cast<Direction>(directed_key % 2),
                                                              location.row, neighbor, first_index, count_max,
                                                              transfers));
    for (const Transfer transfer : transfers) append_transfer(rule, transfer, answer);
  }
  return answer;
}

Buffer answer_amount_query(const GraphPartition& partition, ByteReader query) {
  const TransferRule rule(partition.layout.transfers().rule());
  const EntryCodec codec(partition.layout);
  uint64_t free_count = query.read_varint();
  const uint64_t directed_key = query.read_varint();
  const Vertex neighbor = query.read_varint();
  const auto amounts = query.read_value<AmountInterval>();
  const RowLocation location = RowLocator(partition).locate_row(directed_key / 2);
  const TransferRow row = location.table->get_row(static_cast<Direction>(directed_key % 2), location.row);
  const auto get_bucket = [&](uint32_t index) {
    return rule.get_amount_bucket(codec.load_amount(row.get_entry(index)));
  };
  const auto indexes = std::views::iota(0U, row.size);
  const auto first = std::ranges::lower_bound(indexes, rule.get_amount_bucket(amounts.min), {}, get_bucket);
  const auto end =
      std::ranges::upper_bound(first, indexes.end(), rule.get_amount_bucket(amounts.max), {}, get_bucket);
  Buffer answer(1, 1);
  for (const uint32_t index : std::ranges::subrange(first, end)) {
    const uint8_t* entry = row.get_entry(index);
    const double amount = codec.load_amount(entry);
    if (((amount < amounts.min) | (amount > amounts.max)) || codec.load_neighbor(entry) != neighbor) continue;
    if (free_count-- == 0) return Buffer(1, 0);
    append_transfer(rule, {codec.load_time(entry), amount}, answer);
  }
  return answer;
}

Buffer answer_details_query(const GraphPartition& partition, ByteReader query) {
  const RowLocator locator(partition);
  const TransferRule rule(partition.layout.transfers().rule());
  const EntryCodec codec(partition.layout);
  const uint64_t bytes_max = query.read_varint();
  Buffer answer;
  while (!query.is_at_end() && answer.size() <= bytes_max) {
    const RowLocation location = locator.locate_row(query.read_varint());
    const Vertex source = query.read_varint();
    const Transfer transfer = read_transfer(rule, query);
    const std::optional<ByteSpan> details =
        location.table->find_details(rule, codec, location.row, source, transfer);
    if (!details) {
      throw Error(ErrorCode::kCorrupt, "vertex {} has no transfer from vertex {} at tick {}", location.vertex,
                  source, transfer.time);
    }
    append_varint(answer, details->size());
    answer.append(*details);
  }
  return answer;
}

}  // namespace roundtrip
