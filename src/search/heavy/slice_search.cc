#include "search/heavy/slice_search.h"

#include "search/heavy/slice_rounds.h"
#include "search/heavy/top_down_hop.h"

namespace roundtrip {
namespace {

class SliceSearch {
 public:
  SliceSearch(WorkerContext& context, PartitionClient& partitions, const GraphLayout& layout,
              const SearchLimits& limits, TaskStack& tasks, CycleCollector& collector, const Slice& slice)
      : context_(context),
        partitions_(partitions),
        layout_(layout),
        tasks_(tasks),
        collector_(collector),
        slice_(slice),
        memory_(layout, limits),
        uses_scan_(slice.meeting_modulus != 0 && memory_.can_scan),
        layers_(slice,
                RowStream(partitions, layout,
                          memory_.stream_bytes_max - (uses_scan_ ? 0 : memory_.top_down_stream_bytes_max))) {}

  void search_slice() {
    for (SliceSide& side : layers_.sides) {
      if (!side.try_build_inner_layers(memory_.inner_bytes_max))
        return tasks_.push_slices(split_inner_layers(layers_));
    }
    if (uses_scan_) {
      search_by_scan();
    } else {
      search_top_down();
    }
  }

 private:
  void search_by_scan() {
    const uint64_t first_vertex = slice_.find_residue_vertex(slice_.get_min_meeting_vertex());
    MeetingScan scan(partitions_, layout_,
                     {.first_vertex = static_cast<Vertex>(std::min(first_vertex, layout_.vertex_count())),
                      .stride = slice_.meeting_modulus,
                      .vertex_class = slice_.classes[slice_.get_meeting_position()],
                      .sparser_side = slice_.smaller_side,
                      .source_count_max = static_cast<uint32_t>(memory_.scan_source_count_max),
                      .answer_bytes_target = static_cast<uint32_t>(memory_.scan_answer_bytes_target)});
    for (const Direction direction : kDirections) {
      layers_.sides[direction].visit_sources(layers_.get_free_bytes(memory_.scan_layer_bytes_max),
                                             [&](auto vertices) {
                                               scan.add_sources(direction, vertices);
                                               return true;
                                             });
    }
    scan.fetch_answer();
    for (SliceRounds rounds = begin_rounds();; scan.fetch_answer()) {
      rounds.set_memory_limit(get_round_bytes_max(scan.get_memory_bytes()));
      if (!collect_answer(scan, rounds) || !scan.has_unscanned_vertices()) return;
      context_.throw_if_cancelled();
      rounds.release_memory();
    }
  }

  // Returns false if the rest of the slice has been deferred.
  bool collect_answer(MeetingScan& scan, SliceRounds& rounds) {
    LastEdges edges;
    while (scan.get_unread_edge_count() > 0) {
      const bool is_complete = scan.read_edges(rounds.get_edge_count_target(), edges);
      const EdgeSpans spans = view_edges(edges);
      // The unscanned vertices are taken to have as many edges as those done.
      const size_t unscanned_count = scan.has_unscanned_vertices() ? rounds.get_done_edge_count() : 0;
      if (!is_complete) {
        tasks_.push_slices(split_meeting_vertex(layers_, spans, get_larger_side(spans)));
      } else if (!rounds.collect_edges(spans, scan.get_unread_edge_count() + unscanned_count)) {
        return false;
      }
    }
    return true;
  }

  void search_top_down() {
    RowStream stream(partitions_, layout_, memory_.top_down_stream_bytes_max);
    LastEdges edges;
    if (!try_find_last_edges(context_, stream, memory_, layers_, edges))
      return tasks_.push_slices(split_last_edges(layers_, view_edges(edges)));
    SliceRounds rounds = begin_rounds();
    rounds.set_memory_limit(
        get_round_bytes_max(edges[kForward].size_bytes() + edges[kBackward].size_bytes()));
    rounds.collect_edges(view_edges(edges), 0);
  }

  // From here on the slice is no longer split as a whole.
  SliceRounds begin_rounds() {
    SliceRounds rounds(layers_, tasks_, collector_, tasks_.get_time_since(start_time_));
    if (slice_.admits_self_loop() && has_self_loop()) rounds.collect_self_loop();
    return rounds;
  }

  bool has_self_loop() {
    const Vertex start = slice_.start;
    return !layers_.stream.visit_rows(
        1, [start](size_t) { return start; }, kForward, start, VertexClass::from_vertex(start),
        [](size_t, Row) { return false; });
  }

  size_t get_round_bytes_max(size_t held_bytes) const {
    return std::max(
        layers_.get_free_bytes(memory_.state_bytes_max - std::min(memory_.state_bytes_max, held_bytes)),
        memory_.round_bytes_min);
  }

  WorkerContext& context_;
  PartitionClient& partitions_;
  const GraphLayout& layout_;
  TaskStack& tasks_;
  CycleCollector& collector_;
  const Slice& slice_;
  SliceMemory memory_;
  bool uses_scan_;
  TaskStack::Clock::time_point start_time_ = TaskStack::Clock::now();
  SliceLayers layers_;
};

}  // namespace

void search_slice(WorkerContext& context, PartitionClient& partitions, const GraphLayout& layout,
                  const SearchLimits& limits, TaskStack& tasks, CycleCollector& collector,
                  const Slice& slice) {
  SliceSearch(context, partitions, layout, limits, tasks, collector, slice).search_slice();
}

}  // namespace roundtrip
