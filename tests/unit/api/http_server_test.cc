#include "api/server/http_server.h"

#include <gmock/gmock.h>

#include <deque>

#include "api/protocol/api_error.h"
#include "net/http_client.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

constexpr size_t kBodyBytesMax = size_t{8} << 20;

HttpClient connect_to(const HttpServer& server) { return HttpClient({{"127.0.0.1", server.get_port()}}); }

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
  const HttpServer server({.body_bytes_total_max = 100}, echo_body);
  const auto get_status = [&](const HttpClientRequest& request) {
    return connect_to(server).send_request(request).status;
  };
  EXPECT_EQ(get_status({.method = "POST", .target = "/", .body = std::string(kRequestBodyBytesMax + 1, 'a')}),
            413);
  EXPECT_EQ(get_status({.target = "/" + std::string(kRequestHeaderBytesMax - 10, 'a')}), 413);
  EXPECT_EQ(get_status({.target = "/%zz"}), 400);
  EXPECT_EQ(get_status({.method = "POST", .target = "/", .body = std::string(101, 'a')}), 503);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(get_status({.method = "POST", .target = "/", .body = std::string(100, 'a')}), 200);
  }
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
