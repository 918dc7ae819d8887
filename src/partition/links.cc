// The links between two shards form groups, which both ends keep:
//
//   request    the sources; the positions whose target is not in the largest component; those targets' IDs
//   rejection  the rejected positions of one request
//   own ends   the other shard as a varint; the sources, or the targets in ascending order
//   values     one for each link
#include "partition/links.h"

#include "base/grouped_loop.h"

namespace roundtrip {
namespace {

// In a link count of accept_links: the vertex is not in the largest component.
constexpr uint32_t kOtherComponentFlag = 1U << 31;

// `direction` is the one in which these ends send. An empty group is omitted.
void write_link_ends(ValueGroup& indexes, Direction direction, uint32_t other_shard, ChunkWriter& writer) {
  if (indexes.empty()) return;
  uint8_t* record =
      write_varint(writer.reserve(0, kVarintBytesMax + indexes.get_encoded_bytes_max()), other_shard);
  writer.commit(0, direction == kForward ? indexes.write_values(record) : indexes.write_ascending(record));
}

// Returns the other shard.
uint32_t read_link_ends(ByteReader& reader, Direction direction, ValueGroup& indexes) {
  const auto other_shard = static_cast<uint32_t>(reader.read_varint());
  direction == kForward ? indexes.read_values(reader) : indexes.read_ascending(reader);
  return other_shard;
}

// The groups of a shuffled channel, to be read in any interleaving of the shards.
class ReceivedGroups {
 public:
  ReceivedGroups(const PartitionTask& task, PartitionChannel channel) {
    std::vector<size_t> chunk_sizes(task.get_shard_count());
    task.read_blocks(channel, [&](uint32_t shard, ByteSpan block) {
      chunk_sizes.at(shard) += block.size();
      chunks_.append(block);
    });
    readers_.reserve(chunk_sizes.size());
    for (ByteSpan rest = chunks_; const size_t size : chunk_sizes)
      readers_.emplace_back(std::exchange(rest, rest.subspan(size)).first(size));
  }

  const ValueGroup& read_group(uint32_t shard) {
    group_.read_values(readers_.at(shard));
    // The hardware prefetcher cannot follow one stream per shard.
    const uint8_t* next_group = readers_[shard].read_bytes(0).data();
    const size_t prefetch_bytes =
        std::min(readers_[shard].get_remaining_size(), group_.size() * sizeof(uint32_t));
    for (size_t offset = 0; offset < prefetch_bytes; offset += 64)
      __builtin_prefetch(next_group + offset, 0, 2);
    return group_;
  }

