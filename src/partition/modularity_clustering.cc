#include "partition/modularity_clustering.h"

#include <bit>
#include <numeric>
#include <vector>

#include "base/sort.h"
#include "graph/packed_key.h"

namespace roundtrip {
namespace {

constexpr int kSweepCountMax = 8;
constexpr int kLevelCountMax = 8;
// A tie is weak if a node has more than this many times as many arcs to itself.
constexpr int64_t kWeakTieRatio = 8;

Array<uint32_t> make_singletons(uint32_t node_count) {
  Array<uint32_t> clusters(node_count);
  std::iota(clusters.begin(), clusters.end(), 0);
  return clusters;
}

// The graph whose nodes are the clusters of the level below.
class Level {
 public:
  Level(std::span<const uint64_t> edges, const Array<uint32_t>& nodes, double weak_share_max)
      : offsets_(nodes.size() + 1, 0),
        degrees_(nodes.size()),
        internal_degrees_(nodes.size()),
        degree_sum_(2 * std::ssize(edges)),
        weak_degree_max_(static_cast<int64_t>(weak_share_max * static_cast<double>(degree_sum_))),
        clusters_(make_singletons(nodes.size())),
        cluster_weights_(nodes.size()) {
    Array<uint64_t> keys;
    for (const uint64_t edge : edges) {
      const uint64_t key = pack_key(nodes[get_high_half(edge)], nodes[get_low_half(edge)]);
      for (const uint64_t arc : {key, std::rotl(key, 32)}) {
        ++degrees_[get_high_half(arc)];
        if (get_high_half(arc) == get_low_half(arc)) {
          ++internal_degrees_[get_high_half(arc)];
        } else {
          keys.push_back(arc);
        }
      }
    }
    sort_keys(keys);
    for (size_t i = 0; i < keys.size(); ++i) {
      if (i == 0 || keys[i] != keys[i - 1]) {
        arcs_.push_back({get_low_half(keys[i]), 0});
        ++offsets_[get_high_half(keys[i]) + 1];
      }
      ++arcs_.back().weight;
    }
    std::inclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin());
    cluster_degrees_ = degrees_;
  }

  uint32_t get_cluster(uint32_t node) const { return clusters_[node]; }

  // Returns whether any node has moved.
  bool move_nodes() {
    bool has_moved = false;
    for (uint32_t node = 0; node < clusters_.size(); ++node) {
      cluster_degrees_[clusters_[node]] -= degrees_[node];
      const uint32_t cluster = select_cluster(node);
      cluster_degrees_[cluster] += degrees_[node];
      has_moved |= std::exchange(clusters_[node], cluster) != cluster;
    }
    return has_moved;
  }

 private:
  struct Arc {
    uint32_t neighbor;
    uint32_t weight;
  };

  uint32_t select_cluster(uint32_t node) {
    const std::span<const Arc> arcs(arcs_.data() + offsets_[node], arcs_.data() + offsets_[node + 1]);
    for (const Arc& arc : arcs) cluster_weights_[clusters_[arc.neighbor]] += arc.weight;
    const auto get_gain = [&](uint32_t cluster) {
      return cluster_weights_[cluster] * degree_sum_ - cluster_degrees_[cluster] * degrees_[node];
    };
    uint32_t best_cluster = clusters_[node];
    for (const Arc& arc : arcs) {
      const uint32_t cluster = clusters_[arc.neighbor];
      const bool may_join = cluster_degrees_[cluster] + degrees_[node] <= weak_degree_max_ ||
                            cluster_weights_[cluster] * kWeakTieRatio >= internal_degrees_[node];
      if (may_join && get_gain(cluster) > get_gain(best_cluster)) best_cluster = cluster;
    }
    for (const Arc& arc : arcs) cluster_weights_[clusters_[arc.neighbor]] = 0;
    return best_cluster;
  }

  Array<uint32_t> offsets_;
  Array<Arc> arcs_;
  std::vector<int64_t> degrees_;
  std::vector<int64_t> internal_degrees_;
  int64_t degree_sum_;
  int64_t weak_degree_max_;
  Array<uint32_t> clusters_;
  std::vector<int64_t> cluster_degrees_;
  std::vector<int64_t> cluster_weights_;  // of one node's arcs; zero between calls of select_cluster
};

}  // namespace

Array<uint32_t> cluster_by_modularity(std::span<const uint64_t> edges, uint32_t node_count,
                                      double weak_share_max) {
  Array<uint32_t> clusters = make_singletons(node_count);
  for (int level_count = 0; level_count < kLevelCountMax; ++level_count) {
    Level level(edges, clusters, weak_share_max);
    int sweep_count = 0;
    while (sweep_count < kSweepCountMax && level.move_nodes()) ++sweep_count;
    if (sweep_count == 0) break;
    for (uint32_t& cluster : clusters) cluster = level.get_cluster(cluster);
  }
  return clusters;
}

}  // namespace roundtrip
