#include "cluster/coordinator/planning/piece_holders.h"

#include <gmock/gmock.h>

namespace roundtrip {
namespace {

constexpr size_t kNodeCount = 48;
constexpr size_t kPieceCount = 8 * kNodeCount;
constexpr size_t kCopyCount = 3;
constexpr int kMeanCopyCount = 8 * kCopyCount;

struct Distribution {
  std::vector<int> copy_counts = std::vector<int>(kNodeCount);
  int outsider_copy_count = 0;
};

// Partition p has the hosts from p * host_count on.
Distribution distribute_copies(size_t host_count, const std::vector<double>& speeds) {
  const size_t partition_count = kNodeCount / host_count;
  std::vector<PieceCandidates> pieces(kPieceCount, {.host_count = host_count});
  for (size_t piece = 0; piece < kPieceCount; ++piece) {
    for (size_t position = 0; position < 12; ++position) {
      const size_t offset =
          position < host_count ? (piece / partition_count + position) % host_count : position;
      pieces[piece].nodes.push_back((piece % partition_count * host_count + offset) % kNodeCount);
    }
  }
  const std::vector<PieceCandidates> candidates = pieces;
  balance_piece_holders(pieces, speeds, kCopyCount);
  Distribution distribution;
  for (size_t piece = 0; piece < kPieceCount; ++piece) {
    EXPECT_TRUE(std::ranges::is_permutation(pieces[piece].nodes, candidates[piece].nodes));
    for (const NodeIndex node : std::span(pieces[piece].nodes).first(kCopyCount)) {
      ++distribution.copy_counts[node];
      distribution.outsider_copy_count += node / host_count != piece % partition_count;
    }
  }
  return distribution;
}

TEST(PieceHoldersTest, KeepsAllCopiesOnEquallyFastHosts) {
  for (const size_t host_count : {3, 4, 6}) {
    const Distribution distribution = distribute_copies(host_count, std::vector<double>(kNodeCount, 1));
    EXPECT_EQ(distribution.outsider_copy_count, 0) << host_count;
    EXPECT_LE(std::ranges::max(distribution.copy_counts), kMeanCopyCount + 1) << host_count;
  }
}

TEST(PieceHoldersTest, SpreadsTheCopiesOfAnOmittedOrSlowHost) {
  std::vector<double> speeds(kNodeCount, 1);
  speeds[7] = speeds[8] = speeds[30] = 0;
  speeds[20] = 0.5;
  for (const size_t host_count : {1, 2, 3, 4}) {
    const Distribution distribution = distribute_copies(host_count, speeds);
    EXPECT_EQ(distribution.copy_counts[7] + distribution.copy_counts[8] + distribution.copy_counts[30], 0);
    EXPECT_LE(distribution.copy_counts[20], 0.7 * kMeanCopyCount) << host_count;
    EXPECT_LE(std::ranges::max(distribution.copy_counts), 1.35 * kMeanCopyCount) << host_count;
  }
}

}  // namespace
}  // namespace roundtrip
