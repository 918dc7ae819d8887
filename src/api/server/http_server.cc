#include "api/server/http_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <set>
#include <thread>

#include "api/protocol/api_error.h"
#include "base/blocking_pool.h"

namespace roundtrip {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::ip::tcp;
using RequestParser = http::request_parser<http::string_body>;

constexpr std::chrono::seconds kHandshakeTimeout{10};
constexpr std::chrono::seconds kDrainTimeout{2};
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

ServerResponse make_error_response(const ApiError& error) {
  ServerResponse response{.status = get_traits(error.get_kind()).http_status,
                          .body = format_error_json(error)};
  if (error.get_kind() == ApiErrorKind::kUnauthorized) response.headers = {{"WWW-Authenticate", "Bearer"}};
  return response;
}

// `is_chunked` leaves the length open.
std::string format_response_header(const ServerResponse& response, bool keep_alive, bool is_chunked) {
  std::string text = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n",
      response.status, std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
      response.content_type);
  for (const auto& [name, value] : response.headers) text += fmt::format("{}: {}\r\n", name, value);
  text += keep_alive ? "Connection: keep-alive\r\n" : "Connection: close\r\n";
  text += is_chunked ? "Transfer-Encoding: chunked" : fmt::format("Content-Length: {}", response.body.size());
  return text + "\r\n\r\n";
}

class Connection;

// Only the I/O thread touches the mutable members.
struct ServerContext {
  HttpServerOptions options;
  HttpHandler handler;
  std::optional<asio::ssl::context> tls_context;
  asio::io_context io{1};
  BlockingPool threads{options.connection_count_max};
  std::set<Connection*> connections;
  size_t body_bytes_total = 0;
};

// Serves the requests of one socket in turn. While a handler runs, the coroutine is suspended, and the
// handler's thread posts its writes to the I/O thread.
class Connection {
 public:
  Connection(ServerContext& server, tcp::socket socket) : server_(server), tcp_(std::move(socket)) {
    server_.connections.insert(this);
  }
  Connection(const Connection&) = delete;
  ~Connection() {
    reserve_body_bytes(0);
    server_.connections.erase(this);
  }

  void close_socket() { tcp_.close(); }

  awaitable<void> serve_requests() {
    tcp_.socket().set_option(tcp::no_delay(true));
    client_address_ = tcp_.socket().remote_endpoint().address().to_string();
    if (server_.tls_context) {
      tls_.emplace(tcp_, *server_.tls_context);
      tcp_.expires_after(kHandshakeTimeout);
      co_await tls_->async_handshake(asio::ssl::stream_base::server);
    }
    for (keep_alive_ = true; keep_alive_;) {
      RequestParser parser;
      if (const std::optional<ApiError> error = co_await read_request(parser)) {
        keep_alive_ = false;
        const std::string text = format_response(make_error_response(*error));
        co_await write_bytes(text);
        co_await drain_socket();
        co_return;
      }
      keep_alive_ = parser.keep_alive();
      const std::string unsent = co_await run_handler(parser.get());
      reserve_body_bytes(0);
      co_await write_bytes(unsent);
    }
  }

