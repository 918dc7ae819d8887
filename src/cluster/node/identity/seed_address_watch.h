// Notices that a seed's address has come to lead to this worker, as when a replacement machine starts before
// its DNS record is updated. The node must then restart, which makes it that seed.
#pragma once

#include <stop_token>
#include <thread>

#include "cluster/node_options.h"

namespace roundtrip {

class SeedAddressWatch {
 public:
  // For a node that is no seed and has no `options.advertised_address`. Polls on a thread of its own.
  void start_polling(const NodeOptions& options);
  // A stop is requested when the node must restart.
  std::stop_token get_restart_token() const { return restart_source_.get_token(); }

 private:
  std::stop_source restart_source_;
  std::jthread thread_;
};

}  // namespace roundtrip
