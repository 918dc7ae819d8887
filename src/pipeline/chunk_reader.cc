#include "pipeline/chunk_reader.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/clock.h"
#include "base/compute_pool.h"
#include "base/scope_exit.h"
#include "net/rpc.h"
#include "storage/peer_calls.h"

namespace roundtrip {
namespace {

// The transport detects a silent peer sooner. This ends the wait for a source whose disk hangs.
constexpr std::chrono::seconds kPullTimeout{120};
// A pull that is unanswered for this long is followed by a probe of its link, and if that fails, by another
// route.
constexpr double kProbeDelaySeconds = 0.25;
constexpr std::chrono::milliseconds kProbeTimeout{500};
constexpr double kRetryDelaySeconds = 0.1;
// A source lags if at most one in this many of the other streams also waits.
constexpr size_t kLaggingStreamDivisor = 8;

// The chunks that one other node has.
struct Stream {
  std::string source_node;
  std::optional<PullRequest> request;  // in flight, or answered by `next_reply`
  std::optional<Message> next_reply;
  // The relays through which `request` was sent, where "" is the direct link.
  std::vector<std::string> tried_routes;
  uint32_t pending_call_count = 0;
  uint64_t request_count = 0;
  double probe_time = 0;               // or that of a retry, if no call is pending
  std::optional<double> failure_time;  // when every route had failed for `request` for the first time
  bool is_source_at_fault = false;
  double lag_seconds = 0;

  // The reply that is being visited.
  PullReply reply;
  Buffer body;
  int block_index = 0;
  size_t body_offset = 0;
};

struct Call {
  Stream* stream;
  uint64_t request_count;
  std::string route;
  bool is_probe;
};

}  // namespace

// One call of read_chunks.
class ChunkReader::StreamMerger {
 public:
  StreamMerger(ChunkReader& reader, const TaskInput& input, uint32_t destination)
      : reader_(reader), service_(reader.service_), call_set_(service_.get_transport(), reader.stop_token_) {
    common_request_.set_stage_id(input.stage_id());
    common_request_.set_channel(input.channel());
    common_request_.set_destination(destination);
    common_request_.set_bytes_max(reader.command_.buffers().reply_bytes());
    for (const TaskInput::Source& source : input.sources()) {
      Stream* stream = nullptr;
      if (source.node() != service_.get_transport().get_address()) {
        stream = &streams_.emplace_back(source.node());
        PullRequest request = common_request_;
        *request.mutable_producers() = source.producers();
        start_request(*stream, std::move(request));
      }
      for (const uint32_t producer : source.producers()) producers_.emplace_back(producer, stream);
    }
    std::ranges::sort(producers_);
  }

  void visit_chunks(const ChunkVisitor& visit) {
    for (const auto& [producer, stream] : producers_) {
      stream == nullptr ? visit_local_chunk(producer, visit) : visit_remote_chunk(*stream, producer, visit);
    }
  }

 private:
  void visit_local_chunk(uint32_t producer, const ChunkVisitor& visit) {
    std::optional<PullRequest> request = common_request_;
    request->add_producers(producer);
    bool is_visiting = false;
    try {
      while (request) {
        BlockSelection selection = service_.get_store().select_blocks(*request);
        selection.visit_blocks([&](uint32_t, ByteSpan block) {
          is_visiting = true;
          visit(producer, block);
          is_visiting = false;
        });
        request = std::move(selection.remainder);
      }
    } catch (const Error& error) {
      if (is_visiting) throw;
      throw_unavailable(service_.get_transport().get_address(), /*is_source_at_fault=*/true, error);
    }
  }

  void visit_remote_chunk(Stream& stream, uint32_t producer, const ChunkVisitor& visit) {
    while (true) {
      for (; stream.block_index < stream.reply.block_sizes_size(); ++stream.block_index) {
        if (stream.reply.block_producers(stream.block_index) != producer) return;
        const uint32_t size = stream.reply.block_sizes(stream.block_index);
        visit(producer, {stream.body.data() + stream.body_offset, size});
        stream.body_offset += size;
      }
      stream.body = {};
      if (!stream.request || stream.request->producers(0) != producer) return;
      wait_for_reply(stream);
      open_reply(stream);
    }
  }

  void open_reply(Stream& stream) {
    Message message = *std::exchange(stream.next_reply, std::nullopt);
    stream.reply = decode_header<PullReply>(message);
    stream.body = std::move(message.body);
    stream.block_index = 0;
    stream.body_offset = 0;
    stream.request.reset();
    const auto& sizes = stream.reply.block_sizes();
    if (sizes.size() != stream.reply.block_producers_size() ||
        std::accumulate(sizes.begin(), sizes.end(), size_t{0}) != stream.body.size()) {
      throw Error(ErrorCode::kCorrupt, "the blocks from node {} do not match their header",
                  stream.source_node);
    }
    if (stream.reply.has_remainder()) start_request(stream, stream.reply.remainder());
  }

