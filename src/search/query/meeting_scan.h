// A bottom-up last hop that runs on a partition. The worker sends a bitmap of each side's vertices; the
// partition scans both rows of a slice's meeting vertices, and returns only the edges of those that have a
// neighbor on both sides. The bitmaps are sent once per query, so a slice's vertices lie in one partition.
//
//   query   = MeetingScanHeader bitmap[2]                     by Direction, one bit per vertex of the graph
//   answer  = next_vertex:u32 source_bytes:u32 source* meeting*           sources in the graph's VertexCodec
//   meeting = gap:varint source_count:varint[2]               the sparser side first, as in the sources
//   gap     = the strides from the previous meeting vertex, or from first_vertex
#pragma once

#include <array>

#include "search/last_edges.h"
#include "search/query/partition_query.h"
#include "search/search.h"

namespace roundtrip {

struct MeetingScanHeader {
  QueryKind kind = QueryKind::kMeetings;
  // The vertices first_vertex + i * stride that are in `vertex_class`. The partition count divides `stride`.
  Vertex first_vertex = 0;
  uint32_t stride = 0;
  VertexClass vertex_class;
  uint32_t sparser_side = kForward;  // a Direction; it is scanned first
  uint32_t source_count_max = 0;     // for one vertex and side; sources beyond it may be dropped
  uint32_t answer_bytes_target = 0;  // the answer ends soon after it has this size
};

// Thread-safe. Throws kCorrupt.
Buffer answer_meeting_scan(const GraphPartition& partition, ByteSpan query);

// The worker's half.
class MeetingScan {
 public:
  // An answer ends soon after this many edges were scanned, which takes tens of milliseconds.
  static constexpr size_t kScannedEdgeCountTarget = size_t{24} << 20;

  static size_t get_query_bytes(const GraphLayout& layout) {
    return sizeof(MeetingScanHeader) + 2 * get_bitmap_bytes(layout);
  }
  static size_t get_bitmap_bytes(const GraphLayout& layout) { return (layout.vertex_count() + 7) / 8; }

  MeetingScan(PartitionClient& partitions, const GraphLayout& layout, const MeetingScanHeader& header);

  // Adds vertices from which one side may reach a meeting vertex.
  void add_sources(Direction direction, std::span<const Vertex> vertices);

  bool has_unscanned_vertices() const { return header_.first_vertex < layout_.vertex_count(); }
  // Scans the next vertices, if any are left. The previous answer must have been read.
  void fetch_answer();
  size_t get_unread_edge_count() const { return sources_.get_remaining_size() / codec_.get_width(); }
  // Replaces `edges` with those of the answer's next meeting vertices: at least one, and more while the edges
  // stay within `edge_count_max`. A vertex that has reached source_count_max comes alone, and the result is
  // then false.
  bool read_edges(size_t edge_count_max, LastEdges& edges);

  size_t get_memory_bytes() const { return query_.size() + answer_.size(); }

 private:
  PartitionClient& partitions_;
  const GraphLayout& layout_;
  VertexCodec codec_;
  MeetingScanHeader header_;
  Buffer query_;
  Buffer answer_;
  ByteReader sources_{{}};
  ByteReader meetings_{{}};
  Vertex previous_vertex_ = 0;
};

}  // namespace roundtrip
