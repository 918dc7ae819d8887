#pragma once

#include <vector>

#include "exchange/exchange.h"

namespace roundtrip {

// Sends `bytes` as part of a byte stream: the receiver's batches may end after any multiple of 512 of them.
void send_bytes(Round& round, uint32_t destination, ByteSpan bytes);

// Collective. Sends outgoing[i] to worker i, and returns what each worker sent to this one, by worker index.
std::vector<Buffer> exchange_buffers(Exchange& exchange, std::vector<Buffer> outgoing);

template <class Value>
std::vector<Value> decode_values(std::span<const Buffer> buffers) {
  std::vector<Value> values;
  for (const Buffer& buffer : buffers) values.push_back(ByteReader(buffer).read_value<Value>());
  return values;
}

// exchange_buffers for one value per worker.
template <class Value>
std::vector<Value> exchange_values(Exchange& exchange, const std::vector<Value>& outgoing) {
  std::vector<Buffer> buffers;
  for (const Value& value : outgoing) append_value(buffers.emplace_back(), value);
  return decode_values<Value>(exchange_buffers(exchange, std::move(buffers)));
}

// Exchange::gather_all for one value.
template <class Value>
std::vector<Value> gather_values(Exchange& exchange, const Value& value) {
  Buffer bytes;
  append_value(bytes, value);
  return decode_values<Value>(exchange.gather_all(bytes));
}

}  // namespace roundtrip
