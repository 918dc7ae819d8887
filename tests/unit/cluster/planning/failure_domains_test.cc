#include "cluster/coordinator/membership/failure_domains.h"

#include <gmock/gmock.h>

namespace roundtrip {
namespace {

using testing::ElementsAre;

// Each node is its reported machine, followed by its keys.
std::vector<std::string> merge_nodes(const std::vector<std::vector<std::string>>& nodes) {
  std::vector<NodeInfo> infos(nodes.size());
  std::vector<NodeInfo*> pointers;
  for (size_t index = 0; index < nodes.size(); ++index) {
    infos[index].set_machine(nodes[index].front());
    infos[index].mutable_machine_keys()->Assign(nodes[index].begin() + 1, nodes[index].end());
    pointers.push_back(&infos[index]);
  }
  merge_failure_domains(pointers);
  std::vector<std::string> names;
  for (const NodeInfo& info : infos) names.push_back(info.machine());
  return names;
}

TEST(FailureDomains, AHostOrANetworkStackConnectsNodes) {
  EXPECT_THAT(
      merge_nodes(
          {{"b", "b", "stack 1"}, {"c", "c", "stack 4"}, {"a", "a", "stack 2"}, {"b", "b", "stack 2"}}),
      ElementsAre("a", "c", "a", "a"));
}

TEST(FailureDomains, ARecordOfAnEarlierReleaseAndAnOperatorsNameAreKept) {
  EXPECT_THAT(
      merge_nodes({{"10.0.0.1", "10.0.0.1", "stack"}, {"server", "server", "stack"}, {"server"}, {"rack"}}),
      ElementsAre("server", "server", "server", "rack"));
}

}  // namespace
}  // namespace roundtrip
