// The programs of the ingest phase. ingest_stages.cc describes how they fit together.
#pragma once

#include "ingest/stages/tasks.pb.h"
#include "pipeline/task.h"

namespace roundtrip {

class ExclusionSet;

// The output channels.
inline constexpr uint32_t kSourceChannel = 0;
inline constexpr uint32_t kTargetChannel = 1;
inline constexpr uint32_t kRouteChannel = 2;
inline constexpr uint32_t kAccountChannel = 3;  // to the task of the same shard
inline constexpr uint32_t kBankChannel = 4;
// Of a time-ordered job; see ingest/transfers/pruning_rounds.h.
inline constexpr uint32_t kMovedTransferChannel = 5;
inline constexpr uint32_t kKeptTransferChannel = 6;  // one destination
// Of lookup spans; see lookup_writer.h.
inline constexpr uint32_t kLookupChannel = 16;
inline constexpr uint32_t kSinkChannel = 17;
inline constexpr uint32_t kEdgeChannel = 18;

// The destinations of kAccountChannel.
inline constexpr uint32_t kAccountDestination = 0;  // the keys by local index
inline constexpr uint32_t kSinkDestination = 1;     // the keys of the looked-up sinks, by sink number

// What a `read` task needs to sort a run of a keyed span, besides IngestParameters::span_bytes.
inline constexpr size_t kRunMemoryBytes = 8 << 20;

// Where the local indices of a span's sources go. Only pulls for the task's own index are combined, so that
// is the destination of the first span, which is usually the only one.
inline uint32_t get_span_destination(uint32_t task_index, uint32_t span, uint32_t second_destination) {
  return span == 0 ? task_index : second_destination + span - 1;
}

// Throws kInvalidInput unless `account_count` accounts of one shard all have a vertex.
void check_account_count(uint64_t account_count, uint32_t shard_count);

// The excluded accounts of the specification and of the task's input blob, if it has one.
std::shared_ptr<const ExclusionSet> get_exclusions(TaskContext& context, const IngestParameters& parameters);

// Arguments: ReadArguments. Sorts the rows of each keyed span (transfer_writer.h), and writes in that order:
//   kSourceChannel, by the source's shard: its key, unless the previous row has it. The section is the span.
//   kTargetChannel, by the target's shard: its key, and in a time-ordered job the row's transfer_payload.h.
//   kRouteChannel, by span: ValueGroups of twice the target's shard, plus 1 if the source's key was written.
// For each lookup span it writes:
//   kLookupChannel, by shard: the distinct keys (lookup_chunks.h).
//   kRouteChannel, to the destinations after those of the keyed spans: the rows (lookup_writer.h).
IngestTaskResult read_input(TaskContext& context, const IngestParameters& parameters);

// Arguments: ReadArguments. Returns only the time sources: those of the files in excluded directories, and of
// one other file.
IngestTaskResult find_time_sources(TaskContext& context, const IngestParameters& parameters);

// Arguments: ReadArguments. Returns only the file versions.
IngestTaskResult verify_input(TaskContext& context, const IngestParameters& parameters);

// Inputs: the source keys, and the keys of lookup spans. Numbers the sources, and separately the looked-up
// sinks, which are the source of no row. Writes by span, with index_chunks.h:
//   kSourceChannel: for a keyed span, the local index of each key. For a lookup span, twice that; or for a
//   sink,
//     twice the local index of the next source, plus 1.
//   kSinkChannel: the sink number of each such sink.
// It writes the distinct keys to kAccountChannel.
IngestTaskResult number_sources(TaskContext& context, const IngestParameters& parameters);

// Arguments: TranslateArguments. Inputs: the routes of one read task, the local indices, and the sink
// numbers. For each key that the task wrote to kTargetChannel, writes the ordinal of that row's source
// (graph/edge_frame.h) to the same destination of kSourceChannel. Writes the distinct edges of lookup spans
// to kEdgeChannel, by the target's shard: pairs of an ascending ValueGroup of target handles, and a
// ValueGroup of source ordinals. A handle is a local index, or IngestParameters::ordinal_stride plus a sink
// number.
IngestTaskResult translate_sources(TaskContext& context, const IngestParameters& parameters);

// Inputs: the shard's numbered keys, the ordinals, the target keys, and the edges of lookup spans. Writes the
// shard. With `may_check_spellings`, it also writes all its accounts to kAccountChannel.
IngestTaskResult build_shard(TaskContext& context, const IngestParameters& parameters);

}  // namespace roundtrip
