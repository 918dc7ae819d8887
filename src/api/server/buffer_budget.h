// Bounds the bytes that connections buffer in one direction: requests that have not been answered, or
// responses that have not been sent. A client decides how long its bytes stay, so while another connection
// waits for capacity, the clients that have stalled are disconnected. For the I/O thread only.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <chrono>
#include <cstddef>
#include <functional>
#include <list>
#include <optional>
#include <utility>

namespace roundtrip {

class BufferBudget {
 public:
  using Clock = std::chrono::steady_clock;

  // The bytes of one request or response.
  class Lease {
   public:
    // `disconnect` must not destroy a lease before it returns.
    Lease(BufferBudget& budget, std::function<void()> disconnect)
        : budget_(budget), disconnect_(std::move(disconnect)) {}
    Lease(const Lease&) = delete;
    ~Lease() { set_size(0); }

    // Records bytes that are already in memory, so it may exceed the capacity.
    void set_size(size_t size);
    // Waits until the budget is below its capacity, or this is its oldest lease, so that partial requests
    // cannot deadlock. Returns false at `deadline`.
    boost::asio::awaitable<bool> wait_for_capacity(Clock::time_point deadline);

    // The connection now waits for its client, which has transferred `transferred_bytes` in total.
    void record_transfer(size_t transferred_bytes);
    // The connection now waits for the server.
    void suspend_transfer() { progress_time_.reset(); }

   private:
    friend class BufferBudget;

    BufferBudget& budget_;
    const std::function<void()> disconnect_;
    size_t size_ = 0;
    std::list<Lease*>::iterator position_;  // valid if `size_` is positive
    std::optional<Clock::time_point> progress_time_;
    size_t progress_bytes_ = 0;  // transferred until `progress_time_`
  };

  // A client has stalled if it transfers less than 16 KiB in `stall_timeout`.
  BufferBudget(size_t capacity_bytes, std::chrono::milliseconds stall_timeout)
      : capacity_bytes_(capacity_bytes), stall_timeout_(stall_timeout) {}

 private:
  void disconnect_stalled_clients();

  const size_t capacity_bytes_;
  const std::chrono::milliseconds stall_timeout_;
  size_t used_bytes_ = 0;
  std::list<Lease*> leases_;  // those with a positive size, oldest first
  Clock::time_point next_scan_time_;
};

}  // namespace roundtrip
