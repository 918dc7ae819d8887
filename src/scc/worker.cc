#include "scc/worker.h"

namespace roundtrip {

SccWorker::SccWorker(WorkerContext& worker_context, const GraphShard& shard)
    : context(worker_context),
      exchange(context.exchange),
      numbering(exchange.get_worker_count()),
      shard_index(exchange.get_worker_index()),
      row_count(static_cast<uint32_t>(shard.account_count() + 1)),
      memory(plan_scc_memory(shard, context.memory_bytes)) {
  const uint64_t account_count_max = exchange.reduce_all(shard.account_count(), Reduction::kMax);
  if ((account_count_max + 1) * exchange.get_worker_count() > kNoVertex) {
    throw Error(ErrorCode::kInvalidInput, "{} shards of up to {} accounts exceed the limit of {} vertices",
                exchange.get_worker_count(), account_count_max, kNoVertex);
  }
  row_count_max = static_cast<uint32_t>(account_count_max + 1);
  representatives.resize(row_count);
  for (uint32_t index = 0; index < row_count; ++index) representatives[index] = get_vertex(index);
}

}  // namespace roundtrip
