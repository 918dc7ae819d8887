// The search: lists every simple cycle of at most k edges exactly once.
//
// A vertex is its rank. A search belongs to one start vertex s, and visits only vertices above s. It has two
// sides: the forward side follows edges away from s, and the backward side follows them against their
// direction.
//
//   1. Expand. Layer 1 of a side is the edges out of s, and layer d + 1 the edges out of the targets of layer
//   d. The
//      side with fewer walks gets the next layer, until the depths f and b of the two sides add up to k.
//   2. Intersect. A meeting vertex is a target on both sides. Keep the edges into meeting vertices.
//   3. Prune. From the outermost layer inward, also keep the edges into the sources of kept edges. On a
//   power-law
//      graph that drops 98% of the edges, and most searches end at step 2.
//   4. Join. A head is a kept walk from s to a meeting vertex, and a tail one from there back to s. Pair a
//   head with a
//      tail if the head has f edges or the tail has one. A pair that repeats no vertex is a cycle.
//
// Proof. Let C be a simple cycle of L <= k edges, and s its lowest vertex.
//
//   One start. Every other search either cannot visit s or starts at a vertex that C does not have. If L = 1,
//   C is
//     the edge from s to s, which add_layers notes. So let L >= 2.
//   One cut. Cut C after h edges, into a head and a tail of L - h >= 1 edges. The rule of step 4 holds for h
//   = f or
//     h = L - 1. A head has at most f edges, which leaves only h = min(f, L - 1), and then L - h <= k - f =
//     b.
//   Found. By induction on d, edge d of a walk from s is in layer d: a frontier loses only duplicates, and
//   layers of
//     different depths are never merged, so a shorter route to a vertex hides nothing. The vertex at the cut
//     is thus a target on both sides, step 2 keeps the two edges into it, and step 3 the rest of C. Both use
//     Bloom filters, which can only keep too much; step 4 compares vertices exactly.
//   Once. A row has each neighbor once, and a layer reads each row once. Step 4 gives each vertex one entry
//   per side
//     and depth, so a walk is exactly one sequence of entries, and C one pair of them.
//   Only cycles. A pair is a closed walk over edges of the graph. Whoever expands a block, to count its
//   cycles or to
//     list them, drops the pairs that repeat a vertex (results/cycle_enumerator.h). Where those would be
//     nearly all, search/walks/repeat_removal.h removes them beforehand.
//
// What is kept depends on no path. (Johnson's blocking with a depth limit, depth locks and barriers do, and
// lose cycles.)
//
// Limits. A slice (search/slice.h) fixes f, and admits a class of vertices at each position of a cycle. The
// four steps apply those classes and are otherwise the same, and an ordinary start vertex is a slice that
// admits everything. Whatever exceeds the memory or the time is replaced by slices or ranges that divide its
// cycles (search/task_splitting.h), before any of them has been written. Small searches advance in batches,
// so that one query to each partition serves thousands of them.
#include "search/kernel.h"

#include "base/sort.h"
#include "search/layers/layer_fetcher.h"
#include "search/path_joiner.h"
#include "search/task_splitting.h"

namespace roundtrip {
namespace {

// The state of a search between two hops. The arrays are by Direction.
struct Search {
  uint32_t get_start_count() const { return end_start - first_start; }

  Vertex first_start;
  Vertex end_start;
  std::array<LayerId, 2> last_layers = {kNoLayer, kNoLayer};
  std::array<float, 2> walk_counts{};  // estimates of the walks that end in the last layers
  std::array<uint8_t, 2> depths{};
};

class Kernel {
 public:
  Kernel(const SearchRequest& request, GraphReader& reader, SearchPlanner& planner, WorkBudget& budget,
         BlockBuilder& blocks)
      : request_(request),
        planner_(planner),
        budget_(budget),
        is_slice_(request.task().has_slice()),
        slice_(is_slice_ ? Slice::from_task(request.task(), planner.get_search_depth()) : Slice()),
        end_start_(request.task().end_start()),
        edges_per_start_(request.task().edges_per_start()),
        store_(request.layout().partition_count(), budget),
        fetcher_(reader, store_, planner, budget),
        joiner_(request, planner, budget, blocks) {}

  // Begins with a few start vertices, to learn how large their searches are.
  void search_starts() {
    constexpr uint64_t kProbeCount = 8;
    constexpr uint64_t kGrowthFactor = 256;
    uint64_t count_max = edges_per_start_ == 0 ? kProbeCount : UINT32_MAX;
    for (Vertex start = request_.task().first_start(); start < end_start_;) {
      const auto count = static_cast<uint32_t>(std::min<uint64_t>(
          {count_max, end_start_ - start, 1 + planner_.select_batch_row_count(0, get_free_bytes())}));
      search_range(start, start + count,
                   edges_per_start_ == 0 ? 1 : planner_.select_start_count(edges_per_start_));
      edges_per_start_ = (1 + std::exchange(layer_edge_count_, 0)) / count;
      count_max = count * kGrowthFactor;
      start += count;
    }
  }

