#include "index/cycle_page.h"

#include "index/cycle_key.h"

namespace roundtrip {

void CycleRecord::append_encoded(Buffer& records) const {
  for (const std::string_view field : {key, rows}) {
    append_varint(records, field.size());
    records.append(as_bytes(field));
  }
}

CyclePage::CyclePage(std::string_view after_key, std::string_view last_key, uint64_t cycle_count_max)
    : cycle_count_max_(cycle_count_max) {
  decode_cycle_key(last_key, upper_bound_);
  decode_cycle_key(after_key, lower_bound_);
}

void CyclePage::add_cycles(const MatchedCycles& cycles, BlockQuery& query) {
  if (cycles.length < get_min_length() || cycles.length > get_max_length()) return;
  std::string key;
  std::string rows;
  for (size_t index = 0; index < cycles.get_count(); ++index) {
    const std::span cycle = cycles.get_cycle(index);
    if ((has_upper_bound() && std::is_gt(compare_cycle(cycles.accounts, cycle, upper_bound_))) ||
        std::is_lteq(compare_cycle(cycles.accounts, cycle, lower_bound_)))
      continue;
    key.clear();
    append_cycle_key(key, cycles.accounts, cycle);
    if (!cycles.witness.empty()) query.append_rows(cycles, rows);
    offsets_.push_back(records_.size());
    CycleRecord{key, rows}.append_encoded(records_);
    if (offsets_.size() / 2 >= cycle_count_max_) drop_surplus_records();
  }
}

CycleRecord CyclePage::get_record(size_t offset) const {
  ByteReader reader(ByteSpan(records_).subspan(offset));
  return CycleRecord::read_encoded(reader);
}

// Also sorts the records.
void CyclePage::drop_surplus_records() {
  std::vector<CycleRecord> sorted_records;
  sorted_records.reserve(offsets_.size());
  for (const size_t offset : offsets_) sorted_records.push_back(get_record(offset));
  std::ranges::sort(sorted_records, {}, &CycleRecord::key);
  Buffer kept_records;
  offsets_.clear();
  for (const CycleRecord& record : sorted_records) {
    offsets_.push_back(kept_records.size());
    record.append_encoded(kept_records);
    if (offsets_.size() < cycle_count_max_) continue;
    upper_bound_.clear();
    decode_cycle_key(record.key, upper_bound_);
    break;
  }
  records_ = std::move(kept_records);
}

std::string CyclePage::extract_records() {
  drop_surplus_records();
  return std::string(as_text(records_));
}

}  // namespace roundtrip