  void wait_for_reply(Stream& stream) {
    for (CallCompletion& completion : call_set_.take_completions()) handle_completion(std::move(completion));
    if (stream.next_reply) return;
    const ComputePool::BlockingScope blocking;
    const ScopeExit clear_wait([this] { reader_.set_wait(std::nullopt); });
    for (double time = get_monotonic_seconds(); !stream.next_reply;) {
      const bool is_lagging =
          streams_.size() > 1 && waiting_count_ <= 1 + streams_.size() / kLaggingStreamDivisor;
      for (CallCompletion& completion : call_set_.poll_completions())
        handle_completion(std::move(completion));
      const double previous_time = std::exchange(time, get_monotonic_seconds());
      if (stream.next_reply) return;
      if (is_lagging) stream.lag_seconds += time - previous_time;
      if (time >= stream.probe_time)
        stream.pending_call_count > 0 ? start_probe(stream) : try_first_route(stream);
      ChunkWait wait;
      wait.set_source_node(stream.source_node);
      wait.set_lag_seconds(stream.lag_seconds);
      reader_.set_wait(std::move(wait));
    }
  }

  void start_request(Stream& stream, PullRequest request) {
    stream.request = std::move(request);
    stream.failure_time.reset();
    ++waiting_count_;
    try_first_route(stream);
  }

  void try_first_route(Stream& stream) {
    stream.tried_routes.clear();
    stream.pending_call_count = 0;
    stream.is_source_at_fault = false;
    send_request(stream, service_.find_relay(stream.source_node));
  }

  void send_request(Stream& stream, const std::string& route) {
    stream.tried_routes.push_back(route);
    ++stream.pending_call_count;
    stream.probe_time = get_monotonic_seconds() + kProbeDelaySeconds;
    stream.request->set_source_node(route.empty() ? "" : stream.source_node);
    start_call(stream, kPullMethod, encode_message(*stream.request), kPullTimeout);
  }

  void start_probe(Stream& stream) {
    stream.probe_time = INFINITY;
    start_call(stream, kLinkProbeMethod, {stream.request->source_node()}, kProbeTimeout);
  }

  // On the stream's latest route.
  void start_call(Stream& stream, const Method& method, OutgoingMessage message,
                  BlobClock::duration timeout) {
    const std::string& route = stream.tried_routes.back();
    calls_.emplace(++call_count_,
                   Call{&stream, stream.request_count, route, method.id == kLinkProbeMethod.id});
    call_set_.start_call(call_count_, route.empty() ? stream.source_node : route, method, std::move(message),
                         timeout);
  }

  void handle_completion(CallCompletion completion) {
    const Call call = std::move(calls_.extract(completion.tag).mapped());
    Stream& stream = *call.stream;
    if (call.request_count != stream.request_count) return;
    const std::optional<Error>& error = completion.result.error;
    if (!call.is_probe) --stream.pending_call_count;
    if (error) {
      const bool was_answered = error->get_code() == ErrorCode::kNotFound;
      stream.is_source_at_fault |= was_answered;
      const bool is_final = was_answered && call.route.empty();
      if (!is_final && call.route == stream.tried_routes.back()) try_next_route(stream);
      if (is_final || (stream.pending_call_count == 0 && !try_schedule_retry(stream))) {
        throw_unavailable(stream.source_node, stream.is_source_at_fault, *error);
      }
    } else if (!call.is_probe) {
      if (stream.tried_routes.size() > 1) service_.remember_relay(stream.source_node, call.route);
      // The wait was for a cut link, not for the source.
      if (call.route != stream.tried_routes.front()) stream.lag_seconds = 0;
      stream.next_reply = std::move(completion.result.reply);
      ++stream.request_count;
      --waiting_count_;
    }
  }

  bool try_schedule_retry(Stream& stream) const {
    const double now = get_monotonic_seconds();
    stream.failure_time = stream.failure_time.value_or(now);
    stream.probe_time = now + kRetryDelaySeconds;
    ++stream.request_count;
    return reader_.command_.expects_restarts() && now < *stream.failure_time + kSourceRestartSeconds;
  }

  void try_next_route(Stream& stream) {
    const auto is_untried = [&](const std::string& route) {
      return route != stream.source_node && std::ranges::count(stream.tried_routes, route) == 0;
    };
    if (is_untried("")) return send_request(stream, "");
    const auto& relays = reader_.command_.relay_nodes();
    if (const auto relay = std::ranges::find_if(relays, is_untried); relay != relays.end())
      send_request(stream, *relay);
  }

  [[noreturn]] void throw_unavailable(const std::string& source_node, bool is_source_at_fault,
                                      const Error& cause) {
    if (is_source_at_fault) reader_.failed_source_ = source_node;
    throw Error(ErrorCode::kUnavailable, "cannot read the chunks of node {}: {}", source_node, cause.what());
  }

  ChunkReader& reader_;
  ChunkService& service_;
  PullRequest common_request_;
  std::deque<Stream> streams_;
  std::vector<std::pair<uint32_t, Stream*>> producers_;  // null for a local one
  size_t waiting_count_ = 0;                             // streams with an unanswered request
  std::map<uint64_t, Call> calls_;                       // by tag
  uint64_t call_count_ = 0;
  CallSet call_set_;
};

void ChunkReader::read_chunks(uint32_t input_index, uint32_t destination, const ChunkVisitor& visit) {
  check_invariant(std::cmp_less(input_index, command_.inputs_size()), "the stage has the input");
  StreamMerger(*this, command_.inputs(static_cast<int>(input_index)), destination)
      .visit_chunks([&](uint32_t producer, ByteSpan block) {
        check_not_stopped(stop_token_);
        visit(producer, block);
      });
}

std::optional<ChunkWait> ChunkReader::find_wait() const {
  const std::lock_guard lock(mutex_);
  return wait_;
}

void ChunkReader::set_wait(std::optional<ChunkWait> wait) {
  const std::lock_guard lock(mutex_);
  wait_ = std::move(wait);
}

}  // namespace roundtrip
