// Hands events from any thread to one consumer. The producers bound the number of events in flight.
#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "base/wake_signal.h"

namespace roundtrip {

template <class Event>
class EventQueue {
 public:
  void push_event(Event event) {
    push_deferred_event(std::move(event));
    wake_consumer();
  }

  // Leaves a waiting consumer asleep.
  void push_deferred_event(Event event) {
    const std::lock_guard lock(mutex_);
    if (!is_closed_) events_.push_back(std::move(event));
  }

  // Waits up to `timeout` for an event or for wake_consumer, and returns all events in order.
  std::vector<Event> pop_events(std::chrono::duration<double> timeout = {}) {
    signal_.wait_for_notification(timeout);
    const std::lock_guard lock(mutex_);
    return std::exchange(events_, {});
  }

  void wake_consumer() { signal_.notify_waiter(); }

  // Discards the queued and all later events.
  void close() {
    {
      const std::lock_guard lock(mutex_);
      is_closed_ = true;
    }
    pop_events();
  }

 private:
  std::mutex mutex_;
  std::vector<Event> events_;
  bool is_closed_ = false;
  WakeSignal signal_;
};

}  // namespace roundtrip
