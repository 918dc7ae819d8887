// Runs the kernel (search/kernel.cc) over one task, with rows fetched from the partitions: forms the batches,
// and divides whatever exceeds the memory or the time.
#include "search/fetch_search.h"

#include "search/kernel.h"
#include "search/path_joiner.h"
#include "search/size_sampling.h"
#include "search/task_splitting.h"

namespace roundtrip {
namespace {

class FetchSearch {
 public:
  FetchSearch(const SearchRequest& request, GraphReader& reader, SearchPlanner& planner, WorkBudget& budget,
              BlockBuilder& blocks, PathFallback& fallback)
      : planner_(planner),
        budget_(budget),
        fallback_(fallback),
        is_slice_(request.task().has_slice()),
        slice_(is_slice_ ? Slice::from_task(request.task(), planner.get_search_depth()) : Slice()),
        starts_(StartRange::from_task(request.task())),
        sample_partition_(reader.find_sample_partition(starts_.first)),
        store_(request.layout().partition_count(), budget),
        filter_(request.layout().vertex_count()),
        fetcher_(reader, store_, filter_, planner, budget),
        kernel_(store_, fetcher_, filter_, request.layout(), planner.get_search_depth(), slice_),
        joiner_(request, planner, budget, blocks, fallback) {}

  // A round of queries has a cost per partition, so a batch is as large as the memory allows from the outset.
  void search_starts() {
    for (StartRange rest = starts_; rest.first < starts_.end;) {
      std::vector<Search> searches;
      StartRange batch = rest.take_prefix(1 + planner_.select_batch_row_count(0, get_free_bytes()));
      while (!batch.is_empty()) {
        const uint32_t count = select_start_count(batch.first);
        // Start vertices are alike while their ranks differ by less than a quarter.
        append_searches(batch.take_prefix(std::max(batch.first / 4 / batch.stride, count)), count, searches);
      }
      expand_searches(searches, 0);
    }
  }

 private:
  uint32_t select_start_count(Vertex start) const {
    if (is_slice_ || sample_partition_ == nullptr) return 1;
    return planner_.select_start_count(
        sample_search_size(*sample_partition_, start, planner_.get_search_depth()));
  }

  static void append_searches(StartRange starts, uint32_t starts_per_search, std::vector<Search>& searches) {
    while (!starts.is_empty()) searches.push_back({starts.take_prefix(starts_per_search)});
  }

  // For start vertices whose common search has turned out too large.
  void search_in_parts(StartRange starts) {
    constexpr uint32_t kPartCount = 16;
    std::vector<Search> searches;
    append_searches(starts, divide_rounding_up(starts.get_count(), kPartCount), searches);
    expand_searches(searches, 0);
  }

  // Completes `searches`, which have `hop` layers each. Layers grow, so a batch is divided into smaller ones
  // for the next hop, depth first.
  void expand_searches(std::span<const Search> searches, unsigned hop) {
    std::vector<Search> batch;
    while (!searches.empty() && !try_stop_at(searches[0].starts.first)) {
      if (kernel_.select_side(searches[0])) {
        const LayerStore::Mark mark = store_.get_mark();
        batch.clear();
        searches = searches.subspan(add_layers(searches, hop, batch));
        expand_searches(batch, hop + 1);
        store_.release_layers(mark);
      } else {
        finish_search(searches[0]);
        searches = searches.subspan(1);
      }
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
      const Expansion expansion = kernel_.make_expansion(search, *kernel_.select_side(search));
      const size_t added_count = 1 + fetcher_.count_rows(expansion);
      if (row_count > 0 && row_count + added_count > row_count_max + 1) break;
      row_count += added_count;
      expansions_.push_back(expansion);
    }
    return row_count;
  }

  // Adds a layer to one or more leading `searches`, and returns their number. Appends to `batch` those that
  // may have a cycle. A search whose layer does not fit is left to the path search, or deferred as slices.
  size_t add_layers(std::span<const Search> searches, unsigned hop, std::vector<Search>& batch) {
    const size_t row_count = list_expansions(searches, hop);
    const size_t count = expansions_.size();
    const LayerStore::Mark mark = store_.get_mark();
    const size_t bytes_max =
        count == 1 || hop + 1 == planner_.get_search_depth() ? get_free_bytes() : get_free_bytes() * 2 / 3;
    const size_t bytes = fetcher_.fetch_layers(expansions_, bytes_max);
    planner_.record_batch(hop, row_count, bytes);
    if (bytes > bytes_max && count == 1 && searches[0].starts.get_count() == 1) {
      if (!try_search_paths(searches[0])) budget_.defer_slices(split_search(searches[0], mark.layer_count));
      return 1;
    }
    if (bytes > bytes_max) {
      store_.release_layers(mark);
      if (count > 1) return add_layers(searches.first(count / 2), hop, batch);
      search_in_parts(searches[0].starts);
      return 1;
    }
    SearchPlanner::LayerSize total{};
    for (size_t i = 0; i < count; ++i) {
      Search search = searches[i];
      const Layer& layer = store_[mark.layer_count + i];
      if (kernel_.add_layer(search, expansions_[i].side, mark.layer_count + i)) batch.push_back(search);
      total = {total.row_count + layer.source_count, total.edge_count + layer.edge_count};
    }
    if (hop >= kDirections.size() && hop + 1 < planner_.get_search_depth())
      planner_.record_rows(total.row_count,
                           total.edge_count / expansions_[0].targets.vertex_class.get_fraction());
    return count;
  }

  // For a search of one start vertex, of which nothing is written or deferred.
  bool try_search_paths(const Search& search) {
    return fallback_.try_write_cycles(std::array{is_slice_ ? slice_ : Slice{search.starts.first}});
  }

