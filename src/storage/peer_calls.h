// What the replicated writer and the replica reader share: the choice of nodes, and waiting for several
// calls.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "base/event_queue.h"
#include "net/transport.h"
#include "storage/blob_store.h"

namespace roundtrip {

using BlobClock = std::chrono::steady_clock;

// Orders nodes by whether they are likely to answer. It remembers the nodes that were recently too slow, so
// that one operation, not each, pays the hedge delay for a node that the failure detector has not reported.
// Thread-safe.
class NodeSelector {
 public:
  explicit NodeSelector(const BlobStoreOptions& options) : options_(options) {}

  void report_slow_node(const std::string& node);
  // Moves slow nodes, and after them dead ones, to the end; otherwise keeps the order.
  void sort_nodes(std::vector<std::string>& nodes) const;

  // The bytes of all writers' parts that `node` has acknowledged.
  void count_written_bytes(const std::string& node, uint64_t size);
  uint64_t get_written_bytes(const std::string& node);

 private:
  const BlobStoreOptions& options_;
  mutable std::mutex mutex_;
  std::map<std::string, BlobClock::time_point> slow_until_;
  std::map<std::string, uint64_t> written_bytes_;
};

struct CallCompletion {
  uint64_t tag;
  BlobClock::time_point time;
  CallResult result;
};

// The calls of one blocking operation. Destroying the set cancels those in flight.
class CallSet {
 public:
  CallSet(Transport& transport, std::stop_token stop_token);
  ~CallSet() { cancellation_.request_stop(); }

  void start_call(uint64_t tag, const std::string& node, const Method& method, OutgoingMessage request,
                  BlobClock::duration timeout);
  // For an operation that does not go through start_call.
  CallCallback make_callback(uint64_t tag) const;
  std::stop_token get_cancellation_token() const { return cancellation_.get_token(); }
  // Returns the calls completed since the last time, or none after a short interval, so that the caller can
  // check its deadlines. Throws kAborted after a stop request.
  std::vector<CallCompletion> poll_completions();
  // The same without waiting.
  std::vector<CallCompletion> take_completions() { return queue_->pop_events(); }

 private:
  using Queue = EventQueue<CallCompletion>;

  Transport& transport_;
  const std::stop_token stop_token_;
  std::stop_source cancellation_;
  const std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
};

// Throws kAborted after a stop request.
void check_not_stopped(const std::stop_token& stop_token);

// How long `size` bytes may take before a transfer counts as slow, on top of the hedge delay.
BlobClock::duration get_transfer_allowance(uint64_t size);
// What a bulk call to `node` may take on top of that, because the calls to other nodes are slow too.
BlobClock::duration get_congestion_allowance(const Transport& transport, const std::string& node);

}  // namespace roundtrip
