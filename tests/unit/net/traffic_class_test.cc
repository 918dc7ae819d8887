#include <gtest/gtest.h>

#include <deque>
#include <latch>
#include <thread>

#include "transport_fixture.h"

namespace roundtrip {
namespace {

uint64_t count_sent_bytes(const Transport& transport) {
  uint64_t byte_count = 0;
  for (const MethodTraffic& traffic : transport.get_traffic()) byte_count += traffic.sent_bytes;
  return byte_count;
}

// Returns when the request is in the socket.
void write_request(Transport& client, const Transport& server, const Method& method) {
  const uint64_t byte_count = count_sent_bytes(client);
  client.start_call(server.get_address(), method, {"counted"}, {kLongTimeout}, [](const CallResult&) {});
  while (count_sent_bytes(client) == byte_count) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

TEST(TrafficClassTest, AControlRequestOvertakesTheBulkConnectionsThatWereReadyBeforeIt) {
  constexpr size_t kClientCount = 12;
  constexpr Method kBlock{5, "test.block"};
  std::latch is_blocked(1);
  std::latch is_released(1);
  std::latch are_handled(kClientCount + 1);
  size_t bulk_count = 0;
  size_t bulk_count_before_control = 0;
  std::deque<Transport> clients;
  Transport server{TransportOptions()};
  server.register_handler(kBlock, [&](Message, const Responder&) {
    is_blocked.count_down();
    is_released.wait();
  });
  server.register_handler(kBulkCustom, [&](Message request, const Responder& responder) {
    responder.send_reply();
    if (request.header.empty()) return;
    if (bulk_count++ == 0) write_request(clients[0], server, kCustom);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    are_handled.count_down();
  });
  server.register_handler(kCustom, [&](Message request, const Responder& responder) {
    responder.send_reply();
    if (request.header.empty()) return;
    bulk_count_before_control = bulk_count;
    are_handled.count_down();
  });
  while (clients.size() < kClientCount) {
    Transport& client = clients.emplace_back(TransportOptions{.silence_timeout = kLongTimeout});
    for (const Method& method : {kCustom, kBulkCustom})
      client.call(server.get_address(), method, {}, {kLongTimeout});
  }

  write_request(clients[1], server, kBlock);
  is_blocked.wait();
  for (Transport& client : clients) write_request(client, server, kBulkCustom);
  is_released.count_down();
  are_handled.wait();
  EXPECT_LT(bulk_count_before_control, kClientCount);
}

}  // namespace
}  // namespace roundtrip
