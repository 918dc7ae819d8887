#include "search/walks/walk_sampler.h"

#include <map>

#include "base/hash.h"

namespace roundtrip {
namespace {

// A graph is left alone if one walk in this many is simple.
constexpr size_t kWalksPerCycleMax = 8;
constexpr size_t kTrialCount = 128;
// Finding the repeated vertices costs about as much as rewriting the graph.
constexpr size_t kGraphSizePerSample = 16;

class WalkSampler {
 public:
  explicit WalkSampler(const WalkGraph& graph)
      : graph_(graph), reference_sums_(graph.get_references().size()) {
    for (const WalkGraph::Entry& entry : graph.get_entries()) add_list(graph.get_predecessors(entry));
    double sum = 0;
    for (const WalkGraph::Pairing& pairing : graph.get_pairings()) {
      pairing_sums_.push_back(sum += double{pairing.walk_counts[kForward]} * pairing.walk_counts[kBackward]);
      for (const Direction side : kDirections) add_list(graph.get_entries(pairing, side));
    }
  }

  // Appends the vertices that one random walk repeats, and returns whether it is simple.
  bool draw_walk(std::vector<Vertex>& repeated) {
    const WalkGraph::Pairing& pairing = graph_.get_pairings()[draw_index(pairing_sums_)];
    walk_ = {pairing.meeting};
    for (const Direction side : kDirections) {
      for (const auto* entry = draw_entry(graph_.get_entries(pairing, side)); entry->depth > 0;
           entry = draw_entry(graph_.get_predecessors(*entry))) {
        walk_.push_back(entry->vertex);
      }
    }
    std::ranges::sort(walk_);
    const size_t earlier_count = repeated.size();
    for (size_t i = 1; i < walk_.size(); ++i) {
      if (walk_[i] == walk_[i - 1]) repeated.push_back(walk_[i]);
    }
    return repeated.size() == earlier_count;
  }

 private:
  std::span<double> get_sums(WalkGraph::EntryList list) {
    return {&reference_sums_[list.data() - graph_.get_references().data()], list.size()};
  }
  void add_list(WalkGraph::EntryList list) {
    double sum = 0;
    for (size_t i = 0; list.size() > 1 && i < list.size(); ++i)
      get_sums(list)[i] = sum += graph_.get_entries()[list[i]].walk_count;
  }
  size_t draw_index(std::span<const double> sums) {
    const double value = static_cast<double>(mix_bits(++draw_count_) >> 11) * 0x1p-53 * sums.back();
    return std::upper_bound(sums.begin(), sums.end() - 1, value) - sums.begin();
  }
  const WalkGraph::Entry* draw_entry(WalkGraph::EntryList list) {
    return &graph_.get_entries()[list[list.size() == 1 ? 0 : draw_index(get_sums(list))]];
  }

  const WalkGraph& graph_;
  Array<double> pairing_sums_;    // running sums of walk counts
  Array<double> reference_sums_;  // the same within each list
  uint64_t draw_count_ = 0;
  std::vector<Vertex> walk_;
};

}  // namespace

bool has_enough_simple_walks(const WalkGraph& graph) {
  WalkSampler sampler(graph);
  std::vector<Vertex> repeated;
  size_t simple_count = 0;
  for (size_t trial = 0; trial < kTrialCount; ++trial) {
    simple_count += sampler.draw_walk(repeated);
    if (simple_count * kWalksPerCycleMax >= kTrialCount) return true;
  }
  return false;
}

std::vector<Vertex> sample_repeated_vertices(const WalkGraph& graph) {
  WalkSampler sampler(graph);
  std::vector<Vertex> repeated;
  for (size_t i = 0; i < kTrialCount + graph.get_size() / kGraphSizePerSample; ++i)
    sampler.draw_walk(repeated);

  // Tracking a rarer vertex would divide entries whose walks the frequent ones are about to remove.
  std::map<Vertex, size_t> counts;
  size_t count_max = 0;
  for (const Vertex vertex : repeated) count_max = std::max(count_max, ++counts[vertex]);
  repeated.clear();
  for (const auto [vertex, count] : counts) {
    if (4 * count >= count_max) repeated.push_back(vertex);
  }
  return repeated;
}

}  // namespace roundtrip
