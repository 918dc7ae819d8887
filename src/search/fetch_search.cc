// Runs the kernel (search/kernel.cc) over one task, with rows fetched from the partitions: forms the batches,
// and divides whatever exceeds the memory or the time.
#include "search/fetch_search.h"

#include "search/kernel.h"
#include "search/path_joiner.h"
#include "search/task_splitting.h"

namespace roundtrip {
namespace {

class FetchSearch {
 public:
  FetchSearch(const SearchRequest& request, GraphReader& reader, SearchPlanner& planner, WorkBudget& budget,
              BlockBuilder& blocks)
      : request_(request),
        planner_(planner),
        budget_(budget),
        is_slice_(request.task().has_slice()),
        slice_(is_slice_ ? Slice::from_task(request.task(), planner.get_search_depth()) : Slice()),
        end_start_(request.task().end_start()),
        start_stride_(get_start_stride(request.task())),
        edges_per_start_(request.task().edges_per_start()),
        store_(request.layout().partition_count(), budget),
        fetcher_(reader, store_, planner, budget),
        kernel_(store_, planner.get_search_depth(), slice_),
        joiner_(request, planner, budget, blocks) {}

  // Begins with a few start vertices, to learn how large their searches are.
  void search_starts() {
    constexpr uint64_t kProbeCount = 8;
    constexpr uint64_t kGrowthFactor = 256;
    uint64_t count_max = edges_per_start_ == 0 ? kProbeCount : UINT32_MAX;
    for (Vertex start = request_.task().first_start(); start < end_start_;) {
      const auto count = static_cast<uint32_t>(
          std::min<uint64_t>({count_max, divide_rounding_up(end_start_ - start, start_stride_),
                              1 + planner_.select_batch_row_count(0, get_free_bytes())}));
      const Vertex next_start = skip_starts(start, count, end_start_);
      search_range(start, next_start,
                   edges_per_start_ == 0 ? 1 : planner_.select_start_count(edges_per_start_));
      edges_per_start_ = (1 + std::exchange(layer_edge_count_, 0)) / count;
      count_max = count * kGrowthFactor;
      start = next_start;
    }
  }

 private:
  Vertex skip_starts(Vertex start, uint64_t count, Vertex end_start) const {
    return std::min<uint64_t>(start + count * start_stride_, end_start);
  }

  void search_range(Vertex first_start, Vertex end_start, uint32_t starts_per_search) {
    std::vector<Search> searches;
    for (Vertex start = first_start; start < end_start; start = searches.back().end_start)
      searches.push_back({start, skip_starts(start, starts_per_search, end_start), start_stride_});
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

  // Lists the next layers of as many leading `searches` as suit one fetch, and returns the rows that they
  // read at most.
  size_t list_expansions(std::span<const Search> searches, unsigned hop) {
    const size_t row_count_max = planner_.select_batch_row_count(hop, get_free_bytes());
    size_t row_count = 0;
    expansions_.clear();
    for (const Search& search : searches) {
      const Expansion expansion = kernel_.make_expansion(search, kernel_.select_side(search));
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
    const RowOptions options = kernel_.make_row_options(searches[0], expansions_[0].side);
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
      const Layer& layer = store_[mark.layer_count + i];
      if (kernel_.add_layer(search, expansions_[i].side, mark.layer_count + i)) batch.push_back(search);
      total = {total.row_count + layer.source_count, total.edge_count + layer.edge_count};
    }
    layer_edge_count_ += total.edge_count;
    if (hop >= kDirections.size() && hop + 1 < planner_.get_search_depth())
      planner_.record_rows(total.row_count, total.edge_count / options.vertex_class.get_fraction());
    return count;
  }

  // For a search whose next layer, of which `partial_layer` was fetched, does not fit.
  std::vector<Slice> split_search(const Search& search, LayerId partial_layer) {
    if (const Direction side = kernel_.select_side(search); is_slice_) {
      std::vector<Slice> slices = split_fan_in(slice_, store_, partial_layer, side, search.depths[side] + 1);
      if (!slices.empty()) return slices;
    }
    SearchPlanner::SideSizes sizes;
    std::array<SearchPlanner::LayerSize, 2> next_sizes{};
    for (const Direction side : kDirections) {
      for (LayerId id = search.last_layers[side]; id != kNoLayer; id = store_[id].previous)
        sizes[side].insert(sizes[side].begin(), {1.0 * store_[id].source_count, 1.0 * store_[id].edge_count});
      if (!is_slice_ || search.depths[side] < slice_.depths[side])
        next_sizes[side] = fetcher_.estimate_size(kernel_.make_expansion(search, side),
                                                  kernel_.make_row_options(search, side));
    }
    return planner_.plan_slices(is_slice_ ? slice_ : Slice{search.first_start}, sizes, next_sizes);
  }

  void finish_searches(std::span<const Search> searches) {
    for (const Search& search : searches) {
      if (try_stop_at(search.first_start)) return;
      slice_.start = search.first_start;
      slice_.depths = {search.depths[kForward], search.depths[kBackward]};
      const size_t count_max =
          (get_free_bytes(/*is_final=*/true) + store_.get_compacted_bytes()) / sizeof(LayerEdge) +
          planner_.get_pruned_edge_count_max();
      size_t count = kernel_.intersect_sides(search, slice_, count_max);
      // Inner edges also have the memory in which the rows were fetched.
      const size_t total_count_max = count_max + 2 * planner_.get_pruned_edge_count_max();
      double load = static_cast<double>(count) / static_cast<double>(count_max);
      for (const Direction side : kDirections) {
        if (count == 0 || load > 1) break;
        count += kernel_.prune_side(search, slice_, side, total_count_max - count);
        load = static_cast<double>(count) / static_cast<double>(total_count_max);
      }
      if (load > 1 && search.get_start_count() > 1) {
        search_separately(search.first_start, search.end_start);
      } else if (load > 1) {
        budget_.defer_slices(split_by_edges(slice_, kernel_.pruned_edges, load));
      } else if (count > 0) {
        search.get_start_count() > 1 ? joiner_.write_starts(slice_, kernel_.pruned_edges)
                                     : joiner_.write_cycles(slice_, kernel_.pruned_edges);
      }
      if (count > planner_.get_pruned_edge_count_max()) kernel_.pruned_edges = {};
      has_progress_ = true;
    }
  }

  size_t get_free_bytes(bool is_final = false) const {
    const size_t bytes_max = planner_.get_layer_bytes_max(is_slice_ || is_final);
    return bytes_max - std::min(store_.get_memory_bytes(), bytes_max);
  }

  // Searches end in the order of their starts. If the budget is spent, defers those from `start` on.
  bool try_stop_at(Vertex start) {
    if (has_progress_) budget_.record_progress();
    if (start < end_start_ && has_progress_ && budget_.is_spent()) {
      for (SearchTask& task : split_range(start, std::exchange(end_start_, start),
                                          (start - request_.task().first_start()) / start_stride_,
                                          budget_.get_elapsed_time(), start_stride_)) {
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
  const uint32_t start_stride_;
  bool has_progress_ = false;
  double edges_per_start_;  // in the latest searches
  double layer_edge_count_ = 0;

  LayerStore store_;
  LayerFetcher fetcher_;
  std::vector<Expansion> expansions_;

  Kernel kernel_;
  PathJoiner joiner_;
};

}  // namespace

void search_task(const SearchRequest& request, GraphReader& reader, SearchPlanner& planner,
                 WorkBudget& budget, BlockBuilder& blocks) {
  FetchSearch(request, reader, planner, budget, blocks).search_starts();
}

}  // namespace roundtrip
