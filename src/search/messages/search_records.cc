#include "search/messages/search_records.h"

#include "search/query/key_blocks.h"
#include "search/query/query_format.h"

namespace roundtrip {
namespace {

// Keeps a record well below the size of a batch of the exchange.
constexpr size_t kRecordItemCountMax = 1024;

// The other senders' records follow, and growing an array for each of them would cost more than decoding
// them.
template <class Item>
void reserve_for_all_senders(const GraphLayout& layout, size_t item_count, Array<Item>& items) {
  if (items.size() + item_count > items.capacity())
    items.reserve(std::min(2 * item_count * layout.partition_count(), kRecordItemCountMax));
}

}  // namespace

SearchRecord SearchRecord::read_record(ByteReader& reader) {
  return {reader.read_varint(), reader.read_value<RecordTag>(), reader.read_bytes(reader.read_varint())};
}

void SearchRecord::append_keys(const GraphLayout& layout, uint32_t partition, Array<uint32_t>& keys) const {
  ByteReader reader(payload);
  reserve_for_all_senders(layout, ByteReader(payload).read_varint(), keys);
  read_key_blocks(layout, partition, reader, keys);
}

void SearchRecord::append_edges(const GraphLayout& layout, Array<LayerEdge>& edges) const {
  ByteReader reader(payload);
  const uint64_t count = reader.read_varint();
  if (count > kRecordItemCountMax)
    throw Error(ErrorCode::kCorrupt, "a record has {} edges, more than {}", count, kRecordItemCountMax);
  std::array<Vertex, kRecordItemCountMax + kArrayPaddingBytes> sources;
  std::array<Vertex, kRecordItemCountMax + kArrayPaddingBytes> targets;
  for (Vertex* vertices : {sources.data(), targets.data()})
    unpack_fields(read_fields(reader, count, get_vertex_bit_count(layout)), vertices);
  reserve_for_all_senders(layout, count, edges);
  LayerEdge* const added = edges.extend(count);
  for (size_t i = 0; i < count; ++i) added[i] = make_layer_edge(sources[i], targets[i]);
}

void RecordSender::send_keys(uint32_t destination, RecordTag tag, std::span<const uint32_t> keys) {
  for (size_t first = 0; first < keys.size(); first += kRecordItemCountMax) {
    append_key_blocks(layout_, keys.subspan(first, std::min(keys.size() - first, kRecordItemCountMax)),
                      payload_);
    send_payload(destination, tag);
  }
}

void RecordSender::send_edges(uint32_t destination, RecordTag tag, std::span<const LayerEdge> edges) {
  for (; !edges.empty(); edges = edges.subspan(vertices_.size())) {
    vertices_.resize(std::min(edges.size(), kRecordItemCountMax));
    append_varint(payload_, vertices_.size());
    std::ranges::transform(edges.first(vertices_.size()), vertices_.begin(), get_source);
    append_packed(vertices_, get_vertex_bit_count(layout_), payload_);
    std::ranges::transform(edges.first(vertices_.size()), vertices_.begin(), get_target);
    append_packed(vertices_, get_vertex_bit_count(layout_), payload_);
    send_payload(destination, tag);
  }
}

void RecordSender::send_payload(uint32_t destination, RecordTag tag) {
  uint8_t* target = write_varint(
      round_.reserve(destination, 2 * kVarintBytesMax + sizeof(tag) + payload_.size()), search_id_);
  store_unaligned(target, tag);
  round_.commit(destination,
                std::ranges::copy(payload_, write_varint(target + sizeof(tag), payload_.size())).out);
  payload_.clear();
}

}  // namespace roundtrip
