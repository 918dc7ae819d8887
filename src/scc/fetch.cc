#include "scc/fetch.h"

namespace roundtrip {
namespace {

// Per pair of workers. A larger batch saves no packets, and falls out of the cache.
constexpr size_t kPairReadCountMax = size_t{1} << 15;
constexpr size_t kPairReadCountMin = 64;

}  // namespace

FetchBatch::FetchBatch(SccWorker& worker, size_t value_bytes)
    : worker_(worker), requests_(worker.exchange.get_worker_count()) {
  worker.context.throw_if_cancelled();
  const size_t read_bytes = sizeof(Read) + sizeof(uint32_t) + 2 * value_bytes;
  const size_t pair_read_count = std::clamp(worker.memory.fetch_bytes / read_bytes / requests_.size(),
                                            kPairReadCountMin, kPairReadCountMax);
  read_count_max_ = pair_read_count * requests_.size();
  request_bytes_max_ = pair_read_count * sizeof(uint32_t);
}

FetchBatch::Totals FetchBatch::send_requests(Totals local, BatchHandler answer_requests) {
  Round round(worker_.exchange, {std::move(answer_requests)});
  for (uint32_t offset = 1; offset < requests_.size(); ++offset) {
    const uint32_t destination = (worker_.worker_index + offset) % requests_.size();
    send_bytes(round, destination, requests_[destination]);
  }
  // Three counts of workers share the round's sum.
  constexpr uint64_t kBase = uint64_t{1} << 20;
  const uint64_t counts =
      round.finish((uint64_t{local.has_reads} * kBase + uint64_t{local.has_requests}) * kBase +
                   uint64_t{local.has_more_reads});
  return {counts / kBase / kBase > 0, counts / kBase % kBase > 0, counts % kBase > 0};
}

}  // namespace roundtrip
