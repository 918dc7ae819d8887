// A semaphore for coroutines that grants its slots in the order of the requests. A request that waits here
// has no thread and no response yet. For the I/O thread only.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <deque>
#include <functional>

namespace roundtrip {

class HandlerQueue {
 public:
  explicit HandlerQueue(unsigned slot_count) : free_slot_count_(slot_count) {}

  // Returns false at `deadline`. If set, `reclaim_slot` is called periodically while this is the oldest
  // waiter. It must not release a slot before it returns.
  boost::asio::awaitable<bool> acquire_slot(std::chrono::steady_clock::time_point deadline,
                                            std::function<void()> reclaim_slot);
  void release_slot();

 private:
  struct Waiter {
    boost::asio::steady_timer timer;
    bool has_slot = false;
  };

  unsigned free_slot_count_;
  std::deque<Waiter*> waiters_;
};

}  // namespace roundtrip
