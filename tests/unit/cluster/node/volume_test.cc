#include <gtest/gtest.h>

#include "cluster/node/identity/failure_domain.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

TEST(VolumeTest, MachinesOfOneRackDoNotShareTheirFreeSpace) {
  const TemporaryDirectory directory;
  NodeOptions options;
  options.machine = "rack";
  options.data_directory = directory.get_path();
  create_directory(options.data_directory / "blobs");
  const auto get_volume = [&](const std::string& address) {
    NodeInfo info;
    info.set_machine(options.machine);
    info.set_address(address);
    return identify_volume(options, info);
  };
  EXPECT_EQ(get_volume("first:7400"), get_volume("first:7410"));
  EXPECT_NE(get_volume("first:7400"), get_volume("second:7400"));
}

}  // namespace
}  // namespace roundtrip
