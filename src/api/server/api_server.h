// The HTTP API of one node, as docs/openapi.yaml describes it: authentication and routing.
#pragma once

#include <memory>

#include "cluster/node.h"

namespace roundtrip {

class ApiServer {
 public:
  // Serves HTTPS unless `listen_address` is a loopback address. Throws kUnavailable if the port is taken.
  ApiServer(Node& node, const Address& listen_address);
  // Stops the node too, which ends the calls that handlers are blocked in.
  ~ApiServer();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace roundtrip
