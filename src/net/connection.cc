#include "net/connection.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/clock.h"

namespace roundtrip {
namespace {

// After this many bytes in one direction, the thread's other connections get a turn.
constexpr size_t kTurnBytesMax = size_t{1} << 20;
// Requests and acknowledgments up to this size do not wait for the SendWindow.
constexpr size_t kUnmeteredBytesMax = size_t{8} << 10;
constexpr size_t kGatheredPartCountMax = 128;
// The kernel's keep-alive removes an idle connection whose other end has vanished.
constexpr int kKernelKeepAliveSeconds = 120;
// While a large frame arrives, the socket is read once per round trip time, if that is within these limits.
constexpr size_t kDelayedReadBytesMin = size_t{128} << 10;
constexpr std::chrono::microseconds kReadIntervalMin{500};
constexpr std::chrono::microseconds kReadIntervalMax{4000};

std::chrono::microseconds select_read_interval(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  const std::chrono::microseconds round_trip_time(info.tcpi_rtt);
  return round_trip_time < kReadIntervalMin ? std::chrono::microseconds(0)
                                            : std::min(round_trip_time, kReadIntervalMax);
}

// After a pause of 0.2 s, the kernel would acknowledge each of the next 16 packets by itself. It resets this
// option when a delayed acknowledgment times out.
void delay_acknowledgments(int descriptor) {
  const int is_quick = 0;
  setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof(is_quick));
}

size_t get_call_bytes(const FrameHeader& header) {
  return header.kind == FrameKind::kStreamMessage ? 0 : header.get_frame_size();
}

}  // namespace

Connection::Connection(IoThread& thread, std::string peer)
    : thread_(thread),
      peer_(std::move(peer)),
      socket_(thread.get_context()),
      read_timer_(thread.get_context()),
      decoder_(
          [this](const FrameHeader& header, Message message) { accept_frame(header, std::move(message)); }) {}

void Connection::start_protocol(const Address& server_address) {
  socket_.set_option(asio::ip::tcp::no_delay(true));
  socket_.set_option(asio::socket_base::keep_alive(true));
  const int descriptor = socket_.native_handle();
  setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &kKernelKeepAliveSeconds, sizeof(int));
  read_interval_ = select_read_interval(descriptor);

  const TransportState& transport = get_transport();
  stream_ = transport.tls_context ? create_tls_stream(descriptor, transport.tls_context, is_client())
                                  : create_plain_stream(descriptor);
  handshake_.emplace(transport.identity, format_address(server_address));
  if (is_client()) send_handshake_message(handshake_->start());
  write_frames();
  wait_until_readable();
}

void Connection::handle_tick() {
  run_guarded([this] {
    silent_tick_count_ = !is_established() || is_waiting_for_peer() ? silent_tick_count_ + 1 : 0;
    unanswered_tick_count_ = has_unanswered_bytes_ ? unanswered_tick_count_ + 1 : 0;
    if (silent_tick_count_ > thread_.get_silent_tick_count_max()) {
      spdlog::log(is_established() ? spdlog::level::info : spdlog::level::debug,
                  "connection_silent peer={} is_client={}", peer_, is_client());
      return close_with_reset(Error(ErrorCode::kUnavailable, "no response for {} ms",
                                    get_transport().options.silence_timeout.count() *
                                        (silent_tick_count_ - 1) / kTicksPerSilenceTimeout));
    }
    // The handshake may have been slower than the link is.
    if (read_interval_.count() > 0 && traffic_class_ == TrafficClass::kBulk)
      read_interval_ = std::min(read_interval_, select_read_interval(socket_.native_handle()));
    check_stall();
    if (is_established()) check_liveness();
  });
}

void Connection::shut_down() {
  run_guarded([this] {
    set_traffic_class(TrafficClass::kControl);
    if (is_established()) write_frames();
    close(Error(ErrorCode::kAborted, "the transport was stopped"));
  });
}

void Connection::close_with_reset(const Error& error) {
  boost::system::error_code ignored;
  socket_.set_option(asio::socket_base::linger(true, 0), ignored);
  close(error);
}

