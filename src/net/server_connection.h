#pragma once

#include "net/connection.h"

namespace roundtrip {

// The end that accepts a connection and dispatches its messages to the handlers.
class ServerConnection : public Connection {
 public:
  explicit ServerConnection(IoThread& thread) : Connection(thread, "") {}

  // Takes ownership of `descriptor`.
  void start_serving(int descriptor);
  void send_answer(OutgoingFrame frame);
  using Connection::try_write_frame;

 private:
  void handle_frame(const FrameHeader& header, Message message) override;
  bool is_waiting_for_peer() const override { return is_transfer_incomplete(); }
  void check_liveness() override;
  void handle_close(const Error&) override {}
  bool is_client() const override { return false; }

  // Throws kUnavailable if the method has no handler.
  const RequestHandler& get_handler(uint16_t method_id) const;
  Responder create_responder(const FrameHeader& header);
  void dispatch_request(const FrameHeader& header, Message message);
};

}  // namespace roundtrip
