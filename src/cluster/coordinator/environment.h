// The coordinator is a single-threaded state machine. This is all that it sees of the world, so a test can
// drive it with a simulated clock, network and metadata store.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "cluster/control.pb.h"
#include "cluster/leave_timeouts.h"
#include "metadata/key_value_store.h"
#include "net/link_status.h"

namespace roundtrip {

using CommandCallback = std::function<void(std::optional<Error> error, CommandReply reply)>;

// Callbacks run later, on the coordinator's thread, or never if the epoch ends first.
class CoordinatorEnvironment {
 public:
  virtual ~CoordinatorEnvironment() = default;

  // Monotonic. It decides only when to retry, never what is safe.
  virtual double get_time_seconds() const = 0;
  virtual int64_t get_unix_time_ms() const = 0;
  virtual uint64_t generate_random_id() = 0;
  // Identifies the process of the coordinator's seed, across its epochs. 0 if unknown.
  virtual uint64_t get_incarnation() const { return 0; }

  virtual void send_command(const std::string& node, const NodeCommand& command, double timeout_seconds,
                            CommandCallback on_reply) = 0;
  virtual LinkStatus get_link_status(const std::string& node) = 0;
  // Whether the present --seeds has `node`. The default suits a cluster whose seeds never change.
  virtual bool is_in_seed_list(const std::string& /*node*/) const { return true; }
  // The value of --dead-timeout.
  virtual double get_dead_timeout_seconds() const { return kDefaultDeadTimeout.count(); }
  // Whether the metadata store is an etcd that the seeds do not supervise.
  virtual bool has_external_metadata() const { return false; }

  // Queued transactions commit in order, each fenced by the epoch; if one cannot, the epoch ends and no later
  // one commits. The coordinator therefore changes its state at once, and delays every effect that must not
  // precede a commit with confirm_writes. `step` names the crash points around the commit.
  virtual void queue_transaction(Transaction transaction, std::string_view step) = 0;
  // Runs `on_confirmed` when every transaction queued so far has committed, and a write that began after this
  // call has proved that no later coordinator existed at the time of the call.
  virtual void confirm_writes(std::function<void()> on_confirmed) = 0;
  // Passes the entries under `prefix`, in key order, after every transaction queued so far has committed.
  virtual void read_prefix(std::string prefix, std::function<void(std::span<const KeyValue>)> on_read) = 0;
  virtual size_t get_queued_transaction_count() const = 0;
  // For entries that are missing or contradict each other. Throws kAborted, so that the next epoch begins
  // with a repair of the store. Returns if this one has begun so, because the damage is then permanent.
  virtual void request_metadata_repair() {}
};

// Lets an object that may be destroyed first pass callbacks that use it.
class CallbackGuard {
 public:
  CallbackGuard() = default;
  CallbackGuard(const CallbackGuard&) = delete;

  // The result does nothing once the guard is destroyed.
  template <class Callback>
  auto wrap_callback(Callback callback) const {
    return [token = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) mutable {
      if (!token.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace roundtrip
