#pragma once

namespace roundtrip {

// An event loop that computing threads can run in place of its own thread. While every core computes, waking
// that thread costs an interrupt and two context switches per event, and gains no parallelism. Thread-safe.
class EventPoller {
 public:
  virtual ~EventPoller() = default;

  // Handles the events that are due, without blocking. The loop's own thread sleeps while these calls keep
  // coming. A call soon after another does nothing.
  virtual void poll_events() = 0;
  // A core has become idle, so the loop's own thread takes over again.
  virtual void end_polling() = 0;
};

}  // namespace roundtrip