void Connection::close(const Error& error) {
  if (is_closed_) return;
  is_closed_ = true;
  const std::shared_ptr<Connection> self = shared_from_this();
  thread_.remove_connection(self);
  thread_.get_send_window().remove_socket(socket_.native_handle());
  boost::system::error_code ignored;
  socket_.close(ignored);
  read_timer_.cancel();
  frames_.clear();

  ErrorCode code = error.get_code();
  const bool is_routine = code == ErrorCode::kUnavailable || code == ErrorCode::kAborted;
  spdlog::log(is_routine ? spdlog::level::debug : spdlog::level::warn,
              "connection_closed peer={} is_client={} reason={:?}", peer_, is_client(), error.what());
  // Damage in transit says nothing about the request, so a retry may succeed.
  if (code == ErrorCode::kCorrupt || (code == ErrorCode::kUnauthorized && is_established())) {
    code = ErrorCode::kUnavailable;
  }
  handle_close(Error(code, "connection to {}: {}", peer_, error.what()));
}

// A server takes no further requests from a client that does not read its replies. A client always reads, so
// this cannot deadlock.
bool Connection::is_reading_suspended() const { return !is_client() && is_queue_full(); }

void Connection::take_turn(bool Connection::* is_scheduled, void (Connection::*transfer_frames)()) {
  auto run_turn = [self = shared_from_this(), is_scheduled, transfer_frames] {
    self->run_guarded([&] {
      (*self).*is_scheduled = false;
      ((*self).*transfer_frames)();
    });
  };
  traffic_class_ == TrafficClass::kBulk ? thread_.queue_bulk_task(std::move(run_turn)) : run_turn();
}

void Connection::wait_until_readable(bool is_delayed) {
  if (is_read_scheduled_ || is_reading_suspended()) return;
  is_read_scheduled_ = true;
  auto read_socket = [self = shared_from_this()](boost::system::error_code) {
    self->take_turn(&Connection::is_read_scheduled_, &Connection::read_frames);
  };
  if (!is_delayed) return socket_.async_wait(asio::socket_base::wait_read, std::move(read_socket));
  read_timer_.expires_after(read_interval_);
  read_timer_.async_wait(std::move(read_socket));
}

void Connection::read_frames() {
  size_t turn_size = 0;
  for (bool may_have_more = true; may_have_more && turn_size < kTurnBytesMax;) {
    turn_size += stream_->receive_bytes(decoder_, may_have_more);
  }
  if (!is_established()) {
    schedule_write();  // TLS may have a handshake message to send
  } else if (turn_size > 0) {
    silent_tick_count_ = 0;
    has_unanswered_bytes_ = true;
    if (peer_receive_time_ != nullptr) *peer_receive_time_ = get_monotonic_seconds();
  }
  // The kernel acknowledges each read of more than one packet, but not data that waits unread. Reading the
  // rest of a frame at intervals therefore saves acknowledgments as well as wake-ups.
  const bool is_delayed = traffic_class_ == TrafficClass::kBulk && read_interval_.count() > 0 &&
                          turn_size > 0 && turn_size < kTurnBytesMax &&
                          decoder_.get_target().size() > kDelayedReadBytesMin;
  if (is_delayed) delay_acknowledgments(socket_.native_handle());
  wait_until_readable(is_delayed);
}

void Connection::accept_frame(const FrameHeader& header, Message message) {
  if (header.kind == FrameKind::kHandshake) {
    if (auto response = handshake_->accept_message(message.header))
      send_handshake_message(std::move(*response));
    if (!is_established()) return;
    if (!is_client()) peer_ = handshake_->get_client_address();
    decoder_.allow_large_frames();
    if (peer_ != get_transport().identity.own_address)
      peer_receive_time_ = &get_transport().peers.get_receive_time(peer_);
    return;
  }
  if (!is_established()) throw Error(ErrorCode::kUnauthorized, "the peer sent a frame before the handshake");
  if (peer_ != get_transport().identity.own_address) get_transport().methods.count_received_frame(header);
  handle_frame(header, std::move(message));
}

void Connection::send_handshake_message(std::string message) {
  if (front_sent_size_ > 0) throw Error(ErrorCode::kCorrupt, "the peer answered an unsent handshake message");
  frames_.emplace_front(FrameHeader{FrameKind::kHandshake}, OutgoingMessage{std::move(message)});
  queued_call_bytes_ += get_call_bytes(frames_.front().header);
  schedule_write();
}

void Connection::queue_frame(OutgoingFrame frame) {
  queued_call_bytes_ += get_call_bytes(frame.header);
  frames_.push_back(std::move(frame));
  has_unanswered_bytes_ = false;
  unanswered_tick_count_ = 0;
}

void Connection::send_frame(OutgoingFrame frame) {
  if (is_closed_) return;
  queue_frame(std::move(frame));
  if (is_established()) schedule_write();
}

