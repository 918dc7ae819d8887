#include "cluster/node/coordinator_locator.h"

#include "base/catch_error.h"
#include "base/clock.h"
#include "cluster/control_methods.h"
#include "net/relay.h"

namespace roundtrip {
namespace {

// Bounds how long a connection attempt from the time of a network cut outlives the cut.
constexpr std::chrono::seconds kLocateTimeout{3};

}  // namespace

CoordinatorLocator::CoordinatorLocator(NodeServices& services, const std::vector<std::string>& seeds)
    : services_(services) {
  for (const std::string& seed : seeds) seeds_[seed].failure = seed + " has not answered";
}

std::optional<CoordinatorTerm> CoordinatorLocator::try_locate(uint64_t known_epoch, double seconds) {
  for (auto& [address, seed] : seeds_) {
    if (std::exchange(seed.is_asked, true)) continue;
    CoordinatorTerm report = services_.term_guard.get_highest_term();
    report.set_node(services_.info.address());
    start_rpc(services_.transport, address, kLocateMethod, report, {kLocateTimeout},
              [answers = answers_, address](std::optional<Error> error, CoordinatorTerm term) {
                answers->push_event({address, std::move(error), std::move(term)});
              });
  }
  std::optional<CoordinatorTerm> located;
  const double end_time = get_monotonic_seconds() + seconds;
  do {
    for (Answer& answer :
         answers_->pop_events(std::chrono::duration<double>(end_time - get_monotonic_seconds()))) {
      if (!answer.error) answer.error = catch_error([&] { services_.accept_term(answer.term); });
      Seed& seed = seeds_.at(answer.seed);
      seed.is_asked = false;
      if (answer.error) seed.failure = answer.error->what();
      if (!answer.error && answer.term.epoch() > known_epoch) located = answer.term;
    }
  } while (!located && get_monotonic_seconds() < end_time);
  return located;
}

void CoordinatorLocator::ping_seeds() {
  for (const auto& [address, seed] : seeds_)
    services_.transport.start_call(address, kRouteProbeMethod, {}, {}, [](const CallResult&) {});
}

std::string CoordinatorLocator::describe_failures() const {
  std::string text;
  for (const auto& [address, seed] : seeds_) text += (text.empty() ? "" : "; ") + seed.failure;
  return text;
}

}  // namespace roundtrip
