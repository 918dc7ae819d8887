#include "exchange/packet.h"

#include "base/bytes.h"

namespace roundtrip {

std::string encode_packet_header(const PacketHeader& header, std::string_view attempt_id) {
  std::string bytes;
  bytes.reserve(sizeof(header) + attempt_id.size());
  bytes.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(attempt_id);
  return bytes;
}

PacketHeader decode_packet_header(std::string_view bytes, std::string_view& attempt_id) {
  const auto header = ByteReader(as_bytes(bytes)).read_value<PacketHeader>();
  attempt_id = bytes.substr(sizeof(header));
  if (header.kind < PacketKind::kBatch || header.kind > PacketKind::kAbort ||
      attempt_id.size() > kAttemptIdBytesMax) {
    throw Error(ErrorCode::kCorrupt, "invalid exchange packet: kind={} attempt_id_bytes={}",
                static_cast<int>(header.kind), attempt_id.size());
  }
  return header;
}

}  // namespace roundtrip
