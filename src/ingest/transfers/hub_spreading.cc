#include "ingest/transfers/hub_spreading.h"

#include <map>

#include "base/padded_copy.h"
#include "ingest/stages/distinct_sorter.h"
#include "ingest/stages/index_chunks.h"
#include "ingest/stages/key_dictionary.h"
#include "ingest/stages/tasks.h"
#include "ingest/transfers/pruning_rounds.h"
#include "ingest/transfers/row_decoder.h"
#include "ingest/transfers/transfer_pruner.h"

namespace roundtrip {
namespace {

constexpr auto kSameIndex = StageInput::Producers::kSameIndex;

// The channels of the hub stages, besides kMovedTransferChannel. A record of kRowChannel has a key, a source
// ordinal and, if `spread_hubs` wrote it, a payload. kHubEdgeChannel has pack_key(index of the hub, local
// index of the source), and its destination is the source's shard.
constexpr uint32_t kRowChannel = 0;
constexpr uint32_t kHubEdgeChannel = 1;
constexpr size_t kHubEdgeBytes = 5;  // the low ones

// A shard is examined if its rows exceed the mean by this share of the rows of one compute slot.
constexpr double kExcessSlotShareMin = 0.25;
// These bound the size of the parameters and the results.
constexpr size_t kHubShardCountMax = 32;
constexpr size_t kHubCountMax = 64;

// `count_hubs` counts windows of this many rows, and keeps the targets that have the given share of a window.
constexpr size_t kWindowRowCount = 4096;
constexpr double kWindowShareMin = 1.0 / 32;

constexpr size_t kDictionaryBytes = 8 << 20;
constexpr uint64_t kTaskMemoryBytes = 16 << 20;
constexpr double kProgressEnd = 0.61;

// The `count_max` largest by `get_size`. Ties keep their order.
template <class Value>
void keep_largest(std::vector<Value>& values, size_t count_max, auto get_size) {
  std::ranges::stable_sort(values, std::greater(), get_size);
  values.resize(std::min(values.size(), count_max));
}

std::string encode_key(AccountKey key) {
  const KeyCodec codec(sizeof(uint64_t));
  Buffer bytes(codec.get_encoded_size(key));
  codec.write_key(bytes.data(), key);
  return std::string(as_text(bytes));
}

// A key's index is that of its hub in IngestParameters::hubs.
KeyDictionary<AccountKey> make_hub_dictionary(const IngestParameters& parameters) {
  KeyDictionary<AccountKey> dictionary(kDictionaryBytes);
  for (const Hub& hub : parameters.hubs()) {
    const Buffer bytes(as_bytes(hub.key()));
    const uint8_t* input = bytes.data();
    dictionary.intern_key(KeyCodec(sizeof(uint64_t)).read_key<AccountKey>(input));
  }
  return dictionary;
}

void write_row(KeyChunkWriter& writer, uint32_t shard, AccountKey target, uint32_t source_ordinal,
               ByteSpan payload) {
  const KeyCodec codec = writer.select_codec(target.get_token());
  uint8_t* output = codec.write_key(
      writer.reserve(shard, codec.get_encoded_size(target) + sizeof(source_ordinal) + payload.size()),
      target);
  store_unaligned(output, source_ordinal);
  writer.commit(shard, copy_padded_bytes(payload, output + sizeof(source_ordinal)));
}

// Sums the rows of each hub.
class HubCounter {
 public:
  void add_rows(uint32_t shard, const std::string& key, uint64_t row_count) {
    row_counts_[{shard, key}] += row_count;
  }
  // The kHubCountMax largest of those with more than `row_count_floor` rows.
  std::vector<Hub> list_hubs(uint64_t row_count_floor) const {
    std::vector<Hub> hubs;
    for (const auto& [account, row_count] : row_counts_) {
      if (row_count <= row_count_floor) continue;
      Hub& hub = hubs.emplace_back();
      hub.set_shard(account.first);
      hub.set_key(account.second);
      hub.set_row_count(row_count);
    }
    keep_largest(hubs, kHubCountMax, &Hub::row_count);
    return hubs;
  }