  // For a search whose next layer, of which `partial_layer` was fetched, does not fit.
  std::vector<Slice> split_search(const Search& search, LayerId partial_layer) {
    if (const Direction side = expansions_[0].side; is_slice_) {
      std::vector<Slice> slices = split_fan_in(slice_, store_, partial_layer, side, search.depths[side] + 1);
      if (!slices.empty()) return slices;
    }
    return plan_slices(search);
  }

  std::vector<Slice> plan_slices(const Search& search) {
    SearchPlanner::SideSizes sizes;
    std::array<SearchPlanner::LayerSize, 2> next_sizes{};
    for (const Direction side : kDirections) {
      for (LayerId id = search.last_layers[side]; id != kNoLayer; id = store_[id].previous)
        sizes[side].insert(sizes[side].begin(), {1.0 * store_[id].source_count, 1.0 * store_[id].edge_count});
      if (is_slice_ ? search.depths[side] < slice_.depths[side] : kernel_.select_side(search).has_value())
        next_sizes[side] = fetcher_.estimate_size(kernel_.make_expansion(search, side));
    }
    return planner_.plan_slices(is_slice_ ? slice_ : Slice{search.starts.first}, sizes, next_sizes);
  }

  // Returns the slice's size relative to the free memory, and writes its cycles if that is at most 1.
  double try_write_cycles(const Search& search, const Slice& slice) {
    const double load =
        kernel_.select_edges(search, slice, planner_.get_edge_count_max(slice, store_.get_memory_bytes()));
    if (load == 0 || load > 1) return load;
    search.starts.get_count() > 1 ? joiner_.write_starts(slice, kernel_.pruned_edges)
                                  : joiner_.write_cycles(slice, kernel_.pruned_edges);
    return load;
  }

  // Parts that divide the meeting vertices share the layers, so they become tasks only if time runs out.
  void finish_search(const Search& search) {
    constexpr double kRetainedLoadMax = 0.05;
    if (!is_slice_) slice_ = {search.starts.first, {search.depths[kForward], search.depths[kBackward]}};
    if (!is_slice_ && search.starts.get_count() == 1 &&
        planner_.should_divide_search(store_[search.last_layers[kForward]].edge_count,
                                      store_[search.last_layers[kBackward]].edge_count)) {
      if (!try_search_paths(search)) budget_.defer_slices(plan_slices(search));
      return;
    }
    const double start_time = budget_.get_elapsed_time();
    std::vector<Slice> parts = {slice_};  // in descending order
    bool is_sample = slice_.is_reversed;
    if (is_sample) std::ranges::reverse(parts = planner_.split_off_sample(slice_, store_.get_memory_bytes()));
    for (double done_count = 0; !parts.empty(); is_sample = false) {
      const Slice part = parts.back();
      parts.pop_back();
      const double load = try_write_cycles(search, part);
      const bool is_shared = search.starts.get_count() > 1;
      const std::vector<Slice> smaller =
          load > 1 && !is_shared ? split_by_edges(part, kernel_.pruned_edges, load) : std::vector<Slice>();
      if (load > kRetainedLoadMax) kernel_.pruned_edges = {};
      if (load > 1 && is_shared) return search_in_parts(search.starts);
      if (load > 1) {
        parts.push_back(part);
        if (fallback_.try_write_cycles(parts)) return;
        parts.pop_back();
      }
      if (is_sample && !parts.empty())
        std::ranges::reverse(parts = planner_.split_like_sample(parts[0], part, load));
      if (load <= 1) {
        const double task_count =
            budget_.count_tasks_for_rest(start_time, static_cast<double>(parts.size()) / ++done_count);
        if (task_count > 0) return fallback_.write_or_defer_slices(parts, task_count);
      } else if (smaller[0].get_meeting_class() == part.get_meeting_class()) {
        budget_.defer_slices(smaller);
      } else {
        parts.insert(parts.end(), smaller.rbegin(), smaller.rend());
      }
    }
  }

  size_t get_free_bytes() const {
    const size_t bytes_max = planner_.get_layer_bytes_max(is_slice_);
    return bytes_max - std::min(store_.get_memory_bytes(), bytes_max);
  }

  // Searches end in the order of their starts. If the budget is spent, defers those from `start` on.
  bool try_stop_at(Vertex start) {
    if (has_progress_) budget_.record_progress();
    const double rest_per_done = (starts_.end - start) / (start + 1.0 - starts_.first);
    if (start < starts_.end && has_progress_ && budget_.is_spent(rest_per_done)) {
      const Vertex end = std::exchange(starts_.end, start);
      for (SearchTask& task :
           split_range(start, end, starts_.get_count(), budget_.get_range_time(), starts_.stride)) {
        budget_.defer_task(std::move(task));
      }
    }
    return start >= starts_.end;
  }

  SearchPlanner& planner_;
  WorkBudget& budget_;
  PathFallback& fallback_;
  const bool is_slice_;
  Slice slice_;        // the task's, or else all cycles of the search at hand
  StartRange starts_;  // those of the task that are not deferred
  const GraphPartition* const sample_partition_;
  bool has_progress_ = false;

  LayerStore store_;
  FilterBuilder filter_;
  LayerFetcher fetcher_;
  std::vector<Expansion> expansions_;

  Kernel kernel_;
  PathJoiner joiner_;
};

}  // namespace

void search_task(const SearchRequest& request, GraphReader& reader, SearchPlanner& planner,
                 WorkBudget& budget, BlockBuilder& blocks, PathFallback& fallback) {
  FetchSearch(request, reader, planner, budget, blocks, fallback).search_starts();
}

}  // namespace roundtrip
