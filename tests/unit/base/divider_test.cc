#include "base/divider.h"

#include <gmock/gmock.h>

#include <random>

namespace roundtrip {
namespace {

TEST(DividerTest, MatchesHardwareDivision) {
  std::mt19937 random(1);
  for (const uint32_t divisor : {1U, 2U, 3U, 7U, 32U, 1000U, 65537U, 1U << 31, UINT32_MAX}) {
    std::vector<uint32_t> values = {0,         divisor - 1, divisor, 1U << 31, UINT32_MAX / divisor * divisor,
                                    UINT32_MAX};
    std::generate_n(std::back_inserter(values), 1000, std::ref(random));
    for (const uint32_t value : values) {
      ASSERT_EQ(Divider(divisor).get_quotient(value), value / divisor);
      ASSERT_EQ(Divider(divisor).get_remainder(value), value % divisor);
    }
  }
}

}  // namespace
}  // namespace roundtrip
