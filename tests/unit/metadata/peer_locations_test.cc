#include "metadata/supervisor/peer_locations.h"

#include <gtest/gtest.h>

namespace roundtrip {
namespace {

MemberReport make_report(uint64_t location_digest) {
  MemberReport report;
  report.set_location_digest(location_digest);
  return report;
}

class PeerLocations : public testing::Test {
 protected:
  const MemberReport old_machine_ = make_report(10), replacement_ = make_report(11);
  MemberReport first_ = make_report(1), second_ = make_report(2);
};

TEST_F(PeerLocations, StopIdCoversOneMachinePerName) {
  EXPECT_TRUE(try_record_peer_locations(first_, {old_machine_, first_, second_}));
  EXPECT_TRUE(try_record_peer_locations(first_, {std::nullopt, first_, second_}));
  EXPECT_TRUE(try_record_peer_locations(first_, {old_machine_, first_, second_}));
  EXPECT_FALSE(try_record_peer_locations(first_, {replacement_, first_, second_}));
}

TEST_F(PeerLocations, MemberIsDisputedWhileTwoSeedsReachDifferentMachines) {
  ASSERT_TRUE(try_record_peer_locations(first_, {old_machine_, first_, second_}));
  EXPECT_EQ(find_disputed_member({old_machine_, first_, second_}), std::nullopt);
  EXPECT_EQ(count_location_records({old_machine_, first_, second_}, 0), 1U);
  EXPECT_EQ(count_location_records({old_machine_, first_, second_}, 1), 0U);
  ASSERT_TRUE(try_record_peer_locations(second_, {replacement_, first_, second_}));
  EXPECT_EQ(find_disputed_member({old_machine_, first_, second_}), 0U);
  EXPECT_EQ(find_disputed_member({replacement_, first_, second_}), 0U);
}

TEST_F(PeerLocations, UnreachableMachineYieldsToTheOneThatAnotherSeedReaches) {
  ASSERT_TRUE(try_record_peer_locations(first_, {old_machine_, first_, second_}));
  ASSERT_TRUE(try_record_peer_locations(second_, {replacement_, first_, second_}));
  EXPECT_FALSE(try_record_peer_locations(first_, {std::nullopt, first_, second_}));
}

}  // namespace
}  // namespace roundtrip
