#pragma once

#include <map>
#include <stop_token>

#include "net/connection.h"

namespace roundtrip {

// The part of a MessageStream that its connection knows.
struct StreamState {
  std::function<void(const Error&)> on_failure;
  // Expires or closes for good, so that no message can follow a lost one.
  std::weak_ptr<ClientConnection> connection;
};

// The end that opens a connection and sends requests and stream messages.
class ClientConnection : public Connection {
 public:
  ClientConnection(IoThread& thread, std::string peer, TrafficClass traffic_class)
      : Connection(thread, std::move(peer)) {
    set_traffic_class(traffic_class);
  }

  // A failure is reported in a later turn of the event loop.
  void start_connecting();
  void start_call(const Method& method, OutgoingMessage request, const CallOptions& options,
                  CallCallback on_result);
  // Fails the calls that may be sent again on another route, and closes the connection unless others remain.
  void interrupt_calls();

  void attach_stream(const std::shared_ptr<StreamState>& stream);
  void send_stream_message(uint16_t method_id, OutgoingMessage message);
  // `on_pong` may be empty.
  void send_ping(std::function<void()> on_pong);

 private:
  struct Call {
    Method method;
    bool is_route_probe;
    CallCallback on_result;
    asio::steady_timer timer;
    std::unique_ptr<std::stop_callback<std::function<void()>>> stop_callback;
  };

  void handle_frame(const FrameHeader& header, Message message) override;
  bool is_waiting_for_peer() const override;
  void check_liveness() override;
  void check_stall() override;
  void handle_close(const Error& error) override;
  bool is_client() const override { return true; }

  void resolve_peer();
  void connect_to_next_endpoint(std::string_view last_failure);
  void open_socket(const asio::ip::tcp::endpoint& endpoint);
  void complete_call(uint32_t call_id, CallResult result);
  void abandon_call(uint32_t call_id, ErrorCode code, std::string_view reason);

  Address address_;
  std::deque<asio::ip::tcp::endpoint> endpoints_;  // those not yet tried
  std::map<uint32_t, Call> calls_;
  uint32_t next_call_id_ = 0;
  std::vector<std::weak_ptr<StreamState>> streams_;
  std::deque<std::function<void()>> pong_callbacks_;
  // Set while no ping follows the last request or stream message.
  bool has_unconfirmed_frames_ = false;
  // Set from a request other than a route probe, or a stream message, until an answer leaves no call or
  // stream open.
  bool needs_route_ = false;
  unsigned idle_tick_count_ = 0;
};

}  // namespace roundtrip
