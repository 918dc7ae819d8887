#include <gmock/gmock.h>

#include <future>

#include "net/peer_table.h"
#include "unit/net/transport_fixture.h"
#include "unit/support/proxied_transport.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

constexpr Method kRepeatableEcho{5, "test.repeatable_echo", TrafficClass::kBulk, Delivery::kRepeatable};
constexpr Method kRepeatableCustom{6, "test.repeatable_custom", TrafficClass::kControl,
                                   Delivery::kRepeatable};

class RouterTest : public testing::Test {
 protected:
  RouterTest() {
    for (ProxiedTransport* node : {&server, &relay}) {
      for (const Method& method : {kEcho, kRepeatableEcho}) {
        node->transport.register_handler(method, [](Message request, const Responder& responder) {
          responder.send_reply({std::move(request.header), std::move(request.body)});
        });
      }
    }
    client.transport.call(relay.transport.get_address(), kEcho, {});
  }

  std::future<CallResult> start_call(const Method& method, OutgoingMessage request = {}) {
    const auto promise = std::make_shared<std::promise<CallResult>>();
    client.transport.start_call(server.transport.get_address(), method, std::move(request), {kLongTimeout},
                                [promise](CallResult result) { promise->set_value(std::move(result)); });
    return promise->get_future();
  }

  void expect_echo(const Method& method) {
    const Buffer body = make_bytes(kBodyBytes);
    const CallResult result = start_call(method, {"header", make_bytes(kBodyBytes)}).get();
    ASSERT_FALSE(result.error) << result.error->what();
    EXPECT_EQ(result.reply.header, "header");
    EXPECT_TRUE(std::ranges::equal(result.reply.body, body));
  }

  uint64_t count_relayed_bytes() const {
    uint64_t bytes = 0;
    for (const MethodTraffic& traffic : relay.transport.get_traffic()) bytes += traffic.received_bytes;
    return bytes;
  }

  // The handler keeps the first request unanswered, and answers the later ones.
  void withhold_first_reply(const Method& method) {
    server.transport.register_handler(method, [this](const Message&, const Responder& responder) {
      if (request_count == 0) withheld_responder = responder;
      if (request_count++ > 0) responder.send_reply();
    });
  }

  static constexpr size_t kBodyBytes = 1 << 18;
  std::atomic<int> request_count = 0;
  std::optional<Responder> withheld_responder;
  ProxiedTransport client{"127.0.0.2"}, server{"127.0.0.3"}, relay{"127.0.0.4"};
};

TEST_F(RouterTest, RelaysOverALinkThatIsCutThroughout) {
  client.cut_link(server);
  expect_echo(kEcho);
  expect_echo(kRepeatableEcho);
  EXPECT_GT(count_relayed_bytes(), 4 * kBodyBytes);
  wait_until(
      [&] { return client.transport.list_cut_peers() == std::vector{server.transport.get_address()}; });
}

TEST_F(RouterTest, PassesOnTheErrorOfARelayedHandler) {
  server.transport.register_handler(
      kCustom, [](const Message&, const Responder&) { throw Error(ErrorCode::kUnavailable, "refused"); });
  client.cut_link(server);
  const CallResult result = start_call(kCustom).get();
  EXPECT_STREQ(result.error.value().what(), "refused");
  EXPECT_EQ(result.link_failure, LinkFailure::kNone);
}

TEST_F(RouterTest, RepeatsARepeatableCallWhoseLinkIsCutBeforeTheReply) {
  withhold_first_reply(kRepeatableCustom);
  std::future<CallResult> result = start_call(kRepeatableCustom);
  wait_until([&] { return request_count == 1; });
  client.cut_link(server);
  EXPECT_EQ(get_error_code(result.get()), std::nullopt);
  EXPECT_EQ(request_count, 2);
}

TEST_F(RouterTest, RepeatsNoOtherCall) {
  withhold_first_reply(kCustom);
  std::future<CallResult> result = start_call(kCustom);
  wait_until([&] { return request_count == 1; });
  server.proxy.reset_connections();
  EXPECT_EQ(get_error_code(result.get()), ErrorCode::kUnavailable);
  expect_echo(kEcho);
  EXPECT_EQ(request_count, 1);
}

TEST_F(RouterTest, ReturnsToTheDirectLinkWhenItHeals) {
  client.cut_link(server);
  expect_echo(kRepeatableEcho);
  server.proxy.drop_source("");
  wait_until([&] {
    const uint64_t start_bytes = count_relayed_bytes();
    expect_echo(kRepeatableEcho);
    return count_relayed_bytes() < start_bytes + kBodyBytes;
  });
  EXPECT_THAT(client.transport.list_cut_peers(), testing::IsEmpty());
}

TEST_F(RouterTest, ReplacesARelayThatFails) {
  client.cut_link(server);
  withhold_first_reply(kRepeatableCustom);
  std::future<CallResult> result = start_call(kRepeatableCustom);
  wait_until([&] { return request_count == 1; });
  ProxiedTransport second_relay("127.0.0.5");
  EXPECT_THROW(client.transport.call(second_relay.transport.get_address(), kEcho, {}), Error);
  relay.transport.stop();
  EXPECT_EQ(get_error_code(result.get()), std::nullopt);
}

TEST_F(RouterTest, SpreadsBulkCallsOverTheRelays) {
  ProxiedTransport second_relay("127.0.0.5");
  EXPECT_THROW(client.transport.call(second_relay.transport.get_address(), kEcho, {}), Error);
  client.cut_link(server);
  std::set<bool> outcomes;
  wait_until([&] {
    const uint64_t start_bytes = count_relayed_bytes();
    expect_echo(kRepeatableEcho);
    outcomes.insert(count_relayed_bytes() > start_bytes + kBodyBytes);
    return outcomes.size() == 2;
  });
}

TEST_F(RouterTest, RelaysNothingToAPeerThatIsOnlyPaused) {
  expect_echo(kRepeatableEcho);
  const uint64_t start_bytes = count_relayed_bytes();
  server.proxy.set_stalled(true);
  std::future<CallResult> result = start_call(kRepeatableEcho);
  EXPECT_EQ(result.wait_for(std::chrono::milliseconds(1500)), std::future_status::timeout);
  server.proxy.set_stalled(false);
  EXPECT_EQ(get_error_code(result.get()), std::nullopt);
  EXPECT_EQ(count_relayed_bytes(), start_bytes);
}

TEST_F(RouterTest, ReportsAPeerThatTheRelayCannotReachEither) {
  server.transport.stop();
  const CallResult result = start_call(kRepeatableEcho).get();
  EXPECT_EQ(get_error_code(result), ErrorCode::kUnavailable);
  EXPECT_TRUE(result.is_peer_unreachable);
}

TEST(PeerTableTest, JudgesAPeerByTheMedianOfTheOthers) {
  PeerTable peers;
  peers.record_bulk_call("slow", 9);
  EXPECT_EQ(peers.get_typical_call_seconds("slow"), 0);
  for (const int seconds : {1, 2, 3}) peers.record_bulk_call(std::to_string(seconds), seconds);
  EXPECT_EQ(peers.get_typical_call_seconds("slow"), 2);
}

}  // namespace
}  // namespace roundtrip
