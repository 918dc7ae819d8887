#include "scc/checkpoint.h"

#include <spdlog/spdlog.h>

#include "base/catch_error.h"
#include "base/clock.h"
#include "base/crash_point.h"
#include "exchange/all_to_all.h"
#include "scc/checkpoint_name.h"

namespace roundtrip {
namespace {

// The interval is at least this multiple of the time that the last checkpoint took, unless it is zero.
constexpr double kWorkSecondsPerSaveSecond = 10;

struct OrderEntry {
  Vertex representative;  // a stored vertex, or kNoVertex for the core
  uint32_t position;
};

}  // namespace

Checkpointer::Checkpointer(SccWorker& worker, const ShardLayout& layout, const SccRequest& request)
    : worker_(worker),
      layout_(layout),
      request_(request),
      sequence_(request.first_checkpoint_sequence()),
      due_time_(get_monotonic_seconds() + request.checkpoint_interval_seconds()) {}

void Checkpointer::read_section(const LocalShard& local, SccLabels& labels,
                                Array<Vertex>& representatives) const {
  const SccCheckpoint::Section& section = request_.checkpoint().sections().at(local.shard_index);
  Buffer bytes(section.size());
  if (!bytes.empty()) worker_.context.blobs.read_range(section.blob(), section.offset(), bytes);
  ByteReader reader(bytes);
  const std::span<CoreRelation> relations = local.select_values(labels.core_relations);
  for (CoreRelation& relation : relations) relation = reader.read_value<CoreRelation>();
  for (uint32_t i = 0; i < relations.size() && !labels.positions.empty(); ++i) {
    if (relations[i] == CoreRelation::kMember) continue;
    const auto entry = reader.read_value<OrderEntry>();
    labels.positions[local.first_index + i] = entry.position;
    representatives[local.first_index + i] = entry.representative == kNoVertex
                                                 ? worker_.get_vertex(worker_.get_proxy_index())
                                                 : layout_.translate_stored_vertex(entry.representative);
  }
}

SccLabels Checkpointer::restore_labels() {
  if (!request_.has_checkpoint()) return {};
  SccLabels labels{Array<CoreRelation>(worker_.row_count, CoreRelation::kUnknown),
                   Array<uint32_t>(request_.checkpoint().has_positions() ? worker_.row_count : 0, 0)};
  Array<Vertex> representatives{std::span<const Vertex>(worker_.representatives)};
  const std::optional<Error> error = catch_error([&] {
    for (const LocalShard& local : layout_.get_local_shards()) read_section(local, labels, representatives);
  });
  worker_.context.throw_if_cancelled();
  if (error) spdlog::warn("scc_checkpoint_unreadable error={:?}", error->what());
  if (worker_.exchange.reduce_all(error ? 1 : 0, Reduction::kSum) > 0) return {};
  worker_.representatives = std::move(representatives);
  if (worker_.worker_index == 0)
    spdlog::info("scc_checkpoint_restored has_positions={}", !labels.positions.empty());
  return labels;
}

bool Checkpointer::is_due() {
  return request_.has_checkpoint_interval_seconds() &&
         worker_.exchange.reduce_all(get_monotonic_seconds() >= due_time_ ? 1 : 0, Reduction::kSum) > 0;
}

Buffer Checkpointer::encode_section(const LocalShard& local, const SccLabels& labels) const {
  const std::span<const CoreRelation> relations = local.select_values(labels.core_relations);
  Buffer bytes(ByteSpan(reinterpret_cast<const uint8_t*>(relations.data()), relations.size()));
  for (uint32_t i = 0; i < relations.size() && !labels.positions.empty(); ++i) {
    if (relations[i] == CoreRelation::kMember) continue;
    const uint32_t index = local.first_index + i;
    const Vertex representative = worker_.representatives[index];
    // Nothing else would connect the next attempt's proxies to a finished component.
    const bool is_finished_core = labels.positions[index] == kNoVertex &&
                                  representative == worker_.representatives[worker_.get_proxy_index()];
    append_value(bytes, OrderEntry{is_finished_core ? kNoVertex : layout_.find_stored_vertex(representative),
                                   labels.positions[index]});
  }
  return bytes;
}

void Checkpointer::save_labels(const SccLabels& labels) {
  const double start_time = get_monotonic_seconds();
  BlobAccess& blobs = worker_.context.blobs;
  SccCheckpoint part;
  part.set_graph_fingerprint(request_.graph_fingerprint());
  part.set_has_positions(!labels.positions.empty());
  const auto writer =
      blobs.create_blob(format_checkpoint_name({sequence_, worker_.worker_index}), BlobLifetime::kTemporary);
  for (uint64_t offset = 0; const LocalShard& local : layout_.get_local_shards()) {
    const Buffer bytes = encode_section(local, labels);
    writer->append(bytes);
    SccCheckpoint::Section& section = (*part.mutable_sections())[local.shard_index];
    section.set_offset(std::exchange(offset, offset + bytes.size()));
    section.set_size(bytes.size());
  }
  const BlobRef blob = writer->finish();
  for (auto& [shard_index, section] : *part.mutable_sections()) *section.mutable_blob() = blob;
  hit_crash_point("scc.before_manifest");

  // Concatenated messages parse as their union.
  std::vector<Buffer> parts(worker_.exchange.get_worker_count());
  parts[0].append(as_bytes(part.SerializeAsString()));
  parts = exchange_buffers(worker_.exchange, std::move(parts));
  if (worker_.worker_index == 0) {
    const auto manifest_writer =
        blobs.create_blob(format_checkpoint_name({sequence_}), BlobLifetime::kTemporary);
    for (const Buffer& bytes : parts) manifest_writer->append(bytes);
    manifest_writer->finish();
  }
  worker_.exchange.reduce_all(0, Reduction::kSum);
  hit_crash_point("scc.after_manifest");
  ++sequence_;
  const double now = get_monotonic_seconds();
  const double interval_seconds = request_.checkpoint_interval_seconds();
  if (interval_seconds > 0)
    due_time_ = now + std::max(interval_seconds, kWorkSecondsPerSaveSecond * (now - start_time));
}

}  // namespace roundtrip
