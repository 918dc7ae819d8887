#include "search/walks/repeat_removal.h"

#include <boost/container/static_vector.hpp>
#include <map>
#include <random>

namespace roundtrip {
namespace {

// Testing this many pairs takes about as long as rewriting one reference, or as drawing a sample.
constexpr double kPairsPerReferenceMax = 32;
constexpr double kPairCountMin = 32768;
constexpr size_t kSampleSizeMin = 24;
constexpr size_t kReferencesPerSample = 256;
// A graph is left alone if one walk in this many is simple.
constexpr size_t kWalksPerCycleMax = 8;
constexpr size_t kTrackedCountMax = 64;

using Walk = boost::container::static_vector<Vertex, kCycleLengthMax>;

// Draws an index in [first, end), where index i has the weight sums[i + 1] - sums[i].
size_t draw_index(const Array<double>& sums, size_t first, size_t end, std::minstd_rand& random) {
  const double value = std::uniform_real_distribution(sums[first], sums[end])(random);
  return std::upper_bound(&sums[first + 1], &sums[end], value) - &sums[1];
}

// Extends each walk from the pairing of its element of `indexes` to the start vertex, on one side.
void draw_half_paths(const CycleGraph& graph, const WalkCounts& counts, const CycleGraph::PairingSet& set,
                     Direction side, std::vector<size_t> indexes, std::span<Walk> walks,
                     std::minstd_rand& random) {
  std::span<const Reference> references = set.entries[side];
  for (unsigned depth = set.depths[side]; depth > 0; references = graph.layers[side][depth--].predecessors) {
    Array<double> sums(references.size() + 1, 0);
    Array<uint32_t> offsets(references.size() + 1, 0);
    for (size_t i = 0, list = 0; i < references.size(); list += is_list_end(references[i++])) {
      sums[i + 1] = sums[i] + counts.by_entry[side][depth][get_entry_index(references[i])];
      offsets[list + 1] = i + 1;
    }
    for (size_t i = 0; i < walks.size(); ++i) {
      indexes[i] =
          get_entry_index(references[draw_index(sums, offsets[indexes[i]], offsets[indexes[i] + 1], random)]);
      walks[i].push_back(graph.layers[side][depth].vertices[indexes[i]]);
    }
  }
}

// Draws closed walks uniformly from the pairing set that has the most.
std::vector<Walk> draw_walks(const CycleGraph& graph, const WalkCounts& counts) {
  const CycleGraph::PairingSet* set = graph.pairing_sets.data();
  Array<double> sums(1, 0);
  for (const CycleGraph::PairingSet& other_set : graph.pairing_sets) {
    const auto& [heads, tails] = counts.by_pairing[other_set.get_cycle_length()];
    Array<double> other_sums(1, 0);
    for (size_t i = 0; i < other_set.meetings.size(); ++i)
      other_sums.push_back(other_sums.back() + static_cast<double>(heads[i]) * tails[i]);
    if (other_sums.back() <= sums.back()) continue;
    set = &other_set;
    sums = std::move(other_sums);
  }
  std::minstd_rand random(sums.size());
  std::vector<size_t> indexes(kSampleSizeMin +
                              static_cast<size_t>(counts.totals.reference_count) / kReferencesPerSample);
  std::vector<Walk> walks(indexes.size());
  for (size_t i = 0; i < walks.size(); ++i)
    walks[i] = {set->meetings[indexes[i] = draw_index(sums, 0, set->meetings.size(), random)]};
  for (const Direction side : kDirections) draw_half_paths(graph, counts, *set, side, indexes, walks, random);
  return walks;
}

// The entries into which those of one layer are divided.
struct DividedLayer {
  struct Entry {
    uint64_t subset;  // a bit for each tracked vertex that its walks contain
    uint32_t index;
  };

  // Consumes a list of references, and replaces `list` with its entries that avoid `subset`, ordered by their
  // subsets. Returns the number of those subsets.
  size_t read_list(const Reference*& reference, uint64_t subset, Array<Entry>& list) const {
    list.clear();
    do {
      for (uint32_t i = offsets[get_entry_index(*reference)]; i < offsets[get_entry_index(*reference) + 1];
           ++i) {
        if ((subsets[i] & subset) == 0) list.push_back({subsets[i], i});
      }
    } while (!is_list_end(*reference++));
    if (!std::ranges::is_sorted(list, {}, &Entry::subset)) std::ranges::stable_sort(list, {}, &Entry::subset);
    size_t count = 0;
    for (size_t i = 0; i < list.size(); ++i) count += i == 0 || list[i].subset != list[i - 1].subset;
    return count;
  }

