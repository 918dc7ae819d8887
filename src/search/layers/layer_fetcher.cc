#include "search/layers/layer_fetcher.h"

#include "base/sort.h"

namespace roundtrip {
namespace {

// A layer is abandoned once its passes so far project it to this many times its memory.
constexpr double kProjectedExcessMax = 2;
constexpr uint32_t kPassesPerSample = 4;
constexpr size_t kExpectedFilterBytesPerKey = 8;

}  // namespace

LayerFetcher::LayerFetcher(GraphReader& reader, LayerStore& store, FilterBuilder& filter,
                           const SearchPlanner& planner, const WorkBudget& budget)
    : reader_(reader),
      store_(store),
      filter_(filter),
      planner_(planner),
      budget_(budget),
      frontier_keys_(reader.get_layout()),
      partitions_(reader.get_layout().partition_count()) {}

size_t LayerFetcher::fetch_layers(std::span<const Expansion> expansions, size_t bytes_max) {
  const size_t initial_bytes = store_.get_memory_bytes();
  options_ = expansions[0].targets;
  store_bytes_max_ = initial_bytes + bytes_max;
  size_t row_count = 0;
  for (const Expansion& expansion : expansions) row_count += count_rows(expansion);
  expected_key_count_ = std::min(row_count, planner_.get_fetch_row_count_max()) * 9 / 8 / partitions_.size();
  if (std::ranges::all_of(expansions,
                          [this](const Expansion& expansion) { return try_request_layer(expansion); }))
    try_fetch_rows();
  return static_cast<size_t>(required_store_bytes_) - initial_bytes;
}

void LayerFetcher::prepare_filter(const Expansion& expansion) {
  FilterShape shape;
  if (expansion.opposite != kNoLayer && expansion.frontier != kNoLayer) {
    shape = planner_.select_filter(store_[expansion.frontier].edge_count,
                                   store_.estimate_side_size(expansion.opposite, options_.vertex_class),
                                   options_.vertex_class.get_fraction());
  }
  filter_.reset(shape.word_count, shape.probe_count, /*seed=*/0,
                shape.is_per_partition ? partitions_.size() : 1);
  if (shape.word_count > 0) store_.insert_side_targets(expansion.opposite, options_.vertex_class, filter_);
}

LayerFetcher::Passes LayerFetcher::plan_passes(const Expansion& expansion) const {
  const size_t edge_count = count_rows(expansion);
  if (expansion.frontier == kNoLayer || edge_count <= planner_.get_fetch_row_count_max()) return {};
  const uint64_t pass_count = divide_rounding_up(edge_count, planner_.get_fetch_row_count_max());
  const uint32_t range_count = std::min(pass_count, partitions_.size());
  return {range_count, static_cast<uint32_t>(std::min(divide_rounding_up(pass_count, range_count),
                                                      expansion.frontier_class.get_key_count()))};
}

void LayerFetcher::list_sort_keys(const Expansion& expansion, Passes passes, uint32_t pass) {
  const auto partition_count = static_cast<uint32_t>(partitions_.size());
  std::array<uint32_t, 2> partition_range = {0, partition_count};
  VertexSelection selection;
  if (passes.get_count() > 1) {
    // The slices of one start vertex run at the same time, so each begins at another partition.
    const uint64_t range =
        (mix_bits(options_.vertex_class.first_key) % passes.range_count + pass) % passes.range_count;
    for (const uint32_t i : {0, 1}) partition_range[i] = (range + i) * partition_count / passes.range_count;
    if (passes.class_count > 1)
      selection.vertex_class =
          expansion.frontier_class.get_part(pass / passes.range_count, passes.class_count);
  }
  sort_keys_.clear();
  if (expansion.frontier == kNoLayer) {
    Array<Vertex> starts(expansion.starts.get_count());
    for (size_t i = 0; i < starts.size(); ++i)
      starts[i] = expansion.starts.first + i * expansion.starts.stride;
    frontier_keys_.append_sort_keys(starts, 0, partition_range, sort_keys_);
  } else {
    store_.visit_targets(expansion.frontier, [&](uint32_t, std::span<Vertex> targets) {
      if (!selection.selects_all()) targets = store_.select_targets(selection, targets);
      frontier_keys_.append_sort_keys(targets, expansion.targets.min_vertex, partition_range, sort_keys_);
    });
  }
  sort_keys(sort_keys_);
}

SearchPlanner::LayerSize LayerFetcher::estimate_size(const Expansion& expansion) {
  const Passes passes = plan_passes(expansion);
  const uint64_t sample_count = divide_rounding_up(passes.get_count(), kPassesPerSample);
  options_ = expansion.targets;
  store_bytes_max_ = store_.get_memory_bytes();
  counted_size_ = {};
  filter_.reset(0, 0, 0);
  for (uint32_t pass = 0; pass < sample_count; ++pass) {
    list_sort_keys(expansion, passes, pass);
    if (try_request_rows(kNoLayer, expansion.side)) try_fetch_rows();
  }
  const double factor = passes.get_count() / static_cast<double>(sample_count);
  return {counted_size_.row_count * factor, counted_size_.edge_count * factor};
}

// A batch whose rows do not fit is halved, and the next one doubled. One row always may: filtered, it has no
// more edges than the frontier.
size_t LayerFetcher::fetch_edges_into(std::span<const Vertex> targets, const Expansion& expansion,
                                      size_t count_max, Array<LayerEdge>& edges) {
  filter_.reset_as_bitmap();
  store_.visit_targets(expansion.frontier,
                       [&](uint32_t, std::span<const Vertex> sources) { filter_.insert_vertices(sources); });
  options_ = {.min_vertex = expansion.targets.min_vertex};
  expected_key_count_ = 0;
  edges.clear();
  const LayerStore::Mark mark = store_.get_mark();
  const GraphLayout& layout = reader_.get_layout();
  const size_t batch_size_max = std::min(planner_.get_fetch_row_count_max(),
                                         1 + count_max / (1 + layout.edge_count() / layout.vertex_count()));
  size_t batch_size = batch_size_max;
  for (size_t done_count = 0; done_count < targets.size(); store_.release_layers(mark)) {
    if (edges.size() > count_max) return edges.size() * targets.size() / done_count;
    batch_size = std::min(batch_size, targets.size() - done_count);
    sort_keys_.clear();
    frontier_keys_.append_sort_keys(targets.subspan(done_count, batch_size), options_.min_vertex,
                                    {0, static_cast<uint32_t>(partitions_.size())}, sort_keys_);
    if (!std::ranges::is_sorted(sort_keys_)) sort_keys(sort_keys_);
    store_bytes_max_ =
        store_.get_memory_bytes() + (batch_size == 1 ? UINT32_MAX : count_max * sizeof(Vertex));
    const LayerId layer = store_.add_layer(kNoLayer);
    // The bitmaps of many workers would fill a replica's memory.
    const FilterScope scope{.is_local = true, .is_remote = batch_size == 1};
    if (!try_request_rows(layer, get_opposite(expansion.side), scope) || !try_fetch_rows()) {
      batch_size = std::max<size_t>(batch_size / 2, 1);
      continue;
    }
    const size_t old_count = edges.size();
    store_.append_edges(layer, 0, {.filter = filter_.get_filter()}, count_max - old_count, edges);
    const std::span added = std::span(edges).subspan(old_count);
    store_.resolve_sources(layer, added);
    for (LayerEdge& edge : added) edge = make_layer_edge(get_target(edge), get_source(edge));
    done_count += batch_size;
    batch_size = std::min(2 * batch_size, batch_size_max);
  }
  return edges.size();
}

bool LayerFetcher::try_request_layer(const Expansion& expansion) {
  const LayerId layer = store_.add_layer(expansion.frontier);
  if (expansion.is_empty) return true;
  const Passes passes = plan_passes(expansion);
  prepare_filter(expansion);
  if (passes.get_count() == 1) {
    list_sort_keys(expansion, passes, 0);
    return try_request_rows(layer, expansion.side);
  }

  const auto initial_bytes = static_cast<double>(store_.get_memory_bytes());
  for (uint32_t pass = 0; pass < passes.get_count(); ++pass) {
    list_sort_keys(expansion, passes, pass);
    const bool fits = try_request_rows(layer, expansion.side) && try_fetch_rows();
    const double projected_bytes = (required_store_bytes_ - initial_bytes) * passes.get_count() / (pass + 1);
    if (!fits || (pass > 0 && projected_bytes > kProjectedExcessMax * (static_cast<double>(store_bytes_max_) -
                                                                       initial_bytes))) {
      required_store_bytes_ = initial_bytes + projected_bytes;
      return false;
    }
  }
  return true;
}

bool LayerFetcher::try_request_rows(LayerId layer, Direction side, FilterScope scope) {
  for (std::span<const uint32_t> sort_keys = sort_keys_; !sort_keys.empty();) {
    const uint32_t partition = frontier_keys_.find_partition(sort_keys[0]);
    RowRequest& request = partitions_[partition].requests[side];
    const auto first_key = static_cast<uint32_t>(request.keys.size());
    request.keys.reserve(expected_key_count_);
    frontier_keys_.take_keys(sort_keys, partition, request.keys);
    if (filter_.get_filter().word_count > 0 &&
        (reader_.is_local(partition) ? scope.is_local : scope.is_remote)) {
      request.filters.reserve(kExpectedFilterBytesPerKey * expected_key_count_);
      request.add_filter(first_key, filter_.get_partition_filter(partition));
    }
    runs_.push_back(
        {layer, partition, first_key, static_cast<uint32_t>(request.keys.size() - first_key), side});
    requested_row_count_ += runs_.back().key_count;
    if (requested_row_count_ > planner_.get_fetch_row_count_max() && layer != kNoLayer && !try_fetch_rows())
      return false;
  }
  return true;
}

bool LayerFetcher::try_fetch_rows() {
  const size_t used_bytes = store_.get_memory_bytes();
  size_t required_bytes = used_bytes;
  if (!runs_.empty() && used_bytes <= store_bytes_max_)
    required_bytes += reader_.fetch_rows(partitions_, options_, store_bytes_max_ - used_bytes);
  const bool has_rows = required_bytes <= store_bytes_max_;
  for (const auto& [layer, partition, first_key, key_count, side] : runs_) {
    PartitionRows& rows = partitions_[partition];
    if (has_rows)
      store_.add_rows(layer, partition, std::span(rows.requests[side].keys).subspan(first_key, key_count),
                      rows.answers[side]);
  }
  for (PartitionRows& rows : partitions_) {
    if (rows.count_keys() == 0) continue;
    counted_size_.row_count += static_cast<double>(rows.count_keys());
    for (const RowSet& answer : rows.answers)
      counted_size_.edge_count += static_cast<double>(answer.neighbor_count);
    if (PartitionRows fetched = std::exchange(rows, {}); has_rows) store_.keep_rows(std::move(fetched));
  }
  if (has_rows) required_bytes = store_.get_memory_bytes();
  runs_.clear();
  requested_row_count_ = 0;
  required_store_bytes_ = static_cast<double>(required_bytes);
  budget_.poll_node();
  return required_bytes <= store_bytes_max_;
}

}  // namespace roundtrip
