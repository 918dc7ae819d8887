#include "search/slice_search.h"

#include "base/sort.h"
#include "search/meeting_filter.h"
#include "search/slice_rounds.h"

namespace roundtrip {
namespace {

constexpr size_t kUnfilteredCountMax = 512;

class SliceSearch {
 public:
  SliceSearch(WorkerContext& context, PartitionClient& partitions, const GraphLayout& layout,
              const SearchLimits& limits, TaskStack& tasks, CycleCollector& collector, const Slice& slice)
      : context_(context),
        partitions_(partitions),
        layout_(layout),
        limits_(limits),
        tasks_(tasks),
        collector_(collector),
        slice_(slice),
        memory_(layout, limits),
        layer_stream_(partitions, layout,
                      uses_scan() ? limits.slice_stream_bytes_max : limits.slice_stream_bytes_max / 3),
        sides_{SliceSide(slice, kForward, layer_stream_, graph_, scratch_),
               SliceSide(slice, kBackward, layer_stream_, graph_, scratch_)} {}

  void search_slice() {
    for (SliceSide& side : sides_) {
      if (!side.try_build_inner_layers(memory_.inner_bytes_max))
        return tasks_.push_slices(split_inner_layers(slice_, sides_));
    }
    if (uses_scan()) {
      search_by_scan();
    } else {
      search_top_down();
    }
  }

 private:
  bool uses_scan() const { return slice_.meeting_modulus != 0 && memory_.can_scan; }
  size_t get_layer_bytes() const {
    return graph_.get_memory_bytes() + sides_[kForward].get_memory_bytes() +
           sides_[kBackward].get_memory_bytes();
  }
  size_t get_free_bytes(size_t bytes_max) const { return bytes_max - std::min(bytes_max, get_layer_bytes()); }
  size_t get_edge_bytes() const { return edges_[kForward].size_bytes() + edges_[kBackward].size_bytes(); }
  Vertex get_first_meeting_vertex() const { return std::max(slice_.start + 1, slice_.first_meeting_vertex); }

  void search_by_scan() {
    const uint64_t first_vertex = slice_.find_residue_vertex(get_first_meeting_vertex());
    MeetingScan scan(partitions_, layout_,
                     {.first_vertex = static_cast<Vertex>(std::min(first_vertex, layout_.vertex_count())),
                      .stride = slice_.meeting_modulus,
                      .vertex_class = slice_.classes[slice_.get_meeting_position()],
                      .sparser_side = slice_.smaller_side,
                      .source_count_max = static_cast<uint32_t>(memory_.scan_source_count_max),
                      .answer_bytes_target = static_cast<uint32_t>(memory_.scan_answer_bytes_target)});
    for (const Direction direction : kDirections) {
      sides_[direction].visit_sources(get_free_bytes(memory_.scan_layer_bytes_max), [&](auto vertices) {
        scan.add_sources(direction, vertices);
        return true;
      });
    }
    scan.fetch_answer();
    for (SliceRounds rounds = begin_rounds();; scan.fetch_answer()) {
      rounds.set_memory_limit(get_round_bytes_max(scan.get_memory_bytes()));
      if (!collect_answer(scan, rounds) || !scan.has_unscanned_vertices()) return;
      // The unscanned vertices are taken to have as many edges as those done.
      if (rounds.try_defer_remainder(scan.get_first_unscanned_vertex(), rounds.get_done_edge_count())) return;
      context_.throw_if_cancelled();
      edges_ = {};
      scratch_ = {};
      rounds.release_memory();
    }
  }

  // Returns false if the rest of the slice has been deferred.
  bool collect_answer(MeetingScan& scan, SliceRounds& rounds) {
    while (scan.get_unread_edge_count() > 0) {
      const bool is_complete = scan.read_edges(rounds.get_edge_count_target(), edges_);
      const EdgeSpans edges = view_edges(edges_);
      const size_t unscanned_count = scan.has_unscanned_vertices() ? rounds.get_done_edge_count() : 0;
      if (!is_complete) {
        tasks_.push_slices(split_meeting_vertex(slice_, sides_, edges, get_larger_side(edges)));
      } else if (!rounds.collect_edges(edges, scan.get_unread_edge_count() + unscanned_count)) {
        return false;
      }
    }
    return true;
  }

  void search_top_down() {
    if (!try_find_last_edges())
      return tasks_.push_slices(split_last_edges(slice_, sides_, view_edges(edges_)));
    for (Array<VertexKey>& side : edges_) {
      sort_keys(side);
      side.resize(std::unique(side.begin(), side.end()) - side.begin());
      side.shrink_to_fit();
      ComputePool::run_pending_jobs();
    }
    SliceRounds rounds = begin_rounds();
    rounds.set_memory_limit(get_round_bytes_max(get_edge_bytes()));
    rounds.collect_edges(view_edges(edges_), 0);
  }