 private:
  // Returns the error to answer with, or throws if the connection is unusable.
  awaitable<std::optional<ApiError>> read_request(RequestParser& parser) {
    parser.header_limit(kRequestHeaderBytesMax);
    parser.body_limit(kRequestBodyBytesMax);
    beast::error_code error;
    const auto token = asio::redirect_error(asio::deferred, error);
    tcp_.expires_after(server_.options.read_timeout);
    if (tls_) {
      co_await http::async_read_header(*tls_, buffer_, parser, token);
    } else {
      co_await http::async_read_header(tcp_, buffer_, parser, token);
    }
    if (!error && !parser.is_done()) {
      if (!reserve_body_bytes(parser.content_length().value_or(kRequestBodyBytesMax))) {
        co_return ApiError(ApiErrorKind::kUnavailable, "this node is receiving too many large requests");
      }
      if (beast::iequals(parser.get()[http::field::expect], "100-continue")) {
        co_await write_bytes("HTTP/1.1 100 Continue\r\n\r\n");
        tcp_.expires_after(server_.options.read_timeout);
      }
      if (tls_) {
        co_await http::async_read(*tls_, buffer_, parser, token);
      } else {
        co_await http::async_read(tcp_, buffer_, parser, token);
      }
    }
    if (!error) co_return std::nullopt;
    if (error == http::error::body_limit || error == http::error::header_limit) {
      co_return ApiError(ApiErrorKind::kTooLarge, "a request is limited to {} bytes of header and {} of body",
                         kRequestHeaderBytesMax, kRequestBodyBytesMax);
    }
    const bool is_syntax_error = error.category() == make_error_code(http::error::bad_method).category();
    if (!is_syntax_error || error == http::error::end_of_stream) throw beast::system_error(error);
    co_return ApiError(ApiErrorKind::kInvalidInput, "malformed HTTP request: {}", error.message());
  }

  // Replaces this connection's reservation.
  bool reserve_body_bytes(size_t size) {
    const size_t total = server_.body_bytes_total - body_bytes_ + size;
    if (total > server_.options.body_bytes_total_max) return false;
    server_.body_bytes_total = total;
    body_bytes_ = size;
    return true;
  }

  awaitable<void> write_bytes(std::string_view first, std::string_view second = {},
                              std::string_view third = {}) {
    const std::array buffers = {asio::buffer(first), asio::buffer(second), asio::buffer(third)};
    tcp_.expires_after(server_.options.write_timeout);
    if (tls_) {
      co_await asio::async_write(*tls_, buffers);
    } else {
      co_await asio::async_write(tcp_, buffers);
    }
  }

  // Returns the error, because ThreadSanitizer reports a race for an exception that two threads share.
  awaitable<beast::error_code> try_write_chunk(std::string_view prefix, std::string_view bytes) {
    try {
      co_await write_bytes(prefix, bytes, bytes.empty() ? "" : "\r\n");
      co_return beast::error_code();
    } catch (const beast::system_error& error) {
      co_return error.code();
    }
  }

  // Closing a socket with unread input resets the connection, and the client would lose the response. Throws
  // at the end of the input or after kDrainTimeout.
  awaitable<void> drain_socket() {
    tcp_.socket().shutdown(tcp::socket::shutdown_send);
    tcp_.expires_after(kDrainTimeout);
    buffer_.clear();
    while (true) co_await tcp_.async_read_some(buffer_.prepare(kRequestHeaderBytesMax));
  }

  // Returns the bytes that remain to be sent.
  awaitable<std::string> run_handler(RequestParser::value_type& message) {
    asio::steady_timer completion(server_.io, asio::steady_timer::time_point::max());
    std::string unsent;
    server_.threads.submit_job([&] {
      unsent = answer_request(message);
      asio::post(server_.io, [&] { completion.cancel(); });
    });
    co_await completion.async_wait(asio::as_tuple(asio::deferred));
    co_return unsent;
  }

  // The methods below run on the handler's thread.
  std::string answer_request(RequestParser::value_type& message) {
    has_sent_header_ = false;
    try {
      const ServerResponse response = server_.handler({
          .method = message.method_string(),
          .target = parse_request_target(message.target()),
          .authorization = message[http::field::authorization],
          .body = std::move(message.body()),
          .client_address = client_address_,
      });
      if (!response.stream_body) return format_response(response);
      if (message.version() < 11)
        throw Error(ErrorCode::kInvalidInput, "a streamed result requires HTTP/1.1");
      response.stream_body([&](std::string_view bytes) { send_chunk(response, bytes); });
      send_chunk(response, {});
      return "0\r\n\r\n";
    } catch (const std::exception& exception) {
      const ApiError error = to_api_error(exception);
      if (has_sent_header_ || error.get_kind() == ApiErrorKind::kInternal) {
        spdlog::warn("request_failed target={:?} error={:?}", std::string_view(message.target()),
                     error.what());
      }
      if (!has_sent_header_) return format_response(make_error_response(error));
      keep_alive_ = false;
      return format_chunk(format_error_json(error));
    }
  }

