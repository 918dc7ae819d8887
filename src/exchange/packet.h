// What one worker sends to another.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/array.h"

namespace roundtrip {

enum class PacketKind : uint16_t {
  kBatch = 1,      // the body holds records
  kLastBatch = 2,  // a kBatch, possibly empty, that is also the sender's packet of the round's closing step
  kStep = 3,       // the body is the sender's part of a collective operation
  kCredit = 4,     // only the header matters
  kAbort = 5,      // the body is the reason; has no sequence number
};

struct PacketHeader {
  PacketKind kind = PacketKind::kCredit;
  uint16_t channel = 0;
  uint32_t sender = 0;
  uint32_t destination = 0;
  // The earlier packets from the sender to the destination, modulo 2^32.
  uint32_t sequence = 0;
  // The rounds and the collective steps that the sender has finished.
  uint64_t round_index = 0;
  uint64_t step_index = 0;
  // The total batch bytes from the destination that the sender has handled.
  uint64_t consumed_bytes = 0;
  // For kLastBatch, the argument of Round::finish.
  uint64_t contribution = 0;
  // If nonzero, `destination` only passes the packet on to `final_destination`, which the other fields
  // concern.
  uint32_t is_forwarded = 0;
  uint32_t final_destination = 0;
  // These concern the hop from `hop_sender`, which may only pass the packet on, to `destination`: the earlier
  // packets on it, and those that have arrived in the opposite direction, both modulo 2^32.
  uint32_t hop_sender = 0;
  uint32_t hop_sequence = 0;
  uint32_t hop_received_count = 0;
  uint32_t padding = 0;
};
static_assert(sizeof(PacketHeader) == 72);

struct Packet {
  PacketHeader header;
  Buffer body;
};

// Whether every worker has finished the round `round_index`, given that one has finished
// `finished_round_count`.
inline bool is_round_complete(uint64_t round_index, uint64_t finished_round_count) {
  return round_index + 1 < finished_round_count;
}

inline constexpr size_t kAttemptIdBytesMax = 256;

// The wire form of a header: the struct, then the attempt ID.
std::string encode_packet_header(const PacketHeader& header, std::string_view attempt_id);
// Points `attempt_id` into `bytes`. Throws kCorrupt.
PacketHeader decode_packet_header(std::string_view bytes, std::string_view& attempt_id);

}  // namespace roundtrip