  // Lists the last edges of both sides, less most of those that the other side does not meet.
  bool try_find_last_edges() {
    const Direction smaller = slice_.smaller_side;
    const Direction larger = get_opposite(smaller);
    if (!try_list_last_edges(smaller, nullptr)) return false;
    if (edges_[smaller].empty()) return true;
    MeetingFilter filter(layout_.vertex_count());
    filter.assign(edges_[smaller]);
    if (!try_list_last_edges(larger, &filter)) return false;
    if (!filter.try_intersect(edges_[larger], edges_[smaller])) edges_ = {};
    return true;
  }

  // Returns false if the edges outgrow their memory. An edge may be listed more than once.
  bool try_list_last_edges(Direction direction, const MeetingFilter* filter) {
    RowStream stream(partitions_, layout_, limits_.slice_stream_bytes_max * 2 / 3);
    const VertexCodec codec = stream.get_codec();
    Array<VertexKey>& edges = edges_[direction];
    Array<Vertex> sources;
    size_t filtered_count = 0;
    const auto filter_edges = [&] {
      if (slice_.meeting_modulus > 1) {
        const auto is_excluded = [&](VertexKey edge) {
          return !slice_.has_meeting_residue(get_key_vertex(edge));
        };
        edges.resize(std::remove_if(edges.begin() + filtered_count, edges.end(), is_excluded) -
                     edges.begin());
      }
      if (filter != nullptr) filter->remove_absent(edges, filtered_count);
      filtered_count = edges.size();
      return get_edge_bytes() <= get_free_bytes(memory_.top_down_bytes_max);
    };
    const auto read_rows = [&] {
      context_.throw_if_cancelled();
      sort_keys(sources);
      const size_t source_count = std::unique(sources.begin(), sources.end()) - sources.begin();
      const bool fits = stream.visit_rows(
          source_count, [&](size_t index) { return sources[index]; }, direction, get_first_meeting_vertex(),
          slice_.classes[slice_.get_meeting_position()],
          [&](size_t index, Row row) {
            VertexKey* keys = edges.extend(row.size);
            for (uint32_t i = 0; i < row.size; ++i)
              keys[i] = make_vertex_key(codec.load_vertex(row.neighbors, i), sources[index]);
            return edges.size() < filtered_count + kUnfilteredCountMax || filter_edges();
          });
      sources.clear();
      return fits && filter_edges();
    };
    return sides_[direction].visit_sources(get_free_bytes(memory_.top_down_layer_bytes_max),
                                           [&](std::span<const Vertex> vertices) {
                                             sources.append(vertices);
                                             return sources.size() < memory_.source_chunk_count_max ||
                                                    read_rows();
                                           }) &&
           read_rows();
  }

  // From here on the slice is no longer split as a whole.
  SliceRounds begin_rounds() {
    SliceRounds rounds(slice_, graph_, sides_, tasks_, collector_, tasks_.get_elapsed_since(start_time_));
    if (slice_.admits_self_loop() && has_self_loop()) rounds.collect_self_loop();
    return rounds;
  }

  bool has_self_loop() {
    const Vertex start = slice_.start;
    return !layer_stream_.visit_rows(
        1, [start](size_t) { return start; }, kForward, start, VertexClass::from_vertex(start),
        [](size_t, Row) { return false; });
  }

  size_t get_round_bytes_max(size_t held_bytes) const {
    return std::max(get_free_bytes(memory_.state_bytes_max - std::min(memory_.state_bytes_max, held_bytes)),
                    memory_.round_bytes_min);
  }

  WorkerContext& context_;
  PartitionClient& partitions_;
  const GraphLayout& layout_;
  const SearchLimits& limits_;
  TaskStack& tasks_;
  CycleCollector& collector_;
  const Slice& slice_;
  SliceMemory memory_;
  TaskStack::Clock::time_point start_time_ = TaskStack::Clock::now();

  RowStream layer_stream_;
  LayeredGraph graph_;
  SliceSide::Scratch scratch_;
  std::array<SliceSide, 2> sides_;
  LastEdges edges_;
};

}  // namespace

void search_slice(WorkerContext& context, PartitionClient& partitions, const GraphLayout& layout,
                  const SearchLimits& limits, TaskStack& tasks, CycleCollector& collector,
                  const Slice& slice) {
  SliceSearch(context, partitions, layout, limits, tasks, collector, slice).search_slice();
}

}  // namespace roundtrip
