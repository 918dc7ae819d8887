#include "cluster/coordinator/phases/scc_checkpoint_loader.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/hash.h"
#include "cluster/coordinator/state/scc_manifests.h"

namespace roundtrip {
namespace {

constexpr double kCheckpointIntervalSeconds = 3;
// After a failure, the next one may come before that interval ends.
constexpr double kRetryCheckpointIntervalSeconds = 0.25;

}  // namespace

SccCheckpointLoader::SccCheckpointLoader(CoordinatorContext& context, const Job& job,
                                         const IngestSummary& graph)
    : context_(context), job_(job) {
  // Shards that were computed again may number the accounts differently, and have other IDs.
  for (const GraphShard& shard : graph.shards()) {
    graph_fingerprint_ = mix_bits(graph_fingerprint_ + compute_checksum(as_bytes(shard.in_edges().id())));
  }
}

bool SccCheckpointLoader::advance_search() {
  if (is_reading_ || checkpoint_) return !is_reading_;
  for (const SccManifest& manifest : list_scc_manifests(context_.catalog, job_)) {
    next_sequence_ = std::max(next_sequence_, manifest.sequence + 1);
    for (const NodeIndex holder : context_.catalog.list_live_holders(manifest.blob_id)) {
      if (!requested_copies_.emplace(manifest.blob_id, holder).second) continue;
      read_manifest(manifest.blob_id, holder);
      return false;
    }
  }
  return true;
}

void SccCheckpointLoader::read_manifest(const std::string& blob_id, NodeIndex holder) {
  NodeCommand command;
  command.set_read_local_blob(blob_id);
  for (const NodeIndex node : context_.catalog.list_live_holders(blob_id))
    command.add_read_replicas(context_.membership[node].get_address());
  is_reading_ = true;
  context_.send_command(
      holder, std::move(command), kCommandTimeoutSeconds,
      guard_.wrap_callback([this](const std::optional<Error>& error, const CommandReply& reply) {
        is_reading_ = false;
        SccCheckpoint checkpoint;
        if (!error && checkpoint.ParseFromString(reply.contents()) && is_usable(checkpoint)) {
          checkpoint_ = std::move(checkpoint);
        }
      }));
}

// The inventories may not list the sections' blobs yet, so the replicas that their writers synced count.
bool SccCheckpointLoader::is_usable(const SccCheckpoint& checkpoint) const {
  const auto is_up = [this](const std::string& address) {
    const std::optional<NodeIndex> node = context_.membership.find_node(address);
    return node && context_.membership[*node].is_up;
  };
  return checkpoint.graph_fingerprint() == graph_fingerprint_ &&
         std::ranges::all_of(checkpoint.sections(), [&](const auto& entry) {
           return std::ranges::any_of(entry.second.blob().replicas(), is_up);
         });
}

void SccCheckpointLoader::complete_requests(AttemptPlan& plan, bool is_retry) const {
  // A recomputation leaves the job in its phase, in which checkpoints are garbage.
  if (job_.original_checkpoint != nullptr) return;
  double interval_seconds =
      is_retry || next_sequence_ > 0 ? kRetryCheckpointIntervalSeconds : kCheckpointIntervalSeconds;
  if (job_.get_spec().has_scc_gather_limit()) interval_seconds = 0;
  for (WorkerRequest& worker : plan.requests) {
    SccRequest& request = *worker.mutable_scc();
    request.set_graph_fingerprint(graph_fingerprint_);
    request.set_first_checkpoint_sequence(next_sequence_);
    request.set_checkpoint_interval_seconds(interval_seconds);
    if (!checkpoint_) continue;
    request.mutable_checkpoint()->set_has_positions(checkpoint_->has_positions());
    for (const auto& [index, shard] : request.shards()) {
      (*request.mutable_checkpoint()->mutable_sections())[index] = checkpoint_->sections().at(index);
    }
  }
}

}  // namespace roundtrip
