#include "api/server/buffer_budget.h"

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace roundtrip {
namespace {

namespace asio = boost::asio;

constexpr size_t kProgressBytesMin = size_t{16} << 10;
// A waiter polls, because no event signals that a client has stalled.
constexpr std::chrono::milliseconds kPollInterval{20};

}  // namespace

void BufferBudget::Lease::set_size(size_t size) {
  if (size_ == 0 && size > 0) position_ = budget_.leases_.insert(budget_.leases_.end(), this);
  if (size_ > 0 && size == 0) budget_.leases_.erase(position_);
  budget_.used_bytes_ = budget_.used_bytes_ - size_ + size;
  size_ = size;
}

asio::awaitable<bool> BufferBudget::Lease::wait_for_capacity(Clock::time_point deadline) {
  while (budget_.used_bytes_ > budget_.capacity_bytes_ && budget_.leases_.front() != this) {
    if (Clock::now() >= deadline) co_return false;
    suspend_transfer();
    budget_.disconnect_stalled_clients();
    asio::steady_timer timer(co_await asio::this_coro::executor, kPollInterval);
    co_await timer.async_wait(asio::use_awaitable);
  }
  co_return true;
}

void BufferBudget::Lease::record_transfer(size_t transferred_bytes) {
  if (progress_time_ && transferred_bytes < progress_bytes_ + kProgressBytesMin) return;
  progress_time_ = Clock::now();
  progress_bytes_ = transferred_bytes;
}

void BufferBudget::disconnect_stalled_clients() {
  const Clock::time_point now = Clock::now();
  if (now < next_scan_time_) return;
  // A client must also be stalled at the next scan. If this process was paused, it has caught up by then.
  const Clock::time_point previous_scan_time = next_scan_time_ - kPollInterval;
  next_scan_time_ = now + kPollInterval;
  for (const Lease* lease : leases_) {
    if (lease->progress_time_ && *lease->progress_time_ + stall_timeout_ < previous_scan_time) {
      lease->disconnect_();
    }
  }
}

}  // namespace roundtrip
