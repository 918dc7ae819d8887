// The messages of the strategy dfs. A vertex's key is its index in its partition.
//
//   record = search_id:varint RecordTag payload_bytes:varint payload
//   payload = key blocks (search/query/key_blocks.h)  |  count:varint source* target*      as bit fields
#pragma once

#include "exchange/exchange.h"
#include "search/layers/layer_store.h"

namespace roundtrip {

enum class RecordKind : uint8_t {
  kFrontierKeys,   // the receiver's vertices that a layer of the sender reaches
  kUnblockedKeys,  // in reply: those that lead to a meeting vertex, or at depth 0 those that are one
  kInnerEdges,     // of partial paths
  kMeetingEdges,   // the last edges of heads or tails
};

struct RecordTag {
  RecordKind kind : 2;
  uint8_t side : 1;
  uint8_t depth : 5;
};

inline RecordTag make_record_tag(RecordKind kind, Direction side, unsigned depth) {
  RecordTag tag{};
  tag.kind = kind;
  tag.side = side;
  tag.depth = depth;
  return tag;
}

// Its methods throw kCorrupt.
struct SearchRecord {
  static SearchRecord read_record(ByteReader& reader);
  void append_keys(const GraphLayout& layout, uint32_t partition, Array<uint32_t>& keys) const;
  void append_edges(const GraphLayout& layout, Array<LayerEdge>& edges) const;

  uint64_t search_id;
  RecordTag tag;
  ByteSpan payload;
};

class RecordSender {
 public:
  RecordSender(Round& round, const GraphLayout& layout) : round_(round), layout_(layout) {}

  void set_search_id(uint64_t search_id) { search_id_ = search_id; }
  // `keys` take the fewest bytes if they ascend.
  void send_keys(uint32_t destination, RecordTag tag, std::span<const uint32_t> keys);
  void send_edges(uint32_t destination, RecordTag tag, std::span<const LayerEdge> edges);

 private:
  void send_payload(uint32_t destination, RecordTag tag);

  Round& round_;
  const GraphLayout& layout_;
  uint64_t search_id_ = 0;
  Buffer payload_;
  Array<Vertex> vertices_;
};

}  // namespace roundtrip
