#include "exchange/packet_sequencer.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace roundtrip {
namespace {

// A packet of a cut link may arrive before or after its relayed copy.
TEST(PacketSequencerTest, DeliversDuplicatedPacketsOnceAndInOrderForEveryArrivalOrder) {
  std::vector<uint32_t> arrival_order = {0, 0, 1, 1, 2, 2, 3, 3};
  do {
    PacketSequencer sequencer(/*worker_count=*/1);
    for (const uint32_t sequence : arrival_order)
      sequencer.accept_packet({{.kind = PacketKind::kStep, .hop_sequence = sequence}});
    std::vector<Packet> packets;
    sequencer.get_mailbox().take_packets(packets);
    std::vector<uint32_t> delivery_order(packets.size());
    std::ranges::transform(packets, delivery_order.begin(),
                           [](const Packet& packet) { return packet.header.hop_sequence; });
    ASSERT_THAT(delivery_order, testing::ElementsAre(0, 1, 2, 3)) << testing::PrintToString(arrival_order);
  } while (std::ranges::next_permutation(arrival_order).found);
}

}  // namespace
}  // namespace roundtrip
