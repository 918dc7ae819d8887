// Decides when a coordinator must resign although its election heartbeats commit: its thread is stuck, or the
// other seeds cannot reach it. Time is counted in ticks, so that a pause of the process proves nothing.
// Thread-safe.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace roundtrip {

class TermWatchdog {
 public:
  static constexpr std::chrono::seconds kTickInterval{1};
  static constexpr unsigned kSilenceTickLimit = 10;
  static constexpr unsigned kStallTickLimit = 30;
  // How long this seed leaves the next election to the others.
  static constexpr unsigned kAbstentionTickCount = 4;

  // An external etcd commits without a majority of `seeds`, so any other node's heartbeat is enough then.
  TermWatchdog(std::vector<std::string> seeds, std::string own_address, bool has_external_etcd);

  // The coordinator's thread calls these. A term starts when its state is loaded.
  void start_term(uint64_t epoch);
  void record_progress();
  void record_heartbeat(const std::string& address);
  void end_term();

  // Call it every kTickInterval. Returns, once, why the term must end, and otherwise an empty string.
  std::string advance_tick();
  bool is_candidacy_allowed() const;

 private:
  bool is_reached() const;

  const std::vector<std::string> seeds_;
  const std::string own_address_;
  const bool has_external_etcd_;
  mutable std::mutex mutex_;
  uint64_t epoch_ = 0;  // 0 between terms
  uint64_t resigned_epoch_ = 0;
  // Both limits are multiplied by these, which double so that a slow but necessary coordinator gets its time.
  unsigned silence_factor_ = 1;
  unsigned stall_factor_ = 1;
  unsigned stall_tick_count_ = 0;
  unsigned abstention_tick_count_ = 0;
  // Counts the ticks of the term in which the thread has run.
  uint64_t tick_ = 0;
  uint64_t other_node_tick_ = 0;
  std::map<std::string, uint64_t> heartbeat_tick_by_seed_;
};

}  // namespace roundtrip
