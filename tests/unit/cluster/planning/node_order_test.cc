#include "cluster/coordinator/membership/node_order.h"

#include <gmock/gmock.h>

#include "unit/cluster/membership_fixture.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;

using NodeOrderTest = MembershipFixture;

TEST_F(NodeOrderTest, ComparesTheNumbersInAddressesByValue) {
  add_nodes("zzaaaaaaaazz");
  EXPECT_THAT(group_nodes_by_machine(membership, {{11, 2, 10, 9, 1}}),
              ElementsAre(ElementsAre(1, 10, 11), ElementsAre(2, 9)));
}

TEST_F(NodeOrderTest, SelectsNodesThatAreFarApartInAddressOrder) {
  add_nodes("abcdefghijklmnop");
  const std::vector<NodeIndex> nodes = membership.list_usable_nodes();
  EXPECT_THAT(select_spread_nodes(membership, nodes, 4), ElementsAre(0, 8, 4, 12));
  EXPECT_THAT(select_spread_nodes(membership, nodes, 4, {{3, 11}}), ElementsAre(3, 11, 7, 15));
}

TEST_F(NodeOrderTest, SelectsEquallyManyNodesOfEachFailureDomain) {
  add_nodes("aaaaaaaaaaaabbcc");
  const std::vector<NodeIndex> nodes = membership.list_usable_nodes();
  EXPECT_THAT(select_spread_nodes(membership, nodes, 6), testing::IsSupersetOf({12, 13, 14, 15}));
  EXPECT_THAT(select_spread_nodes(membership, nodes, 99), testing::UnorderedElementsAreArray(nodes));
}

}  // namespace
}  // namespace roundtrip
