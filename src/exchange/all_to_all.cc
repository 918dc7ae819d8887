#include "exchange/all_to_all.h"

namespace roundtrip {

void send_bytes(Round& round, uint32_t destination, ByteSpan bytes) {
  constexpr size_t kRecordBytesMax = 512;
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kRecordBytesMax);
    round.commit(destination, std::copy_n(bytes.data(), size, round.reserve(destination, size)));
    bytes = bytes.subspan(size);
  }
}

std::vector<Buffer> exchange_buffers(Exchange& exchange, std::vector<Buffer> outgoing) {
  const uint32_t worker_count = exchange.get_worker_count();
  check_invariant(outgoing.size() == worker_count, "there is one outgoing buffer per worker");
  std::vector<Buffer> incoming(worker_count);
  Round round(exchange, {[&](uint32_t sender, ByteSpan batch) { incoming[sender].append(batch); }});
  // Each worker starts with a different destination, so that no receiver is sent everything at once.
  for (uint32_t i = 0; i < worker_count; ++i) {
    const uint32_t destination = (exchange.get_worker_index() + i) % worker_count;
    const Buffer bytes = std::move(outgoing[destination]);
    send_bytes(round, destination, bytes);
  }
  round.finish();
  return incoming;
}

}  // namespace roundtrip
