// The transport sends a command again if its connection fails. This table makes a node execute it once, and
// answer every copy. Thread-safe.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "net/transport.h"

namespace roundtrip {

// The epoch and the sequence number of a command. A later command overrides an earlier one.
using CommandOrder = std::pair<uint64_t, uint64_t>;

class CommandTable {
 public:
  // The transport has repeated a call long before that.
  static constexpr double kReplyRetentionSeconds = 30;

  // Returns whether the caller must execute the command and call finish_command. Either way the table answers
  // `responder`. Throws kUnavailable if the command may have been executed and forgotten.
  bool try_start_command(CommandOrder order, const Responder& responder);
  void finish_command(CommandOrder order, OutgoingMessage reply, double now);
  // Answers the running commands, which continue to run.
  void fail_running_commands(const Error& error);

 private:
  struct Command {
    std::vector<Responder> responders;
    bool has_ended = false;
    std::optional<OutgoingMessage> reply;  // unless it is large
  };

  std::mutex mutex_;
  std::map<CommandOrder, Command> commands_;
  std::deque<std::pair<double, CommandOrder>> finish_times_;
  CommandOrder forgotten_order_max_;
};

}  // namespace roundtrip
