#include "net/send_window.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "base/clock.h"

namespace roundtrip {
namespace {

// The kernel has no event for an acknowledgment, so the sockets are measured periodically while any waits.
constexpr std::chrono::milliseconds kMeasurementInterval{3};
// Once the window is half full, a socket gets at most one part in this many.
constexpr size_t kSocketShareDivisor = 8;

}  // namespace

bool SendWindow::has_room(int descriptor) {
  const std::scoped_lock lock(mutex_);
  // While sockets wait, the room that a measurement finds is theirs.
  if (!is_timer_scheduled_ && !is_within_limits(descriptor)) measure_sockets();
  return is_within_limits(descriptor);
}

void SendWindow::record_write(int descriptor, size_t size) {
  const std::scoped_lock lock(mutex_);
  Socket& socket = sockets_[descriptor];
  socket = {socket.unacknowledged_bytes + size, get_monotonic_seconds()};
  unacknowledged_bytes_ += size;
}

void SendWindow::wait_for_room(int descriptor, std::function<void()> on_room) {
  const std::scoped_lock lock(mutex_);
  waiters_.push_back({descriptor, std::move(on_room)});
  if (!std::exchange(is_timer_scheduled_, true)) schedule_timer();
}

void SendWindow::remove_socket(int descriptor) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = sockets_.extract(descriptor))
    unacknowledged_bytes_ -= entry.mapped().unacknowledged_bytes;
}

void SendWindow::serve_waiters() {
  std::unique_lock lock(mutex_);
  measure_sockets();
  // A served socket may wait again, and so get a further turn after the others.
  for (auto waiter = waiters_.begin(); waiter != waiters_.end() && unacknowledged_bytes_ < bytes_max_;) {
    if (!is_within_limits(waiter->descriptor)) {
      ++waiter;
      continue;
    }
    lock.unlock();
    std::exchange(waiter->on_room, nullptr)();
    lock.lock();
    waiter = waiters_.erase(waiter);
  }
  is_timer_scheduled_ = !waiters_.empty();
  if (is_timer_scheduled_) schedule_timer();
}

bool SendWindow::is_within_limits(int descriptor) const {
  const auto entry = sockets_.find(descriptor);
  const bool exceeds_share =
      entry != sockets_.end() && entry->second.unacknowledged_bytes >= bytes_max_ / kSocketShareDivisor;
  return unacknowledged_bytes_ < (exceeds_share ? bytes_max_ / 2 : bytes_max_);
}

void SendWindow::measure_sockets() {
  const double now = get_monotonic_seconds();
  unacknowledged_bytes_ = 0;
  for (auto& [descriptor, socket] : sockets_) {
    int queued_bytes = 0;
    if (now < socket.write_time + expiry_seconds_) ioctl(descriptor, SIOCOUTQ, &queued_bytes);
    socket.unacknowledged_bytes = std::min<size_t>(socket.unacknowledged_bytes, queued_bytes);
    unacknowledged_bytes_ += socket.unacknowledged_bytes;
  }
  std::erase_if(sockets_, [](const auto& entry) { return entry.second.unacknowledged_bytes == 0; });
}

void SendWindow::schedule_timer() {
  timer_.expires_after(kMeasurementInterval);
  timer_.async_wait([this](boost::system::error_code) { serve_waiters(); });
}

}  // namespace roundtrip
