// The vocabulary of the RPC transport: methods, messages and their limits.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/array.h"
#include "base/error.h"

namespace roundtrip {

// A call with a larger header or body fails with kInvalidInput, and so does one with a larger reply.
inline constexpr size_t kMessageHeaderBytesMax = size_t{64} << 20;
inline constexpr size_t kMessageBodyBytesMax = size_t{256} << 20;

inline constexpr uint16_t kMethodIdLimit = 1024;

// The classes use separate connections, so that control messages never queue behind bulk data.
enum class TrafficClass : uint8_t { kControl, kBulk };

// After a connection failure, the transport sends a kRepeatable request again. Its handler may therefore run
// several times for one call, also concurrently and in a restarted process.
enum class Delivery : uint8_t { kAtMostOnce, kRepeatable };

// Each module defines its methods as constants, with IDs from its own range: net 90-99, exchange 100-199,
// storage 200-299, metadata 300-399, cluster 400-499, pipeline 500-599, api 600-699. IDs travel on the wire.
struct Method {
  uint16_t id;
  const char* name;  // a string literal, for errors and metrics
  TrafficClass traffic_class = TrafficClass::kControl;
  Delivery delivery = Delivery::kAtMostOnce;
};

// Immutable bytes to send. Copies share them, so that one payload can go to several peers.
class Payload {
 public:
  Payload() = default;
  Payload(Buffer&& bytes) : bytes_(std::make_shared<const Buffer>(std::move(bytes))) {}
  Payload(std::shared_ptr<const Buffer> bytes) : bytes_(std::move(bytes)) {}

  ByteSpan get_bytes() const { return bytes_ ? ByteSpan(*bytes_) : ByteSpan(); }

 private:
  std::shared_ptr<const Buffer> bytes_;
};

// A message has two parts, either of which may be empty: a header, usually a serialized protobuf message,
// and a body of bulk data, which is neither copied when sent nor after it is received.
struct OutgoingMessage {
  std::string header;
  Payload body;
};

struct Message {
  std::string header;
  Buffer body;
};

enum class LinkFailure : uint8_t {
  kNone,
  kNotConnected,  // the request was not sent
  kInterrupted,
};

struct CallResult {
  // The handler's error; or kUnavailable after a timeout, a connection failure or a full send queue; or
  // kUnauthorized if the peer belongs to another cluster; or kAborted after cancellation. Unless the handler
  // says otherwise, a failed call may have been executed.
  std::optional<Error> error;
  Message reply;
  LinkFailure link_failure = LinkFailure::kNone;
  // With a link failure: another node cannot reach the peer either, so the fault is not this node's.
  bool is_peer_unreachable = false;
};

}  // namespace roundtrip
