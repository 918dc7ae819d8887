// How a slice divides the memory that SearchLimits gives it. The planner and the search must agree on it.
#pragma once

#include "search/query/meeting_scan.h"
#include "search/search_limits.h"

namespace roundtrip {

// Typical; a round that needs more is repeated with fewer edges.
inline constexpr double kRoundBytesPerEdge = 44;

struct SliceMemory {
  // While a query is sent, the worker and the transport hold this many copies.
  static constexpr size_t kQueryCopyCount = 2;

  SliceMemory(const GraphLayout& layout, const SearchLimits& limits)
      : state_bytes_max(limits.slice_state_bytes_max),
        inner_bytes_max(state_bytes_max / 2),
        top_down_layer_bytes_max(state_bytes_max / 2),
        top_down_bytes_max(state_bytes_max * 4 / 5),
        source_chunk_count_max(state_bytes_max / 16 / sizeof(Vertex)),
        can_scan(MeetingScan::get_query_bytes(layout) <= state_bytes_max * 2 / 5),
        scan_answer_bytes_target(state_bytes_max / 6),
        scan_source_count_max(state_bytes_max / 96),
        scan_layer_bytes_max(
            can_scan ? std::min(state_bytes_max * 2 / 3,
                                state_bytes_max - kQueryCopyCount * MeetingScan::get_query_bytes(layout))
                     : 0),
        round_bytes_min(state_bytes_max / 5),
        stream_bytes_max(limits.slice_stream_bytes_max),
        top_down_stream_bytes_max(stream_bytes_max * 2 / 3) {}

  size_t state_bytes_max;
  size_t inner_bytes_max;  // the nodes of the inner layers

  size_t top_down_layer_bytes_max;  // the inner layers, and the retained edges into the outermost ones
  size_t top_down_bytes_max;        // the same, and the last edges
  size_t source_chunk_count_max;    // the sources that are deduplicated together

  bool can_scan;
  size_t scan_answer_bytes_target;
  size_t scan_source_count_max;  // a meeting vertex with this many last edges on one side is split
  size_t scan_layer_bytes_max;

  size_t round_bytes_min;  // a round also gets what the others leave

  size_t stream_bytes_max;
  size_t top_down_stream_bytes_max;  // for the last hop, which runs inside the stream of the layers
};

}  // namespace roundtrip
