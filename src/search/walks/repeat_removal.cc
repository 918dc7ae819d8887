#include "search/walks/repeat_removal.h"

#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/hash.h"
#include "base/sort.h"
#include "graph/packed_key.h"
#include "results/cycle_graph.h"
#include "search/walks/walk_sampler.h"

namespace roundtrip {
namespace {

// Testing this many pairs takes about as long as rewriting one edge, or as setting a rewrite up.
constexpr double kWorkPerEdgeMax = 128;
constexpr double kWorkMin = 32768;

// Vertices that every walk of an entry contains.
struct VertexSet {
  static uint64_t get_bit(Vertex vertex) { return uint64_t{1} << vertex % 64; }

  bool contains(Vertex vertex) const {
    return (bits & get_bit(vertex)) != 0 && std::ranges::count(vertices, vertex) > 0;
  }
  bool intersects(const VertexSet& other) const {
    return (bits & other.bits) != 0 &&
           std::ranges::any_of(vertices, [&](Vertex vertex) { return other.contains(vertex); });
  }
  void insert(Vertex vertex) {
    vertices.insert(std::ranges::lower_bound(vertices, vertex), vertex);
    bits |= get_bit(vertex);
    hash += static_cast<uint32_t>(mix_bits(vertex));
  }
  void intersect(const VertexSet& other) {
    for (const Vertex vertex : std::exchange(*this, {}).vertices) {
      if (other.contains(vertex)) insert(vertex);
    }
  }

  boost::container::static_vector<Vertex, kCycleLengthMax> vertices;  // ascending
  uint64_t bits = 0;
  uint32_t hash = 0;
};

// Copies the walks that repeat no tracked vertex. Without a list, every vertex is tracked but no entry is
// divided: an entry's set is then what all its walks have in common. That removes fewer walks, but the graph
// cannot grow.
class GraphRewriter {
 public:
  GraphRewriter(const WalkGraph& source, const std::vector<Vertex>* tracked_vertices, size_t size_max,
                const WorkBudget& budget)
      : source_(source),
        tracked_vertices_(tracked_vertices),
        size_max_(size_max),
        budget_(budget),
        parts_(source.get_entries().size(), kUnknownParts),
        set_indexes_(kDirections.size(), 0),
        sets_(1) {
    result_.reset(source.get_start());
    for (const Direction side : kDirections) parts_[side] = {side, side + 1U};
  }

  std::optional<WalkGraph> rewrite_graph() {
    for (const WalkGraph::Pairing& pairing : source_.get_pairings()) {
      for (const Direction side : kDirections) {
        for (const uint32_t entry : source_.get_entries(pairing, side)) copy_entry(entry);
      }
      copy_pairing(pairing);
      if (is_full()) return std::nullopt;
    }
    return std::move(result_);
  }

 private:
  struct PartRange {
    uint32_t first, end;
  };
  static constexpr PartRange kUnknownParts = {UINT32_MAX, 0};
  static constexpr size_t kEdgesPerSet = 2;  // in memory

  // Entries of the result, in runs of one set.
  struct PartList {
    size_t get_run_count() const { return run_offsets.size() - 1; }
    WalkGraph::EntryList get_run(size_t run) const {
      return {&parts[run_offsets[run]], run_offsets[run + 1] - run_offsets[run]};
    }

    Array<uint32_t> parts;
    Array<uint32_t> run_offsets;
  };

  bool is_full() const {
    return tracked_vertices_ != nullptr && result_.get_size() + kEdgesPerSet * sets_.size() > size_max_;
  }
  const VertexSet& get_set(uint32_t part) const { return sets_[set_indexes_[part]]; }

  VertexSet find_common_set(WalkGraph::EntryList parts) const {
    VertexSet set = get_set(parts[0]);
    for (size_t i = 1; tracked_vertices_ == nullptr && i < parts.size() && set.bits != 0; ++i)
      set.intersect(get_set(parts[i]));
    return set;
  }

