#include "pipeline/chunk_service.h"

#include "base/catch_error.h"
#include "base/crash_point.h"
#include "net/rpc.h"

namespace roundtrip {
namespace {

constexpr unsigned kDiskThreadCountMax = 8;

// For the destination of `request`, and then for as many of its extra destinations as fit.
std::vector<BlockSelection> select_replies(const ChunkStore& store, PullRequest request) {
  std::vector<BlockSelection> selections;
  uint64_t size_bytes = selections.emplace_back(store.select_blocks(request)).size_bytes;
  const uint64_t bytes_max = get_combined_bytes_max(request);
  for (const uint32_t destination : request.extra_destinations()) {
    if (size_bytes >= bytes_max || selections[0].remainder) break;
    request.set_destination(destination);
    BlockSelection selection = store.select_blocks(request);
    size_bytes += selection.size_bytes;
    if (size_bytes < bytes_max) selections.push_back(std::move(selection));
  }
  return selections;
}

void send_blocks(std::span<const BlockSelection> selections, const Responder& responder) {
  PullReply reply;
  Buffer body;
  const std::optional<Error> error = catch_error([&] {
    for (const BlockSelection& selection : selections) {
      PullReply& part = &selection == selections.data() ? reply : *reply.add_extra_replies();
      body.reserve(body.size() + selection.size_bytes);
      selection.visit_blocks([&](uint32_t producer, ByteSpan block) {
        part.add_block_producers(producer);
        part.add_block_sizes(block.size());
        body.append(block);
      });
    }
  });
  if (error) return responder.send_error(Error(ErrorCode::kNotFound, "{}", error->what()));
  if (selections[0].remainder) {
    *reply.mutable_remainder() = *selections[0].remainder;
    reply.mutable_remainder()->clear_extra_destinations();
  }
  responder.send_reply(encode_message(reply, std::move(body)));
}

}  // namespace

ChunkService::ChunkService(Transport& transport, ChunkStore& store,
                           ChunkStore::MemoryAllocator try_acquire_prefetch_memory)
    : transport_(transport),
      store_(store),
      prefetcher_(transport, std::move(try_acquire_prefetch_memory)),
      disk_pool_(kDiskThreadCountMax) {
  transport.register_handler(kPullMethod, [this](const Message& request, const Responder& responder) {
    handle_pull(decode_header<PullRequest>(request), responder);
  });
}

void ChunkService::handle_pull(const PullRequest& request, const Responder& responder) {
  hit_crash_point("pipeline.before_pull_reply");
  std::vector<BlockSelection> selections = select_replies(store_, request);
  if (std::ranges::all_of(selections, &BlockSelection::is_in_memory))
    return send_blocks(selections, responder);
  disk_pool_.submit_job(
      [selections = std::move(selections), responder] { send_blocks(selections, responder); });
}

std::shared_ptr<PullCombiner> ChunkService::get_combiner(uint64_t stage_id) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(combined_stage_id_, stage_id) != stage_id || !combiner_)
    combiner_ = std::make_shared<PullCombiner>(transport_);
  return combiner_;
}

void ChunkService::release_combiner() {
  const std::lock_guard lock(mutex_);
  combiner_.reset();
}

}  // namespace roundtrip
