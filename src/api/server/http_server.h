// An HTTP/1.1 server with keep-alive and optional TLS.
//
// One thread does all socket I/O, so an idle connection costs no thread. Each request in progress has a
// thread of its own, started on demand, so a handler may block and a client may read a stream slowly without
// delaying other requests. The connection limit therefore bounds the threads too.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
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
  std::string body;
  std::string client_address;
};

// Blocks until the client has accepted the bytes. Throws kAborted if it has disconnected or timed out.
using BodySink = std::function<void(std::string_view bytes)>;

struct ServerResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;
  // If set, produces the rest of the body, in chunks. An exception before its first write becomes an ordinary
  // error response. After that, the error is sent as a last line and the final chunk is omitted, so that no
  // client takes the body for complete.
  std::function<void(const BodySink& sink)> stream_body;
};

// An exception becomes an error response; see api/protocol/api_error.h.
using HttpHandler = std::function<ServerResponse(const ServerRequest& request)>;

struct HttpServerOptions {
  Address listen_address = {"127.0.0.1", 0};  // port 0 selects a free port
  TlsContext tls_context;                     // null for plain HTTP
  unsigned connection_count_max = kConnectionCountMax;
  // For all request bodies in memory. A request beyond it is answered with `unavailable`.
  size_t body_bytes_total_max = size_t{16} << 20;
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
