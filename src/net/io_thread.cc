#include "net/io_thread.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>

#include "base/clock.h"
#include "net/client_connection.h"
#include "net/server_connection.h"

namespace roundtrip {
namespace {

// A poll that finds nothing costs about a microsecond.
constexpr double kPollIntervalSeconds = 200e-6;
constexpr unsigned kCallsPerClockReadMax = 32;
// After this long without a poll, the loop's own thread takes over.
constexpr double kPollGapSecondsMax = 0.004;
// Bulk tasks run for this long before the loop looks for other events.
constexpr double kBulkSliceSeconds = 200e-6;

// From Linux 6.12 on, a thread with a shorter time slice preempts a computing thread as soon as it wakes,
// instead of some milliseconds later. Its share of the CPU stays the same. Older kernels ignore the request.
void request_short_time_slice() {
  constexpr uint64_t kTimeSliceNanoseconds = 100'000;
  constexpr uint64_t kResetOnForkFlag = 1;
  // The kernel's struct sched_attr, which glibc declares only from version 2.41 on.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  // The flag keeps the slice from the threads that handlers start, but would reset a raised priority too.
  if (attributes.policy != SCHED_OTHER || attributes.nice < 0) return;
  attributes.flags = kResetOnForkFlag;
  attributes.runtime = kTimeSliceNanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

IoThread::IoThread(TransportState& transport) : transport_(transport) {
  schedule_tick();
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "net-io");
    request_short_time_slice();
    run_loop();
  });
}

void IoThread::run_loop() {
  while (!context_.stopped()) {
    const double sleep_seconds = poll_time_ + kPollGapSecondsMax - get_monotonic_seconds();
    if (sleep_seconds > 0) {
      polling_end_signal_.wait_for_notification(std::chrono::duration<double>(sleep_seconds));
    } else {
      const std::scoped_lock lock(loop_mutex_);
      context_.run_one();
    }
  }
}

void IoThread::poll_events() {
  // Some loops call this every microsecond, so each early call doubles the calls until the next clock read.
  thread_local unsigned call_count = 0;
  ++call_count;
  if (!std::has_single_bit(call_count) && call_count % kCallsPerClockReadMax != 0) return;
  const double now = get_monotonic_seconds();
  if (now < poll_time_.load(std::memory_order_relaxed) + kPollIntervalSeconds) return;
  call_count = 0;
  poll_time_ = now;
  // The loop's own thread holds the mutex until its next event.
  const std::unique_lock lock(loop_mutex_, std::try_to_lock);
  if (lock) context_.poll();
}

void IoThread::end_polling() {
  if (poll_time_.exchange(0) != 0) polling_end_signal_.notify_waiter();
}

void IoThread::queue_bulk_task(std::function<void()> task) {
  if (bulk_tasks_.empty()) asio::post(context_, [this] { run_bulk_tasks(); });
  bulk_tasks_.push_back(std::move(task));
}

void IoThread::run_bulk_tasks() {
  const double end_time = get_monotonic_seconds() + kBulkSliceSeconds;
  do {
    bulk_tasks_.front()();
    bulk_tasks_.pop_front();
  } while (!bulk_tasks_.empty() && get_monotonic_seconds() < end_time);
  if (!bulk_tasks_.empty()) asio::post(context_, [this] { run_bulk_tasks(); });
}

void IoThread::refuse_tasks() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
}

void IoThread::stop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    asio::post(context_, [this] {
      tick_timer_.cancel();
      for (const auto& connection : copy_connections()) connection->shut_down();
    });
    work_guard_.reset();
  }
  thread_.join();
}

std::shared_ptr<ClientConnection> IoThread::get_client_connection(const std::string& peer,
                                                                  TrafficClass traffic_class) {
  std::weak_ptr<ClientConnection>& entry = client_connections_[static_cast<size_t>(traffic_class)][peer];
  std::shared_ptr<ClientConnection> connection = entry.lock();
  if (connection == nullptr || connection->is_closed()) {
    entry = connection = std::make_shared<ClientConnection>(*this, peer, traffic_class);
    connections_.insert(connection);
    connection->start_connecting();
  }
  return connection;
}

void IoThread::interrupt_calls(const std::string& peer) {
  for (auto& by_peer : client_connections_) {
    if (const std::shared_ptr<ClientConnection> connection = by_peer[peer].lock())
      connection->interrupt_calls();
  }
}

void IoThread::add_server_connection(int descriptor) {
  const auto connection = std::make_shared<ServerConnection>(*this);
  connections_.insert(connection);
  connection->start_serving(descriptor);
  if (is_stopping_) connection->shut_down();
}

void IoThread::remove_connection(const std::shared_ptr<Connection>& connection) {
  connections_.erase(connection);
}

void IoThread::schedule_tick() {
  tick_timer_.expires_after(transport_.options.silence_timeout / kTicksPerSilenceTimeout);
  tick_timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    for (const auto& connection : copy_connections()) connection->handle_tick();
    for (auto& by_peer : client_connections_) {
      std::erase_if(by_peer, [](const auto& entry) { return entry.second.expired(); });
    }
    if (!is_stopping_) schedule_tick();
  });
}

// A connection may remove itself while the caller iterates.
std::vector<std::shared_ptr<Connection>> IoThread::copy_connections() const {
  return {connections_.begin(), connections_.end()};
}

}  // namespace roundtrip
