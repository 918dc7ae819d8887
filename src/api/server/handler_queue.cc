#include "api/server/handler_queue.h"

#include <algorithm>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace roundtrip {

namespace asio = boost::asio;

asio::awaitable<bool> HandlerQueue::acquire_slot(std::chrono::steady_clock::time_point deadline,
                                                 std::function<void()> reclaim_slot) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::milliseconds kReclaimInterval{100};
  if (free_slot_count_ > 0) {
    --free_slot_count_;
    co_return true;
  }
  const auto executor = co_await asio::this_coro::executor;
  Waiter waiter{asio::steady_timer(executor)};
  waiters_.push_back(&waiter);
  while (!waiter.has_slot && Clock::now() < deadline) {
    if (reclaim_slot && waiters_.front() == &waiter) reclaim_slot();
    waiter.timer.expires_at(reclaim_slot ? std::min(deadline, Clock::now() + kReclaimInterval) : deadline);
    co_await waiter.timer.async_wait(asio::as_tuple(asio::use_awaitable));
  }
  if (!waiter.has_slot) std::erase(waiters_, &waiter);
  co_return waiter.has_slot;
}

void HandlerQueue::release_slot() {
  if (waiters_.empty()) {
    ++free_slot_count_;
    return;
  }
  waiters_.front()->has_slot = true;
  waiters_.front()->timer.cancel();
  waiters_.pop_front();
}

}  // namespace roundtrip
