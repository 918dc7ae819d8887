#include "exchange/exchange_service.h"

#include <map>

#include "base/scope_exit.h"
#include "exchange/packet_router.h"

namespace roundtrip {
namespace {

// A group begins with a barrier, so a worker that has not started is sent only a few dozen small packets.
// Those for workers that never start are evicted oldest first.
constexpr size_t kEarlyPacketCountMax = 16384;
constexpr size_t kEarlyPacketBytesMax = 512;

// Finds the sequencer of a packet's destination on this node. Thread-safe.
class SequencerRegistry {
 public:
  void add_sequencer(const std::string& attempt_id, uint32_t worker_index,
                     const std::shared_ptr<PacketSequencer>& sequencer) {
    const Key key(attempt_id, worker_index);
    const std::scoped_lock lock(mutex_);
    if (!sequencers_.emplace(key, sequencer).second) {
      throw Error(ErrorCode::kConflict, "worker {} of attempt {} is already running", worker_index,
                  attempt_id);
    }
    for (auto& [destination, packet] : early_packets_) {
      if (destination == key) sequencer->accept_packet(std::move(packet));
    }
    std::erase_if(early_packets_, [&](const auto& entry) { return entry.first == key; });
  }

  void remove_sequencer(const std::string& attempt_id, uint32_t worker_index) {
    const std::scoped_lock lock(mutex_);
    sequencers_.erase({attempt_id, worker_index});
  }

  void deliver_packet(std::string_view attempt_id, Packet packet) {
    Key key(attempt_id, packet.header.destination);
    std::unique_lock lock(mutex_);
    if (const auto entry = sequencers_.find(key); entry != sequencers_.end()) {
      const std::shared_ptr<PacketSequencer> sequencer = entry->second;
      lock.unlock();
      sequencer->accept_packet(std::move(packet));
    } else if (packet.header.step_index == 0 && packet.body.size() <= kEarlyPacketBytesMax) {
      if (early_packets_.size() == kEarlyPacketCountMax) early_packets_.pop_front();
      early_packets_.emplace_back(std::move(key), std::move(packet));
    }
    // Otherwise the sender has passed the barrier, so the destination has started and ended.
  }

 private:
  using Key = std::pair<std::string, uint32_t>;

  std::mutex mutex_;
  std::map<Key, std::shared_ptr<PacketSequencer>> sequencers_;
  std::deque<std::pair<Key, Packet>> early_packets_;
};

}  // namespace

class ExchangeService::Impl {
 public:
  explicit Impl(Transport& node_transport) : transport(node_transport) {}

  Transport& transport;
  SequencerRegistry registry;
};

ExchangeService::ExchangeService(Transport& transport) : impl_(std::make_shared<Impl>(transport)) {
  const RequestHandler deliver_packet = [impl = impl_](Message message, const Responder& responder) {
    std::string_view attempt_id;
    const PacketHeader header = decode_packet_header(message.header, attempt_id);
    impl->registry.deliver_packet(attempt_id, {header, std::move(message.body)});
    responder.send_reply();
  };
  transport.register_handler(kDeliverPacket, deliver_packet);
  transport.register_handler(kDeliverAbort, deliver_packet);
}

ExchangeService::~ExchangeService() = default;

void ExchangeService::run_worker(const GroupMembership& membership, std::stop_token stop_token,
                                 const std::function<void(Exchange&)>& program) {
  const size_t worker_count = membership.worker_addresses.size();
  if (membership.worker_index >= worker_count || membership.attempt_id.size() > kAttemptIdBytesMax) {
    throw Error(ErrorCode::kInvalidInput,
                "invalid group membership: attempt_id={} worker_index={} worker_count={}",
                membership.attempt_id, membership.worker_index, worker_count);
  }
  SequencerRegistry& registry = impl_->registry;
  const auto sequencer = std::make_shared<PacketSequencer>(worker_count);
  registry.add_sequencer(membership.attempt_id, membership.worker_index, sequencer);
  const ScopeExit unregister(
      [&] { registry.remove_sequencer(membership.attempt_id, membership.worker_index); });
  PacketRouter router(impl_->transport, membership, *sequencer, [&](Packet packet) {
    registry.deliver_packet(membership.attempt_id, std::move(packet));
  });
  const std::stop_callback abort_on_stop(
      std::move(stop_token), [&] { sequencer->get_mailbox().abort("the attempt was cancelled"); });
  Endpoint endpoint({membership.worker_index, static_cast<uint32_t>(worker_count),
                     static_cast<uint32_t>(router.get_node_count()), membership.buffer_bytes},
                    sequencer->get_mailbox(), [&](Packet packet) { router.send_packet(std::move(packet)); });
  Exchange exchange(endpoint);
  try {
    exchange.reduce_all(0, Reduction::kSum);  // the barrier that bounds early packets
    exchange.open_links();
    program(exchange);
    if (exchange.is_group_abandoned()) return;
    endpoint.send_probes();
    router.wait_for_delivery();
  } catch (const std::exception& exception) {
    const auto* error = dynamic_cast<const Error*>(&exception);
    const bool is_secondary = error != nullptr && error->get_code() == ErrorCode::kAborted;
    exchange.abandon_group(
        is_secondary ? exception.what()
                     : fmt::format("worker {} failed: {}", membership.worker_index, exception.what()));
    throw;
  }
}

}  // namespace roundtrip
