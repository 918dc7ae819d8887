#include "cli/command_line.h"

#include <gmock/gmock.h>

#include <array>
#include <cstdlib>

namespace roundtrip {
namespace {

TEST(CommandLineDeathTest, NodeRefusesAPeerPortThatLeavesNoUsableEndpoint) {
  // The libraries have started threads, so the child must be a new execution instead of a fork.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (const char* address : {"127.0.0.1:0", "127.0.0.1:65535"}) {
    const std::array arguments = {"roundtrip", "node",    "--data-dir", "absent",   "--credentials",
                                  "absent",    "--seeds", address,      "--listen", address};
    EXPECT_EXIT(std::_Exit(run_command_line(arguments.size(), arguments.data())), testing::ExitedWithCode(2),
                "--listen has port");
  }
}

}  // namespace
}  // namespace roundtrip
