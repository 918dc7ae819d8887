// An HTTP/1.1 server with keep-alive and optional TLS.
//
// One thread does all socket I/O, so an idle connection costs no thread. Each request in progress has a
// thread of its own, started on demand, so a handler may block and a client may read a stream slowly without
// delaying other requests. The connection limit therefore bounds the threads too.
//
// Memory does not grow with the number of clients: a HandlerQueue limits the handlers that build a response
// at one time, and a BufferBudget for each direction limits the bytes that are in transit.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/protocol/limits.h"
#include "api/protocol/url.h"
#include "net/address.h"
#include "net/tls_context.h"

namespace roundtrip {

struct ServerRequest {
  std::string method;
  RequestTarget target;
  std::string authorization;
  std::string directory_id;  // see api/protocol/directory_id.h
  std::string body;
  std::string client_address;
  std::chrono::steady_clock::duration queue_time{};
  // Whether the client has closed its end of the connection by now. Valid while the handler runs.
  std::function<bool()> has_client_closed;
  // If enabled, a client whose machine is unreachable for 15 s counts as closed. Valid while the handler
  // runs.
  std::function<void(bool is_enabled)> set_keepalive;
  // The time since the kernel received the request, even if this process was paused. Valid while the handler
  // runs.
  std::function<std::chrono::milliseconds()> get_age;
};

// Blocks until the client has accepted the bytes. Throws kAborted if it has disconnected or timed out.
using BodySink = std::function<void(std::string_view bytes)>;

struct ServerResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;
  // If set, produces the rest of the body, in chunks. An exception before its first write becomes an ordinary
  // error response. After that, the error is sent as a last line and the connection closes inside that
  // chunk, so that no client takes the body for complete.
  std::function<void(const BodySink& sink)> stream_body;
  // For the audit log, if the response has results of a job but no header with its ID.
  std::string audited_job_id;
};

// An exception becomes an error response; see api/protocol/api_error.h. A HEAD request arrives as GET.
using HttpHandler = std::function<ServerResponse(const ServerRequest& request)>;

// Of the requests with the same `name`, at most `slot_count` are in their handler or `stream_body`. The
// others wait, and are answered with `unavailable` after `timeout`.
struct QueuePolicy {
  std::string name;
  unsigned slot_count = 1;
  // If so, the handler starts only below `buffered_bytes_max`. And while a request waits, a client that has
  // accepted nothing of its `stream_body` for 5 * `response_stall_timeout` is disconnected.
  bool has_large_response = false;
  std::chrono::milliseconds timeout = kQueueTimeout;
  std::shared_ptr<const QueuePolicy> fallback;  // if set, the queue that a request moves to after `timeout`
};

// Runs on the I/O thread. `request_bytes` is the size of the target and the body. If it returns nothing or
// throws an Error, the handler starts at once.
using QueueSelector = std::function<std::optional<QueuePolicy>(
    std::string_view method, const RequestTarget& target, size_t request_bytes)>;

struct HttpServerOptions {
  Address listen_address = {"127.0.0.1", 0};  // port 0 selects a free port
  TlsContext tls_context;                     // null for plain HTTP
  unsigned connection_count_max = kConnectionCountMax;
  QueueSelector select_queue;
  // For all requests in memory, and again for all responses; see BufferBudget.
  size_t buffered_bytes_max = size_t{4} << 20;
  std::chrono::milliseconds request_stall_timeout{2000};
  // Longer, because the kernel reports progress only after a third of its send buffer has drained.
  std::chrono::milliseconds response_stall_timeout{5000};
  std::chrono::seconds read_timeout{120};
  // Long, because a consumer such as a database loader may stop reading a stream for a while.
  std::chrono::seconds write_timeout{600};
};

class HttpServer {
 public:
  // Binds the port and starts serving. Throws kUnavailable if the port cannot be bound.
  HttpServer(HttpServerOptions options, HttpHandler handler);
  // Closes every connection and waits for the handlers in progress.
  ~HttpServer();

  uint16_t get_port() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roundtrip
