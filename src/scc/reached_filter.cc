#include "scc/reached_filter.h"

#include "exchange/all_to_all.h"

namespace roundtrip {

void ReachedFilter::update_bitmap(const Array<uint8_t>& labels, uint8_t unreached_label) {
  Buffer part(part_bytes_, 0);
  for (size_t first = 0; first < labels.size(); first += 8) {
    unsigned bits = 0;
    for (size_t i = 0; i < std::min<size_t>(8, labels.size() - first); ++i) {
      bits |= (labels[first + i] != unreached_label ? 1U : 0U) << i;
    }
    part[first / 8] = static_cast<uint8_t>(bits);
  }
  const uint32_t worker_count = worker_.exchange.get_worker_count();
  bitmap_.reserve_for_random_access(get_size_bytes());
  bitmap_.resize(get_size_bytes());
  std::vector<uint8_t*> cursors;
  for (uint32_t sender = 0; sender < worker_count; ++sender)
    cursors.push_back(&bitmap_[sender * part_bytes_]);
  Round round(worker_.exchange, {[&](uint32_t sender, ByteSpan batch) {
                cursors[sender] = std::ranges::copy(batch, cursors[sender]).out;
              }});
  for (uint32_t i = 0; i < worker_count; ++i)
    send_bytes(round, (worker_.worker_index + i) % worker_count, part);
  round.finish();
}

}  // namespace roundtrip
