// Delivers arbitrary packets to one worker that runs rounds, reductions and gathers, in a group that is small
// enough for direct steps or large enough for the tree.
#include <array>

#include "exchange/endpoint.h"

namespace roundtrip {
namespace {

// Throws kCorrupt at the end of the input, which ends the worker.
Packet read_packet(ByteReader& input) {
  std::string_view attempt_id;
  Packet packet{
      decode_packet_header(as_text(input.read_bytes(input.read_value<uint8_t>() % 64)), attempt_id)};
  packet.body.append(input.read_bytes(input.read_value<uint8_t>()));
  return packet;
}

void run_operation(Exchange& exchange, uint8_t operation) {
  if (operation == 0) {
    std::array<uint64_t, 2> values{1, 2};
    exchange.reduce_all(values, Reduction::kMax);
  } else if (operation == 1) {
    exchange.gather_all(as_bytes("value"));
  } else {
    uint64_t sum = 0;
    Round round(exchange, std::vector(2, handle_records<uint16_t>([&](uint16_t value) { sum += value; })));
    for (uint64_t i = 0; i < (operation == 2 ? 1 : 400); ++i) round.send(0, i);
    round.finish(sum);
  }
}

void run_worker(ByteReader input) {
  const uint32_t worker_count = input.read_value<uint8_t>() % 40 + 2;
  const uint32_t worker_index = input.read_value<uint8_t>() % worker_count;
  const uint8_t operations = input.read_value<uint8_t>();
  // Each packet that the worker sends is answered from the input. A waiting worker probes the links that it
  // has used, so keeping one link used at all times turns every wait into progress through the input.
  Mailbox mailbox;
  Endpoint endpoint({worker_index, worker_count, worker_count, 0, {}}, mailbox, [&](Packet packet) {
    if (packet.header.kind == PacketKind::kAbort) return;
    mailbox.push_packet(read_packet(input));
    endpoint.send_abort(packet.header.destination == 0 ? 1 : 0, "");
  });
  endpoint.send_abort(0, "");
  Exchange exchange(endpoint);
  for (int shift = 0; shift < 8; shift += 2) run_operation(exchange, operations >> shift & 3);
}

}  // namespace
}  // namespace roundtrip

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    roundtrip::run_worker(roundtrip::ByteReader({data, size}));
  } catch (const roundtrip::Error&) {
    // Rejecting the input is correct.
  }
  return 0;
}
