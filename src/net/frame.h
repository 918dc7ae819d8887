// The unit of the wire protocol: a FrameHeader, the message header and the message body.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "net/message.h"

namespace roundtrip {

enum class FrameKind : uint8_t {
  kHandshake = 1,
  // From the end that opened the connection.
  kRequest = 2,
  kStreamMessage = 3,
  kPing = 4,
  // From the end that accepted it.
  kReply = 5,
  kError = 6,      // the message header is the error's text
  kPong = 7,       // every frame before the matching kPing has been dispatched
  kKeepAlive = 8,  // bytes are arriving, although nothing else is due
};

struct FrameHeader {
  FrameKind kind = FrameKind::kKeepAlive;
  ErrorCode error_code = ErrorCode::kInternal;
  uint16_t method_id = 0;
  uint32_t call_id = 0;
  uint32_t header_size = 0;
  uint32_t body_size = 0;

  size_t get_frame_size() const { return sizeof(FrameHeader) + size_t{header_size} + body_size; }
};
static_assert(sizeof(FrameHeader) == 16);

// The largest frame that an unauthenticated peer can make a node allocate.
inline constexpr size_t kHandshakeFrameBytesMax = 1024;

// Returns kInvalidInput if `message` exceeds the limits of message.h.
std::optional<Error> check_message_size(const OutgoingMessage& message);

struct OutgoingFrame {
  // Sets the sizes in `frame_header`. `message` must pass check_message_size.
  explicit OutgoingFrame(FrameHeader frame_header, OutgoingMessage message = {});

  FrameHeader header;
  std::string prefix;  // the frame header and the message header
  Payload body;
};

// Reassembles frames from a byte stream. The reader writes to get_target, so that a large body is received
// directly into its final allocation. Throws kCorrupt, or what the handler throws, and is then unusable.
class FrameDecoder {
 public:
  using FrameHandler = std::function<void(const FrameHeader& header, Message message)>;
  explicit FrameDecoder(FrameHandler handler) : handler_(std::move(handler)) {}
  FrameDecoder(const FrameDecoder&) = delete;

  // Lifts the limit of kHandshakeFrameBytesMax.
  void allow_large_frames() { is_large_frame_allowed_ = true; }
  bool is_inside_frame() const { return part_ != Part::kFrameHeader || target_.size() < sizeof(header_); }

  // Where the next bytes belong. Never empty.
  std::span<uint8_t> get_target() const { return target_; }
  // Records that the first `size` bytes of the target were written.
  void commit_bytes(size_t size);
  void append_bytes(ByteSpan bytes);

 private:
  enum class Part : uint8_t { kFrameHeader, kMessageHeader, kBody };

  std::span<uint8_t> get_header_bytes() { return {reinterpret_cast<uint8_t*>(&header_), sizeof(header_)}; }
  void validate_header() const;
  void finish_part();

  FrameHandler handler_;
  bool is_large_frame_allowed_ = false;
  FrameHeader header_;
  Message message_;
  Part part_ = Part::kFrameHeader;
  std::span<uint8_t> target_ = get_header_bytes();
};

}  // namespace roundtrip
