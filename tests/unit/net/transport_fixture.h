#pragma once

#include <gtest/gtest.h>

#include <future>

#include "base/bytes.h"
#include "base/hash.h"
#include "net/transport.h"
#include "unit/support/error_code.h"
#include "unit/support/tcp_proxy.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {

inline constexpr Method kEcho{1, "test.echo"};
inline constexpr Method kBulkEcho{2, "test.bulk_echo", TrafficClass::kBulk};
inline constexpr Method kCustom{3, "test.custom"};
inline constexpr Method kBulkCustom{4, "test.bulk_custom", TrafficClass::kBulk};

// Long enough never to expire in a passing test.
inline constexpr std::chrono::minutes kLongTimeout{2};

inline Buffer make_bytes(size_t size, uint64_t seed = 0) {
  Buffer bytes(size);
  for (size_t offset = 0; offset < size; offset += 8)
    store_unaligned(&bytes[offset], mix_bits(seed + offset));
  return bytes;
}

inline std::optional<ErrorCode> get_error_code(const CallResult& result) {
  return result.error ? std::optional(result.error->get_code()) : std::nullopt;
}

// The parameter turns on TLS.
class TransportTest : public testing::TestWithParam<bool> {
 protected:
  TransportTest() {
    options.cluster_secret = "secret";
    options.silence_timeout = kLongTimeout;
    if (GetParam()) options.tls_credentials = make_credentials("own");
  }

  Credentials make_credentials(const char* name) {
    create_credentials(directory.get_path() / name);
    return load_credentials(directory.get_path() / name);
  }

  // Starts both transports with the current options.
  void start_nodes() {
    client = std::make_unique<Transport>(options);
    start_server(options);
  }

  void start_nodes_with_proxy() {
    client = std::make_unique<Transport>(options);
    TransportOptions server_options = options;
    server_options.advertised_address = proxy.get_address();
    start_server(server_options);
    proxy.set_target_port(server->get_listen_port());
  }

  void start_server(const TransportOptions& server_options) {
    server = std::make_unique<Transport>(server_options);
    for (const Method& method : {kEcho, kBulkEcho}) {
      server->register_handler(method, [](Message request, const Responder& responder) {
        responder.send_reply({std::move(request.header), std::move(request.body)});
      });
    }
  }

  std::future<CallResult> start_call(const Method& method, OutgoingMessage request = {},
                                     const CallOptions& call_options = {kLongTimeout}) {
    const auto promise = std::make_shared<std::promise<CallResult>>();
    client->start_call(server->get_address(), method, std::move(request), call_options,
                       [promise](CallResult result) { promise->set_value(std::move(result)); });
    return promise->get_future();
  }

  std::optional<ErrorCode> try_call(const Method& method, const CallOptions& call_options = {kLongTimeout}) {
    return get_error_code(start_call(method, {}, call_options).get());
  }

  // Makes kCustom's handler hand over the responder of its one request.
  std::future<Responder> capture_responder() {
    const auto promise = std::make_shared<std::promise<Responder>>();
    server->register_handler(
        kCustom, [promise](Message, Responder responder) { promise->set_value(std::move(responder)); });
    return promise->get_future();
  }

  TemporaryDirectory directory;
  TransportOptions options;
  TcpProxy proxy;
  std::unique_ptr<Transport> server;
  std::unique_ptr<Transport> client;
};

}  // namespace roundtrip
