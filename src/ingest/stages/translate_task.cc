#include "base/compute_pool.h"
#include "ingest/stages/index_chunks.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

constexpr uint32_t kRouteInput = 0;
constexpr uint32_t kIndexInput = 1;

}  // namespace

IngestTaskResult translate_sources(TaskContext& context, const IngestParameters& parameters) {
  const auto arguments = parse_task_message<TranslateArguments>(context.arguments);
  IndexChunkWriter writer(context.runtime, kSourceChannel, parameters.shard_count());
  Array<uint32_t> ordinals;  // of the sources that the span sent, in that order
  ordinals.reserve(arguments.span_row_count_max());
  ValueGroup group;
  for (uint32_t span = 0; span < arguments.span_count(); ++span) {
    ordinals.clear();
    const uint32_t destination =
        get_span_destination(context.task_index, span, arguments.second_destination());
    context.runtime.read_chunks(kIndexInput, destination, [&](uint32_t shard, ByteSpan block) {
      for (ByteReader reader(block); !reader.is_at_end();) {
        read_index_group(reader, group);
        std::ranges::transform(group, ordinals.extend(group.size()),
                               std::bind_front(std::plus(), shard * parameters.ordinal_stride()));
      }
    });
    size_t source_count = 0;
    context.runtime.read_chunks(kRouteInput, span, [&](uint32_t, ByteSpan block) {
      ComputePool::run_pending_jobs();
      for (ByteReader reader(block); !reader.is_at_end();) {
        group.read_values(reader);
        const uint32_t* next_ordinal = ordinals.data() + source_count;
        for (const uint32_t route : group) {
          next_ordinal += route % 2;
          writer.append_index(route / 2, next_ordinal[-1]);
        }
        source_count = next_ordinal - ordinals.data();
      }
    });
    check_invariant(source_count == ordinals.size(), "every source of a span has one local index");
    writer.flush_groups();
  }
  ordinals = {};
  writer.finish();
  return {};
}

}  // namespace roundtrip
