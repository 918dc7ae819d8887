#pragma once

#include "base/hash.h"
#include "graph/account.h"
#include "graph/component_ids.h"
#include "graph/packed_key.h"
#include "graph/value_group.h"
#include "partition/channel.h"
#include "partition/stages.pb.h"
#include "pipeline/chunk_writer.h"

namespace roundtrip {

// One execution of a task of the partition phase.
class PartitionTask {
 public:
  explicit PartitionTask(TaskContext& context);

  TaskContext& get_context() const { return context_; }
  uint32_t get_index() const { return context_.task_index; }
  const PartitionParameters& get_parameters() const { return parameters_; }
  uint32_t get_shard_count() const { return parameters_.shard_count(); }

  // Throws kOutOfMemory unless the task may allocate `needed_bytes`.
  void check_memory(uint64_t needed_bytes) const;

  ChunkWriter open_writer(PartitionChannel channel, uint32_t destination_count = 1) const {
    return {context_.runtime, static_cast<uint32_t>(channel), destination_count};
  }
  void read_blocks(PartitionChannel channel, const ChunkVisitor& visit) const;
  // `read_record(producer, reader)` consumes one record.
  template <class ReadRecord>
  void read_records(PartitionChannel channel, ReadRecord read_record) const {
    read_blocks(channel, [&](uint32_t producer, ByteSpan block) {
      for (ByteReader reader(block); !reader.is_at_end();) read_record(producer, reader);
    });
  }

  // Calls `create_table` once per node and stage.
  template <class Table>
  std::shared_ptr<const Table> get_shared_table(Table (*create_table)(const PartitionTask&)) const {
    return std::static_pointer_cast<const Table>(
        context_.runtime.get_shared_state([&] { return std::make_shared<Table>(create_table(*this)); }));
  }

  // For the tasks of a shard. The result has the counts, and no blob.
  GraphShard get_shard() const { return parse_task_message<GraphShard>(context_.arguments); }
  uint64_t hash_vertex(uint32_t local_index) const {
    return mix_bits(pack_key(get_index() + 1, local_index));
  }
  // From the task's first input blob.
  AccountList load_shard_accounts() const;
  // From its last.
  Array<ComponentId> load_component_ids() const;
  void save_array(PartitionChannel channel, std::span<const uint32_t> values) const;
  Array<uint32_t> load_array(PartitionChannel channel) const;

 private:
  TaskContext& context_;
  PartitionParameters parameters_;
};

// Appends `group` as one record, and clears it.
inline void flush_group(ValueGroup& group, ChunkWriter& writer, uint32_t destination) {
  writer.commit(destination, group.write_values(writer.reserve(destination, group.get_encoded_bytes_max())));
}

}  // namespace roundtrip
