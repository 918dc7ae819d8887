#include "net/frame.h"

#include <cstring>

namespace roundtrip {

std::optional<Error> check_message_size(const OutgoingMessage& message) {
  const size_t body_size = message.body.get_bytes().size();
  if (message.header.size() <= kMessageHeaderBytesMax && body_size <= kMessageBodyBytesMax)
    return std::nullopt;
  return Error(ErrorCode::kInvalidInput, "message has {} header and {} body bytes; the limits are {} and {}",
               message.header.size(), body_size, kMessageHeaderBytesMax, kMessageBodyBytesMax);
}

OutgoingFrame::OutgoingFrame(FrameHeader frame_header, OutgoingMessage message)
    : header(frame_header), body(std::move(message.body)) {
  header.header_size = static_cast<uint32_t>(message.header.size());
  header.body_size = static_cast<uint32_t>(body.get_bytes().size());
  prefix.reserve(sizeof(header) + message.header.size());
  prefix.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(message.header);
}

void FrameDecoder::commit_bytes(size_t size) {
  target_ = target_.subspan(size);
  while (target_.empty()) finish_part();
}

void FrameDecoder::append_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), target_.size());
    std::memcpy(target_.data(), bytes.data(), size);
    bytes = bytes.subspan(size);
    commit_bytes(size);
  }
}

void FrameDecoder::validate_header() const {
  const bool is_size_valid = is_large_frame_allowed_ ? header_.header_size <= kMessageHeaderBytesMax &&
                                                           header_.body_size <= kMessageBodyBytesMax
                                                     : header_.get_frame_size() <= kHandshakeFrameBytesMax;
  if (header_.kind < FrameKind::kHandshake || header_.kind > FrameKind::kKeepAlive ||
      header_.method_id >= kMethodIdLimit || !is_size_valid) {
    throw Error(ErrorCode::kCorrupt, "invalid frame: kind={} method_id={} header_size={} body_size={}",
                static_cast<int>(header_.kind), header_.method_id, header_.header_size, header_.body_size);
  }
}

void FrameDecoder::finish_part() {
  switch (part_) {
    case Part::kFrameHeader:
      validate_header();
      message_.header.resize(header_.header_size);
      target_ = {reinterpret_cast<uint8_t*>(message_.header.data()), message_.header.size()};
      part_ = Part::kMessageHeader;
      break;
    case Part::kMessageHeader:
      message_.body.resize(header_.body_size);
      target_ = message_.body;
      part_ = Part::kBody;
      break;
    case Part::kBody:
      target_ = get_header_bytes();
      part_ = Part::kFrameHeader;
      handler_(header_, std::exchange(message_, {}));
      break;
  }
}

}  // namespace roundtrip
