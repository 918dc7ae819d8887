// Non-blocking byte transfer on a connected socket, with or without TLS. Each call makes at most one system
// call. Methods throw kUnavailable when the connection has failed or ended, and kUnauthorized if TLS does.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>

#include "net/frame.h"
#include "net/tls_context.h"

namespace roundtrip {

class SocketStream {
 public:
  struct SendResult {
    size_t consumed_size = 0;  // of the given parts
    size_t written_size = 0;   // to the socket
    bool is_blocked = false;   // wait until the socket is writable, then call again
  };

  virtual ~SocketStream() = default;

  // Passes what has arrived to `decoder`. Returns the bytes read from the socket, and sets `may_have_more`.
  virtual size_t receive_bytes(FrameDecoder& decoder, bool& may_have_more) = 0;
  // Also sends the stream's own pending output, so call it after receive_bytes even with no `parts`. Consumes
  // nothing, without being blocked, during a TLS handshake.
  virtual SendResult send_bytes(std::span<const iovec> parts) = 0;
};

size_t sum_part_sizes(std::span<const iovec> parts);

// Neither takes ownership of `descriptor`.
std::unique_ptr<SocketStream> create_plain_stream(int descriptor);
std::unique_ptr<SocketStream> create_tls_stream(int descriptor, const TlsContext& context, bool is_client);

}  // namespace roundtrip
