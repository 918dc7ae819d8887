#include "base/compute_pool.h"
#include "unit/net/transport_fixture.h"

namespace roundtrip {
namespace {

class EventPollingTest : public TransportTest {
 protected:
  EventPollingTest() {
    start_nodes();
    pool.set_event_poller(server->find_event_poller());
    server->register_handler(kCustom, [this](const Message&, const Responder& responder) {
      handler_thread_id = std::this_thread::get_id();
      responder.send_reply();
    });
  }

  // The I/O thread handles the calls that arrive before it has noticed the polling.
  void poll_until_handler_runs_here() {
    while (handler_thread_id != std::this_thread::get_id()) {
      std::future<CallResult> result = start_call(kCustom);
      while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
        ComputePool::run_pending_jobs();
      ASSERT_EQ(get_error_code(result.get()), std::nullopt);
    }
  }

  void expect_answer_from_io_thread() {
    EXPECT_EQ(try_call(kCustom), std::nullopt);
    EXPECT_NE(handler_thread_id, std::this_thread::get_id());
  }

  std::atomic<std::thread::id> handler_thread_id;
  ComputePool pool{1};
};

TEST_P(EventPollingTest, TheIoThreadTakesOverFromASlotHolderThatStopsPolling) {
  const ComputePool::Slot slot(pool);
  poll_until_handler_runs_here();
  expect_answer_from_io_thread();
}

TEST_P(EventPollingTest, TheIoThreadTakesOverWhileTheSlotIsReleased) {
  const ComputePool::Slot slot(pool);
  for (int repetition = 0; repetition < 20; ++repetition) {
    poll_until_handler_runs_here();
    const ComputePool::BlockingScope blocking;
    expect_answer_from_io_thread();
  }
}

TEST_P(EventPollingTest, ATransportStopsWhileItIsPolled) {
  const ComputePool::Slot slot(pool);
  poll_until_handler_runs_here();
  const std::future<void> stopped = std::async(std::launch::async, [this] { server->stop(); });
  while (stopped.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    ComputePool::run_pending_jobs();
  EXPECT_EQ(try_call(kCustom), ErrorCode::kUnavailable);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, EventPollingTest, testing::Bool());

}  // namespace
}  // namespace roundtrip
