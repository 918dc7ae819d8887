// Connects the workers that a node hosts to the other workers of their groups.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "exchange/exchange.h"
#include "net/transport.h"

namespace roundtrip {

struct GroupMembership {
  // Never reused.
  std::string attempt_id;
  // The address of each worker's node, by worker index.
  std::vector<std::string> worker_addresses;
  uint32_t worker_index = 0;
  // The budget for one worker's send and receive buffers. It must be equal for all workers of the group.
  size_t buffer_bytes = size_t{20} << 20;
};

class ExchangeService {
 public:
  // Registers its handlers with `transport`, which must outlive every run_worker call.
  explicit ExchangeService(Transport& transport);
  ~ExchangeService();

  // Runs `program` on the calling thread as one worker of a group, then waits until the worker's messages are
  // delivered. The workers may start in any order. If `program` throws, the group is aborted and the
  // exception is rethrown. Throws kAborted after a stop request, a member that no relay reaches, or another
  // worker's failure. A member that never starts, or that dies while nobody sends to it, goes unnoticed: the
  // caller must request a stop.
  void run_worker(const GroupMembership& membership, std::stop_token stop_token,
                  const std::function<void(Exchange&)>& program);

 private:
  class Impl;
  std::shared_ptr<Impl> impl_;
};

}  // namespace roundtrip
