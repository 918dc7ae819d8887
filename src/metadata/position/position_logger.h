// Secures a coordinator's writes before they become visible, so that a majority of the seeds can restart
// without the others. A write is secured once a quorum of the witnesses has logged a position at or after it,
// or once every member has it on disk. Nothing is done in a cluster with too few witnesses.
//
// The writes must be those of one thread, which calls every method but set_witnesses. The methods throw as
// FencedStore does.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/fenced_store.h"
#include "metadata/position/position.pb.h"

namespace roundtrip {

class Transport;

class PositionLogger {
 public:
  // How often the owner has to call `advance`.
  static constexpr std::chrono::milliseconds kAdvanceInterval{250};

  // Reads the stored list. `report_stall` gets the reason of a long wait, and an empty text at its end.
  PositionLogger(Transport& transport, FencedStore& store, std::function<void(std::string)> report_stall);

  // Thread-safe. The stored list applies until the first call.
  void set_witnesses(std::vector<std::string> addresses);

  // Changes the list, and regularly logs a position, so that the members' log files have the logged one. Call
  // it before the first write.
  void advance();
  // Records a write that must be secured.
  void record_commit(const CommitPosition& position);
  // Returns once all recorded writes are secured, however long that takes.
  void wait_until_secured();

 private:
  struct Shared;

  bool has_lists() const;
  bool try_change_list();
  void commit_record();
  bool try_secure(std::chrono::milliseconds witness_timeout);
  bool try_log_position(std::chrono::milliseconds timeout);
  void send_position(bool repeats_failed_calls);
  // Requires the mutex.
  std::vector<std::string> list_blocking_witnesses() const;

  Transport& transport_;
  FencedStore& store_;
  const std::function<void(std::string)> report_stall_;
  const std::shared_ptr<Shared> shared_;  // with the calls in flight
  PositionRecord record_;
  bool is_record_outdated_ = false;  // an earlier epoch or the override has written it
  CommitPosition last_position_;
  int64_t required_revision_ = 0;
  int64_t secured_revision_ = 0;
  int64_t change_revision_ = 0;  // of the write that stored the present list
  bool were_witnesses_slow_ = false;
  std::chrono::steady_clock::time_point advance_time_;
  std::chrono::steady_clock::time_point refresh_time_;
};

}  // namespace roundtrip