  // Lists the parts of `entries` whose walks may continue to `vertex`.
  void list_parts(WalkGraph::EntryList entries, Vertex vertex, PartList& list) {
    budget_.poll_node();
    sort_keys_.clear();
    for (const uint32_t entry : entries) {
      for (uint32_t part = parts_[entry].first; part < parts_[entry].end; ++part) {
        if (!get_set(part).contains(vertex)) sort_keys_.push_back(pack_key(get_set(part).hash, part));
      }
    }
    if (tracked_vertices_ != nullptr && sort_keys_.size() > 1) sort_keys(sort_keys_);
    list.parts.clear();
    list.run_offsets.clear();
    for (const uint64_t key : sort_keys_) {
      const uint32_t part = get_low_half(key);
      if (list.parts.empty() ||
          (tracked_vertices_ != nullptr && get_set(part).vertices != get_set(list.parts.back()).vertices))
        list.run_offsets.push_back(list.parts.size());
      list.parts.push_back(part);
    }
    list.run_offsets.push_back(list.parts.size());
  }

  void copy_entry(uint32_t index) {
    if (parts_[index].first != kUnknownParts.first || is_full()) return;
    const WalkGraph::Entry& entry = source_.get_entries()[index];
    for (const uint32_t predecessor : source_.get_predecessors(entry)) copy_entry(predecessor);
    PartList& list = lists_[0];
    list_parts(source_.get_predecessors(entry), entry.vertex, list);
    const bool is_tracked =
        tracked_vertices_ == nullptr || std::ranges::binary_search(*tracked_vertices_, entry.vertex);
    const auto first_part = static_cast<uint32_t>(set_indexes_.size());
    for (size_t run = 0; run < list.get_run_count(); ++run) {
      const WalkGraph::EntryList predecessors = list.get_run(run);
      result_.add_entry(entry.vertex, predecessors);
      set_indexes_.push_back(is_tracked ? sets_.size() : set_indexes_[predecessors[0]]);
      if (is_tracked) sets_.emplace_back(find_common_set(predecessors)).insert(entry.vertex);
    }
    parts_[index] = {first_part, static_cast<uint32_t>(set_indexes_.size())};
  }

  // Each run of one side is paired with all parts of the other side that avoid its set.
  void copy_pairing(const WalkGraph::Pairing& pairing) {
    for (const Direction side : kDirections)
      list_parts(source_.get_entries(pairing, side), pairing.meeting, lists_[side]);
    const Direction side =
        lists_[kForward].get_run_count() < lists_[kBackward].get_run_count() ? kForward : kBackward;
    const Direction opposite = get_opposite(side);
    const auto try_select = [&](WalkGraph::EntryList parts, const VertexSet& avoided,
                                Array<uint32_t>& selected) {
      selected.clear();
      for (const uint32_t part : parts) {
        if (!get_set(part).intersects(avoided)) selected.push_back(part);
      }
      return !selected.empty();
    };
    for (size_t run = 0; run < lists_[side].get_run_count() && !is_full(); ++run) {
      budget_.poll_node();
      const WalkGraph::EntryList parts = lists_[side].get_run(run);
      if (try_select(lists_[opposite].parts, find_common_set(parts), selected_[opposite]) &&
          try_select(parts, find_common_set(selected_[opposite]), selected_[side])) {
        result_.add_pairing(pairing.meeting, selected_[kForward], selected_[kBackward]);
      }
    }
  }

  const WalkGraph& source_;
  const std::vector<Vertex>* tracked_vertices_;
  size_t size_max_;
  const WorkBudget& budget_;

  WalkGraph result_;
  Array<PartRange> parts_;       // by entry of the source: its entries in the result
  Array<uint32_t> set_indexes_;  // by entry of the result
  std::vector<VertexSet> sets_;

  Array<uint64_t> sort_keys_;
  std::array<PartList, 2> lists_;
  std::array<Array<uint32_t>, 2> selected_;
};

}  // namespace

bool try_remove_repeats(WalkGraph& graph, size_t size_max, const WorkBudget& budget) {
  for (bool is_first = true;
       !graph.get_pairings().empty() &&
       graph.get_work() > kWorkMin + kWorkPerEdgeMax * static_cast<double>(graph.get_size());
       is_first = false) {
    if (has_enough_simple_walks(graph)) break;
    const std::vector<Vertex> repeated = is_first ? std::vector<Vertex>() : sample_repeated_vertices(graph);
    std::optional<WalkGraph> result =
        GraphRewriter(graph, is_first ? nullptr : &repeated, size_max, budget).rewrite_graph();
    if (!result) return false;
    graph = std::move(*result);
  }
  return true;
}

}  // namespace roundtrip
