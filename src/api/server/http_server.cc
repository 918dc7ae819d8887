#include "api/server/http_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "api/protocol/api_error.h"
#include "api/protocol/directory_id.h"
#include "api/server/buffer_budget.h"
#include "api/server/handler_queue.h"
#include "base/blocking_pool.h"
#include "base/scope_exit.h"
#include "net/tcp_keepalive.h"

namespace roundtrip {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
// string_body would allocate the declared length before the bytes arrive.
using RequestParser = http::request_parser<http::dynamic_body>;

constexpr std::chrono::seconds kHandshakeTimeout{10};
constexpr std::chrono::seconds kDrainTimeout{2};
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};
// A request up to this size never waits for the budget. The connection limit bounds their sum.
constexpr size_t kUnbudgetedRequestBytes = size_t{4} << 10;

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
  BufferBudget request_budget{options.buffered_bytes_max, options.request_stall_timeout};
  BufferBudget response_budget{options.buffered_bytes_max, options.response_stall_timeout};
  std::map<std::string, HandlerQueue> queues;  // by QueuePolicy::name
  asio::io_context io{1};
  BlockingPool threads{options.connection_count_max};
  std::set<Connection*> connections;
};

// Serves the requests of one socket in turn. While a handler runs, the coroutine is suspended, and the
// handler's thread posts its writes to the I/O thread.
class Connection {
 public:
  Connection(ServerContext& server, tcp::socket socket) : server_(server), tcp_(std::move(socket)) {
    server_.connections.insert(this);
  }
  Connection(const Connection&) = delete;
  ~Connection() { server_.connections.erase(this); }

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
      BufferBudget::Lease response_lease(server_.response_budget, [this] { close_socket(); });
      const std::string unsent = co_await serve_request(response_lease);
      response_lease.set_size(unsent.size());
      co_await write_bytes(unsent, {}, &response_lease);
      if (has_sent_header_) set_reset_on_close(false);
    }
    if (has_unread_input_) co_await drain_socket();
  }

 private:
  // Returns the bytes that remain to be sent.
  awaitable<std::string> serve_request(BufferBudget::Lease& response_lease) {
    BufferBudget::Lease request_lease(server_.request_budget, [this] { close_socket(); });
    RequestParser parser;
    const std::optional<ApiError> error = co_await read_request(parser, request_lease);
    request_lease.suspend_transfer();
    if (error) buffer_.clear();
    if (buffer_.capacity() > kUnbudgetedRequestBytes) buffer_.shrink_to_fit();
    RequestParser::value_type& message = parser.get();
    is_head_request_ = message.method() == http::verb::head;
    if (is_head_request_) message.method(http::verb::get);
    has_sent_header_ = false;
    has_unread_input_ = error.has_value();
    keep_alive_ = !error && parser.keep_alive();
    if (error) co_return format_response(make_error_response(*error));

    arrival_time_ = Clock::now();
    const std::optional<QueuePolicy> first_policy = select_queue(message);
    if (!first_policy) co_return co_await run_handler(message);
    for (const QueuePolicy* policy = &*first_policy; policy != nullptr; policy = policy->fallback.get()) {
      HandlerQueue& queue = server_.queues.try_emplace(policy->name, policy->slot_count).first->second;
      const Clock::time_point deadline = Clock::now() + policy->timeout;
      std::function<void()> reclaim_slot;
      if (policy->has_large_response) reclaim_slot = [this, &queue] { disconnect_stalled_stream(queue); };
      if (co_await queue.acquire_slot(deadline, reclaim_slot)) {
        slot_queue_ = &queue;
        const ScopeExit release_slot([this] { std::exchange(slot_queue_, nullptr)->release_slot(); });
        bool has_capacity = true;
        if (policy->has_large_response) has_capacity = co_await response_lease.wait_for_capacity(deadline);
        // The server closes the sockets when it stops.
        if (has_capacity && tcp_.socket().is_open()) co_return co_await run_handler(message);
      }
    }
    co_return format_response(make_error_response(
        ApiError(ApiErrorKind::kUnavailable,
                 "this node has too many concurrent {}; retry, or ask another node", first_policy->name)));
  }

  void disconnect_stalled_stream(const HandlerQueue& queue) const {
    for (Connection* connection : server_.connections) {
      if (connection->slot_queue_ == &queue && connection->detect_stalled_write())
        return connection->close_socket();
    }
  }

  // A write continues only after a third of the send buffer has drained, which can take a slow client
  // minutes. So the length of the send queue counts as progress too. Even that changes only when the client
  // reopens its receive window, after several 100 KB. So the timeout is nearly a waiter's kQueueTimeout.
  bool detect_stalled_write() {
    constexpr int kStallTimeoutFactor = 5;
    int queued_bytes = 0;
    if (!is_writing_ || ioctl(tcp_.socket().native_handle(), TIOCOUTQ, &queued_bytes) != 0) return false;
    const Clock::time_point now = Clock::now();
    if (!send_queue_sample_ || send_queue_sample_->queued_bytes != queued_bytes)
      send_queue_sample_ = {queued_bytes, now};
    return now > send_queue_sample_->time + kStallTimeoutFactor * server_.options.response_stall_timeout;
  }

  std::optional<QueuePolicy> select_queue(const RequestParser::value_type& message) const {
    if (!server_.options.select_queue) return std::nullopt;
    try {
      return server_.options.select_queue(message.method_string(), parse_request_target(message.target()),
                                          message.target().size() + message.body().size());
    } catch (const Error&) {
      return std::nullopt;  // answer_request reports the error
    }
  }

  // Returns the error to answer with, or throws if the connection is unusable. `lease` counts the bytes as
  // they arrive, so a declared length reserves nothing.
  awaitable<std::optional<ApiError>> read_request(RequestParser& parser, BufferBudget::Lease& lease) {
    parser.header_limit(kRequestHeaderBytesMax);
    parser.body_limit(kRequestBodyBytesMax);
    buffer_.max_size(std::max(kUnbudgetedRequestBytes, buffer_.capacity()));
    beast::error_code error;
    const auto token = asio::redirect_error(asio::deferred, error);
    const Clock::time_point deadline = Clock::now() + server_.options.read_timeout;
    for (size_t parsed_bytes = 0; !parser.is_done() && !error;) {
      if (const size_t size = parsed_bytes + buffer_.size(); size >= kUnbudgetedRequestBytes) {
        if (!co_await lease.wait_for_capacity(Clock::now() + kQueueTimeout)) {
          co_return ApiError(ApiErrorKind::kUnavailable, "this node is receiving too many large requests");
        }
        buffer_.reserve(kRequestHeaderBytesMax);  // raises max_size too
        lease.set_size(parsed_bytes + buffer_.capacity());
        lease.record_transfer(size);
      }
      const bool had_header = parser.is_header_done();
      tcp_.expires_at(deadline);
      if (tls_) {
        parsed_bytes += co_await http::async_read_some(*tls_, buffer_, parser, token);
      } else {
        parsed_bytes += co_await http::async_read_some(tcp_, buffer_, parser, token);
      }
      if (error == http::error::buffer_overflow && buffer_.max_size() < kRequestHeaderBytesMax) error = {};
      if (!error && !had_header && parser.is_header_done() && !parser.is_done() &&
          beast::iequals(parser.get()[http::field::expect], "100-continue")) {
        co_await write_bytes("HTTP/1.1 100 Continue\r\n\r\n");
      }
    }
    if (!error) co_return std::nullopt;
    if (error == http::error::body_limit || error == http::error::header_limit ||
        error == http::error::buffer_overflow) {
      co_return ApiError(ApiErrorKind::kTooLarge, "a request is limited to {} bytes of header and {} of body",
                         kRequestHeaderBytesMax, kRequestBodyBytesMax);
    }
    const bool is_syntax_error = error.category() == make_error_code(http::error::bad_method).category();
    if (!is_syntax_error || error == http::error::end_of_stream) throw beast::system_error(error);
    co_return ApiError(ApiErrorKind::kInvalidInput, "malformed HTTP request: {}", error.message());
  }

  awaitable<void> write_bytes(std::string_view first, std::string_view second = {},
                              BufferBudget::Lease* lease = nullptr) {
    const std::array buffers = {asio::buffer(first), asio::buffer(second)};
    const auto record_transfer = [this, lease](const beast::error_code& error, size_t transferred_bytes) {
      send_queue_sample_.reset();
      if (lease != nullptr) lease->record_transfer(transferred_bytes);
      return asio::transfer_all()(error, transferred_bytes);
    };
    is_writing_ = true;
    const ScopeExit end_write([this] { is_writing_ = false; });
    tcp_.expires_after(server_.options.write_timeout);
    if (tls_) {
      co_await asio::async_write(*tls_, buffers, record_transfer, asio::deferred);
    } else {
      co_await asio::async_write(tcp_, buffers, record_transfer, asio::deferred);
    }
  }

  awaitable<bool> has_client_closed() {
    pollfd descriptor = {.fd = tcp_.socket().native_handle(), .events = POLLRDHUP};
    co_return !tcp_.socket().is_open() || poll(&descriptor, 1, 0) > 0;
  }

  awaitable<std::chrono::milliseconds> get_request_age() {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(tcp_.socket().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    co_return std::chrono::milliseconds(info.tcpi_last_data_recv);
  }

  awaitable<void> set_keepalive(bool is_enabled) {
    constexpr int kProbeCount = 4;
    set_tcp_keepalive(tcp_.socket().native_handle(), is_enabled ? kProbeCount : 0);
    co_return;
  }

  // If this process dies during a stream, the client gets a connection reset instead of an end of file.
  void set_reset_on_close(bool is_enabled) { tcp_.socket().set_option(tcp::socket::linger(is_enabled, 0)); }

  // Returns the error, because ThreadSanitizer reports a race for an exception that two threads share.
  awaitable<beast::error_code> try_write_chunk(std::string_view prefix, std::string_view bytes,
                                               bool is_first) {
    try {
      if (is_first) set_reset_on_close(true);
      co_await write_bytes(prefix, bytes);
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
    while (true) co_await tcp_.async_read_some(buffer_.prepare(kUnbudgetedRequestBytes));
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
    try {
      std::string body = beast::buffers_to_string(std::exchange(message.body(), {}).data());
      const ServerResponse response = server_.handler({
          .method = message.method_string(),
          .target = parse_request_target(message.target()),
          .authorization = message[http::field::authorization],
          .directory_id = message[kDirectoryIdHeader],
          .body = std::move(body),
          .client_address = client_address_,
          .queue_time = Clock::now() - arrival_time_,
          .has_client_closed =
              [this] { return asio::co_spawn(server_.io, has_client_closed(), asio::use_future).get(); },
          .set_keepalive =
              [this](bool is_enabled) {
                asio::co_spawn(server_.io, set_keepalive(is_enabled), asio::use_future).get();
              },
          .get_age = [this] { return asio::co_spawn(server_.io, get_request_age(), asio::use_future).get(); },
      });
      if (!response.stream_body) return format_response(response);
      if (message.version() < 11)
        throw Error(ErrorCode::kInvalidInput, "a streamed result requires HTTP/1.1");
      if (is_head_request_) return format_response_header(response, keep_alive_, true);
      response.stream_body([&](std::string_view bytes) { send_chunk(response, bytes); });
      return format_chunk_prefix(response, 0) + "\r\n";
    } catch (const std::exception& exception) {
      const ApiError error = to_api_error(exception);
      if (has_sent_header_ || error.get_kind() == ApiErrorKind::kInternal) {
        spdlog::warn("request_failed target={:?} error={:?}", std::string_view(message.target()),
                     error.what());
      }
      if (!has_sent_header_) return format_response(make_error_response(error));
      keep_alive_ = false;
      const std::string line = format_error_json(error);
      return format_chunk_prefix({}, line.size()) + line;
    }
  }

  std::string format_response(const ServerResponse& response) const {
    std::string text = format_response_header(response, keep_alive_, false);
    if (!is_head_request_) text += response.body;
    return text;
  }

  // What precedes the data of a chunk of `size` bytes. That includes the CRLF that ends the previous chunk,
  // so that no write ends between two chunks, where Python's readline takes an end of file for the body's
  // end.
  std::string format_chunk_prefix(const ServerResponse& response, size_t size) {
    if (std::exchange(has_sent_header_, true)) return fmt::format("\r\n{:x}\r\n", size);
    std::string prefix = format_response_header(response, keep_alive_, true);
    if (!response.body.empty()) prefix += fmt::format("{:x}\r\n{}\r\n", response.body.size(), response.body);
    return prefix + fmt::format("{:x}\r\n", size);
  }

  void send_chunk(const ServerResponse& response, std::string_view bytes) {
    if (bytes.empty()) return;
    const bool is_first = !has_sent_header_;
    const std::string prefix = format_chunk_prefix(response, bytes.size());
    const beast::error_code error =
        asio::co_spawn(server_.io, try_write_chunk(prefix, bytes, is_first), asio::use_future).get();
    if (error) throw Error(ErrorCode::kAborted, "the client stopped reading: {}", error.message());
  }

  struct SendQueueSample {
    int queued_bytes;
    Clock::time_point time;  // when that length was first seen
  };

  ServerContext& server_;
  beast::tcp_stream tcp_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
  beast::flat_buffer buffer_;
  std::string client_address_;
  Clock::time_point arrival_time_;
  HandlerQueue* slot_queue_ = nullptr;                // the queue of which the current request has a slot
  std::optional<SendQueueSample> send_queue_sample_;  // reset whenever the socket accepts bytes
  bool is_writing_ = false;
  bool is_head_request_ = false;
  bool has_unread_input_ = false;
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
