#include "pipeline/chunk_relay.h"

#include <algorithm>

#include "base/catch_error.h"
#include "net/rpc.h"
#include "pipeline/pull_combiner.h"
#include "storage/peer_calls.h"

namespace roundtrip {
namespace {

// Has a RelayedChunks.
constexpr Method kRelayMethod{501, "pipeline.relay", TrafficClass::kBulk, Delivery::kRepeatable};
constexpr uint32_t kBroadcastDestinations[] = {0};

}  // namespace

ChunkRelay::ChunkRelay(Transport& transport, ChunkPrefetcher& prefetcher)
    : transport_(transport), prefetcher_(prefetcher) {
  transport.register_handler(kRelayMethod, [this](const Message& message, const Responder& responder) {
    receive_chunks(message);
    responder.send_reply();
  });
}

void ChunkRelay::fetch_inputs(const RunTaskCommand& command, std::chrono::milliseconds hop_timeout) {
  const auto deadline = std::chrono::steady_clock::now() + 2 * hop_timeout;
  std::vector<std::string> relays;
  for (const RelayMember& member : command.relay_members()) {
    if (member.is_relay()) relays.push_back(member.node());
  }
  if (const auto self = std::ranges::find(relays, transport_.get_address()); self != relays.end()) {
    const std::vector<PulledBlocks> pulled =
        pull_sources(command, self - relays.begin(), relays.size(), hop_timeout);
    std::vector<OutgoingCall> calls;
    for (const RelayMember& member : command.relay_members()) {
      calls.push_back({member.node(),
                       kRelayMethod,
                       make_message(command, member, pulled),
                       {hop_timeout},
                       [](const CallResult&) {}});
    }
    transport_.start_calls(std::move(calls));
  }
  const StageKey key(command.prefetch_scope(), command.stage_id());
  std::unique_lock lock(mutex_);
  message_received_.wait_until(lock, deadline, [&] { return finished_relays_[key].size() >= relays.size(); });
  // Also removes the entries that late messages of earlier stages have created. No later stage has begun.
  finished_relays_.clear();
}

// The replies of all relays together fit the window that each task has for its sources.
std::vector<ChunkRelay::PulledBlocks> ChunkRelay::pull_sources(const RunTaskCommand& command,
                                                               size_t relay_index, size_t relay_count,
                                                               std::chrono::milliseconds timeout) {
  std::vector<uint32_t> destinations;
  for (const RelayMember& member : command.relay_members())
    destinations.insert(destinations.end(), member.destinations().begin(), member.destinations().end());
  struct PendingPull {
    std::string node;
    PullRequest request;
    bool is_broadcast;
  };
  std::vector<PendingPull> pulls;
  std::vector<OutgoingCall> calls;
  CallSet call_set(transport_, {});
  for (const TaskInput& input : command.inputs()) {
    if (!input.is_common()) continue;
    for (size_t index = relay_index; std::cmp_less(index, input.sources_size()); index += relay_count) {
      const TaskInput::Source& source = input.sources(static_cast<int>(index));
      const PullRequest request = make_combined_request(
          input, source,
          input.is_broadcast() ? std::span(kBroadcastDestinations) : std::span<const uint32_t>(destinations),
          command.buffers().reply_bytes() * (input.is_broadcast() ? 1 : relay_count));
      calls.push_back(make_pull_call({source.node(),
                                      request,
                                      {timeout, call_set.get_cancellation_token()},
                                      call_set.make_callback(pulls.size())}));
      pulls.push_back({source.node(), request, input.is_broadcast()});
    }
  }
  transport_.start_calls(std::move(calls));
  std::vector<PulledBlocks> pulled;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (size_t count = 0; count < pulls.size() && std::chrono::steady_clock::now() < deadline;) {
    for (CallCompletion& completion : call_set.poll_completions()) {
      ++count;
      const PendingPull& pull = pulls[completion.tag];
      // A failure is left to the readers, which report it.
      if (completion.result.error) continue;
      catch_error([&] {
        PulledChunks chunks = decode_pulled_chunks(pull.node, pull.request, completion.result.reply);
        // The remainder would exceed its reader's window.
        if (!pull.is_broadcast && chunks.replies(0).has_remainder()) return;
        pulled.push_back({std::move(chunks), std::move(completion.result.reply.body), pull.is_broadcast});
      });
    }
  }
  return pulled;
}

OutgoingMessage ChunkRelay::make_message(const RunTaskCommand& command, const RelayMember& member,
                                         std::span<const PulledBlocks> pulled) const {
  RelayedChunks relayed;
  relayed.set_scope(command.prefetch_scope());
  relayed.set_reading_stage_id(command.stage_id());
  relayed.set_relay_node(transport_.get_address());
  Buffer body;
  for (const auto& [chunks, blocks, is_broadcast] : pulled) {
    if (chunks.source().node() == member.node()) continue;
    PulledChunks& selected = *relayed.add_chunks();
    selected.set_stage_id(chunks.stage_id());
    selected.set_channel(chunks.channel());
    *selected.mutable_source() = chunks.source();
    size_t offset = 0;
    for (int index = 0; index < chunks.replies_size(); ++index) {
      const ByteSpan reply_blocks = ByteSpan(blocks).subspan(offset, sum_block_sizes(chunks.replies(index)));
      offset += reply_blocks.size();
      if (!is_broadcast && std::ranges::count(member.destinations(), chunks.destinations(index)) == 0)
        continue;
      selected.add_destinations(chunks.destinations(index));
      *selected.add_replies() = chunks.replies(index);
      body.append(reply_blocks);
    }
  }
  return encode_message(relayed, std::move(body));
}

void ChunkRelay::receive_chunks(const Message& message) {
  const auto relayed = decode_header<RelayedChunks>(message);
  prefetcher_.store_relayed_chunks(relayed, message.body);
  const std::lock_guard lock(mutex_);
  finished_relays_[{relayed.scope(), relayed.reading_stage_id()}].insert(relayed.relay_node());
  message_received_.notify_all();
}

}  // namespace roundtrip
