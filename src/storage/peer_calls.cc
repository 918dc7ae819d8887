#include "storage/peer_calls.h"

#include <algorithm>

#include "net/peer_table.h"

namespace roundtrip {
namespace {

constexpr std::chrono::seconds kSlowNodePenalty{10};
constexpr std::chrono::milliseconds kPollInterval{10};
constexpr uint64_t kSlowBytesPerMicrosecond = 8;
constexpr double kSlowCallFactor = 4;

}  // namespace

void NodeSelector::report_slow_node(const std::string& node) {
  const BlobClock::time_point now = BlobClock::now();
  const std::lock_guard lock(mutex_);
  std::erase_if(slow_until_, [&](const auto& entry) { return entry.second < now; });
  slow_until_[node] = now + kSlowNodePenalty;
}

void NodeSelector::sort_nodes(std::vector<std::string>& nodes) const {
  const auto dead_nodes = std::ranges::stable_partition(nodes, std::cref(options_.is_node_live));
  const BlobClock::time_point now = BlobClock::now();
  const std::lock_guard lock(mutex_);
  std::stable_partition(nodes.begin(), dead_nodes.begin(), [&](const std::string& node) {
    const auto entry = slow_until_.find(node);
    return entry == slow_until_.end() || entry->second < now;
  });
}

void NodeSelector::count_written_bytes(const std::string& node, uint64_t size) {
  const std::lock_guard lock(mutex_);
  written_bytes_[node] += size;
}

uint64_t NodeSelector::get_written_bytes(const std::string& node) {
  const std::lock_guard lock(mutex_);
  return written_bytes_[node];
}

CallSet::CallSet(Transport& transport, std::stop_token stop_token)
    : transport_(transport), stop_token_(std::move(stop_token)) {}

void CallSet::start_call(uint64_t tag, const std::string& node, const Method& method, OutgoingMessage request,
                         BlobClock::duration timeout) {
  const CallOptions options{std::chrono::ceil<std::chrono::milliseconds>(timeout), cancellation_.get_token()};
  transport_.start_call(node, method, std::move(request), options, make_callback(tag));
}

CallCallback CallSet::make_callback(uint64_t tag) const {
  return [tag, queue = queue_](CallResult result) {
    queue->push_event({tag, BlobClock::now(), std::move(result)});
  };
}

std::vector<CallCompletion> CallSet::poll_completions() {
  check_not_stopped(stop_token_);
  return queue_->pop_events(kPollInterval);
}

void check_not_stopped(const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw Error(ErrorCode::kAborted, "the blob operation was aborted");
}

BlobClock::duration get_transfer_allowance(uint64_t size) {
  return std::chrono::microseconds(size / kSlowBytesPerMicrosecond);
}

BlobClock::duration get_congestion_allowance(const Transport& transport, const std::string& node) {
  return std::chrono::ceil<BlobClock::duration>(
      std::chrono::duration<double>(kSlowCallFactor * transport.get_peers().get_typical_call_seconds(node)));
}

}  // namespace roundtrip
