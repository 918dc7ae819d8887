#include "scc/set_sender.h"

#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr size_t kValuesPerCacheLine = 16;
// A sparser set is sorted by comparison.
constexpr size_t kBitmapBitsPerValueMax = 32;

}  // namespace

// An odd number of cache lines per destination keeps the cursors out of each other's cache sets.
SetSender::SetSender(const Exchange& exchange, size_t capacity)
    : worker_index_(exchange.get_worker_index()),
      destination_capacity_((capacity / exchange.get_worker_count() / kValuesPerCacheLine | 1) *
                            kValuesPerCacheLine),
      values_(destination_capacity_ * exchange.get_worker_count()) {
  for (uint32_t* first = values_.begin(); first != values_.end(); first += destination_capacity_)
    cursors_.push_back({first, first + destination_capacity_});
}

void SetSender::start_sets(Round& round, uint32_t channel, uint32_t value_end) {
  round_ = &round;
  channel_ = channel;
  value_end_ = value_end;
}

void SetSender::finish() {
  for (size_t offset = 1; offset <= cursors_.size(); ++offset)
    send_values((worker_index_ + offset) % cursors_.size());
}

std::span<const uint32_t> SetSender::sort_distinct_values(std::span<uint32_t> values) {
  if (values.size() * kBitmapBitsPerValueMax < value_end_) {
    sort_keys(values);
    return {values.begin(), std::unique(values.begin(), values.end())};
  }
  bitmap_.assign(value_end_ / 64 + 1, 0);
  for (const uint32_t value : values) bitmap_[value / 64] |= uint64_t{1} << value % 64;
  uint32_t* end = values.data();
  for (size_t index = 0; index < bitmap_.size(); ++index) {
    for (uint64_t word = bitmap_[index]; word != 0; word &= word - 1)
      *end++ = 64 * index + std::countr_zero(word);
  }
  return {values.data(), end};
}

void SetSender::send_values(uint32_t destination) {
  Cursor& cursor = cursors_[destination];
  uint32_t* const first = cursor.limit - destination_capacity_;
  ValueGroup group;
  for (auto values = sort_distinct_values({first, std::exchange(cursor.position, first)}); !values.empty();) {
    values = group.append_prefix(values);
    uint8_t* output = round_->reserve(destination, group.get_encoded_bytes_max(), channel_);
    round_->commit(destination, group.write_ascending(output), channel_);
  }
}

}  // namespace roundtrip