  static std::string format_chunk(std::string_view bytes) {
    return bytes.empty() ? "" : fmt::format("{:x}\r\n{}\r\n", bytes.size(), bytes);
  }

  std::string format_response(const ServerResponse& response) const {
    return format_response_header(response, keep_alive_, false) + response.body;
  }

  void send_chunk(const ServerResponse& response, std::string_view bytes) {
    std::string prefix;
    if (!std::exchange(has_sent_header_, true)) {
      prefix = format_response_header(response, keep_alive_, true) + format_chunk(response.body);
    }
    if (!bytes.empty()) prefix += fmt::format("{:x}\r\n", bytes.size());
    const beast::error_code error =
        asio::co_spawn(server_.io, try_write_chunk(prefix, bytes), asio::use_future).get();
    if (error) throw Error(ErrorCode::kAborted, "the client stopped reading: {}", error.message());
  }

  ServerContext& server_;
  beast::tcp_stream tcp_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
  beast::flat_buffer buffer_;
  std::string client_address_;
  size_t body_bytes_ = 0;
  bool keep_alive_ = true;
  bool has_sent_header_ = false;
};

awaitable<void> serve_connection(std::unique_ptr<Connection> connection) {
  co_await connection->serve_requests();
}

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(HttpServerOptions options, HttpHandler handler)
      : server_{.options = std::move(options), .handler = std::move(handler)}, acceptor_(server_.io) {
    if (server_.options.tls_context) server_.tls_context.emplace(server_.options.tls_context.release());
    const Address& address = server_.options.listen_address;
    try {
      const auto endpoints = tcp::resolver(server_.io).resolve(address.host, std::to_string(address.port));
      acceptor_ = tcp::acceptor(server_.io, endpoints.begin()->endpoint());
    } catch (const beast::system_error& error) {
      throw Error(ErrorCode::kUnavailable, "cannot listen for HTTP on {}: {}", format_address(address),
                  error.code().message());
    }
    port_ = acceptor_.local_endpoint().port();
    asio::co_spawn(server_.io, accept_connections(), asio::detached);
    thread_ = std::jthread([this] { server_.io.run(); });
  }

  // The I/O thread exits when the last coroutine has ended, which is after its handler has.
  ~Implementation() {
    asio::post(server_.io, [this] {
      acceptor_.close();
      for (Connection* connection : server_.connections) connection->close_socket();
    });
  }

  uint16_t get_port() const { return port_; }

 private:
  awaitable<void> accept_connections() {
    while (acceptor_.is_open()) {
      auto [error, socket] = co_await acceptor_.async_accept(asio::as_tuple(asio::deferred));
      if (!acceptor_.is_open()) break;
      if (error) {
        spdlog::warn("http_accept_failed error={:?}", error.message());
        asio::steady_timer delay(server_.io, kAcceptRetryDelay);
        co_await delay.async_wait();
      } else if (server_.connections.size() < server_.options.connection_count_max) {
        asio::co_spawn(server_.io, serve_connection(std::make_unique<Connection>(server_, std::move(socket))),
                       asio::detached);
      }
    }
  }

  ServerContext server_;
  tcp::acceptor acceptor_;
  uint16_t port_ = 0;
  std::jthread thread_;
};

HttpServer::HttpServer(HttpServerOptions options, HttpHandler handler)
    : implementation_(std::make_unique<Implementation>(std::move(options), std::move(handler))) {}

HttpServer::~HttpServer() = default;

uint16_t HttpServer::get_port() const { return implementation_->get_port(); }

}  // namespace roundtrip
