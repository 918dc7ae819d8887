#include "pipeline/chunk_service.h"

#include "base/catch_error.h"
#include "base/crash_point.h"
#include "net/rpc.h"

namespace roundtrip {
namespace {

constexpr unsigned kDiskThreadCountMax = 8;

void send_blocks(const BlockSelection& selection, const Responder& responder) {
  PullReply reply;
  Buffer body;
  const std::optional<Error> error = catch_error([&] {
    body.reserve(selection.size_bytes);
    selection.visit_blocks([&](uint32_t producer, ByteSpan block) {
      reply.add_block_producers(producer);
      reply.add_block_sizes(block.size());
      body.append(block);
    });
  });
  if (error) return responder.send_error(Error(ErrorCode::kNotFound, "{}", error->what()));
  if (selection.remainder) *reply.mutable_remainder() = *selection.remainder;
  responder.send_reply(encode_message(reply, std::move(body)));
}

}  // namespace

ChunkService::ChunkService(Transport& transport, ChunkStore& store)
    : transport_(transport), store_(store), disk_pool_(kDiskThreadCountMax) {
  transport.register_handler(kPullMethod, [this](const Message& request, const Responder& responder) {
    handle_pull(decode_header<PullRequest>(request), responder);
  });
}

void ChunkService::handle_pull(const PullRequest& request, const Responder& responder) {
  hit_crash_point("pipeline.before_pull_reply");
  BlockSelection selection = store_.select_blocks(request);
  if (selection.is_in_memory()) return send_blocks(selection, responder);
  disk_pool_.submit_job([selection = std::move(selection), responder] { send_blocks(selection, responder); });
}

}  // namespace roundtrip
