// An all-to-all collective step that takes about 2 * sqrt(W) packets and connections per worker instead of W,
// at the price of sending each byte twice. Messages take the two hops of grid.h, bundled per hop.
#pragma once

#include <vector>

#include "exchange/endpoint.h"

namespace roundtrip {

struct GridMessage {
  uint32_t peer;  // the destination of a message to send, or the sender of a received one
  uint64_t tag;
  ByteSpan bytes;
};

class GridStep {
 public:
  GridStep(Endpoint& endpoint, uint64_t contribution);

  // Copies the bytes.
  void add_message(const GridMessage& message);
  // Collective. Returns the sum of all workers' contributions.
  uint64_t exchange_messages();
  // Those of one sender are in the order in which it added them. The bytes live as long as this object, and
  // are followed by kArrayPaddingBytes readable ones.
  const std::vector<GridMessage>& get_received_messages() const { return received_messages_; }

 private:
  std::vector<Packet> run_hop(const std::vector<uint32_t>& destinations, size_t source_count);

  Endpoint& endpoint_;
  uint32_t column_count_;
  // For the next hop. Each is a sum of contributions, then per message its peer, tag, size and bytes.
  std::vector<Buffer> bodies_;
  std::vector<Packet> received_packets_;
  std::vector<GridMessage> received_messages_;
};

}  // namespace roundtrip
