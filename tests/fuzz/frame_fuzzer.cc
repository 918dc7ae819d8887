// Feeds arbitrary bytes to the frame decoder and to both ends of the handshake. Checks that the decoded
// frames encode back to the input, whatever the fragment size, and that no input authenticates a peer.
#include "base/bytes.h"
#include "net/frame.h"
#include "net/handshake.h"

namespace roundtrip {
namespace {

void decode_frames(ByteReader input) {
  const uint8_t mode = input.read_value<uint8_t>();
  const size_t fragment_size = input.read_value<uint8_t>() + 1;
  const HandshakeIdentity identity{"secret", "127.0.0.1:1"};
  Handshake handshake(identity, "127.0.0.1:2");
  if (mode & 1) handshake.start();

  ByteReader expected = input;
  FrameDecoder decoder([&](const FrameHeader& header, Message message) {
    if (header.kind == FrameKind::kHandshake) handshake.accept_message(message.header);
    check_invariant(!handshake.is_complete(), "a handshake needs the secret");
    const OutgoingFrame frame(header, {std::move(message.header), std::move(message.body)});
    for (const ByteSpan part : {as_bytes(frame.prefix), frame.body.get_bytes()}) {
      check_invariant(part.size() <= expected.get_remaining_size() &&
                          as_text(part) == as_text(expected.read_bytes(part.size())),
                      "a frame encodes back to its bytes");
    }
  });
  if (mode & 2) decoder.allow_large_frames();
  while (!input.is_at_end()) {
    decoder.append_bytes(input.read_bytes(std::min(fragment_size, input.get_remaining_size())));
  }
  check_invariant(decoder.is_inside_frame() != expected.is_at_end(), "every complete frame is delivered");
}

}  // namespace
}  // namespace roundtrip

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    roundtrip::decode_frames(roundtrip::ByteReader({data, size}));
  } catch (const roundtrip::Error&) {
    // Rejecting the input is correct.
  }
  return 0;
}
