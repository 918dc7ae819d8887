#include <gmock/gmock.h>

#include "api/server/api_context.h"

namespace roundtrip {
namespace {

TEST(PartNodesTest, OmitsADecommissioningNodeThatWasTurnedOff) {
  ClusterStatus status;
  const auto add_node = [&](const std::string& address, NodeState state, bool is_running) {
    NodeStatus& node = *status.add_nodes();
    node.mutable_info()->set_address(address);
    node.set_state(state);
    node.set_is_running(is_running);
  };
  add_node("self", NODE_UP, true);
  add_node("removed", NODE_DECOMMISSIONING, false);
  add_node("draining", NODE_DECOMMISSIONING, true);
  add_node("down", NODE_DOWN, false);
  EXPECT_THAT(list_part_nodes(status, status.nodes(0).info()),
              testing::ElementsAre(testing::Field(&PartNode::address, "self"),
                                   testing::Field(&PartNode::address, "draining")));
}

}  // namespace
}  // namespace roundtrip
