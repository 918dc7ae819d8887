#include "search/transfers/account_cycles.h"

#include <algorithm>

namespace roundtrip {
namespace {

// That is half of the join's memory: an edge takes about 200 bytes, with its target, its request and its
// share of a round and of the cycles.
constexpr size_t kStatesPerEdge = 4;
constexpr size_t kHopsPerEdge = 4;
constexpr size_t kStepsPerEdge = 64;

}  // namespace

AccountCycles::AccountCycles(PartitionClient& client, const SearchRequest& request, size_t state_count_max,
                             const WorkBudget& budget)
    : min_length_(request.min_length()),
      max_length_(request.max_length()),
      edge_count_max_((state_count_max - TransferLayers::kStateCountMin) / kStatesPerEdge),
      hop_count_max_(kHopsPerEdge * edge_count_max_),
      budget_(budget),
      reader_(client, request.layout(), edge_count_max_ + 1),
      remaining_step_count_(kStepsPerEdge * edge_count_max_) {}

bool AccountCycles::try_list_cycles(Vertex start) { return try_read_edges(start) && try_extend_path(0, 1); }

// A breadth-first search, so each row is read once.
bool AccountCycles::try_read_edges(Vertex start) {
  KeyNumbering edge_keys;
  const auto add_edges = [&](std::span<const ExtensionHop> hops) {
    budget_.poll_node();
    for (const ExtensionHop& hop : hops)
      edge_keys.insert_key(pack_key(hop.state.tag, vertices_.insert_key(hop.neighbor)));
    return edge_keys.size() <= edge_count_max_;
  };
  vertices_.insert_key(start);
  Array<ExtensionRequest> requests;
  for (uint32_t depth = 1, number = 0; depth <= max_length_ && number < vertices_.size(); ++depth) {
    requests.clear();
    for (; number < vertices_.size(); ++number)
      requests.push_back({static_cast<Vertex>(vertices_.get_key(number)), start, kNoVertex, number, {}});
    if (!reader_.read_hops({.only_closes = depth == max_length_}, requests, add_edges)) return false;
  }
  for (uint32_t number = 0; number < edge_keys.size(); ++number) edges_.push_back(edge_keys.get_key(number));
  std::ranges::sort(edges_);
  return true;
}

// The vertex with `number` becomes the last of `length` in the path. The recursion is at most max_length_
// deep.
bool AccountCycles::try_extend_path(uint32_t number, unsigned length) {
  path_[length - 1] = vertices_.get_key(number);
  const std::span<const Vertex> path = std::span(path_).first(length);
  for (const uint64_t edge : std::ranges::equal_range(edges_, number, {}, get_high_half)) {
    if (remaining_step_count_-- == 0) return false;
    const uint32_t target = get_low_half(edge);
    if (target == 0) {
      if (length >= min_length_) cycles_.add_candidate({path, 0});
      if (cycles_.get_hop_count() > hop_count_max_) return false;
    } else if (length == max_length_) {
      break;  // An edge to the start vertex is the first of its row.
    } else if (std::ranges::count(path, vertices_.get_key(target)) == 0 &&
               !try_extend_path(target, length + 1)) {
      return false;
    }
  }
  return true;
}

}  // namespace roundtrip
