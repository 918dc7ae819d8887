#pragma once

#include <vector>

#include "exchange/exchange.h"

namespace roundtrip {

// Sends `bytes` as part of a byte stream: the receiver's batches may end anywhere in it.
void send_bytes(Round& round, uint32_t destination, ByteSpan bytes);

// Collective. Sends outgoing[i] to worker i, and returns what each worker sent to this one, by worker index.
std::vector<Buffer> exchange_buffers(Exchange& exchange, std::vector<Buffer> outgoing);

}  // namespace roundtrip
