// Runs the ingest of a time-ordered job, and reads the transfers of its shards back.
#pragma once

#include "graph/transfers/shard_transfers.h"
#include "graph/transfers/transfer_details.h"
#include "unit/ingest/ingest_fixture.h"

namespace roundtrip {

struct StoredTransfer {
  auto operator<=>(const StoredTransfer&) const = default;

  std::string row;  // as in the input
  double amount;
  uint8_t flags;
};

class TransferFixture : public IngestFixture {
 protected:
  TransferFixture() {
    spec.mutable_time_order();
    spec.set_id_column("id");
  }

  // `rows` have the columns id, source, target, time and amount.
  std::multiset<StoredTransfer> ingest_transfers(const std::string& rows, uint64_t split_count = 1) {
    const std::string path = write_file("input.csv", "id,source,target,time,amount\n" + rows);
    const PipelineShape shape{
        .slot_count = slot_count, .task_memory_bytes = memory_bytes, .task_memory_bytes_max = memory_bytes};
    MemoryBlobs blobs;
    PipelineRunner runner(list_ingest_programs(), blobs, shape);
    const StagePlanner planner = make_ingest_planner(
        spec, split_evenly(path, split_count), {shape, shard_count, std::nullopt, min_length, max_length});
    programs.clear();
    summary = merge_ingest_stages(runner.run_stages([&](std::span<const StageResults> stages) {
      std::optional<StagePlan> stage = planner(stages);
      if (stage) programs.push_back(stage->program);
      return stage;
    }));
    spilled_bytes = runner.counters.spilled_bytes;
    std::vector<AccountList> accounts;
    for (const GraphShard& shard : summary.shards()) accounts.push_back(load_accounts(blobs, shard));
    const VertexNumbering numbering(shard_count);
    const TickConverter ticks(get_time_scale());
    std::multiset<StoredTransfer> stored;
    TransferDetails details;
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      ShardTransferReader reader(blobs, summary.shards(static_cast<int>(shard)));
      while (const TransferRecord* record = reader.read_record()) {
        decode_transfer_details(record->attachment, ticks.to_time(record->transfer.time), details);
        const AccountView source =
            accounts[numbering.get_shard(record->neighbor)][numbering.get_local_index(record->neighbor)];
        stored.insert(
            {fmt::format("{},{},{},{},{}", details.id, source.to_string(),
                         accounts[shard][record->account].to_string(), details.time, details.amount),
             record->transfer.amount, record->flags});
      }
    }
    return stored;
  }

  const TimeScale& get_time_scale() const { return summary.shards(0).transfers().time_scale(); }
  std::vector<uint64_t> list_checksums() const {
    std::vector<uint64_t> checksums;
    for (const GraphShard& shard : summary.shards())
      checksums.push_back(shard.transfers().content_checksum());
    return checksums;
  }

  uint32_t min_length = 1;
  uint32_t max_length = 6;
  uint32_t slot_count = 1;
  IngestSummary summary;
  std::vector<std::string> programs;  // of the stages
  uint64_t spilled_bytes = 0;
};

}  // namespace roundtrip
