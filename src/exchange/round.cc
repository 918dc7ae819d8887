#include "exchange/endpoint.h"
#include "exchange/exchange.h"
#include "exchange/grid_step.h"

namespace roundtrip {
namespace {

// A batch that fills less than this fraction of its buffer is copied, and the buffer is used again.
constexpr size_t kCopiedFractionInverse = 4;
// A GridMessage with this tag holds the number of batches sent directly. Any other tag is 1 + a channel.
constexpr uint64_t kBatchCountTag = 0;

}  // namespace

Round::Round(Exchange& exchange, std::vector<BatchHandler> handlers)
    : exchange_(exchange),
      worker_count_(exchange.get_worker_count()),
      channel_count_(static_cast<uint32_t>(handlers.size())),
      cursors_(worker_count_ * channel_count_) {
  check_invariant(channel_count_ <= UINT16_MAX, "the channel index fits the packet header");
  exchange.endpoint_.open_round(std::move(handlers));
  exchange.batch_buffers_.resize(cursors_.size());
  for (size_t slot = 0; slot < cursors_.size(); ++slot) {
    Buffer& buffer = exchange.batch_buffers_[slot];
    if (buffer.size() > exchange.endpoint_.get_batch_bytes(slot % worker_count_, channel_count_)) buffer = {};
  }
}

Round::~Round() {
  if (is_open_) exchange_.endpoint_.close_round();
}

void Round::poll() { exchange_.endpoint_.poll(); }

void Round::start_batch(uint32_t destination, size_t max_size, uint32_t channel) {
  check_invariant(is_open_, "a finished round is not used");
  check_invariant(destination < worker_count_ && channel < channel_count_, "destination and channel exist");
  flush_batch(destination, channel, std::nullopt);
  const size_t slot = get_slot(destination, channel);
  Buffer& buffer = exchange_.batch_buffers_[slot];
  const size_t capacity =
      std::max(exchange_.endpoint_.get_batch_bytes(destination, channel_count_), max_size + 1);
  if (buffer.size() != capacity) buffer = Buffer(capacity);
  cursors_[slot] = {buffer.begin(), buffer.end()};
}

size_t Round::get_batch_size(size_t slot) const {
  const uint8_t* end = cursors_[slot].position;
  return end == nullptr ? 0 : end - exchange_.batch_buffers_[slot].data();
}

void Round::flush_batch(uint32_t destination, uint32_t channel, std::optional<uint64_t> contribution) {
  const size_t slot = get_slot(destination, channel);
  const size_t size = get_batch_size(slot);
  cursors_[slot] = {};
  if (size == 0) return;
  Endpoint& endpoint = exchange_.endpoint_;
  Buffer& buffer = exchange_.batch_buffers_[slot];
  const ByteSpan records(buffer.data(), size);
  if (destination == endpoint.get_worker_index()) {
    endpoint.handle_indirect_batch(destination, channel, records);
  } else if (size < buffer.size() / kCopiedFractionInverse) {
    endpoint.send_batch(destination, channel, Buffer(records), contribution);
  } else {
    buffer.resize(size);
    endpoint.send_batch(destination, channel, std::exchange(buffer, {}), contribution);
  }
}

// With a `contribution`, the last packet to `destination` is marked as such, and is empty if need be.
void Round::flush_destination(uint32_t destination, std::optional<uint64_t> contribution) {
  uint32_t used_count = channel_count_;
  while (used_count > 0 && get_batch_size(get_slot(destination, used_count - 1)) == 0) --used_count;
  for (uint32_t channel = 0; channel < channel_count_; ++channel) {
    flush_batch(destination, channel, channel + 1 == used_count ? contribution : std::nullopt);
  }
  if (used_count == 0 && contribution) exchange_.endpoint_.send_batch(destination, 0, {}, contribution);
}

uint64_t Round::finish(uint64_t contribution, bool is_dense) {
  check_invariant(is_open_, "a round is finished once");
  const uint64_t sum = is_dense || worker_count_ <= kDirectWorkerCountMax ? finish_directly(contribution)
                                                                          : finish_through_grid(contribution);
  is_open_ = false;
  exchange_.endpoint_.close_round();
  return sum;
}

// A link is ordered and gapless, so a sender's last batch proves that all its batches have arrived.
uint64_t Round::finish_directly(uint64_t contribution) {
  const uint32_t own_index = exchange_.get_worker_index();
  // Each worker starts at its successor, so that they do not all wait for the credit of the same one.
  for (size_t offset = 1; offset < worker_count_; ++offset) {
    flush_destination((own_index + offset) % worker_count_, contribution);
  }
  flush_destination(own_index, std::nullopt);
  for (const Packet& packet : exchange_.endpoint_.receive_step_packets(worker_count_ - 1)) {
    contribution += packet.header.contribution;
  }
  exchange_.endpoint_.finish_step();
  return contribution;
}

// The grid carries the small last batches, and tells every worker how many others were sent to it directly.
uint64_t Round::finish_through_grid(uint64_t contribution) {
  Endpoint& endpoint = exchange_.endpoint_;
  const uint32_t own_index = exchange_.get_worker_index();
  GridStep step(endpoint, contribution);
  for (size_t offset = 1; offset < worker_count_; ++offset) {
    const uint32_t destination = (own_index + offset) % worker_count_;
    for (uint32_t channel = 0; channel < channel_count_; ++channel) {
      const size_t slot = get_slot(destination, channel);
      const size_t size = get_batch_size(slot);
      Buffer& buffer = exchange_.batch_buffers_[slot];
      if (size > endpoint.get_relayed_bytes_max(destination, channel_count_)) {
        flush_batch(destination, channel, std::nullopt);
      } else if (size > 0) {
        step.add_message({destination, kBatchCountTag + 1 + channel, {buffer.data(), size}});
        cursors_[slot] = {};
        if (size >= buffer.size() / kCopiedFractionInverse) buffer = {};
      }
    }
    if (const uint64_t batch_count = endpoint.get_sent_batch_count(destination); batch_count > 0) {
      std::array<uint8_t, kVarintBytesMax> bytes;
      step.add_message(
          {destination, kBatchCountTag, {bytes.data(), write_varint(bytes.data(), batch_count)}});
    }
  }
  flush_destination(own_index, std::nullopt);
  const uint64_t sum = step.exchange_messages();

  uint64_t batch_count = 0;
  for (const GridMessage& message : step.get_received_messages()) {
    if (message.tag == kBatchCountTag) batch_count += ByteReader(message.bytes).read_varint();
  }
  // A relayed batch is the last of its sender and channel.
  endpoint.wait_for_batches(batch_count);
  for (const auto& [sender, tag, bytes] : step.get_received_messages()) {
    if (tag != kBatchCountTag) endpoint.handle_indirect_batch(sender, tag - kBatchCountTag - 1, bytes);
  }
  return sum;
}

}  // namespace roundtrip
