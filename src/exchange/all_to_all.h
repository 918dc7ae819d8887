#pragma once

#include <vector>

#include "exchange/exchange.h"

namespace roundtrip {

// Sends `bytes` as part of a byte stream: the receiver's batches may end after any multiple of 512 of them.
void send_bytes(Round& round, uint32_t destination, ByteSpan bytes);

// Collective. Sends outgoing[i] to worker i, and returns what each worker sent to this one, by worker index.
std::vector<Buffer> exchange_buffers(Exchange& exchange, std::vector<Buffer> outgoing);

// Exchange::gather_all for one value.
template <class Value>
std::vector<Value> gather_values(Exchange& exchange, const Value& value) {
  Buffer bytes;
  append_value(bytes, value);
  std::vector<Value> values;
  for (const Buffer& part : exchange.gather_all(bytes))
    values.push_back(ByteReader(part).read_value<Value>());
  return values;
}

}  // namespace roundtrip
