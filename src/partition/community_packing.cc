// Fills one partition after another, in small steps. All sizes are in units of a mean partition, and the
// imbalance is how far the degrees and the products of everything placed so far are ahead of its vertices, or
// behind them.
#include "partition/community_packing.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace roundtrip {
namespace {

// The limits of the imbalance. One partition can deviate by twice as much.
constexpr double kDegreeTolerance = 0.02;
constexpr double kProductTolerance = 0.06;
// This slack doubles both.
constexpr double kDoublingSlack = 0.075;
// No community is cut for this many vertices. The ranking evens them out with those of the lowest degrees.
constexpr double kVertexTolerance = 0.015;
constexpr double kStepSize = 1.0 / 128;
constexpr double kRoundingError = 1e-9;

class CommunityPacker {
 public:
  CommunityPacker(std::span<const CommunitySize> communities, uint32_t partition_count, double slack)
      : partition_count_(partition_count), slack_(slack), parts_(communities.size()) {
    CommunitySize mean;
    for (const CommunitySize& size : communities) mean.add_share(size, 1.0 / partition_count);
    for (size_t index = 0; index < communities.size(); ++index) {
      const CommunitySize& size = communities[index];
      if (size.vertex_count == 0) continue;
      remainders_.push_back({index,
                             {size.vertex_count / mean.vertex_count, size.degree_sum / mean.degree_sum,
                              size.product_sum / mean.product_sum}});
    }
  }

  std::vector<std::vector<CommunityPart>> fill_partitions() {
    for (; partition_ + 1 < partition_count_; ++partition_) {
      const double even_end =
          placed_.vertex_count + (partition_count_ - placed_.vertex_count) / (partition_count_ - partition_);
      vertex_end_ =
          slack_ > 0 ? std::max(even_end, placed_.vertex_count + 1 + slack_ - kVertexTolerance) : even_end;
      while (!remainders_.empty() && even_end - placed_.vertex_count > kVertexTolerance) {
        place_community(*std::ranges::max_element(
            remainders_, {}, [&](const Remainder& remainder) { return get_preference(remainder); }));
        std::erase_if(remainders_, [](const Remainder& remainder) { return remainder.share == 0; });
      }
    }
    for (Remainder& remainder : remainders_) place_share(remainder, remainder.share);
    return std::move(parts_);
  }

 private:
  struct Remainder {
    size_t index;
    CommunitySize size;  // of the whole community
    double share = 1;
  };

  double get_free_vertex_count() const { return vertex_end_ - placed_.vertex_count; }
  bool can_fit(const Remainder& remainder) const {
    return remainder.size.vertex_count * remainder.share <= get_free_vertex_count() + kVertexTolerance;
  }
  bool is_in_partition(const Remainder& remainder) const {
    return !parts_[remainder.index].empty() && parts_[remainder.index].back().partition == partition_;
  }

  // After placing `share` of a community. It is tolerable up to 1.
  double predict_imbalance(const Remainder& remainder, double share) const {
    CommunitySize sum = placed_;
    sum.add_share(remainder.size, share);
    const double degree_error = (sum.degree_sum - sum.vertex_count) / kDegreeTolerance;
    const double product_error = (sum.product_sum - sum.vertex_count) / kProductTolerance;
    const double tolerance_factor = 1 + slack_ / kDoublingSlack;
    return (degree_error * degree_error + product_error * product_error) /
           (tolerance_factor * tolerance_factor);
  }

  double get_step_share(const Remainder& remainder) const {
    const auto& [vertex_count, degree_sum, product_sum] = remainder.size;
    return std::min({remainder.share, get_free_vertex_count() / vertex_count,
                     kStepSize / std::max({vertex_count, degree_sum, product_sum})});
  }

  // Whole communities keep the most edges local. A cut costs the least in one that is already cut, and
  // otherwise in the largest.
  std::tuple<bool, bool, bool, double> get_preference(const Remainder& remainder) const {
    return {can_fit(remainder) && predict_imbalance(remainder, remainder.share) <= 1, can_fit(remainder),
            slack_ > 0 && remainder.share < 1 && !can_fit(remainder),
            remainder.size.degree_sum * remainder.share};
  }

  // Places as much of `remainder` as the partition can take, with what is needed of others to balance it.
  void place_community(Remainder& remainder) {
    while (remainder.share > 0 && get_free_vertex_count() > kRoundingError) {
      if (can_fit(remainder) && predict_imbalance(remainder, remainder.share) <= 1)
        return place_share(remainder, remainder.share);
      Remainder& next =
          predict_imbalance(remainder, get_step_share(remainder)) <= 1 ? remainder : select_complement();
      place_share(next, get_step_share(next));
    }
  }

  // Prefers a community that the partition already has, as long as it lowers the imbalance.
  Remainder& select_complement() {
    return *std::ranges::min_element(remainders_, {}, [&](const Remainder& remainder) {
      const double imbalance = predict_imbalance(remainder, get_step_share(remainder));
      return std::tuple(remainder.share == 0,
                        !is_in_partition(remainder) || imbalance >= predict_imbalance(remainder, 0),
                        imbalance);
    });
  }

  void place_share(Remainder& remainder, double share) {
    if (!is_in_partition(remainder)) parts_[remainder.index].push_back({partition_, 0});
    parts_[remainder.index].back().share += share;
    placed_.add_share(remainder.size, share);
    remainder.share -= share;
  }

  uint32_t partition_count_;
  double slack_;
  std::vector<std::vector<CommunityPart>> parts_;
  std::vector<Remainder> remainders_;
  uint32_t partition_ = 0;
  CommunitySize placed_;
  double vertex_end_ = 0;  // the placed vertices with which the partition is full
};

}  // namespace

std::vector<std::vector<CommunityPart>> pack_communities(std::span<const CommunitySize> communities,
                                                         uint32_t partition_count, double slack) {
  return CommunityPacker(communities, partition_count, slack).fill_partitions();
}

PlacementEstimate estimate_placement(std::span<const CommunitySize> communities, uint32_t partition_count,
                                     double slack, double internal_share) {
  const std::vector<std::vector<CommunityPart>> parts = pack_communities(communities, partition_count, slack);
  CommunitySize graph;
  for (const CommunitySize& size : communities) graph.add_share(size, 1);
  std::vector<double> edge_shares(partition_count);
  std::vector<double> product_shares(partition_count);
  double local_share = 0;
  for (size_t index = 0; index < parts.size(); ++index) {
    for (const auto [partition, share] : parts[index]) {
      const double edge_share = communities[index].degree_sum / graph.degree_sum * share;
      edge_shares[partition] += edge_share;
      product_shares[partition] += communities[index].product_sum / graph.product_sum * share;
      local_share += internal_share * edge_share * share;
    }
  }
  double load_share = 0;
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    const double edge_share = edge_shares[partition];
    local_share += (1 - internal_share) * edge_share * edge_share;
    load_share = std::max({load_share, edge_share, (edge_share + product_shares[partition]) / 2});
  }
  return {partition_count, std::max(1 - local_share, 0.0), load_share * partition_count};
}

}  // namespace roundtrip
