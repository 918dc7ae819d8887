#include "exchange/exchange_service.h"

#include <map>
#include <unordered_map>
#include <unordered_set>

#include "exchange/endpoint.h"

namespace roundtrip {
namespace {

constexpr Method kDeliverPacket{100, "exchange.packet", TrafficClass::kBulk};
// An abort is a call of its own, because the failure of the worker's stream may be its cause.
constexpr Method kDeliverAbort{101, "exchange.abort"};

// A group begins with a barrier, so a worker that has not started is sent only a few dozen small packets.
// Those for workers that never start are evicted oldest first.
constexpr size_t kEarlyPacketCountMax = 16384;
constexpr size_t kEarlyPacketBytesMax = 512;

// Finds the mailbox of a packet's destination on this node. Thread-safe.
class MailboxRegistry {
 public:
  void add_mailbox(const std::string& attempt_id, uint32_t worker_index,
                   const std::shared_ptr<Mailbox>& mailbox) {
    const Key key(attempt_id, worker_index);
    const std::scoped_lock lock(mutex_);
    if (!mailboxes_.emplace(key, mailbox).second) {
      throw Error(ErrorCode::kConflict, "worker {} of attempt {} is already running", worker_index,
                  attempt_id);
    }
    for (auto& [destination, packet] : early_packets_) {
      if (destination == key) mailbox->push_packet(std::move(packet));
    }
    std::erase_if(early_packets_, [&](const auto& entry) { return entry.first == key; });
  }

  void remove_mailbox(const std::string& attempt_id, uint32_t worker_index) {
    const std::scoped_lock lock(mutex_);
    mailboxes_.erase({attempt_id, worker_index});
  }

  void deliver_packet(std::string_view attempt_id, Packet packet) {
    Key key(attempt_id, packet.header.destination);
    std::unique_lock lock(mutex_);
    if (const auto entry = mailboxes_.find(key); entry != mailboxes_.end()) {
      const std::shared_ptr<Mailbox> mailbox = entry->second;
      lock.unlock();
      mailbox->push_packet(std::move(packet));
    } else if (packet.header.step_index == 0 && packet.body.size() <= kEarlyPacketBytesMax) {
      if (early_packets_.size() == kEarlyPacketCountMax) early_packets_.pop_front();
      early_packets_.emplace_back(std::move(key), std::move(packet));
    }
    // Otherwise the sender has passed the barrier, so the destination has started and ended.
  }

 private:
  using Key = std::pair<std::string, uint32_t>;

  std::mutex mutex_;
  std::map<Key, std::shared_ptr<Mailbox>> mailboxes_;
  std::deque<std::pair<Key, Packet>> early_packets_;
};

// Sends one worker's packets: by moving them within the node, and over one stream per other node.
class PacketRouter {
 public:
  PacketRouter(Transport& transport, MailboxRegistry& registry, const GroupMembership& membership)
      : transport_(transport), registry_(registry), membership_(membership) {
    registry_.add_mailbox(membership.attempt_id, membership.worker_index, mailbox_);
  }
  PacketRouter(const PacketRouter&) = delete;
  ~PacketRouter() { registry_.remove_mailbox(membership_.attempt_id, membership_.worker_index); }

  Mailbox& get_mailbox() { return *mailbox_; }

  void send_packet(Packet packet) {
    const std::string& address = membership_.worker_addresses[packet.header.destination];
    if (address == transport_.get_address())
      return registry_.deliver_packet(membership_.attempt_id, std::move(packet));
    OutgoingMessage message{encode_packet_header(packet.header, membership_.attempt_id),
                            std::move(packet.body)};
    if (packet.header.kind == PacketKind::kAbort) {
      return transport_.start_call(address, kDeliverAbort, std::move(message), {}, [](CallResult) {});
    }
    std::unique_ptr<MessageStream>& stream = streams_[address];
    if (stream == nullptr) {
      stream = transport_.open_stream(address, kDeliverPacket, [mailbox = mailbox_](const Error& error) {
        mailbox->abort(error.what());
      });
    }
    stream->send_message(std::move(message));
  }

  // A receiver cannot tell a lost packet from a late one, so the sender stays until it knows.
  void wait_for_delivery() {
    const auto pending_count = std::make_shared<std::atomic<size_t>>(streams_.size());
    for (const auto& [address, stream] : streams_) {
      stream->confirm_delivery([pending_count, mailbox = mailbox_] {
        if (--*pending_count == 0) mailbox->push_packet({{.kind = PacketKind::kCredit}});  // a wake-up
      });
    }
    for (std::vector<Packet> discarded; *pending_count > 0; discarded.clear()) {
      mailbox_->wait_for_packets(1, std::chrono::hours(1));
      mailbox_->take_packets(discarded);
    }
  }

 private:
  Transport& transport_;
  MailboxRegistry& registry_;
  const GroupMembership& membership_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::unordered_map<std::string_view, std::unique_ptr<MessageStream>> streams_;
};

}  // namespace

class ExchangeService::Impl {
 public:
  explicit Impl(Transport& node_transport) : transport(node_transport) {}

  Transport& transport;
  MailboxRegistry registry;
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
  PacketRouter router(impl_->transport, impl_->registry, membership);
  const std::stop_callback abort_on_stop(std::move(stop_token),
                                         [&] { router.get_mailbox().abort("the attempt was cancelled"); });
  const size_t node_count = std::unordered_set<std::string_view>(membership.worker_addresses.begin(),
                                                                 membership.worker_addresses.end())
                                .size();
  Endpoint endpoint({membership.worker_index, static_cast<uint32_t>(worker_count),
                     static_cast<uint32_t>(node_count), membership.buffer_bytes},
                    router.get_mailbox(), [&](Packet packet) { router.send_packet(std::move(packet)); });
  Exchange exchange(endpoint);
  try {
    exchange.reduce_all(0, Reduction::kSum);  // the barrier that bounds early packets
    exchange.open_links();
    program(exchange);
    endpoint.send_probes();
    router.wait_for_delivery();
  } catch (const std::exception& exception) {
    const auto* error = dynamic_cast<const Error*>(&exception);
    const bool is_secondary = error != nullptr && error->get_code() == ErrorCode::kAborted;
    exchange.propagate_abort(
        is_secondary ? exception.what()
                     : fmt::format("worker {} failed: {}", membership.worker_index, exception.what()));
    throw;
  }
}

}  // namespace roundtrip
