// On a seed: keeps two processes that advertise one address, such as a replaced machine and its successor,
// from taking turns as that node. The process that the address leads to is the node.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "cluster/status.pb.h"
#include "net/transport.h"

namespace roundtrip {

// Lets the seeds ask this node for its incarnation.
void register_incarnation_handler(Transport& transport, const NodeInfo& info);

class IncarnationGuard {
 public:
  // `transport` must be stopped before the guard is destroyed.
  explicit IncarnationGuard(Transport& transport) : transport_(transport) {}

  // Calls `on_result` at once, unless another incarnation than `incarnation` last used `address`. Then it
  // calls the address first, and passes kConflict if another process answers. Thread-safe; does not block.
  void verify_incarnation(const std::string& address, uint64_t incarnation,
                          std::function<void(std::optional<Error>)> on_result);

 private:
  Transport& transport_;
  std::mutex mutex_;
  std::map<std::string, uint64_t> incarnation_by_address_;
};

}  // namespace roundtrip