 private:
  std::map<std::pair<uint32_t, std::string>, uint64_t> row_counts_;
};

void set_hub_shards(std::vector<uint32_t> shards, IngestParameters& parameters) {
  std::ranges::sort(shards);
  parameters.mutable_hub_shards()->Assign(shards.begin(), std::unique(shards.begin(), shards.end()));
}

std::vector<uint32_t> list_large_shards(const IngestTaskResult& input, const PipelineShape& shape,
                                        uint32_t shard_count) {
  const TransferTotals& totals = input.transfers();
  const double row_bytes = totals.target_bytes() / (totals.count() + 1.0);
  // The excess of a shard is less than the bytes of its hub, which also raises the mean.
  const double excess_bytes_min =
      row_bytes * std::max(kExcessSlotShareMin * totals.count() / shape.slot_count,
                           TransferPruner::kPartnerCountMax / 2.0);
  std::vector<uint64_t> excess_bytes(shard_count);
  for (const LargeChunk& chunk : input.large_chunks()) excess_bytes.at(chunk.shard()) += chunk.excess_bytes();
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    if (excess_bytes[shard] > excess_bytes_min) shards.push_back(shard);
  }
  keep_largest(shards, kHubShardCountMax, [&](uint32_t shard) { return excess_bytes[shard]; });
  return shards;
}

// Calls `visit(index, hub)` for the hubs of each task's result.
void visit_reported_hubs(const StageResults& results, auto visit) {
  for (const IngestTaskResult& result : parse_stage_results<IngestTaskResult>(results)) {
    for (int index = 0; index < result.hubs_size(); ++index) visit(index, result.hubs(index));
  }
}

}  // namespace

std::optional<StagePlan> plan_hub_stage(IngestParameters& parameters, const IngestTaskResult& input,
                                        const PipelineShape& shape, std::span<const StageResults> stages,
                                        RowStages row_stages, uint32_t& next_index, SpreadInputs& inputs) {
  const auto plan_stage = [&](std::string_view program, std::vector<StageInput> stage_inputs,
                              size_t task_count, TaskDispatch dispatch) {
    IngestParameters stage_parameters = parameters;
    stage_parameters.clear_spec();
    const TaskPlan task{.memory_bytes = std::min(kTaskMemoryBytes, shape.task_memory_bytes_max)};
    return StagePlan{std::string(program),
                     stage_parameters.SerializeAsString(),
                     std::move(stage_inputs),
                     std::vector(task_count, task),
                     kProgressEnd,
                     dispatch};
  };
  const size_t read_task_count = stages[row_stages.read_index].size();
  const uint32_t shard_count = parameters.shard_count();
  const StageInput own_rows{row_stages.read_index, kTargetChannel, kSameIndex};

  set_hub_shards(list_large_shards(input, shape, shard_count), parameters);
  if (parameters.hub_shards().empty()) return std::nullopt;
  if (stages.size() == next_index)
    return plan_stage(kCountHubsProgramName, {own_rows}, read_task_count, TaskDispatch::kGrouped);
  HubCounter counter;
  visit_reported_hubs(stages[next_index++], [&](int, const Hub& hub) {
    counter.add_rows(hub.shard(), hub.key(), hub.row_count());
  });
  std::vector<uint32_t> shards;
  for (const Hub& hub : counter.list_hubs(TransferPruner::kPartnerCountMax)) {
    *parameters.add_hubs() = hub;
    shards.push_back(hub.shard());
  }
  set_hub_shards(std::move(shards), parameters);
  if (parameters.hubs().empty()) return std::nullopt;

  if (stages.size() == next_index) {
    return plan_stage(kFindHubsProgramName, {{row_stages.number_index, kAccountChannel, kSameIndex}},
                      shard_count, TaskDispatch::kGrouped);
  }
  visit_reported_hubs(stages[next_index++], [&](int index, const Hub& hub) {
    if (hub.has_local_index()) parameters.mutable_hubs(index)->set_local_index(hub.local_index());
  });

  const uint32_t spread_index = next_index++;
  if (stages.size() == spread_index) {
    return plan_stage(kSpreadHubsProgramName,
                      {own_rows, {row_stages.translate_index, kSourceChannel, kSameIndex}}, read_task_count,
                      TaskDispatch::kAtHome);
  }
  visit_reported_hubs(stages[spread_index], [&](int index, const Hub& hub) {
    parameters.mutable_hubs(index)->set_moved_count(parameters.hubs(index).moved_count() + hub.moved_count());
  });

  const uint32_t gather_index = next_index++;
  if (stages.size() == gather_index)
    return plan_stage(kGatherEdgesProgramName, {{spread_index, kHubEdgeChannel}}, shard_count,
                      TaskDispatch::kGrouped);
  inputs = {{{spread_index, kRowChannel}, {gather_index, kRowChannel}},
            {{spread_index, kMovedTransferChannel}}};
  return std::nullopt;
}

