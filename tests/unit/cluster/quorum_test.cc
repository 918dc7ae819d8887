// A node's address is one letter, so a string stands for a set of nodes.
#include "cluster/witness/quorum.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <string_view>
#include <vector>

namespace roundtrip {
namespace {

WitnessSet make_list(std::string_view nodes) {
  WitnessSet list;
  for (const char node : nodes) list.add_addresses(std::string(1, node));
  return list;
}

WitnessConfiguration make_configuration(uint64_t version, std::string_view nodes,
                                        const std::vector<std::string_view>& previous_lists = {}) {
  WitnessConfiguration configuration;
  configuration.set_version(version);
  *configuration.mutable_list() = make_list(nodes);
  for (const std::string_view list : previous_lists) *configuration.add_previous_lists() = make_list(list);
  return configuration;
}

bool has_node(std::string_view nodes, const std::string& address) {
  return nodes.find(address) != std::string_view::npos;
}

struct Reports {
  std::string full;
  std::string wiped;
  std::string decommissioned;
  std::vector<WitnessConfiguration> configurations;
  std::string default_list;
};

MergedReports merge(const WitnessConfiguration& stored, const Reports& reports) {
  return merge_reports(stored, reports.configurations, make_list(reports.default_list),
                       [&](const std::string& address) {
                         if (has_node(reports.full, address)) return ReportState::kFull;
                         if (has_node(reports.wiped, address)) return ReportState::kWithoutConfiguration;
                         return has_node(reports.decommissioned, address) ? ReportState::kDecommissioned
                                                                          : ReportState::kAwaited;
                       });
}

std::string list_awaited_nodes(const WitnessConfiguration& stored, const Reports& reports) {
  return fmt::to_string(fmt::join(merge(stored, reports).awaited_addresses, ""));
}

bool is_confirmed(const WitnessConfiguration& configuration, std::string_view logged,
                  std::string_view pending = "", std::string_view decommissioned = "") {
  return has_write_quorum(configuration, [&](const std::string& address) {
    if (has_node(logged, address)) return WriteState::kLogged;
    if (has_node(pending, address)) return WriteState::kPending;
    return has_node(decommissioned, address) ? WriteState::kDecommissioned : WriteState::kUnavailable;
  });
}

TEST(QuorumTest, ReportsEndTheWaitExactlyIfTheOtherWitnessesCannotHaveConfirmedAWrite) {
  for (std::string nodes = "abc"; nodes.size() <= 9; nodes += static_cast<char>(nodes.back() + 1)) {
    const WitnessConfiguration configuration = make_configuration(1, nodes);
    for (unsigned mask = 0; mask < 1U << nodes.size(); ++mask) {
      std::string reporters;
      std::string others;
      for (size_t index = 0; index < nodes.size(); ++index)
        ((mask >> index & 1) != 0 ? reporters : others) += nodes[index];
      EXPECT_NE(list_awaited_nodes(configuration, {.full = reporters}).empty(),
                is_confirmed(configuration, others))
          << reporters << " of " << nodes;
    }
  }
}

TEST(QuorumTest, ShortListNeedsThoseThatAreUpForAWriteAndAllForARestart) {
  const WitnessConfiguration configuration = make_configuration(1, "ab");
  EXPECT_FALSE(is_confirmed(configuration, "a", "b"));
  EXPECT_TRUE(is_confirmed(configuration, "a"));
  EXPECT_TRUE(is_confirmed(configuration, ""));
  EXPECT_EQ(list_awaited_nodes(configuration, {.full = "a"}), "b");
  EXPECT_EQ(list_awaited_nodes({}, {}), "");
}

TEST(QuorumTest, JointConfigurationNeedsEveryList) {
  const WitnessConfiguration configuration = make_configuration(2, "cde", {"abc"});
  EXPECT_FALSE(is_confirmed(configuration, "cde"));
  EXPECT_FALSE(is_confirmed(configuration, "abc"));
  EXPECT_TRUE(is_confirmed(configuration, "bcd"));
}

TEST(QuorumTest, EveryAbsentWitnessMustBeDecommissioned) {
  const WitnessConfiguration configuration = make_configuration(1, "abcde");
  EXPECT_FALSE(is_confirmed(configuration, "ab", "", "cd"));
  EXPECT_TRUE(is_confirmed(configuration, "ab", "", "cde"));
  EXPECT_EQ(list_awaited_nodes(configuration, {.full = "ab", .decommissioned = "cd"}), "e");
  EXPECT_EQ(list_awaited_nodes(configuration, {.full = "ab", .decommissioned = "cde"}), "");
}

TEST(QuorumTest, WipedWitnessIsNoEvidenceAndIsNotAwaited) {
  const WitnessConfiguration configuration = make_configuration(1, "abc");
  EXPECT_EQ(list_awaited_nodes(configuration, {.full = "a", .wiped = "b"}), "c");
  EXPECT_EQ(list_awaited_nodes(configuration, {.full = "a", .wiped = "bc"}), "");
}

TEST(QuorumTest, LaterFinalListReplacesTheStoredOne) {
  const WitnessConfiguration stored = make_configuration(1, "abc");
  const std::vector reported = {make_configuration(2, "cde"), make_configuration(3, "fgh")};
  EXPECT_EQ(list_awaited_nodes(stored, {.full = "abcdef", .configurations = reported}), "gh");
  const MergedReports merged = merge(stored, {.full = "fg", .configurations = reported});
  EXPECT_THAT(merged.awaited_addresses, testing::IsEmpty());
  EXPECT_EQ(digest_configuration(merged.configuration), digest_configuration(reported[1]));
}

TEST(QuorumTest, LaterJointConfigurationAddsItsListUntilTheNextChangeIsFinal) {
  const WitnessConfiguration stored = make_configuration(1, "abc");
  const std::vector reported = {make_configuration(2, "def", {"abc"})};
  EXPECT_EQ(list_awaited_nodes(stored, {.full = "abcd", .configurations = reported}), "ef");
  const MergedReports merged = merge(stored, {.full = "abde", .configurations = reported});
  EXPECT_THAT(merged.awaited_addresses, testing::IsEmpty());
  EXPECT_EQ(merged.configuration.version(), 3);
  EXPECT_FALSE(is_confirmed(merged.configuration, "abcd"));
}

TEST(QuorumTest, MetadataWithoutAListNeedsAQuorumOfTheRecordedNodes) {
  EXPECT_EQ(list_awaited_nodes({}, {.wiped = "ab", .default_list = "abcde"}), "cde");
  EXPECT_EQ(list_awaited_nodes({}, {.wiped = "abc", .default_list = "abcde"}), "");
}

}  // namespace
}  // namespace roundtrip
