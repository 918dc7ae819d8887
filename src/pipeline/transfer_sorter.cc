#include "pipeline/transfer_sorter.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <tuple>

#include "base/compute_pool.h"
#include "base/sort.h"

namespace roundtrip {
namespace {

// A merge holds one batch and one file per run.
constexpr size_t kBatchBytes = 32 << 10;
constexpr size_t kRunCountMax = 64;
constexpr size_t kRecordsPerYield = 1 << 16;
// A group that fills its share of the memory fits the second-level cache.
constexpr size_t kGroupBytes = 384 << 10;
constexpr size_t kGroupCountMax = 1024;

// A group of this many records is sorted by radix, with keys whose low half is the index.
constexpr size_t kRadixKeyCountMin = 1 << 9;
constexpr size_t kRadixKeyCountMax = 1 << 15;
constexpr int kRadixIndexWidth = 31;
constexpr int kDigitWidth = 11;
constexpr int kDigitCount = (64 - kRadixIndexWidth) / kDigitWidth;

// Sorts `keys` by their bits from kRadixIndexWidth on.
void sort_by_radix(Array<uint64_t>& keys, Array<uint64_t>& scratch_keys) {
  const auto get_digit = [](uint64_t key, int digit_index) {
    return key >> (kRadixIndexWidth + digit_index * kDigitWidth) & ((1 << kDigitWidth) - 1);
  };
  static_assert(kRadixKeyCountMax <= UINT16_MAX);
  std::array<std::array<uint16_t, 1 << kDigitWidth>, kDigitCount> offsets{};
  for (const uint64_t key : keys) {
    for (int digit_index = 0; digit_index < kDigitCount; ++digit_index)
      ++offsets[digit_index][get_digit(key, digit_index)];
  }
  scratch_keys.resize(keys.size());
  for (int digit_index = 0; digit_index < kDigitCount; ++digit_index) {
    auto& digit_offsets = offsets[digit_index];
    std::exclusive_scan(digit_offsets.begin(), digit_offsets.end(), digit_offsets.begin(), uint16_t{0});
    uint64_t* const output = scratch_keys.data();
    for (const uint64_t key : keys) output[digit_offsets[get_digit(key, digit_index)]++] = key;
    keys.swap(scratch_keys);
  }
}

}  // namespace

TransferSorter::TransferSorter(TaskContext& context, size_t memory_bytes, uint64_t account_count,
                               const TransferRule& bucket_rule)
    : context_(context),
      memory_bytes_(std::max(memory_bytes, kBatchBytes)),
      bucket_rule_(bucket_rule),
      group_count_(std::clamp<size_t>(memory_bytes / kGroupBytes, 1, kGroupCountMax)),
      group_factor_((uint64_t{group_count_} << 32) / std::max<uint64_t>(account_count, 1)),
      pages_(group_count_, memory_bytes_, [this] { spill_entries(); }) {}

bool TransferSorter::is_less(const TransferRecord& left, const TransferRecord& right) const {
  const auto get_key = [this](const TransferRecord& record) {
    return std::tuple(record.account, bucket_rule_.get_amount_bucket(record.transfer.amount),
                      record.transfer.time, record.transfer.amount, record.neighbor,
                      as_text(record.attachment), record.flags);
  };
  return get_key(left) < get_key(right);
}

// Sorting by as many leading bits of the order as fit beside the index leaves only short ties.
void TransferSorter::sort_group(size_t group) {
  uint32_t account_min = UINT32_MAX;
  uint32_t account_max = 0;
  uint64_t time_bits = 0;
  uint64_t bucket_min = UINT64_MAX;
  uint64_t bucket_max = 0;
  const TransferRule rule = bucket_rule_;
  entries_.clear();
  const std::span<const ByteSpan> pages = pages_.list_pages(group);
  for (size_t page = 0; page < pages.size(); ++page) {
    const TransferEntry** next_entry = entries_.extend(pages[page].size() / sizeof(TransferEntry));
    const auto add_entry = [&](const uint8_t*& input) {
      const TransferRecord record =
          (*next_entry++ = reinterpret_cast<const TransferEntry*>(input))->to_record();
      input += sizeof(TransferEntry) + record.attachment.size();
      account_min = std::min(account_min, record.account);
      account_max = std::max(account_max, record.account);
      time_bits |= record.transfer.time;
      bucket_min = std::min(bucket_min, rule.get_amount_bucket(record.transfer.amount));
      bucket_max = std::max(bucket_max, rule.get_amount_bucket(record.transfer.amount));
    };
    BucketPages::visit_records(pages[page], pages[std::min(page + 1, pages.size() - 1)].data(), add_entry);
    entries_.resize(next_entry - entries_.data());
  }
  const auto get_width = [](uint64_t value) { return static_cast<int>(std::bit_width(value)); };
  const bool uses_radix = entries_.size() >= kRadixKeyCountMin && entries_.size() <= kRadixKeyCountMax;
  const int index_width = uses_radix ? kRadixIndexWidth : get_width(entries_.size());
  const int time_width = get_width(time_bits);
  const int bucket_width = get_width(bucket_max - bucket_min);
  const int excess_width =
      std::max(get_width(account_max - account_min) + bucket_width + time_width + index_width - 64, 0);
  keys_.resize(entries_.size());
  for (uint64_t index = 0, *key = keys_.data(); const TransferEntry* entry : entries_) {
    const TransferRecord record = entry->to_record();
    const uint64_t bucket = rule.get_amount_bucket(record.transfer.amount) - bucket_min;
    const __uint128_t order = (__uint128_t{record.account - account_min} << bucket_width | bucket)
                                  << time_width |
                              record.transfer.time;
    *key++ = static_cast<uint64_t>(order >> excess_width) << index_width | index++;
  }
  uses_radix ? sort_by_radix(keys_, scratch_keys_) : sort_keys(keys_);
  const uint64_t index_mask = (uint64_t{1} << index_width) - 1;
  sorted_entries_.resize(keys_.size());
  std::ranges::transform(
      keys_, sorted_entries_.begin(),
      [entries = entries_.data(), index_mask](uint64_t key) { return entries[key & index_mask]; });
  order_ties(index_mask);
  next_index_ = 0;
}

void TransferSorter::order_ties(uint64_t index_mask) {
  const auto is_tied = [index_mask](uint64_t left, uint64_t right) { return (left ^ right) <= index_mask; };
  uint64_t* last = keys_.begin();
  for (uint64_t* first = nullptr; (first = std::adjacent_find(last, keys_.end(), is_tied)) != keys_.end();) {
    last = std::find_if_not(first, keys_.end(), std::bind_front(is_tied, *first));
    std::ranges::sort(std::span(sorted_entries_).subspan(first - keys_.begin(), last - first),
                      [this](const TransferEntry* left, const TransferEntry* right) {
                        return is_less(left->to_record(), right->to_record());
                      });
    if (keys_.size() > kRecordsPerYield) ComputePool::run_pending_jobs();
  }
}

const TransferEntry* TransferSorter::read_sorted_entry() {
  while (next_index_ == yield_index_) {
    context_.throw_if_cancelled();
    ComputePool::run_pending_jobs();
    if (next_index_ == sorted_entries_.size()) {
      if (next_group_ == group_count_) return nullptr;
      sort_group(next_group_++);
    }
    yield_index_ = std::min(next_index_ + kRecordsPerYield, sorted_entries_.size());
  }
  return read_group_entry();
}

bool TransferSorter::Run::try_advance() {
  if (reader.is_at_end()) {
    ComputePool::run_pending_jobs();
    if (!batches.try_pop_batch(batch)) return false;
    reader = ByteReader(batch);
    codec = {};
  }
  record = codec.read_record(reader);
  return true;
}

// The last run is not advanced, because read_merged_entry begins with that.
void TransferSorter::start_merge() {
  heap_.clear();
  for (Run& run : runs_) {
    if (&run == &runs_.back() || run.try_advance()) heap_.push_back(&run);
  }
  std::sort(heap_.begin(), heap_.end() - 1,
            [this](const Run* left, const Run* right) { return is_less(left->record, right->record); });
}

const TransferEntry* TransferSorter::read_merged_entry() {
  const auto is_later = [this](const Run* left, const Run* right) {
    return is_less(right->record, left->record);
  };
  if (heap_.empty()) return nullptr;
  context_.throw_if_cancelled();
  if (heap_.back()->try_advance()) {
    std::ranges::push_heap(heap_, is_later);
  } else {
    heap_.pop_back();
    if (heap_.empty()) return nullptr;
  }
  std::ranges::pop_heap(heap_, is_later);
  const TransferRecord& record = heap_.back()->record;
  merged_entry_.resize(sizeof(TransferEntry) + record.attachment.size());
  TransferEntry::write_entry(merged_entry_.data(), record);
  return reinterpret_cast<const TransferEntry*>(merged_entry_.data());
}

void TransferSorter::write_run(const TransferEntry* (TransferSorter::*read_next)(), std::list<Run>& runs) {
  SpillQueue& batches = runs.emplace_back(context_).batches;
  Buffer batch;
  for (const TransferEntry* entry = (this->*read_next)(); entry != nullptr; batch.clear()) {
    for (TransferCodec codec; entry != nullptr && batch.size() < kBatchBytes; entry = (this->*read_next)())
      codec.append_record(batch, entry->to_record());
    batches.push_batch(batch);
  }
}

void TransferSorter::spill_entries() {
  write_run(&TransferSorter::read_sorted_entry, runs_);
  // The next run may divide the memory differently, and a merge needs it for its batches.
  pages_.clear();
  entries_ = {};
  keys_ = {};
  sorted_entries_ = {};
  used_bytes_ = next_group_ = next_index_ = yield_index_ = 0;
  if (runs_.size() < kRunCountMax) return;
  std::list<Run> merged_runs;
  start_merge();
  write_run(&TransferSorter::read_merged_entry, merged_runs);
  runs_ = std::move(merged_runs);
}

const TransferEntry* TransferSorter::read_next_entry() {
  if (!std::exchange(is_reading_, true) && !runs_.empty()) {
    spill_entries();
    start_merge();
  }
  return runs_.empty() ? read_sorted_entry() : read_merged_entry();
}

}  // namespace roundtrip
