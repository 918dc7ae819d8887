#include "scc/worker.h"

#include <fmt/format.h>

#include "base/clock.h"

namespace roundtrip {

SccWorker::SccWorker(WorkerContext& worker_context, const ShardLayout& layout)
    : context(worker_context),
      exchange(context.exchange),
      numbering(exchange.get_worker_count()),
      worker_index(exchange.get_worker_index()),
      row_count(static_cast<uint32_t>(layout.get_local_totals().account_count() + 1)),
      row_count_max(layout.get_account_count_max() + 1),
      memory(
          plan_scc_memory(layout.get_local_totals(), layout.get_local_shards().size(), context.memory_bytes)),
      representatives(row_count),
      step_start_time(get_monotonic_seconds()) {
  for (uint32_t index = 0; index < row_count; ++index) representatives[index] = get_vertex(index);
}

void SccWorker::finish_step(std::string_view name) {
  const double now = get_monotonic_seconds();
  step_seconds += fmt::format(" {}={:.2f}", name, now - std::exchange(step_start_time, now));
}

RepresentativeWriter::RepresentativeWriter(SccWorker& worker)
    : worker_(worker), round_(worker.exchange, {handle_records<uint64_t>([&worker](uint64_t key) {
                                worker.representatives[get_high_half(key)] = get_low_half(key);
                              })}) {}

}  // namespace roundtrip