 private:
  // ---- 1. Expand ----

  void search_range(Vertex first_start, Vertex end_start, uint32_t starts_per_search) {
    std::vector<Search> searches;
    for (Vertex start = first_start; start < end_start; start = searches.back().end_start)
      searches.push_back({start, start + std::min(starts_per_search, end_start - start)});
    expand_searches(searches, 0);
  }

  // For start vertices whose common search has exceeded a limit.
  void search_separately(Vertex first_start, Vertex end_start) { search_range(first_start, end_start, 1); }

  // Completes `searches`, which have `hop` layers each. Layers grow, so a batch is divided into smaller ones
  // for the next hop, depth first.
  void expand_searches(std::span<const Search> searches, unsigned hop) {
    if (hop == planner_.get_search_depth()) return finish_searches(searches);
    std::vector<Search> batch;
    while (!searches.empty() && !try_stop_at(searches[0].first_start)) {
      const LayerStore::Mark mark = store_.get_mark();
      batch.clear();
      searches = searches.subspan(add_layers(searches, hop, batch));
      expand_searches(batch, hop + 1);
      store_.release_layers(mark);
      has_progress_ = true;
    }
  }

  Direction select_side(const Search& search) const {
    const auto get_priority = [&](Direction side) {
      return std::tuple(is_slice_ && search.depths[side] == slice_.depths[side], search.walk_counts[side],
                        search.depths[side]);
    };
    return get_priority(kForward) <= get_priority(kBackward) ? kForward : kBackward;
  }

  VertexClass get_class(Direction side, unsigned depth) const {
    return is_slice_ ? slice_.get_class(side, depth) : VertexClass();
  }

  Expansion make_expansion(const Search& search, Direction side) const {
    const bool is_last =
        search.depths[kForward] + search.depths[kBackward] + 1U == planner_.get_search_depth();
    return {search.first_start,
            search.end_start,
            side,
            search.last_layers[side],
            get_class(side, search.depths[side]),
            is_last ? search.last_layers[get_opposite(side)] : kNoLayer,
            is_slice_ && search.depths[side] + 1U == slice_.depths[side]};
  }

  // Only a first layer admits the start vertex, which shows its self-loop.
  RowOptions make_row_options(const Search& search, Direction side) const {
    return {search.first_start + (search.depths[side] == 0 ? 0 : 1),
            get_class(side, search.depths[side] + 1)};
  }

  // Lists the next layers of as many leading `searches` as suit one fetch, and returns the rows that they
  // read at most.
  size_t list_expansions(std::span<const Search> searches, unsigned hop) {
    const size_t row_count_max = planner_.select_batch_row_count(hop, get_free_bytes());
    size_t row_count = 0;
    expansions_.clear();
    for (const Search& search : searches) {
      const Expansion expansion = make_expansion(search, select_side(search));
      const size_t added_count = 1 + fetcher_.count_rows(expansion);
      if (row_count > 0 && row_count + added_count > row_count_max + 1) break;
      row_count += added_count;
      expansions_.push_back(expansion);
    }
    return row_count;
  }

  // Adds a layer to one or more leading `searches`, and returns their number. Appends to `batch` those that
  // may have a cycle. A search whose layer does not fit is deferred as slices.
  size_t add_layers(std::span<const Search> searches, unsigned hop, std::vector<Search>& batch) {
    const size_t row_count = list_expansions(searches, hop);
    const size_t count = expansions_.size();
    const LayerStore::Mark mark = store_.get_mark();
    const RowOptions options = make_row_options(searches[0], expansions_[0].side);
    const size_t bytes_max = count == 1 ? get_free_bytes() : get_free_bytes() * 2 / 3;
    const size_t bytes = fetcher_.fetch_layers(expansions_, options, bytes_max);
    planner_.record_batch(hop, row_count, bytes);
    if (bytes > bytes_max && count > 1) {
      store_.release_layers(mark);
      return add_layers(searches.first(count / 2), hop, batch);
    }
    if (bytes > bytes_max) {
      if (searches[0].get_start_count() == 1) {
        budget_.defer_slices(split_search(searches[0], mark.layer_count));
      } else {
        store_.release_layers(mark);
        search_separately(searches[0].first_start, searches[0].end_start);
      }
      return count;
    }
    SearchPlanner::LayerSize total{};
    for (size_t i = 0; i < count; ++i) {
      Search search = searches[i];
      const Direction side = expansions_[i].side;
      const Layer& layer = store_[search.last_layers[side] = mark.layer_count + i];
      const float walks_per_source =
          std::max(search.walk_counts[side], 1.0F) / static_cast<float>(std::max(layer.source_count, 1U));
      search.walk_counts[side] = walks_per_source * static_cast<float>(layer.edge_count);
      ++search.depths[side];
      if (layer.side_edge_count > 0) batch.push_back(search);
      total = {total.row_count + layer.source_count, total.edge_count + layer.edge_count};
    }
    layer_edge_count_ += total.edge_count;
    if (hop >= kDirections.size() && hop + 1 < planner_.get_search_depth())
      planner_.record_rows(total.row_count, total.edge_count / options.vertex_class.get_fraction());
    return count;
  }

