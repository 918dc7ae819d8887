#include "cluster/node/drain.h"

#include <spdlog/spdlog.h>

#include <string_view>
#include <thread>

#include "base/event_queue.h"
#include "net/relay.h"

namespace roundtrip {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval{10};
constexpr std::chrono::milliseconds kSeedProbeInterval{100};
// An election takes about 2 s. Seeds that run without a coordinator for longer usually wait for an operator.
constexpr std::chrono::seconds kElectionTimeout{10};

// Finds out in the background whether enough seeds run to elect a coordinator.
class SeedProbe {
 public:
  SeedProbe(Transport& transport, const NodeOptions& options) : transport_(transport), options_(options) {}

  // True once a round of calls has failed for too many seeds.
  bool poll_quorum_loss() {
    for (const bool has_failed : failures_->pop_events()) {
      --pending_count_;
      failure_count_ += has_failed;
    }
    const size_t seed_count = options_.seeds.size();
    const size_t required_count = options_.etcd_endpoints.empty() ? seed_count / 2 + 1 : 1;
    if (seed_count - failure_count_ < required_count) return true;
    if (pending_count_ == 0 && Clock::now() >= round_time_) start_round();
    return false;
  }

 private:
  void start_round() {
    round_time_ = Clock::now() + kSeedProbeInterval;
    pending_count_ = options_.seeds.size();
    failure_count_ = 0;
    for (const std::string& seed : options_.seeds) {
      transport_.start_call(seed, kRouteProbeMethod, {}, {},
                            [failures = failures_](const CallResult& result) {
                              failures->push_event(result.error.has_value());
                            });
    }
  }

  Transport& transport_;
  const NodeOptions& options_;
  std::shared_ptr<EventQueue<bool>> failures_ = std::make_shared<EventQueue<bool>>();
  size_t pending_count_ = 0;
  size_t failure_count_ = 0;
  Clock::time_point round_time_;
};

std::string_view wait_for_drain(NodeServices& services, const NodeOptions& options,
                                Clock::time_point deadline, const std::function<bool()>& is_cancelled) {
  std::optional<SeedProbe> seed_probe;
  Clock::time_point election_deadline;
  for (; !services.is_drained; std::this_thread::sleep_for(kPollInterval)) {
    if (is_cancelled()) return "cancelled";
    if (Clock::now() >= deadline) return "timeout";
    if (services.link.find_route()) {
      seed_probe.reset();
    } else if (!seed_probe) {
      seed_probe.emplace(services.transport, options);
      election_deadline = Clock::now() + kElectionTimeout;
    } else if (seed_probe->poll_quorum_loss() || Clock::now() >= election_deadline) {
      return "no_coordinator";
    }
  }
  return "drained";
}

}  // namespace

void drain_node(NodeServices& services, const NodeOptions& options, std::chrono::milliseconds timeout,
                const std::function<bool()>& is_cancelled) {
  spdlog::info("drain_started timeout_ms={}", timeout.count());
  services.is_draining = true;
  const std::string_view outcome = wait_for_drain(services, options, Clock::now() + timeout, is_cancelled);
  spdlog::log(services.is_drained ? spdlog::level::info : spdlog::level::warn, "drain_ended outcome={}",
              outcome);
}

}  // namespace roundtrip
