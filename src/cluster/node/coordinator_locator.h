// Asks the seeds which of them is the coordinator. Each seed has at most one call in flight, so a paused seed
// delays nothing, and an overloaded one gets no more calls until it answers. For one thread.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/event_queue.h"
#include "cluster/node/node_services.h"

namespace roundtrip {

class CoordinatorLocator {
 public:
  CoordinatorLocator(NodeServices& services, const std::vector<std::string>& seeds);

  // Asks again, and waits up to `seconds` for a term above `known_epoch` that the node accepts.
  std::optional<CoordinatorTerm> try_locate(uint64_t known_epoch, double seconds);
  // Does not wait for the answers.
  void ping_seeds();
  // The last refusal of each seed.
  std::string describe_failures() const;

 private:
  struct Seed {
    bool is_asked = false;
    std::string failure;
  };
  struct Answer {
    std::string seed;
    std::optional<Error> error;
    CoordinatorTerm term;
  };

  NodeServices& services_;
  std::map<std::string, Seed> seeds_;
  std::shared_ptr<EventQueue<Answer>> answers_ = std::make_shared<EventQueue<Answer>>();
};

}  // namespace roundtrip
