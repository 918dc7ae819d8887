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
constexpr double kRetryDelaySeconds = 0.1;
// A source lags if at most one in this many of the other streams also waits.
constexpr size_t kLaggingStreamDivisor = 8;

// The chunks that one other node has.
struct Stream {
  size_t index;  // the tag of its calls
  std::string source_node;
  std::optional<PullRequest> request;  // in flight, or answered by `next_reply`
  std::optional<Message> next_reply;
  double retry_time = INFINITY;
  std::optional<double> failure_time;  // the first for `request`
  double lag_seconds = 0;

  // The reply that is being visited.
  PullReply reply;
  Buffer body;
  int block_index = 0;
  size_t body_offset = 0;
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
        stream = &streams_.emplace_back(streams_.size(), source.node());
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
      if (time >= stream.retry_time) send_request(stream);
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
    send_request(stream);
  }

  void send_request(Stream& stream) {
    stream.retry_time = INFINITY;
    call_set_.start_call(stream.index, stream.source_node, kPullMethod, encode_message(*stream.request),
                         kPullTimeout);
  }

  void handle_completion(CallCompletion completion) {
    Stream& stream = streams_[completion.tag];
    CallResult& result = completion.result;
    if (!result.error) {
      stream.next_reply = std::move(result.reply);
      --waiting_count_;
      return;
    }
    const bool has_lost_chunks = result.error->get_code() == ErrorCode::kNotFound;
    if (has_lost_chunks || !try_schedule_retry(stream))
      throw_unavailable(stream.source_node, has_lost_chunks || result.is_peer_unreachable, *result.error);
  }

  bool try_schedule_retry(Stream& stream) const {
    const double now = get_monotonic_seconds();
    stream.failure_time = stream.failure_time.value_or(now);
    stream.retry_time = now + kRetryDelaySeconds;
    return reader_.command_.expects_restarts() && now < *stream.failure_time + kSourceRestartSeconds;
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