bool Connection::try_write_frame(OutgoingFrame& frame) {
  // The I/O thread may hold the mutex already.
  if (thread_.get_context().get_executor().running_in_this_thread()) return false;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || is_closed_ || !frames_.empty()) return false;
  queue_frame(std::move(frame));
  try {
    write_frames();
  } catch (const std::exception&) {
    // Only the I/O thread may close the connection.
    thread_.try_post([self = shared_from_this(), failure = std::current_exception()] {
      self->run_guarded([&] { std::rethrow_exception(failure); });
    });
  }
  return true;
}

void Connection::drop_request(uint32_t call_id) {
  const auto frame = std::find_if(
      frames_.begin() + (front_sent_size_ > 0 ? 1 : 0), frames_.end(), [&](const OutgoingFrame& queued) {
        return queued.header.kind == FrameKind::kRequest && queued.header.call_id == call_id;
      });
  if (frame == frames_.end()) return;
  queued_call_bytes_ -= get_call_bytes(frame->header);
  frames_.erase(frame);
}

void Connection::schedule_write() {
  if (is_write_scheduled_ || is_write_blocked_) return;
  is_write_scheduled_ = true;
  asio::post(thread_.get_context(), [self = shared_from_this()] {
    self->take_turn(&Connection::is_write_scheduled_, &Connection::write_frames);
  });
}

void Connection::write_frames() {
  if (is_write_blocked_) return;
  std::array<iovec, kGatheredPartCountMax> parts;
  SocketStream::SendResult result;
  size_t turn_size = 0;
  SendWindow& window = thread_.get_send_window();
  const int descriptor = socket_.native_handle();
  do {
    const std::span<const iovec> gathered_parts = std::span(parts).first(gather_parts(parts));
    const bool is_metered =
        traffic_class_ == TrafficClass::kBulk && sum_part_sizes(gathered_parts) > kUnmeteredBytesMax;
    if (is_metered && !window.has_room(descriptor)) {
      window.wait_for_room(descriptor, block_writes());
      break;
    }
    result = stream_->send_bytes(gathered_parts);
    if (is_metered && result.written_size > 0) window.record_write(descriptor, result.written_size);
    release_sent_bytes(result.consumed_size);
    turn_size += result.written_size;
  } while (result.written_size > 0 && !result.is_blocked && !frames_.empty() && turn_size < kTurnBytesMax);

  if (traffic_class_ == TrafficClass::kBulk && read_interval_.count() > 0 && turn_size > 0 && frames_.empty())
    delay_acknowledgments(descriptor);
  // A client that accepts a large reply is alive, although it sends nothing.
  if (!is_client() && is_established() && turn_size > 0) silent_tick_count_ = 0;
  if (result.is_blocked) {
    socket_.async_wait(asio::socket_base::wait_write,
                       [resume_writes = block_writes()](boost::system::error_code) { resume_writes(); });
  } else if (turn_size >= kTurnBytesMax) {
    schedule_write();
  }
  wait_until_readable();
}

std::function<void()> Connection::block_writes() {
  is_write_blocked_ = true;
  return [self = shared_from_this()] {
    self->run_guarded([&] {
      self->is_write_blocked_ = false;
      self->write_frames();
    });
  };
}

size_t Connection::gather_parts(std::span<iovec> parts) const {
  size_t part_count = 0;
  size_t skipped_size = front_sent_size_;
  size_t free_size = kTurnBytesMax;
  for (const OutgoingFrame& frame : frames_) {
    if (part_count + 2 > parts.size() || free_size == 0) break;
    if (!is_established() && frame.header.kind != FrameKind::kHandshake) break;
    for (ByteSpan bytes : {as_bytes(frame.prefix), frame.body.get_bytes()}) {
      const size_t offset = std::min(skipped_size, bytes.size());
      skipped_size -= offset;
      bytes = bytes.subspan(offset, std::min(bytes.size() - offset, free_size));
      free_size -= bytes.size();
      if (!bytes.empty()) parts[part_count++] = {const_cast<uint8_t*>(bytes.data()), bytes.size()};
    }
  }
  return part_count;
}

void Connection::release_sent_bytes(size_t size) {
  front_sent_size_ += size;
  while (!frames_.empty() && front_sent_size_ >= frames_.front().header.get_frame_size()) {
    const FrameHeader& header = frames_.front().header;
    front_sent_size_ -= header.get_frame_size();
    queued_call_bytes_ -= get_call_bytes(header);
    if (peer_ != get_transport().identity.own_address) get_transport().methods.count_sent_frame(header);
    frames_.pop_front();
  }
}

}  // namespace roundtrip
