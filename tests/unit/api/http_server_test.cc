#include "api/server/http_server.h"

#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio.hpp>
#include <deque>
#include <future>
#include <thread>

#include "api/protocol/api_error.h"
#include "net/http_client.h"

namespace roundtrip {
namespace {

namespace asio = boost::asio;
using testing::EndsWith;
using testing::HasSubstr;

constexpr size_t kBodyBytesMax = size_t{8} << 20;

HttpClient connect_to(const HttpServer& server) { return HttpClient({{"127.0.0.1", server.get_port()}}); }

// Sends `request` as it is, and reads only on demand.
class RawClient {
 public:
  RawClient(const HttpServer& server, std::string_view request) {
    socket_.connect({asio::ip::address_v4::loopback(), server.get_port()});
    asio::write(socket_, asio::buffer(request));
  }

  // Both return everything that has arrived so far.
  const std::string& read_until(std::string_view delimiter) {
    asio::read_until(socket_, asio::dynamic_buffer(received_), std::string(delimiter));
    return received_;
  }
  const std::string& read_until_closed() {
    boost::system::error_code error;
    asio::read(socket_, asio::dynamic_buffer(received_), error);
    return received_;
  }

 private:
  asio::io_context io_;
  asio::ip::tcp::socket socket_{io_};
  std::string received_;
};

QueueSelector make_selector(const QueuePolicy& policy) {
  return [=](std::string_view, const RequestTarget& target, size_t) {
    return target.path_segments.empty() ? std::nullopt : std::optional(policy);
  };
}

ServerResponse echo_body(const ServerRequest& request) { return {.body = request.body}; }

HttpHandler make_streaming_handler(std::function<void(const BodySink&)> stream_body) {
  return [stream_body = std::move(stream_body)](const ServerRequest& request) {
    return request.target.path_segments.empty()
               ? ServerResponse{.body = "quick"}
               : ServerResponse{.body = "header\n", .stream_body = stream_body};
  };
}

TEST(HttpServerTest, ServesSeveralRequestsOnOneConnection) {
  const HttpServer server({.connection_count_max = 1}, echo_body);
  HttpClient client = connect_to(server);
  for (const std::string& body : {std::string("a"), std::string(), std::string(kRequestBodyBytesMax, 'b')}) {
    EXPECT_EQ(client.send_request({.method = "POST", .target = "/", .body = body}).status, 200);
    EXPECT_EQ(client.read_body(kBodyBytesMax), body);
  }
  EXPECT_THROW(connect_to(server).send_request({.target = "/"}), Error);
}

TEST(HttpServerTest, RefusesRequestsBeyondItsLimits) {
  const HttpServer server({}, echo_body);
  const auto get_status = [&](const HttpClientRequest& request) {
    return connect_to(server).send_request(request).status;
  };
  EXPECT_EQ(get_status({.method = "POST", .target = "/", .body = std::string(kRequestBodyBytesMax + 1, 'a')}),
            413);
  EXPECT_EQ(get_status({.target = "/" + std::string(kRequestHeaderBytesMax - 10, 'a')}), 413);
  EXPECT_EQ(get_status({.target = "/%zz"}), 400);
  for (const size_t size : {4000, 4090, 4096, 4100, 60'000}) {
    EXPECT_EQ(get_status({.target = "/" + std::string(size, 'a')}), 200) << size;
    EXPECT_EQ(get_status({.target = "/", .headers = {{"Cookie", std::string(size, 'a')}}}), 200) << size;
  }
}

TEST(HttpServerTest, StalledUploadsBlockNoOtherUpload) {
  const HttpServer server(
      {.buffered_bytes_max = 1 << 20, .request_stall_timeout = std::chrono::milliseconds(500)}, echo_body);
  std::deque<RawClient> stalled_clients;
  for (const size_t sent_bytes : {1, 1, 1, 1, 1, 100'000, 3'000'000}) {
    for (const char* framing :
         {"Transfer-Encoding: chunked\r\n\r\n3fffff\r\n", "Content-Length: 4000000\r\n\r\n"}) {
      stalled_clients.emplace_back(
          server, fmt::format("POST / HTTP/1.1\r\n{}{}", framing, std::string(sent_bytes, 'a')));
    }
  }
  for (const size_t size : {size_t{1}, kRequestBodyBytesMax}) {
    EXPECT_EQ(connect_to(server)
                  .send_request({.method = "POST", .target = "/", .body = std::string(size, 'b')})
                  .status,
              200);
  }
  // The oldest upload in the budget must yield. A later one may be admitted last, and then blocks nobody.
  constexpr size_t kFirstBudgetedIndex = 10;
  EXPECT_EQ(stalled_clients[kFirstBudgetedIndex].read_until_closed(), "");
}

TEST(HttpServerTest, ConcurrentUploadsBeyondTheBudgetAreServedOneAtATime) {
  std::atomic<int> handler_count = 0;
  const HttpServer server({.buffered_bytes_max = 100'000, .request_stall_timeout = std::chrono::minutes(1)},
                          [&](const ServerRequest&) {
                            EXPECT_EQ(++handler_count, 1);
                            std::this_thread::sleep_for(std::chrono::milliseconds(20));
                            --handler_count;
                            return ServerResponse();
                          });
  std::array<std::jthread, 8> clients;
  for (std::jthread& client : clients) {
    client = std::jthread([&] {
      const std::string body(1'000'000, 'a');
      EXPECT_EQ(connect_to(server).send_request({.method = "POST", .target = "/", .body = body}).status, 200);
    });
  }
}

TEST(HttpServerTest, FullQueueTimesOutItsRequestsAndDelaysNoOthers) {
  std::promise<void> started;
  std::promise<void> released;
  const HttpServer server(
      {.select_queue = make_selector({.name = "pages", .timeout = std::chrono::milliseconds(50)})},
      [&](const ServerRequest& request) {
        if (request.method == "POST") {
          started.set_value();
          released.get_future().wait();
        }
        return ServerResponse();
      });
  RawClient holder(server, "POST /queued HTTP/1.1\r\n\r\n");
  started.get_future().wait();
  EXPECT_EQ(connect_to(server).send_request({.target = "/queued"}).status, 503);
  EXPECT_EQ(connect_to(server).send_request({.target = "/"}).status, 200);
  released.set_value();
  holder.read_until("200 OK");
  EXPECT_EQ(connect_to(server).send_request({.target = "/queued"}).status, 200);
}

TEST(HttpServerTest, UnreadResponseIsDiscardedBeforeTheNextLargeOneIsBuilt) {
  constexpr size_t kResponseBytes = size_t{32} << 20;  // more than the socket buffers hold
  const HttpServer server(
      {.select_queue = make_selector({.name = "pages", .has_large_response = true}),
       .response_stall_timeout = std::chrono::milliseconds(100)},
      [](const ServerRequest&) { return ServerResponse{.body = std::string(kResponseBytes, 'a')}; });
  RawClient stalled_client(server, "GET /queued HTTP/1.1\r\nConnection: close\r\n\r\n");
  stalled_client.read_until("200 OK");
  HttpClient client = connect_to(server);
  client.send_request({.target = "/queued"});
  EXPECT_EQ(client.read_body(kResponseBytes).size(), kResponseBytes);
  EXPECT_LT(stalled_client.read_until_closed().size(), kResponseBytes);
}

// The stream of "/stream" ends only with its connection.
HttpHandler make_endless_stream_handler() {
  return [](const ServerRequest& request) {
    if (request.target.path_segments.at(0) != "stream") return ServerResponse();
    return ServerResponse{.stream_body = [](const BodySink& sink) {
      for (const std::string chunk(size_t{1} << 20, 'a');;) sink(chunk);
    }};
  };
}

TEST(HttpServerTest, UnreadStreamLosesTheSlotOfALargeResponse) {
  const HttpServer server({.select_queue = make_selector({.name = "pages", .has_large_response = true}),
                           .response_stall_timeout = std::chrono::milliseconds(100)},
                          make_endless_stream_handler());
  RawClient stalled_client(server, "GET /stream HTTP/1.1\r\n\r\n");
  stalled_client.read_until("200 OK");
  EXPECT_EQ(connect_to(server).send_request({.target = "/queued", .timeout = 2 * kQueueTimeout}).status, 200);
}

TEST(HttpServerTest, UnreadStreamKeepsTheSlotOfAStream) {
  const HttpServer server(
      {.select_queue = make_selector({.name = "streams", .timeout = std::chrono::seconds(1)}),
       .response_stall_timeout = std::chrono::milliseconds(100)},
      make_endless_stream_handler());
  RawClient stalled_client(server, "GET /stream HTTP/1.1\r\n\r\n");
  stalled_client.read_until("200 OK");
  EXPECT_EQ(connect_to(server).send_request({.target = "/queued"}).status, 503);
}

// A client with a large receive buffer reopens its window only rarely, although it reads steadily.
TEST(HttpServerTest, StreamKeepsTheSlotOfALargeResponseBeyondOneStallTimeout) {
  const HttpServer server(
      {.select_queue =
           make_selector({.name = "pages", .has_large_response = true, .timeout = std::chrono::seconds(3)}),
       .response_stall_timeout = std::chrono::seconds(1)},
      make_endless_stream_handler());
  RawClient client(server, "GET /stream HTTP/1.1\r\n\r\n");
  client.read_until("200 OK");
  EXPECT_EQ(connect_to(server).send_request({.target = "/queued"}).status, 503);
}

// At this rate, the socket does not become writable within the 5 s after which a stream counts as stalled.
TEST(HttpServerTest, SlowlyReadStreamKeepsTheSlotOfALargeResponse) {
  const HttpServer server(
      {.select_queue =
           make_selector({.name = "pages", .has_large_response = true, .timeout = std::chrono::seconds(7)}),
       .response_stall_timeout = std::chrono::seconds(1)},
      make_endless_stream_handler());
  HttpClient slow_client = connect_to(server);
  slow_client.send_request({.target = "/stream"});
  std::future<unsigned> queued_status = std::async(
      std::launch::async, [&] { return connect_to(server).send_request({.target = "/queued"}).status; });
  std::vector<char> buffer(size_t{16} << 10);
  const auto start_time = std::chrono::steady_clock::now();
  constexpr size_t kBytesPerMillisecond = 128;
  for (size_t byte_count = 0;
       queued_status.wait_until(start_time + std::chrono::milliseconds(byte_count / kBytesPerMillisecond)) !=
       std::future_status::ready;) {
    byte_count += slow_client.read_body_part(buffer);
  }
  EXPECT_EQ(queued_status.get(), 503);
}

TEST(HttpServerTest, HeadResponseHasNoBody) {
  const HttpServer server({}, make_streaming_handler([](const BodySink&) { ADD_FAILURE(); }));
  RawClient client(server, "HEAD / HTTP/1.1\r\n\r\nHEAD /stream HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(client.read_until_closed(), testing::AllOf(HasSubstr("Content-Length: 5\r\n\r\nHTTP/1.1 200"),
                                                         EndsWith("chunked\r\n\r\n")));
}

TEST(HttpServerTest, UnfinishedStreamNeverEndsBetweenTwoChunks) {
  std::promise<void> received;
  const HttpServer server({}, make_streaming_handler([&](const BodySink& sink) {
                            sink("row\n");
                            received.get_future().wait();
                            throw Error(ErrorCode::kUnavailable, "segment 7");
                          }));
  RawClient client(server, "GET /stream HTTP/1.1\r\n\r\n");
  EXPECT_THAT(client.read_until("row\n"), EndsWith("row\n"));
  received.set_value();
  EXPECT_THAT(client.read_until_closed(), EndsWith("segment 7\"}}\n"));
}

TEST(HttpServerTest, StreamErrorBeforeTheFirstWriteIsAnErrorResponse) {
  const HttpServer server(
      {}, make_streaming_handler([](const BodySink&) { throw Error(ErrorCode::kUnavailable, "segment 7"); }));
  HttpClient client = connect_to(server);
  EXPECT_EQ(client.send_request({.target = "/stream"}).status, 503);
  EXPECT_STREQ(parse_error_json(503, client.read_body(kBodyBytesMax)).what(), "segment 7");
}

TEST(HttpServerTest, StreamErrorAfterTheFirstWriteTruncatesTheBody) {
  const HttpServer server({}, make_streaming_handler([](const BodySink& sink) {
                            sink("row\n");
                            throw Error(ErrorCode::kUnavailable, "segment 7");
                          }));
  HttpClient client = connect_to(server);
  EXPECT_EQ(client.send_request({.target = "/stream"}).status, 200);
  EXPECT_THROW(client.read_body(kBodyBytesMax), Error);
}

TEST(HttpServerTest, EmptyWritesDoNotEndAStream) {
  const HttpServer server({}, make_streaming_handler([](const BodySink& sink) {
                            for (const char* text : {"", "a", "", "b"}) sink(text);
                          }));
  HttpClient client = connect_to(server);
  client.send_request({.target = "/stream"});
  EXPECT_EQ(client.read_body(kBodyBytesMax), "header\nab");
}

TEST(HttpServerTest, ClientsThatDoNotReadDelayNeitherOtherRequestsNorShutdown) {
  constexpr int kClientCount = 20;
  std::deque<HttpClient> stalled_clients;
  const std::string chunk(size_t{64} << 10, 'a');
  const HttpServer server({}, make_streaming_handler([&](const BodySink& sink) {
                            while (true) sink(chunk);
                          }));
  for (int index = 0; index < kClientCount; ++index) {
    stalled_clients.emplace_back(HttpClientOptions{{"127.0.0.1", server.get_port()}})
        .send_request({.target = "/stream"});
  }
  HttpClient client = connect_to(server);
  client.send_request({.target = "/"});
  EXPECT_EQ(client.read_body(kBodyBytesMax), "quick");
}

TEST(HttpServerTest, NamesThePortThatIsTaken) {
  const HttpServer server({}, echo_body);
  EXPECT_THAT([&] { HttpServer({.listen_address = {"127.0.0.1", server.get_port()}}, echo_body); },
              testing::ThrowsMessage<Error>(HasSubstr(std::to_string(server.get_port()))));
}

}  // namespace
}  // namespace roundtrip
