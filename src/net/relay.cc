#include "net/relay.h"

#include "base/bytes.h"

namespace roundtrip {
namespace {

// The request's header is an Envelope, the peer's address and the header of the inner request. The reply's
// header ends with a ReplyKind. Bodies and the errors of the peer's handler pass unchanged.
constexpr Method kRelayControlMethod{91, "net.relay_control"};
constexpr Method kRelayBulkMethod{92, "net.relay_bulk", TrafficClass::kBulk};

struct Envelope {
  int64_t timeout_ms;
  uint32_t address_size;
  uint16_t method_id;
  uint8_t is_bulk;
  uint8_t is_repeatable;
};
static_assert(sizeof(Envelope) == 16);

enum class ReplyKind : char {
  kAnswered,     // follows the header of the peer's reply
  kUnreachable,  // follows the error's text
};

void send_result(bool is_probe, CallResult result, const Responder& responder) {
  if (!result.error) {
    result.reply.header += static_cast<char>(ReplyKind::kAnswered);
    responder.send_reply({std::move(result.reply.header), std::move(result.reply.body)});
  } else if (result.link_failure != LinkFailure::kNone || is_probe) {
    responder.send_reply({std::string(result.error->what()) + static_cast<char>(ReplyKind::kUnreachable)});
  } else {
    responder.send_error(*result.error);
  }
}

OutgoingCall unwrap_request(const MethodTable& methods, Message request, const Responder& responder) {
  ByteReader reader(as_bytes(request.header));
  const auto envelope = reader.read_value<Envelope>();
  if (envelope.method_id == 0 || envelope.method_id >= kMethodIdLimit)
    throw Error(ErrorCode::kCorrupt, "a relayed call has the invalid method_id {}", envelope.method_id);
  const char* name = methods.find_name(envelope.method_id);
  const bool is_probe = envelope.method_id == kRouteProbeMethod.id;
  std::string peer(as_text(reader.read_bytes(envelope.address_size)));
  request.header.erase(0, sizeof(Envelope) + peer.size());
  return {std::move(peer),
          {envelope.method_id, name == nullptr ? "net.forwarded" : name,
           envelope.is_bulk != 0 ? TrafficClass::kBulk : TrafficClass::kControl,
           envelope.is_repeatable != 0 ? Delivery::kRepeatable : Delivery::kAtMostOnce},
          {std::move(request.header), std::move(request.body)},
          {.timeout = std::chrono::milliseconds(envelope.timeout_ms), .is_route_probe = is_probe},
          [is_probe, responder](CallResult result) { send_result(is_probe, std::move(result), responder); }};
}

CallResult unwrap_result(CallResult result, const std::string& relay) {
  if (result.error) return result;
  std::string& header = result.reply.header;
  const bool is_answered = header.ends_with(static_cast<char>(ReplyKind::kAnswered));
  if (!header.empty()) header.pop_back();
  if (is_answered) return result;
  return {.error = Error(ErrorCode::kUnavailable, "relay {}: {}", relay, header),
          .link_failure = LinkFailure::kInterrupted,
          .is_peer_unreachable = true};
}

}  // namespace

void register_relay_handlers(MethodTable& methods, const DirectCallStarter& start_calls) {
  methods.register_handler(kRouteProbeMethod,
                           [](const Message&, const Responder& responder) { responder.send_reply(); });
  for (const Method& method : {kRelayControlMethod, kRelayBulkMethod}) {
    methods.register_handler(method, [&methods, start_calls](Message request, const Responder& responder) {
      start_calls({unwrap_request(methods, std::move(request), responder)});
    });
  }
}

OutgoingCall wrap_relayed_call(OutgoingCall call, const std::string& relay) {
  const bool is_bulk = call.method.traffic_class == TrafficClass::kBulk;
  // The relay must have the time to report that a probe has timed out.
  const auto timeout = call.options.is_route_probe ? call.options.timeout * 3 / 4 : call.options.timeout;
  const Envelope envelope{timeout.count(), static_cast<uint32_t>(call.peer.size()), call.method.id, is_bulk,
                          call.method.delivery == Delivery::kRepeatable};
  call.request.header.insert(
      0, std::string(reinterpret_cast<const char*>(&envelope), sizeof(envelope)) + call.peer);
  Method method = is_bulk ? kRelayBulkMethod : kRelayControlMethod;
  method.delivery = call.method.delivery;
  return {relay, method, std::move(call.request), std::move(call.options),
          [relay, on_result = std::move(call.on_result)](CallResult result) {
            on_result(unwrap_result(std::move(result), relay));
          }};
}

}  // namespace roundtrip