  Array<uint32_t> offsets{1, 0};  // by undivided entry, and one more
  Array<uint64_t> subsets;
};

}  // namespace

std::vector<Vertex> sample_repeated_vertices(const CycleGraph& graph, const WalkCounts& counts) {
  if (counts.totals.pair_count <= kPairCountMin + kPairsPerReferenceMax * counts.totals.reference_count)
    return {};
  std::map<Vertex, size_t> repeat_counts;
  size_t count_max = 0;
  size_t simple_count = 0;
  std::vector<Walk> walks = draw_walks(graph, counts);
  for (Walk& walk : walks) {
    std::ranges::sort(walk);
    simple_count += std::ranges::adjacent_find(walk) == walk.end();
    for (size_t i = 1; i < walk.size(); ++i) {
      if (walk[i] == walk[i - 1]) count_max = std::max(count_max, ++repeat_counts[walk[i]]);
    }
  }
  if (simple_count * kWalksPerCycleMax >= walks.size()) return {};
  // Tracking a rarer vertex would divide entries whose walks the frequent ones are about to remove.
  std::vector<Vertex> vertices;
  for (const auto [vertex, count] : repeat_counts) {
    if (4 * count >= count_max && vertices.size() < kTrackedCountMax) vertices.push_back(vertex);
  }
  return vertices;
}

bool try_remove_repeats(CycleGraph& graph, std::span<const Vertex> vertices, size_t reference_count_max,
                        const WorkBudget& budget) {
  CycleGraph result{.starts = Array<Vertex>(graph.get_vertices(kForward, 0))};
  size_t reference_count = 0;
  std::array<std::array<DividedLayer, kEntryDepthMax + 1>, 2> layers;
  std::array<Array<DividedLayer::Entry>, 2> lists;
  std::array<Array<uint32_t>, 2> indexes;
  const auto get_bit = [&](Vertex vertex) {
    const auto found = std::ranges::lower_bound(vertices, vertex);
    return found != vertices.end() && *found == vertex ? uint64_t{1} << (found - vertices.begin()) : 0;
  };
  // Calls `visit(subset)` with the entries of each subset of lists[side] in indexes[side].
  const auto visit_subsets = [&](Direction side, auto visit) {
    for (size_t i = 0; i < lists[side].size() && reference_count <= reference_count_max;) {
      const uint64_t subset = lists[side][i].subset;
      for (indexes[side].clear(); i < lists[side].size() && lists[side][i].subset == subset; ++i)
        indexes[side].push_back(lists[side][i].index);
      visit(subset);
    }
  };
  for (const Direction side : kDirections) {
    layers[side][0].offsets.push_back(1);
    layers[side][0].subsets.push_back(0);
    for (unsigned depth = 1; depth <= graph.get_depth(side); ++depth) {
      DividedLayer& layer = layers[side][depth];
      const Reference* reference = graph.layers[side][depth].predecessors.data();
      for (const Vertex vertex : graph.layers[side][depth].vertices) {
        const uint64_t bit = get_bit(vertex);
        layers[side][depth - 1].read_list(reference, bit, lists[side]);
        if (vertex == graph.starts[0]) lists[side].clear();
        visit_subsets(side, [&](uint64_t subset) {
          result.add_entry(vertex, side, depth, indexes[side]);
          layer.subsets.push_back(subset | bit);
          reference_count += depth > 1 ? indexes[side].size() : 0;
        });
        if (reference_count > reference_count_max) return false;
        layer.offsets.push_back(layer.subsets.size());
      }
      budget.poll_node();
    }
  }
  for (const CycleGraph::PairingSet& set : graph.pairing_sets) {
    std::array references = {set.entries[kForward].data(), set.entries[kBackward].data()};
    for (const Vertex meeting : set.meetings) {
      const auto read_list = [&](Direction side) {
        return layers[side][set.depths[side]].read_list(references[side], get_bit(meeting), lists[side]);
      };
      // Each subset of one side is paired with all entries of the other side that avoid it.
      const Direction side = read_list(kForward) < read_list(kBackward) ? kForward : kBackward;
      Array<uint32_t>& opposite = indexes[get_opposite(side)];
      visit_subsets(side, [&](uint64_t subset) {
        budget.poll_node();
        opposite.clear();
        for (const DividedLayer::Entry& entry : lists[get_opposite(side)]) {
          if ((entry.subset & subset) == 0) opposite.push_back(entry.index);
        }
        if (opposite.empty()) return;
        result.add_pairing(0, meeting, set.depths, indexes[kForward], indexes[kBackward]);
        reference_count += indexes[kForward].size() + indexes[kBackward].size();
      });
      if (reference_count > reference_count_max) return false;
    }
  }
  result.self_loops = std::move(graph.self_loops);
  result.keep_pairings(Array<uint32_t>(result.count_pairings(), 1));
  graph = std::move(result);
  return true;
}

}  // namespace roundtrip
