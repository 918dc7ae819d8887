#include "exchange/mailbox.h"

#include "base/bytes.h"
#include "base/compute_pool.h"

namespace roundtrip {
namespace {

// Handling a last batch of this size while others are outstanding gains more than the wake-up costs.
constexpr size_t kUrgentBodyBytesMin = 8192;

bool is_urgent(const Packet& packet) {
  const PacketKind kind = packet.header.kind;
  return kind == PacketKind::kBatch || kind == PacketKind::kCredit ||
         packet.body.size() >= kUrgentBodyBytesMin;
}

}  // namespace

void Mailbox::push_packet(Packet packet) {
  if (packet.header.kind == PacketKind::kAbort) return abort(std::string(as_text(packet.body)));
  std::unique_lock lock(mutex_);
  if (abort_reason_) return;
  const bool was_ready = is_ready();
  has_urgent_packet_ |= is_urgent(packet);
  packets_.push_back(std::move(packet));
  has_changed_.store(true, std::memory_order_relaxed);
  const bool must_notify = !was_ready && is_ready();
  lock.unlock();
  if (must_notify) became_ready_.notify_one();
}

void Mailbox::abort(std::string reason) {
  const std::scoped_lock lock(mutex_);
  if (!abort_reason_) abort_reason_ = std::move(reason);
  packets_.clear();
  has_changed_.store(true, std::memory_order_relaxed);
  became_ready_.notify_one();
}

void Mailbox::take_packets(std::vector<Packet>& packets) {
  if (!has_changed_.load(std::memory_order_relaxed)) return;
  const std::scoped_lock lock(mutex_);
  if (abort_reason_) throw Error(ErrorCode::kAborted, "{}", *abort_reason_);
  packets.swap(packets_);
  has_urgent_packet_ = false;
  has_changed_.store(false, std::memory_order_relaxed);
}

bool Mailbox::wait_for_packets(size_t packet_count, std::chrono::milliseconds timeout) {
  const ComputePool::BlockingScope blocking_scope;
  std::unique_lock lock(mutex_);
  awaited_count_ = packet_count;
  const bool became_ready = became_ready_.wait_for(lock, timeout, [this] { return is_ready(); });
  if (abort_reason_) throw Error(ErrorCode::kAborted, "{}", *abort_reason_);
  return became_ready;
}

}  // namespace roundtrip
