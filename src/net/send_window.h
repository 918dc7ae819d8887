// Bounds the bulk bytes that the sockets of one I/O thread have written and their peers' kernels have not
// acknowledged. TCP bounds them only per connection, so an all-to-all transfer would fill the queues of the
// network with seconds of data, behind which heartbeats and probes would wait too. Thread-safe.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include <functional>
#include <list>
#include <mutex>
#include <unordered_map>

namespace roundtrip {

// Fills a link of 2 GB/s at a round trip of 4 ms.
inline constexpr size_t kSendWindowBytes = size_t{8} << 20;

class SendWindow {
 public:
  // A socket stops counting `expiry_seconds` after its last write, so that a dead or slow peer does not hold
  // the window.
  explicit SendWindow(boost::asio::io_context& context, size_t bytes_max = kSendWindowBytes,
                      double expiry_seconds = 0.25)
      : bytes_max_(bytes_max), expiry_seconds_(expiry_seconds), timer_(context) {}

  bool has_room(int descriptor);
  void record_write(int descriptor, size_t size);
  // Runs `on_room` on the I/O thread. Sockets take turns in the order of these calls.
  void wait_for_room(int descriptor, std::function<void()> on_room);
  // Required before the descriptor is closed.
  void remove_socket(int descriptor);

 private:
  struct Socket {
    size_t unacknowledged_bytes = 0;  // an upper bound
    double write_time = 0;
  };
  struct Waiter {
    int descriptor;
    std::function<void()> on_room;
  };

  void serve_waiters();
  // These require `mutex_`.
  bool is_within_limits(int descriptor) const;
  void measure_sockets();
  void schedule_timer();

  const size_t bytes_max_;
  const double expiry_seconds_;
  std::mutex mutex_;
  std::unordered_map<int, Socket> sockets_;  // by descriptor
  size_t unacknowledged_bytes_ = 0;
  std::list<Waiter> waiters_;
  boost::asio::steady_timer timer_;
  bool is_timer_scheduled_ = false;  // until serve_waiters returns
};

}  // namespace roundtrip