  // For a search whose next layer, of which `partial_layer` was fetched, does not fit.
  std::vector<Slice> split_search(const Search& search, LayerId partial_layer) {
    if (const Direction side = select_side(search); is_slice_) {
      std::vector<Slice> slices = split_fan_in(slice_, store_, partial_layer, side, search.depths[side] + 1);
      if (!slices.empty()) return slices;
    }
    SearchPlanner::SideSizes sizes;
    std::array<SearchPlanner::LayerSize, 2> next_sizes{};
    for (const Direction side : kDirections) {
      for (LayerId id = search.last_layers[side]; id != kNoLayer; id = store_[id].previous)
        sizes[side].insert(sizes[side].begin(), {1.0 * store_[id].source_count, 1.0 * store_[id].edge_count});
      if (!is_slice_ || search.depths[side] < slice_.depths[side])
        next_sizes[side] =
            fetcher_.estimate_size(make_expansion(search, side), make_row_options(search, side));
    }
    return planner_.plan_slices(is_slice_ ? slice_ : Slice{search.first_start}, sizes, next_sizes);
  }

  // ---- 2. Intersect ----

  // Selects the edges of one side into the slice's meeting vertices that pass `filter_`. Returns their
  // number, of which little more than `count_max` per layer are stored.
  size_t select_meeting_edges(const Search& search, Direction side, size_t count_max) {
    size_t count = 0;
    LayerId layer = search.last_layers[side];
    for (unsigned depth = slice_.depths[side]; depth > 0; --depth, layer = store_[layer].previous) {
      Array<LayerEdge>& edges = meeting_edges_[side][depth];
      edges.clear();
      if (const auto target_class = slice_.find_meeting_class(side, depth))
        count += store_.select_edges(
            layer, {slice_.start + (depth == 1 ? 0 : 1), {}, {*target_class, filter_.get_filter()}},
            count_max, edges);
      pruned_[side][depth].meeting_edges = edges;
      pruned_[side][depth].inner_edges.clear();
    }
    return count;
  }

  // Returns the number of edges that may end in a meeting vertex, relative to the memory for them.
  double intersect_sides(const Search& search) {
    const auto get_size = [&](Direction side) {
      return store_.estimate_side_size(search.last_layers[side], slice_.classes[Slice::kMeetingPosition]);
    };
    const Direction smaller = get_size(kForward) < get_size(kBackward) ? kForward : kBackward;
    const Direction larger = get_opposite(smaller);
    const size_t count_max = (get_free_bytes(true) + store_.get_compacted_bytes()) / sizeof(LayerEdge) +
                             planner_.get_pruned_edge_count_max();
    filter_.reset(get_size(smaller), 1);
    store_.insert_side_targets(search.last_layers[smaller], slice_.classes[Slice::kMeetingPosition], filter_);
    const size_t larger_count = select_meeting_edges(search, larger, count_max);
    if (larger_count == 0) return 0;

    filter_.reset(std::min(larger_count, get_size(smaller)), 2);
    for (unsigned depth = 1; depth <= slice_.depths[larger]; ++depth)
      insert_vertices(meeting_edges_[larger][depth], get_target);
    const size_t smaller_count =
        select_meeting_edges(search, smaller, count_max - std::min(larger_count, count_max));
    if (smaller_count == 0 && larger_count <= count_max) return 0;
    return static_cast<double>(larger_count + smaller_count) / static_cast<double>(count_max);
  }

  void insert_vertices(std::span<const LayerEdge> edges, auto get_vertex) {
    constexpr size_t kChunkSize = 1024;
    for (; !edges.empty(); edges = edges.subspan(scratch_.size())) {
      scratch_.resize(std::min(edges.size(), kChunkSize));
      std::ranges::transform(edges.first(scratch_.size()), scratch_.begin(), get_vertex);
      filter_.insert_vertices(scratch_);
    }
  }

  // ---- 3. Prune ----

