#include "exchange/endpoint.h"
#include "exchange/exchange.h"

namespace roundtrip {
namespace {

// A batch that fills less than this fraction of its buffer is copied, and the buffer is used again.
constexpr size_t kCopiedFractionInverse = 4;

}  // namespace

Round::Round(Exchange& exchange, std::vector<BatchHandler> handlers)
    : exchange_(exchange),
      worker_count_(exchange.get_worker_count()),
      channel_count_(static_cast<uint32_t>(handlers.size())),
      batch_bytes_(exchange.endpoint_.get_batch_bytes(channel_count_)),
      cursors_(worker_count_ * channel_count_) {
  check_invariant(channel_count_ <= UINT16_MAX, "the channel index fits the packet header");
  exchange.endpoint_.open_round(std::move(handlers));
  exchange.batch_buffers_.resize(cursors_.size());
  for (Buffer& buffer : exchange.batch_buffers_) {
    if (buffer.size() > batch_bytes_) buffer = {};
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
  const size_t capacity = std::max(batch_bytes_, max_size + 1);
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
    endpoint.handle_own_batch(channel, records);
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

uint64_t Round::finish(uint64_t contribution) {
  check_invariant(is_open_, "a round is finished once");
  const uint32_t own_index = exchange_.get_worker_index();
  const bool is_direct = worker_count_ <= kDirectWorkerCountMax;
  // Each worker starts at its successor, so that they do not all wait for the credit of the same one.
  for (size_t offset = 1; offset < worker_count_; ++offset) {
    flush_destination((own_index + offset) % worker_count_,
                      is_direct ? std::optional(contribution) : std::nullopt);
  }
  flush_destination(own_index, std::nullopt);
  const uint64_t sum =
      is_direct ? wait_for_end_markers(contribution) : wait_for_counted_batches(contribution);
  is_open_ = false;
  exchange_.endpoint_.close_round();
  return sum;
}

// A link is ordered and gapless, so a sender's last batch proves that all its batches have arrived.
uint64_t Round::wait_for_end_markers(uint64_t contribution) {
  for (const Packet& packet : exchange_.endpoint_.receive_step_packets(worker_count_ - 1)) {
    contribution += packet.header.contribution;
  }
  exchange_.endpoint_.finish_step();
  return contribution;
}

// One reduction tells every worker how many batches were sent to it.
uint64_t Round::wait_for_counted_batches(uint64_t contribution) {
  std::vector<uint64_t> sums = exchange_.endpoint_.get_sent_batch_counts();
  sums.push_back(contribution);
  exchange_.reduce_all(sums, Reduction::kSum);
  exchange_.endpoint_.wait_for_batches(sums[exchange_.get_worker_index()]);
  return sums.back();
}

}  // namespace roundtrip