 private:
  Buffer chunks_;  // in the order of the shards
  std::vector<ByteReader> readers_;
  ValueGroup group_;
};

struct LinkRequest {
  ValueGroup sources;
  ValueGroup other_positions;
  ValueGroup other_ids;
};

// Removes the sources whose ID differs from their target's, and undoes their counts. Returns their positions.
ValueGroup reject_links(LinkRequest& request, const Array<ComponentId>& ids, ComponentId largest_id,
                        Array<uint32_t>& link_counts) {
  ValueGroup rejected_positions;
  size_t other_count = 0;
  for (uint32_t position = 0; position < request.sources.size(); ++position) {
    const bool has_other_id =
        other_count < request.other_ids.size() && request.other_positions[other_count] == position;
    const uint32_t source = request.sources[position];
    if (ids[source] == (has_other_id ? request.other_ids[other_count++] : largest_id)) {
      request.sources[position - rejected_positions.size()] = source;
    } else {
      rejected_positions.push_back(position);
      --link_counts[source];
    }
  }
  request.sources.resize(request.sources.size() - rejected_positions.size());
  return rejected_positions;
}

}  // namespace

LinkRequestWriter::LinkRequestWriter(const PartitionTask& task, const LinkChannels& channels,
                                     const Array<ComponentId>& ids)
    : ids_(ids),
      largest_id_(task.get_parameters().largest_component_id()),
      numbering_(task.get_shard_count()),
      requests_(task.open_writer(channels.requests, task.get_shard_count())),
      targets_(task.open_writer(channels.requested_targets)),
      pending_links_(task.get_shard_count()) {
  for (uint32_t index = 0; index < ids.size(); ++index) {
    if (ids[index] != largest_id_ && ids[index] != kAcyclicComponent) other_targets_.push_back(index);
  }
  other_targets_.push_back(kNoVertex);
}

void LinkRequestWriter::request_links(std::span<const uint32_t> targets, std::span<const Vertex> sources) {
  const auto get_link = [=, numbering = numbering_](size_t i) {
    return PairGroups::Pair{numbering.get_shard(sources[i]), numbering.get_local_index(sources[i]),
                            targets[i]};
  };
  pending_links_.add_pairs(sources.size(), get_link, std::bind_front(&LinkRequestWriter::write_links, this));
}

void LinkRequestWriter::write_links(uint32_t shard, ValueGroup& sources, ValueGroup& targets) {
  const bool has_other_targets =
      *std::ranges::lower_bound(other_targets_, targets[0]) <= targets[targets.size() - 1];
  ValueGroup other_positions;
  ValueGroup other_ids;
  for (uint32_t position = 0; has_other_targets && position < targets.size(); ++position) {
    if (ids_[targets[position]] == largest_id_) [[likely]]
      continue;
    other_positions.push_back(position);
    other_ids.push_back(ids_[targets[position]]);
  }
  uint8_t* record =
      requests_.reserve(shard, sources.get_encoded_bytes_max() + 2 * other_ids.get_encoded_bytes_max());
  requests_.commit(shard, other_ids.write_values(other_positions.write_values(sources.write_values(record))));
  write_link_ends(targets, kBackward, shard, targets_);
}

void LinkRequestWriter::finish() {
  pending_links_.flush_all(std::bind_front(&LinkRequestWriter::write_links, this));
  requests_.finish();
  targets_.finish();
}

Array<uint32_t> accept_links(const PartitionTask& task, const LinkChannels& channels,
                             const Array<ComponentId>& ids) {
  const ComponentId largest_id = task.get_parameters().largest_component_id();
  Array<uint32_t> link_counts(ids.size());
  std::ranges::transform(ids, link_counts.begin(),
                         [&](ComponentId id) { return id == largest_id ? 0 : kOtherComponentFlag; });
  ChunkWriter rejections = task.open_writer(channels.rejections, task.get_shard_count());
  ChunkWriter sources = task.open_writer(channels.senders[kForward]);
  LinkRequest request;
  ValueGroup rejected_positions;
  task.read_records(channels.requests, [&](uint32_t shard, ByteReader& reader) {
    for (ValueGroup* group : {&request.sources, &request.other_positions, &request.other_ids})
      group->read_values(reader);
    uint32_t flags = 0;
    run_grouped_loop(
        request.sources.size(), [&](size_t i) { return request.sources[i]; },
        [&flags, counts = link_counts.data()](size_t, uint32_t source) { flags |= ++counts[source]; });
    if (flags >= kOtherComponentFlag || !request.other_ids.empty()) {
      rejected_positions = reject_links(request, ids, largest_id, link_counts);
    }
    flush_group(rejected_positions, rejections, shard);
    write_link_ends(request.sources, kForward, shard, sources);
  });
  rejections.finish();
  sources.finish();
  for (uint32_t& count : link_counts) count &= ~kOtherComponentFlag;
  return link_counts;
}

void remove_rejected_links(const PartitionTask& task, const LinkChannels& channels,
                           const std::function<void(uint32_t)>& visit_rejected) {
  ReceivedGroups rejections(task, channels.rejections);
  ChunkWriter writer = task.open_writer(channels.senders[kBackward]);
  ValueGroup targets;
  task.read_records(channels.requested_targets, [&](uint32_t, ByteReader& reader) {
    const uint8_t* record = reader.read_bytes(0).data();
    const auto shard = static_cast<uint32_t>(reader.read_varint());
    const ValueGroup& rejected_positions = rejections.read_group(shard);
    if (rejected_positions.empty()) {
      ValueGroup::skip_ascending(reader);
      return writer.append_record(0, {record, reader.read_bytes(0).data()});
    }
    targets.read_ascending(reader);
    for (const uint32_t position : rejected_positions)
      visit_rejected(std::exchange(targets[position], kNoVertex));
    targets.resize(std::remove(targets.begin(), targets.end(), kNoVertex) - targets.begin());
    write_link_ends(targets, kBackward, shard, writer);
  });
  writer.finish();
}

void send_link_values(const PartitionTask& task, const LinkChannels& channels, Direction direction,
                      const Array<uint32_t>& values) {
  ChunkWriter writer = task.open_writer(PartitionChannel::kLinkValues, task.get_shard_count());
  ValueGroup group;
  task.read_records(channels.senders[direction], [&](uint32_t, ByteReader& reader) {
    const uint32_t shard = read_link_ends(reader, direction, group);
    for (uint32_t& element : group) element = values[element];
    flush_group(group, writer, shard);
  });
  writer.finish();
}

void receive_link_values(const PartitionTask& task, const LinkChannels& channels, Direction direction,
                         const LinkValueVisitor& visit) {
  ReceivedGroups received(task, PartitionChannel::kLinkValues);
  ValueGroup indexes;
  task.read_records(channels.senders[get_opposite(direction)], [&](uint32_t, ByteReader& reader) {
    const uint32_t shard = read_link_ends(reader, get_opposite(direction), indexes);
    const ValueGroup& values = received.read_group(shard);
    check_invariant(values.size() == indexes.size(), "every link has one value");
    visit(shard, indexes, values);
  });
}

}  // namespace roundtrip
