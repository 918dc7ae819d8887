#include "cluster/node/identity/advertised_address.h"

#include <gmock/gmock.h>

namespace roundtrip {
namespace {

TEST(AdvertisedAddressTest, AWildcardBecomesTheSeedThatNamesThisMachine) {
  NodeOptions options{.seeds = {"127.0.0.1:7000", "localhost:7400"}, .listen_address = {"0.0.0.0", 7400}};
  EXPECT_EQ(format_address(select_advertised_address(options)), "localhost:7400");
  options.listen_address.port = 7500;
  EXPECT_EQ(format_address(select_advertised_address(options)), "127.0.0.1:7500");
}

}  // namespace
}  // namespace roundtrip
