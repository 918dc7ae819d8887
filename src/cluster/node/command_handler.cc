#include "cluster/node/command_handler.h"

#include "base/bytes.h"
#include "base/catch_error.h"
#include "base/clock.h"
#include "base/crash_point.h"
#include "base/event_queue.h"
#include "base/page_prefaulter.h"
#include "cluster/control_methods.h"
#include "cluster/node/identity/incarnation_guard.h"
#include "input/listing/listing.h"

namespace roundtrip {
namespace {

// Far above what the coordinator keeps in flight: two attempts per compute slot, and a few other commands.
constexpr unsigned kCommandThreadCountMax = 4096;
// Long enough for the transport to find a relay.
constexpr std::chrono::milliseconds kProbeTimeout{2500};

// Writes a local copy of an existing blob. The bytes must have its checksum.
class RestoredCopyWriter : public BlobWriter {
 public:
  RestoredCopyWriter(LocalStore& store, const BlobRef& blob)
      : blob_(blob), copy_(store.create_copy(blob.id())) {}

  void append(ByteSpan bytes) override { copy_->append(bytes); }
  BlobRef finish() override {
    copy_->finish(blob_.checksum());
    return blob_;
  }

 private:
  const BlobRef& blob_;
  std::unique_ptr<CopyWriter> copy_;
};

CommandOrder get_order(const NodeCommand& command) { return {command.term().epoch(), command.sequence()}; }

}  // namespace

CommandHandler::CommandHandler(NodeServices& services) : services_(services), pool_(kCommandThreadCountMax) {
  register_incarnation_handler(services.transport, services.info);
  register_rpc(services.transport, kProbeMethod, [](const StringList&) { return EmptyMessage(); });
  register_rpc(services.transport, kCommandMethod, [this](NodeCommand command, const Responder& responder) {
    handle_command(std::move(command), responder);
  });
}

void CommandHandler::handle_command(NodeCommand command, const Responder& responder) {
  services_.accept_term(command.term());
  if (command.incarnation() != services_.info.incarnation()) {
    throw Error(ErrorCode::kUnavailable, "node {} has restarted", services_.info.address());
  }
  if (try_execute_inline(command)) return responder.send_reply(encode_message(CommandReply()));
  if (!commands_.try_start_command(get_order(command), responder)) return;
  if (command.has_run_task() && !common_parts_.try_complete_command(*command.mutable_run_task())) {
    CommandReply reply;
    reply.set_lacks_common_part(true);
    return commands_.finish_command(get_order(command), encode_message(reply), get_monotonic_seconds());
  }
  pool_.submit_job([this, command = std::move(command)] {
    CommandReply reply;
    if (const std::optional<Error> error = catch_error([&] { execute_blocking(command, reply); })) {
      reply.set_error_code(static_cast<uint32_t>(error->get_code()));
      reply.set_error_message(error->what());
    }
    catch_error([&] { *reply.mutable_load() = services_.measure_load(); });
    commands_.finish_command(get_order(command), encode_message(reply), get_monotonic_seconds());
    uploads_.discard_abandoned_uploads(command.term().epoch());
  });
}

bool CommandHandler::try_execute_inline(const NodeCommand& command) {
  switch (command.action_case()) {
    case NodeCommand::kCancelAttempt:
      command.only_interrupts() ? services_.workers.interrupt_attempt(command.cancel_attempt())
                                : services_.cancel_attempt(command.cancel_attempt());
      return true;
    case NodeCommand::kReleaseChunks:
      services_.tasks.release_chunks(command.release_chunks());
      return true;
    case NodeCommand::kCancelExecution:
      services_.tasks.cancel_execution(command.cancel_execution(), command.term().epoch());
      return true;
    case NodeCommand::kMoveChunks:
      services_.tasks.move_chunks(command.move_chunks());
      return true;
    case NodeCommand::kPrefetchChunks:
      services_.tasks.prefetch_chunks(command.prefetch_chunks());
      return true;
    case NodeCommand::kPrefaultBytes:
      PagePrefaulter::get_global_prefaulter().request_pages(command.prefault_bytes());
      return true;
    case NodeCommand::kConnectPeers:
      for (const std::string& peer : command.connect_peers().values())
        services_.transport.start_call(peer, kProbeMethod, {}, {}, [](const CallResult&) {});
      return true;
    case NodeCommand::kUpdateRoutes:
      services_.partitions.update_routes(command.update_routes(), get_order(command));
      return true;
    case NodeCommand::kInvalidateJobCache:
      services_.link.invalidate_job_cache();
      return true;
    default:
      return false;
  }
}

void CommandHandler::execute_blocking(const NodeCommand& command, CommandReply& reply) {
  switch (command.action_case()) {
    case NodeCommand::kPing:
      return;
    case NodeCommand::kProbePeers:
      return probe_peers(command.probe_peers(), reply);
    case NodeCommand::kListInput:
      *reply.mutable_listing() = listings_.fetch_page(command.list_input());
      return;
    case NodeCommand::kCheckInput:
      return check_listed_files(command.check_input());
    case NodeCommand::kRunWorkers:
      reply = services_.workers.run_workers(command.run_workers(), get_order(command));
      return;
    case NodeCommand::kAwaitSegments:
      reply = services_.workers.await_segments(command.await_segments());
      return;
    case NodeCommand::kRunTask:
      services_.partitions.release_partitions(get_order(command));
      reply = services_.tasks.run_task(command.run_task(), command.term().epoch());
      return;
    case NodeCommand::kListTasks:
      for (TaskOutcome& outcome : services_.tasks.list_tasks(command.list_tasks())) {
        *reply.add_task_outcomes() = std::move(outcome);
      }
      return;
    case NodeCommand::kLoadPartitions:
      return services_.partitions.load_partitions(command.load_partitions(), get_order(command));
    case NodeCommand::kCopyBlob:
      if (command.verifies_copy()) services_.local_store.verify_copy(command.copy_blob().id());
      return copy_blob(command.copy_blob());
    case NodeCommand::kDeleteBlobs:
      return delete_blobs(command.delete_blobs());
    case NodeCommand::kWriteJobLog:
      services_.job_log.apply_write(command.write_job_log());
      *reply.mutable_job_log_summary() = services_.job_log.get_summary();
      return;
    case NodeCommand::kReadJobLog:
      *reply.mutable_job_log_page() = services_.job_log.read_page(command.read_job_log());
      return;
    case NodeCommand::kWriteBlob:
      if (auto blob = uploads_.write_part(command.write_blob(), command.term().epoch()))
        *reply.mutable_blob() = std::move(*blob);
      return;
    case NodeCommand::kReadLocalBlob:
      return read_blob_part(command, reply);
    default:
      throw Error(ErrorCode::kInternal, "the command is unknown to this version");
  }
}

void CommandHandler::probe_peers(const StringList& peers, CommandReply& reply) {
  const auto outcomes = std::make_shared<EventQueue<std::pair<std::string, bool>>>();
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      kProbeTimeout + std::chrono::duration<double>(kTimeoutSecondsPerPeer * peers.values_size()));
  // More than an Ethernet frame, so that a link that passes only small packets counts as cut.
  constexpr size_t kPaddingBytes = 2048;
  StringList padding;
  padding.add_values(std::string(kPaddingBytes, ' '));
  for (const std::string& peer : peers.values()) {
    start_rpc(services_.transport, peer, kProbeMethod, padding, {timeout},
              [outcomes, peer](const std::optional<Error>& error, const EmptyMessage&) {
                outcomes->push_event({peer, !error});
              });
  }
  for (int pending_count = peers.values_size(); pending_count > 0;) {
    for (const auto& [peer, is_reachable] : outcomes->pop_events(timeout)) {
      if (!is_reachable) reply.add_unreachable_peers(peer);
      --pending_count;
    }
  }
}