IngestTaskResult count_hubs(TaskContext& context, const IngestParameters& parameters) {
  HubCounter counter;
  KeyDictionary<AccountKey> targets(kDictionaryBytes);
  std::vector<uint32_t> row_counts(kWindowRowCount);  // by index in `targets`
  size_t window_row_count = 0;
  for (const uint32_t shard : parameters.hub_shards()) {
    const auto end_window = [&] {
      context.throw_if_cancelled();
      for (size_t index = 0; index < targets.size(); ++index) {
        if (const uint32_t count = std::exchange(row_counts[index], 0);
            count >= kWindowShareMin * window_row_count)
          counter.add_rows(shard, encode_key(targets.get_key(index)), count);
      }
      targets.clear();
      window_row_count = 0;
    };
    read_key_records<AccountKey>(context.runtime, 0, shard, [&](AccountKey target, RecordTail& tail) {
      tail.input += get_encoded_payload(tail.input).size();
      ++row_counts[targets.intern_key(target)];
      if (++window_row_count == kWindowRowCount) end_window();
    });
    end_window();
  }
  IngestTaskResult result;
  for (Hub& hub : counter.list_hubs(0)) *result.add_hubs() = std::move(hub);
  return result;
}

IngestTaskResult find_hubs(TaskContext& context, const IngestParameters& parameters) {
  IngestTaskResult result;
  if (!has_spread_hub(parameters, context.task_index)) return result;
  const KeyDictionary<AccountKey> hubs = make_hub_dictionary(parameters);
  for (size_t index = 0; index < hubs.size(); ++index) result.add_hubs();
  uint32_t local_index = 0;
  read_key_records<AccountKey>(context.runtime, 0, kAccountDestination, [&](AccountKey source, RecordTail&) {
    if (const auto index = hubs.find_key(source))
      result.mutable_hubs(static_cast<int>(*index))->set_local_index(local_index);
    ++local_index;
  });
  return result;
}

IngestTaskResult spread_hubs(TaskContext& context, const IngestParameters& parameters) {
  constexpr uint32_t kTargetInput = 0;
  constexpr uint32_t kOrdinalInput = 1;
  const KeyDictionary<AccountKey> hubs = make_hub_dictionary(parameters);
  const RowDecoder decoder(parameters);
  KeyChunkWriter rows(context.runtime, kRowChannel, parameters.shard_count());
  ChunkWriter edges(context.runtime, kHubEdgeChannel, parameters.shard_count());
  TransferMover transfers(context, parameters.shard_count());
  IngestTaskResult result;
  for (size_t index = 0; index < hubs.size(); ++index) result.add_hubs();
  for (const uint32_t shard : parameters.hub_shards()) {
    IndexChunkReader ordinals(context, kOrdinalInput, shard, context.memory_bytes / 4);
    read_key_records<AccountKey>(
        context.runtime, kTargetInput, shard, [&](AccountKey target, RecordTail& tail) {
          const uint32_t ordinal = ordinals.read_index();
          const std::optional<uint32_t> index = hubs.find_key(target);
          if (!index) {
            const ByteSpan payload = get_encoded_payload(tail.input);
            tail.input += payload.size();
            return write_row(rows, shard, target, ordinal, payload);
          }
          const TransferPayload payload = read_payload(tail.input);
          const uint64_t edge = pack_key(*index, decoder.get_local_index(ordinal));
          uint8_t* output = edges.reserve(decoder.get_shard(ordinal), sizeof(edge));
          store_unaligned(output, edge);
          edges.commit(decoder.get_shard(ordinal), output + kHubEdgeBytes);
          const Hub& hub = parameters.hubs(static_cast<int>(*index));
          if (!hub.has_local_index()) return;
          if (const auto record = decoder.try_make_record(shard, hub.local_index(), ordinal, payload)) {
            transfers.move_record(shard, *record, /*moves_details=*/true);
            Hub& counts = *result.mutable_hubs(static_cast<int>(*index));
            counts.set_moved_count(counts.moved_count() + 1);
          }
        });
    check_invariant(ordinals.is_at_end(), "every source ordinal has a target");
  }
  rows.finish();
  edges.finish();
  transfers.finish();
  return result;
}

IngestTaskResult gather_hub_edges(TaskContext& context, const IngestParameters& parameters) {
  DistinctSorter sorter(context);
  context.runtime.read_chunks(0, context.task_index, [&](uint32_t, ByteSpan block) {
    uint64_t* edge = sorter.append_keys(block.size() / kHubEdgeBytes, context.memory_bytes / 2);
    for (const uint8_t* input = block.data(); input != block.data() + block.size();)
      *edge++ = TrimmedValue::read_value(input, kHubEdgeBytes).bits;
  });
  const KeyDictionary<AccountKey> hubs = make_hub_dictionary(parameters);
  KeyChunkWriter rows(context.runtime, kRowChannel, parameters.shard_count());
  const uint32_t first_ordinal = context.task_index * parameters.ordinal_stride();
  sorter.drain_keys([&](std::span<const uint64_t> edges) {
    for (const uint64_t edge : edges) {
      const uint32_t index = get_high_half(edge);
      write_row(rows, parameters.hubs(static_cast<int>(index)).shard(), hubs.get_key(index),
                first_ordinal + get_low_half(edge), {});
    }
  });
  rows.finish();
  return {};
}

}  // namespace roundtrip