  // Selects the edges that lead to the meeting edges, and returns their number.
  size_t prune_side(const Search& search, const Slice& slice, Direction side) {
    size_t count = 0;
    LayerId layer = store_[search.last_layers[side]].previous;
    for (unsigned depth = slice.depths[side] - 1; depth > 0; --depth, layer = store_[layer].previous) {
      const PrunedLayer& next = pruned_[side][depth + 1];
      Array<LayerEdge>& edges = pruned_[side][depth].inner_edges;
      if (depth == 1 &&
          search.get_start_count() == 1) {  // There is one source, so the layer need not be read.
        for (const std::span<const LayerEdge> list : {next.meeting_edges, {next.inner_edges}}) {
          for (const LayerEdge edge : list) edges.push_back(make_layer_edge(slice.start, get_source(edge)));
        }
        sort_unique_keys(edges);
        return count + edges.size();
      }
      filter_.reset(2 * (next.meeting_edges.size() + next.inner_edges.size()), 1);
      for (const std::span<const LayerEdge> list : {next.meeting_edges, {next.inner_edges}})
        insert_vertices(list, get_source);
      const EdgeSelection selection{slice.start + 1,
                                    slice.get_class(side, depth - 1),
                                    {slice.get_class(side, depth), filter_.get_filter()}};
      count += store_.select_edges(layer, selection, planner_.get_pruned_edge_count_max(), edges);
    }
    return count;
  }

  // ---- Steps 2 to 4 within the limits ----

  // Returns the slice's size relative to the limits, and writes its cycles if that is at most 1.
  double write_cycles(const Search& search, const Slice& slice) {
    const auto edge_count_max = static_cast<double>(planner_.get_pruned_edge_count_max());
    size_t edge_count = count_meeting_edges(pruned_, slice);
    if (const double load = kEdgesPerMeetingEdge * static_cast<double>(edge_count) / edge_count_max; load > 1)
      return load;
    for (const Direction side : kDirections) edge_count += prune_side(search, slice, side);
    const double edge_load = static_cast<double>(edge_count) / edge_count_max;
    if (edge_load > 1) return edge_load;
    if (search.get_start_count() == 1) return std::max(edge_load, joiner_.write_graph(slice, pruned_));
    joiner_.write_starts(slice, pruned_);
    return edge_load;
  }

  void finish_searches(std::span<const Search> searches) {
    for (const Search& search : searches) {
      if (try_stop_at(search.first_start)) return;
      slice_.start = search.first_start;
      slice_.depths = {search.depths[kForward], search.depths[kBackward]};
      const double meeting_load = intersect_sides(search);
      const double load = meeting_load > 0 && meeting_load <= 1 ? write_cycles(search, slice_) : meeting_load;
      if (load > 1 && search.get_start_count() > 1) {
        search_separately(search.first_start, search.end_start);
      } else if (meeting_load > 1) {
        budget_.defer_slices(split_by_edges(slice_, pruned_, load));
      } else if (load > 1) {
        joiner_.write_in_parts(slice_, load, meeting_edges_, pruned_,
                               [&](const Slice& part) { return write_cycles(search, part); });
      }
      if (load > 1) meeting_edges_ = {};
      has_progress_ = true;
    }
  }

  // ---- The budget ----

  size_t get_free_bytes(bool is_final = false) const {
    const size_t bytes_max = planner_.get_layer_bytes_max(is_slice_ || is_final);
    return bytes_max - std::min(store_.get_memory_bytes(), bytes_max);
  }

  // Searches end in the order of their starts. If the budget is spent, defers those from `start` on.
  bool try_stop_at(Vertex start) {
    if (start < end_start_ && has_progress_ && budget_.is_spent()) {
      for (SearchTask& task :
           split_range(start, std::exchange(end_start_, start), start - request_.task().first_start(),
                       budget_.get_elapsed_time())) {
        task.set_edges_per_start(static_cast<float>(edges_per_start_));
        budget_.defer_task(std::move(task));
      }
    }
    return start >= end_start_;
  }

  const SearchRequest& request_;
  SearchPlanner& planner_;
  WorkBudget& budget_;
  const bool is_slice_;
  Slice slice_;  // the task's, or else all cycles of the search at hand
  Vertex end_start_;
  bool has_progress_ = false;
  double edges_per_start_;  // in the latest searches
  double layer_edge_count_ = 0;

  LayerStore store_;
  LayerFetcher fetcher_;
  std::vector<Expansion> expansions_;

  // Of the slice at hand.
  FilterBuilder filter_;
  MeetingEdges meeting_edges_;
  PrunedEdges pruned_;
  PathJoiner joiner_;
  Array<uint32_t> scratch_;
};

}  // namespace

void search_task(const SearchRequest& request, GraphReader& reader, SearchPlanner& planner,
                 WorkBudget& budget, BlockBuilder& blocks) {
  Kernel(request, reader, planner, budget, blocks).search_starts();
}

}  // namespace roundtrip
