#include "partition/partition_task.h"

#include "graph/shard.h"

namespace roundtrip {

PartitionTask::PartitionTask(TaskContext& context)
    : context_(context), parameters_(parse_task_message<PartitionParameters>(context.parameters)) {}

void PartitionTask::check_memory(uint64_t needed_bytes) const {
  if (needed_bytes <= context_.memory_bytes) return;
  throw Error(ErrorCode::kOutOfMemory, "the partition phase needs {} bytes for one task, which has {}",
              needed_bytes, context_.memory_bytes);
}

void PartitionTask::read_blocks(PartitionChannel channel, const ChunkVisitor& visit) const {
  const auto& channels = parameters_.input_channels();
  const auto input = std::ranges::find(channels, static_cast<uint32_t>(channel));
  check_invariant(input != channels.end(), "the channel is an input of the stage");
  context_.runtime.read_chunks(input - channels.begin(), is_shuffled(channel) ? get_index() : 0, visit);
}

AccountList PartitionTask::load_shard_accounts() const {
  GraphShard shard = get_shard();
  *shard.mutable_accounts() = context_.input_blobs.front();
  return load_accounts(context_.blobs, shard);
}

Array<ComponentId> PartitionTask::load_component_ids() const {
  return read_component_ids(context_.blobs, context_.input_blobs.back(), get_shard().account_count());
}

void PartitionTask::save_array(PartitionChannel channel, std::span<const uint32_t> values) const {
  ChunkWriter writer = open_writer(channel);
  ValueGroup group;
  for (size_t first = 0; first < values.size(); first += ValueGroup::kSizeMax) {
    group.resize(std::min<size_t>(values.size() - first, ValueGroup::kSizeMax));
    std::copy_n(&values[first], group.size(), group.begin());
    flush_group(group, writer, 0);
  }
  writer.finish();
}

Array<uint32_t> PartitionTask::load_array(PartitionChannel channel) const {
  Array<uint32_t> values;
  values.reserve(get_shard().account_count() + 1);
  ValueGroup group;
  read_records(channel, [&](uint32_t, ByteReader& reader) {
    group.read_values(reader);
    values.append(group);
  });
  return values;
}

}  // namespace roundtrip
