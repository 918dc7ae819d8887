#include <gmock/gmock.h>

#include "unit/net/transport_fixture.h"

namespace roundtrip {
namespace {

using std::chrono::milliseconds;

// More than the socket buffers of the two connections through the proxy hold.
constexpr size_t kUnbufferedBytes = size_t{48} << 20;

TEST_P(TransportTest, CallTimesOutAndIgnoresTheLateReply) {
  start_nodes();
  std::future<Responder> captured = capture_responder();
  ASSERT_EQ(try_call(kEcho), std::nullopt);
  EXPECT_EQ(try_call(kCustom, {milliseconds(100)}), ErrorCode::kUnavailable);
  captured.get().send_reply({"late"});
  EXPECT_EQ(start_call(kEcho, {"next"}).get().reply.header, "next");
}

TEST_P(TransportTest, CancellationCompletesACall) {
  start_nodes();
  std::future<Responder> captured = capture_responder();
  std::stop_source stop_source;
  std::future<CallResult> result = start_call(kCustom, {}, {kLongTimeout, stop_source.get_token()});
  const Responder responder = captured.get();
  stop_source.request_stop();
  EXPECT_EQ(get_error_code(result.get()), ErrorCode::kAborted);
  EXPECT_EQ(try_call(kEcho, {kLongTimeout, stop_source.get_token()}), ErrorCode::kAborted);
}

TEST_P(TransportTest, StopCompletesCallsAndLeavesHandlesUsable) {
  start_nodes();
  std::future<Responder> captured = capture_responder();
  std::future<CallResult> result = start_call(kCustom);
  const Responder responder = captured.get();
  int failure_count = 0;
  const auto stream =
      client->open_stream(server->get_address(), kEcho, [&](const Error&) { ++failure_count; });
  client->stop();
  EXPECT_EQ(get_error_code(result.get()), ErrorCode::kAborted);
  EXPECT_EQ(try_call(kEcho), ErrorCode::kAborted);
  EXPECT_EQ(failure_count, 1);
  client.reset();
  server.reset();
  stream->send_message({});
  responder.send_reply();
}

TEST_P(TransportTest, ReconnectsToARestartedPeer) {
  start_nodes();
  std::future<Responder> captured = capture_responder();
  std::future<CallResult> result = start_call(kCustom);
  const Responder responder = captured.get();
  server->stop();
  EXPECT_EQ(get_error_code(result.get()), ErrorCode::kUnavailable);
  EXPECT_EQ(try_call(kEcho), ErrorCode::kUnavailable);
  options.listen_address = parse_address(server->get_address());
  start_server(options);
  EXPECT_EQ(try_call(kEcho), std::nullopt);
}

TEST_P(TransportTest, ResetEndsAStreamForGood) {
  start_nodes_with_proxy();
  std::atomic<int> received_count = 0;
  server->register_handler(kCustom, [&](Message, const Responder&) { ++received_count; });
  std::promise<ErrorCode> failure;
  const auto stream = client->open_stream(server->get_address(), kCustom,
                                          [&](const Error& error) { failure.set_value(error.get_code()); });
  stream->send_message({});
  ASSERT_EQ(try_call(kEcho), std::nullopt);
  proxy.reset_connections();
  EXPECT_EQ(failure.get_future().get(), ErrorCode::kUnavailable);
  stream->send_message({});
  stream->confirm_delivery([] { ADD_FAILURE() << "a failed stream confirmed delivery"; });
  EXPECT_EQ(try_call(kEcho), std::nullopt);
  EXPECT_EQ(received_count, 1);
}

TEST_P(TransportTest, StreamWithoutAHandlerFails) {
  start_nodes();
  std::promise<ErrorCode> failure;
  const auto stream = client->open_stream(server->get_address(), kCustom,
                                          [&](const Error& error) { failure.set_value(error.get_code()); });
  stream->send_message({});
  EXPECT_EQ(failure.get_future().get(), ErrorCode::kUnavailable);
  client->stop();
}

TEST_P(TransportTest, DetectsSilenceAndRecovers) {
  start_nodes_with_proxy();
  // The server keeps its long timeout, so that the client is the one to detect the silence.
  options.silence_timeout = milliseconds(500);
  client = std::make_unique<Transport>(options);
  ASSERT_EQ(try_call(kEcho), std::nullopt);
  ASSERT_EQ(try_call(kBulkEcho), std::nullopt);
  proxy.set_stalled(true);
  std::promise<std::string> failure;
  const auto stream = client->open_stream(server->get_address(), kBulkEcho,
                                          [&](const Error& error) { failure.set_value(error.what()); });
  stream->send_message({});
  // Calls that each time out first must still reveal the dead connection.
  while (std::string_view(start_call(kEcho, {}, {milliseconds(10)}).get().error->what())
             .ends_with("after 10 ms")) {
  }
  EXPECT_THAT(failure.get_future().get(), testing::HasSubstr("no response"));
  EXPECT_THAT(start_call(kEcho).get().error->what(), testing::HasSubstr("no response"));  // in the handshake
  proxy.set_stalled(false);
  EXPECT_EQ(try_call(kEcho), std::nullopt);
}

TEST_P(TransportTest, ServerClosesAConnectionWithoutAHandshake) {
  options.silence_timeout = milliseconds(100);
  start_nodes();
  const int descriptor = connect_to_loopback(server->get_listen_port());
  char byte;
  EXPECT_EQ(recv(descriptor, &byte, 1, 0), -1);
  EXPECT_EQ(errno, ECONNRESET);
  close(descriptor);
}

TEST_P(TransportTest, SlowHandlerAndSlowLinkAreNotSilence) {
  options.silence_timeout = milliseconds(800);
  start_nodes_with_proxy();
  std::future<Responder> captured = capture_responder();
  server->register_handler(kBulkCustom, [](Message, const Responder& responder) { responder.send_reply(); });
  std::future<CallResult> result = start_call(kCustom);
  proxy.set_delay(milliseconds(20));
  EXPECT_EQ(get_error_code(start_call(kBulkCustom, {"", make_bytes(80 * 16384)}).get()), std::nullopt);
  captured.get().send_reply();
  EXPECT_EQ(get_error_code(result.get()), std::nullopt);
}

TEST_P(TransportTest, BoundsTheQueueToAPausedPeer) {
  options.queued_bytes_max = kUnbufferedBytes + (size_t{1} << 20);
  start_nodes_with_proxy();
  server->register_handler(kBulkCustom, [](Message, const Responder& responder) { responder.send_reply(); });
  ASSERT_EQ(try_call(kBulkCustom), std::nullopt);
  proxy.set_stalled(true);
  const auto bytes = std::make_shared<const Buffer>(kUnbufferedBytes, 1);
  std::stop_source stop_source;
  std::future<CallResult> first = start_call(kBulkCustom, {"", bytes});
  std::future<CallResult> second =
      start_call(kBulkCustom, {"", bytes}, {kLongTimeout, stop_source.get_token()});
  EXPECT_THAT(start_call(kBulkCustom).get().error->what(), testing::HasSubstr("bytes are queued"));

  stop_source.request_stop();
  EXPECT_EQ(get_error_code(second.get()), ErrorCode::kAborted);
  std::future<CallResult> third = start_call(kBulkCustom);
  proxy.set_stalled(false);
  EXPECT_EQ(get_error_code(first.get()), std::nullopt);
  EXPECT_EQ(get_error_code(third.get()), std::nullopt);
  EXPECT_LT(client->get_traffic().front().sent_bytes, 2 * kUnbufferedBytes);
}

TEST_P(TransportTest, ControlCallOvertakesBulkTraffic) {
  start_nodes_with_proxy();
  proxy.set_delay(milliseconds(40));  // the bulk call would take two minutes
  std::future<CallResult> bulk_result = start_call(kBulkEcho, {"", Buffer(kUnbufferedBytes, 1)});
  EXPECT_EQ(try_call(kEcho), std::nullopt);
  client->stop();
  EXPECT_EQ(get_error_code(bulk_result.get()), ErrorCode::kAborted);
}

TEST_P(TransportTest, ServerResumesReadingWhenItsRepliesDrain) {
  options.queued_bytes_max = size_t{1} << 20;
  start_nodes();
  const Payload payload(make_bytes(size_t{8} << 20));
  server->register_handler(
      kCustom, [payload](Message, const Responder& responder) { responder.send_reply({"", payload}); });
  std::future<CallResult> previous = start_call(kCustom);
  for (int i = 0; i < 6; ++i) {
    EXPECT_EQ(std::exchange(previous, start_call(kCustom)).get().reply.body.size(), size_t{8} << 20);
  }
}

}  // namespace
}  // namespace roundtrip
