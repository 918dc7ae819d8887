#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "net/io_thread.h"
#include "net/socket_stream.h"

namespace roundtrip {

// What the two ends of a connection have in common: the handshake, the frame queue, the read and write loops
// and the count of silent ticks. A connection carries the calls of the end that opened it, and their answers.
// Every method except try_write_frame runs on the connection's IoThread.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(const Connection&) = delete;
  virtual ~Connection() = default;

  bool is_closed() const { return is_closed_; }
  void handle_tick();
  // Writes what the socket accepts at once, then closes.
  void shut_down();

 protected:
  Connection(IoThread& thread, std::string peer);

  // Any exception closes the connection.
  virtual void handle_frame(const FrameHeader& header, Message message) = 0;
  // Whether silence from the peer counts toward the timeout.
  virtual bool is_waiting_for_peer() const = 0;
  virtual void check_liveness() = 0;
  // Runs in every tick, before the handshake too.
  virtual void check_stall() {}
  virtual void handle_close(const Error& error) = 0;
  virtual bool is_client() const = 0;

  // A bulk connection yields to the others, and its large writes wait for the thread's SendWindow.
  void set_traffic_class(TrafficClass traffic_class) { traffic_class_ = traffic_class; }
  // Begins the handshake on the connected socket_.
  void start_protocol(const Address& server_address);
  // The frame is sent after the handshake. Frames queued in one turn of the event loop share a system call.
  void send_frame(OutgoingFrame frame);
  // Removes a request unless its transmission has begun.
  void drop_request(uint32_t call_id);
  // Sends `frame` from another thread, on a connection whose I/O thread touches it only inside run_guarded.
  // Returns false, and leaves `frame` intact, if the connection is in use.
  bool try_write_frame(OutgoingFrame& frame);
  void close(const Error& error);
  // Also makes the kernel drop its queue, so that it delivers no stale requests when the network heals.
  void close_with_reset(const Error& error);

  // Runs `step` unless the connection is closed, and closes it if `step` throws.
  template <class Step>
  void run_guarded(Step step) {
    const std::scoped_lock lock(mutex_);
    if (is_closed_) return;
    try {
      step();
    } catch (const Error& error) {
      close(error);
    } catch (const std::exception& exception) {
      close(Error(ErrorCode::kUnavailable, "{}", exception.what()));
    }
  }

  template <class Derived>
  std::shared_ptr<Derived> share_as() {
    return std::static_pointer_cast<Derived>(shared_from_this());
  }

  IoThread& get_thread() const { return thread_; }
  TransportState& get_transport() const { return thread_.get_transport(); }
  asio::ip::tcp::socket& get_socket() { return socket_; }
  const std::string& get_peer() const { return peer_; }
  // Of requests and replies, not of stream messages, which their sender bounds.
  bool is_queue_full() const { return queued_call_bytes_ > get_transport().options.queued_bytes_max; }
  bool is_transfer_incomplete() const { return is_write_blocked_ || decoder_.is_inside_frame(); }
  unsigned get_silent_tick_count() const { return silent_tick_count_; }
  // The ticks since the first byte that was received after the last frame was sent.
  unsigned get_unanswered_tick_count() const { return unanswered_tick_count_; }
  bool is_established() const { return handshake_ && handshake_->is_complete(); }

 private:
  bool is_reading_suspended() const;
  // Clears `is_scheduled` and calls `transfer_frames`: at once, or on a bulk connection as a bulk task.
  void take_turn(bool Connection::* is_scheduled, void (Connection::*transfer_frames)());
  // If `is_delayed`, the next read follows after `read_interval_` instead.
  void wait_until_readable(bool is_delayed = false);
  void read_frames();
  void accept_frame(const FrameHeader& header, Message message);
  void send_handshake_message(std::string message);
  void queue_frame(OutgoingFrame frame);
  void schedule_write();
  void write_frames();
  // Suspends writing, and returns the callback that resumes it.
  std::function<void()> block_writes();
  size_t gather_parts(std::span<iovec> parts) const;
  void release_sent_bytes(size_t size);

  IoThread& thread_;
  std::mutex mutex_;  // held by run_guarded and try_write_frame
  std::string peer_;  // empty on the server until the handshake is complete
  asio::ip::tcp::socket socket_;
  asio::steady_timer read_timer_;
  std::chrono::microseconds read_interval_{0};  // 0 on a fast link, which delays nothing
  std::unique_ptr<SocketStream> stream_;
  std::optional<Handshake> handshake_;
  FrameDecoder decoder_;
  bool is_closed_ = false;
  bool is_read_scheduled_ = false;

  std::deque<OutgoingFrame> frames_;
  size_t front_sent_size_ = 0;
  size_t queued_call_bytes_ = 0;
  TrafficClass traffic_class_ = TrafficClass::kControl;
  bool is_write_scheduled_ = false;
  bool is_write_blocked_ = false;

  std::atomic<double>* peer_receive_time_ = nullptr;  // null before the handshake, and within a node
  unsigned silent_tick_count_ = 0;
  bool has_unanswered_bytes_ = false;
  unsigned unanswered_tick_count_ = 0;
};

}  // namespace roundtrip
