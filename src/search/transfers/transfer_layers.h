// The transfers that chains from a batch of start vertices can reach, by side and depth.
//
// A layer has each such transfer once for each start vertex, however many chains lead to it, as a ChainState.
// The states of one layer with the same start vertex and neighbor are a group. A state's tag is the group of
// the previous layer that it extends. Depth 0 has one group for each start vertex: without states on the
// forward side, and on the backward side with the first forward hops, because one of them must follow the
// backward half.
#pragma once

#include <optional>

#include "search/start_range.h"
#include "search/transfers/extension_query.h"
#include "search/transfers/key_numbering.h"
#include "search/work_budget.h"

namespace roundtrip {

class TransferLayers {
 public:
  static constexpr uint32_t kNoGroup = UINT32_MAX;
  // At most, with a state's group, endpoint and request, and its share of a round's messages.
  static constexpr size_t kBytesPerState = 220;
  // With this many, the largest layer of one start vertex has two hops when the layers overflow.
  static constexpr size_t kStateCountMin = 4 * kCycleLengthMax;

  // A vertex that is reached from one start vertex.
  struct Endpoint {
    std::array<uint32_t, 2> last_groups;  // by Direction; the deepest, or kNoGroup
    std::array<uint8_t, 2> min_depths;    // by Direction; above kCycleLengthMax if there is no group
  };
  struct Group {
    uint32_t endpoint;
    uint32_t previous_group;  // of the same endpoint and side, or kNoGroup
    uint32_t first_state;
    uint32_t state_count;
    uint8_t depth;
    bool is_extensible;
    // Inner vertices that every path to the group passes, or kNoVertex: the previous one, and the
    // lowest-ranked one that is known. A simple cycle passes each only once, which rules out the walks into
    // and back out of a hub.
    std::array<Vertex, 2> dominators{kNoVertex, kNoVertex};

    // `vertex` may be kNoVertex.
    bool is_dominated_by(Vertex vertex) const {
      return vertex != kNoVertex && (dominators[0] == vertex || dominators[1] == vertex);
    }
  };
  struct Layer {
    uint32_t first_group;
    uint32_t end_group;
    size_t state_count;
    size_t extensible_group_count;
  };

  // A hop that stands for `weight` states of memory or work.
  struct SampledHop {
    HopKeys keys;
    Vertex vertex;       // from which it extends a chain
    int64_t start_time;  // of a first forward hop of such a chain
    double weight;
  };
  struct LayerSample {
    Direction side;
    unsigned depth;
    std::vector<SampledHop> hops;  // at least two
    double total_weight = 0;
  };

  // `slice` must outlive the layers.
  TransferLayers(PartitionClient& client, const SearchRequest& request, const TransferSlice& slice,
                 size_t state_count_max, const WorkBudget& budget);

  // Replaces the layers. Returns false if they overflow `state_count_max`.
  bool try_expand_starts(StartRange starts);
  // Relative to the limit.
  double get_load() const;

  // After an overflow: the start vertex with more than a third of the states, if there is one.
  std::optional<Vertex> find_heaviest_start() const;
  // After an overflow with one start vertex: a sample of the largest layer, which may be the incomplete one.
  LayerSample sample_largest_layer();

  // By depth.
  std::span<const Layer> get_layers(Direction side) const { return layers_[side]; }
  std::span<const Endpoint> get_endpoints() const { return endpoints_; }
  Vertex get_start(uint32_t endpoint) const { return get_high_half(endpoint_keys_.get_key(endpoint)); }
  Vertex get_vertex(uint32_t endpoint) const { return get_low_half(endpoint_keys_.get_key(endpoint)); }
  const Group& get_group(uint32_t index) const { return groups_[index]; }
  // Ascending by time.
  std::span<const ChainState> get_states(const Group& group) const {
    return {states_.data() + group.first_state, group.state_count};
  }

 private:
  unsigned get_depth(Direction side) const { return layers_[side].size() - 1; }
  bool is_finished(Direction side) const;
  Direction select_side() const;
  bool try_add_layer(Direction side);
  void add_backward_roots();
  void list_requests(Direction side);
  ExtensionOptions make_options(Direction side) const;
  bool try_keep_hop(Direction side, ExtensionHop& hop) const;
  uint32_t insert_endpoint(Vertex start, Vertex vertex);
  uint32_t insert_group(Direction side, uint32_t endpoint);
  void add_state(Direction side, uint32_t endpoint, const ChainState& state);
  void finish_layer(Direction side);
  void set_dominators(Group& group) const;
  SampledHop make_sampled_hop(Direction side, const ChainState& state, Vertex neighbor, double weight) const;
  LayerSample sample_next_layer(Direction side);
  LayerSample sample_stored_layer(Direction side, unsigned depth) const;

  const TransferSlice& slice_;
  const unsigned max_length_;
  const std::array<unsigned, 2> max_depths_;  // by Direction
  const size_t state_count_max_;
  const WorkBudget& budget_;
  ExtensionReader reader_;

  std::array<std::vector<Layer>, 2> layers_;  // by Direction
  KeyNumbering endpoint_keys_;                // of the start vertex and the vertex
  Array<Endpoint> endpoints_;
  Array<Group> groups_;
  Array<ChainState> states_;
  double peak_state_count_ = 0;  // with the weight of the hops that were dropped

  // The layer that is being built.
  Direction new_side_ = kForward;
  uint32_t first_new_group_ = 0;
  Array<ExtensionRequest> requests_;
  Array<ChainState> new_states_;
  Array<uint32_t> new_state_groups_;
};

}  // namespace roundtrip
