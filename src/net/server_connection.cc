#include "net/server_connection.h"

#include <unistd.h>

namespace roundtrip {
namespace {

// A ping can wait long behind bulk data on a slow link, so the server reports progress by itself.
constexpr unsigned kKeepAliveTickCount = 3;
constexpr size_t kErrorTextBytesMax = size_t{64} << 10;

}  // namespace

struct Responder::State {
  ~State() {
    if (!is_answered)
      send_error(Error(ErrorCode::kUnavailable, "the peer dropped the request without an answer"));
  }

  void send_reply(OutgoingMessage reply, bool writes_at_once) {
    if (const std::optional<Error> error = check_message_size(reply)) return send_error(*error);
    send_answer({FrameKind::kReply}, std::move(reply), writes_at_once);
  }

  void send_answer(FrameHeader header, OutgoingMessage message, bool writes_at_once = false) {
    if (is_answered.exchange(true)) return;
    header.method_id = request.method_id;
    header.call_id = request.call_id;
    OutgoingFrame frame(header, std::move(message));
    if (writes_at_once) {
      if (const auto target = connection.lock(); target && target->try_write_frame(frame)) return;
    }
    thread->try_post([target = connection, frame = std::move(frame)]() mutable {
      if (const auto open_connection = target.lock()) open_connection->send_answer(std::move(frame));
    });
  }

  void send_error(const Error& error) {
    send_answer({FrameKind::kError, error.get_code()},
                {std::string(std::string_view(error.what()).substr(0, kErrorTextBytesMax))});
  }

  std::shared_ptr<IoThread> thread;
  std::weak_ptr<ServerConnection> connection;
  FrameHeader request;
  std::atomic<bool> is_answered;
};

void Responder::send_reply(OutgoingMessage reply) const { state_->send_reply(std::move(reply), false); }

void Responder::write_reply(OutgoingMessage reply) const { state_->send_reply(std::move(reply), true); }

void Responder::send_error(const Error& error) const { state_->send_error(error); }

void ServerConnection::start_serving(int descriptor) {
  run_guarded([&] {
    const TransportState& transport = get_transport();
    boost::system::error_code error;
    get_socket().assign(asio::ip::tcp::endpoint(transport.listen_ip, 0).protocol(), descriptor, error);
    if (error) {
      ::close(descriptor);
      throw Error(ErrorCode::kUnavailable, "{}", error.message());
    }
    start_protocol(parse_address(transport.identity.own_address));
  });
}

void ServerConnection::send_answer(OutgoingFrame frame) {
  run_guarded([&] { send_frame(std::move(frame)); });
}

void ServerConnection::handle_frame(const FrameHeader& header, Message message) {
  if (header.kind == FrameKind::kRequest) {
    dispatch_request(header, std::move(message));
  } else if (header.kind == FrameKind::kStreamMessage) {
    // An exception closes the connection, which is how the sender learns of the loss.
    const RequestHandler& handler = get_handler(header.method_id);
    set_traffic_class(get_transport().methods.get_traffic_class(header.method_id));
    handler(std::move(message), create_responder(header));
  } else if (header.kind == FrameKind::kPing) {
    send_frame(OutgoingFrame({FrameKind::kPong}));
  } else {
    throw Error(ErrorCode::kCorrupt, "unexpected frame kind {} from a client", static_cast<int>(header.kind));
  }
}

void ServerConnection::check_liveness() {
  if (get_unanswered_tick_count() >= kKeepAliveTickCount) send_frame(OutgoingFrame({FrameKind::kKeepAlive}));
}

const RequestHandler& ServerConnection::get_handler(uint16_t method_id) const {
  if (const RequestHandler* handler = get_transport().methods.find_handler(method_id)) return *handler;
  throw Error(ErrorCode::kUnavailable, "node {} has no handler for method {}",
              get_transport().identity.own_address, method_id);
}

Responder ServerConnection::create_responder(const FrameHeader& header) {
  return Responder(std::make_shared<Responder::State>(get_thread().shared_from_this(),
                                                      share_as<ServerConnection>(), header,
                                                      header.kind != FrameKind::kRequest));
}

void ServerConnection::dispatch_request(const FrameHeader& header, Message message) {
  const Responder responder = create_responder(header);
  try {
    const RequestHandler& handler = get_handler(header.method_id);
    set_traffic_class(get_transport().methods.get_traffic_class(header.method_id));
    handler(std::move(message), responder);
  } catch (const Error& error) {
    responder.send_error(error);
  } catch (const std::exception& exception) {
    responder.send_error(Error(ErrorCode::kInternal, "{}", exception.what()));
  }
}

}  // namespace roundtrip