void CommandHandler::copy_blob(const BlobRef& blob) {
  services_.local_store.wait_for_unsynced_copy(blob.id());
  const auto write_piece = services_.partitions.find_piece_writer(blob.id());
  if (!write_piece || services_.local_store.has_copy(blob.id())) return services_.blobs.copy_blob(blob);
  RestoredCopyWriter writer(services_.local_store, blob);
  write_piece(writer);
  writer.finish();
}

void CommandHandler::read_blob_part(const NodeCommand& command, CommandReply& reply) {
  const std::optional<BlobRef> blob = services_.local_store.find_blob(command.read_local_blob());
  if (!blob) throw Error(ErrorCode::kNotFound, "there is no copy of blob {}", command.read_local_blob());
  Buffer part(std::min<uint64_t>(blob->size() - command.read_offset(), kBlobPartBytes));
  BlobRef source = *blob;
  *source.mutable_replicas() = command.read_replicas();
  services_.blobs.read_range(source, command.read_offset(), part);
  *reply.mutable_blob() = *blob;
  reply.set_contents(as_text(part));
}

void CommandHandler::delete_blobs(const DeleteBlobsCommand& command) {
  hit_crash_point("cluster.before_blob_deletion");
  for (const std::string& blob_id : command.blob_ids()) services_.local_store.delete_blob(blob_id);
  for (const std::string& job_id : command.job_ids()) services_.blobs.fence_and_delete(job_id);
}

}  // namespace roundtrip
