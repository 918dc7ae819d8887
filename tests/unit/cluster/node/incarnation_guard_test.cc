#include "cluster/node/identity/incarnation_guard.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <future>

namespace roundtrip {
namespace {

// An expected failure; see docs/known-issues.md.
TEST(IncarnationGuardTest, KnownIssueFirstHeartbeatOfASecondProcessIsAccepted) {
  constexpr uint64_t kWorkerIncarnation = 1;
  Transport worker{TransportOptions()};
  NodeInfo info;
  info.set_incarnation(kWorkerIncarnation);
  register_incarnation_handler(worker, info);
  Transport seed{TransportOptions()};
  IncarnationGuard guard(seed);
  std::promise<bool> refusal;
  std::future<bool> is_refused = refusal.get_future();
  guard.verify_incarnation(worker.get_address(), kWorkerIncarnation + 1,
                           [&](const std::optional<Error>& error) { refusal.set_value(error.has_value()); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused.get()), "is_refused");
  seed.stop();
}

}  // namespace
}  // namespace roundtrip
