#include "pipeline/chunk_service.h"

#include <spdlog/spdlog.h>

#include "base/catch_error.h"
#include "base/clock.h"
#include "base/crash_point.h"
#include "net/rpc.h"

namespace roundtrip {
namespace {

constexpr unsigned kDiskThreadCountMax = 8;
// After this long the direct link is tried again.
constexpr double kRouteSeconds = 60;
constexpr std::chrono::seconds kRelayTimeout{60};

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
  transport.register_handler(kLinkProbeMethod, [this](const Message& request, const Responder& responder) {
    request.header.empty() ? responder.send_reply()
                           : relay_call(request.header, kLinkProbeMethod, {}, responder);
  });
}

void ChunkService::handle_pull(PullRequest request, const Responder& responder) {
  if (const std::string node = std::exchange(*request.mutable_source_node(), {}); !node.empty()) {
    return relay_call(node, kPullMethod, encode_message(request), responder);
  }
  hit_crash_point("pipeline.before_pull_reply");
  BlockSelection selection = store_.select_blocks(request);
  if (selection.is_in_memory()) return send_blocks(selection, responder);
  disk_pool_.submit_job([selection = std::move(selection), responder] { send_blocks(selection, responder); });
}

void ChunkService::relay_call(const std::string& node, const Method& method, OutgoingMessage request,
                              const Responder& responder) {
  transport_.start_call(node, method, std::move(request), {kRelayTimeout}, [responder](CallResult result) {
    if (result.error) {
      return responder.send_error(Error(ErrorCode::kNotFound, "{}", result.error->what()));
    }
    responder.send_reply({std::move(result.reply.header), std::move(result.reply.body)});
  });
}

std::string ChunkService::find_relay(const std::string& source_node) const {
  const std::lock_guard lock(mutex_);
  const auto route = route_by_source_.find(source_node);
  const bool is_valid =
      route != route_by_source_.end() && get_monotonic_seconds() < route->second.expiry_time;
  return is_valid ? route->second.relay_node : "";
}

void ChunkService::remember_relay(const std::string& source_node, const std::string& relay_node) {
  if (find_relay(source_node) == relay_node) return;
  if (!relay_node.empty()) spdlog::warn("chunks_relayed source={} relay={}", source_node, relay_node);
  const std::lock_guard lock(mutex_);
  route_by_source_[source_node] = {relay_node, get_monotonic_seconds() + kRouteSeconds};
}

}  // namespace roundtrip
