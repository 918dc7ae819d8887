#include "cli/local/port_reservation.h"

#include <gmock/gmock.h>

#include <set>

#include "cli/local/cluster_layout.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

TEST(PortReservationTest, ClustersThatHaveNotBoundTheirPortsGetDisjointBlocks) {
  const TemporaryDirectory registry;
  const TemporaryDirectory cluster;
  std::set<uint16_t> blocks;
  for (int round = 0; round < 10; ++round) {
    for (const uint16_t block : reserve_port_blocks(registry.get_path(), cluster.get_path(), {}, 10)) {
      EXPECT_TRUE(blocks.insert(block).second) << block;
    }
  }
  EXPECT_EQ(blocks.size(), 100);
}

TEST(PortReservationTest, AGrowingClusterKeepsItsBlocks) {
  const TemporaryDirectory registry;
  const std::vector<uint16_t> held = reserve_port_blocks(registry.get_path(), registry.get_path(), {}, 1);
  EXPECT_THAT(reserve_port_blocks(registry.get_path(), registry.get_path(), held, 2),
              testing::ElementsAre(held[0], testing::Ne(held[0])));
}

TEST(ClusterLayoutTest, NodesHaveDistinctPortsWithinTheRequiredBlocks) {
  ClusterLayout layout{.node_count = 1000};
  for (size_t index = 0; index < layout.get_required_block_count(); ++index) {
    layout.port_blocks.push_back(10240 + 2 * index * kPortsPerBlock);
  }
  std::set<std::string> addresses;
  for (unsigned index = 0; index < layout.node_count; ++index) {
    addresses.insert({"http://" + layout.get_peer_address(index), layout.get_endpoint(index)});
  }
  EXPECT_EQ(addresses.size(), 2 * layout.node_count);
}

}  // namespace
}  // namespace roundtrip
