#include "search/row_kernels.h"

#define HWY_DISABLED_TARGETS (HWY_SSE4 | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/row_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::ScalableTag<uint32_t>;
using ByteTag = hn::Repartition<uint8_t, Tag>;
using Vector = hn::Vec<Tag>;
using Mask = hn::Mask<Tag>;
constexpr Tag kTag;
// The rows of an answer are consecutive in memory, and are decoded in that order.
constexpr size_t kStreamPrefetchBytes = 512;
constexpr size_t kLaneCount = hn::MaxLanes(kTag);
static_assert(kLaneCount * sizeof(Vertex) <= kArrayPaddingBytes);

// Four vertices of `width` bytes are `width` lanes. So a lane shuffle moves them into or out of one 16-byte
// block, and a byte shuffle spreads or packs them there.
struct ShuffleTable {
  constexpr explicit ShuffleTable(uint32_t width) {
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      load_lanes[lane] = lane / 4 * width + lane % 4;
      store_lanes[lane] = (lane / width * 4 + lane % width) % kLaneCount;
    }
    for (uint32_t index = 0; index < 4 * kLaneCount; ++index) {
      const uint32_t byte = index % 16;
      load_bytes[index] = byte % 4 < width ? byte / 4 * width + byte % 4 : 0x80;
      store_bytes[index] = (byte / width * 4 + byte % width) % 16;
    }
  }

  std::array<uint32_t, kLaneCount> load_lanes{}, store_lanes{};
  std::array<uint8_t, 4 * kLaneCount> load_bytes{}, store_bytes{};
};
constexpr std::array kShuffleTables = {ShuffleTable(1), ShuffleTable(2), ShuffleTable(3), ShuffleTable(4)};

// A VertexCodec for whole vectors.
class VectorCodec {
 public:
  explicit VectorCodec(VertexCodec codec) : VectorCodec(kShuffleTables[codec.get_width() - 1]) {}

  Vector load_vertices(const uint8_t* source) const {
    const Vector lanes = hn::TableLookupLanes(hn::BitCast(kTag, hn::LoadU(ByteTag(), source)), load_lanes_);
    return hn::BitCast(kTag, hn::TableLookupBytesOr0(lanes, load_bytes_));
  }
  void store_vertices(Vector vertices, uint8_t* target) const {
    const Vector lanes = hn::BitCast(kTag, hn::TableLookupBytes(vertices, store_bytes_));
    hn::StoreU(hn::BitCast(ByteTag(), hn::TableLookupLanes(lanes, store_lanes_)), ByteTag(), target);
  }

 private:
  explicit VectorCodec(const ShuffleTable& table)
      : load_lanes_(hn::SetTableIndices(kTag, table.load_lanes.data())),
        store_lanes_(hn::SetTableIndices(kTag, table.store_lanes.data())),
        load_bytes_(hn::LoadU(ByteTag(), table.load_bytes.data())),
        store_bytes_(hn::LoadU(ByteTag(), table.store_bytes.data())) {}

  decltype(hn::IndicesFromVec(kTag, Vector())) load_lanes_, store_lanes_;
  hn::Vec<ByteTag> load_bytes_, store_bytes_;
};

class VectorFilter {
 public:
  explicit VectorFilter(const VertexFilter& filter)
      : words_(filter.words.data()),
        word_count_(hn::Set(kTag, static_cast<uint32_t>(filter.words.size() / VertexFilter::kWordBytes))),
        word_multiplier_(hn::Set(kTag, kMultipliers[filter.seed])),
        bit_multiplier_(hn::Set(kTag, kMultipliers[filter.seed + 1])),
        second_shift_(hn::Set(kTag, filter.probe_count >= 2 ? 5 : 0)),
        third_shift_(hn::Set(kTag, filter.probe_count >= 3 ? 10 : 0)) {}

  Vector get_word_offsets(Vector vertices) const {
    return hn::ShiftLeft<2>(hn::MulHigh(hn::Mul(vertices, word_multiplier_), word_count_));
  }
  Vector get_bits(Vector vertices) const {
    const Vector hash = hn::Mul(vertices, bit_multiplier_);
    return hn::Or3(select_bit(hash), select_bit(hn::Shl(hash, second_shift_)),
                   select_bit(hn::Shl(hash, third_shift_)));
  }
  Mask contains(Vector vertices) const {
    const Vector words = hn::GatherOffset(kTag, reinterpret_cast<const uint32_t*>(words_),
                                          hn::BitCast(hn::RebindToSigned<Tag>(), get_word_offsets(vertices)));
    return hn::Eq(hn::AndNot(words, get_bits(vertices)), hn::Zero(kTag));
  }

 private:
  static constexpr std::array<uint32_t, VertexFilter::kSeedCount + 1> kMultipliers = {0xD6E8FEB9, 0x2C1B3C6D,
                                                                                      0x85EBCA6B, 0xC2B2AE35};

  static Vector select_bit(Vector hash) { return hn::Shl(hn::Set(kTag, 1), hn::ShiftRight<27>(hash)); }

  const uint8_t* words_;
  Vector word_count_, word_multiplier_, bit_multiplier_, second_shift_, third_shift_;
};

Mask select_first(size_t count) { return hn::FirstN(kTag, std::min(count, kLaneCount)); }

template <bool HasFilter>
uint8_t* copy_selected_rows(VertexCodec codec, std::span<Row> rows, const NeighborPredicate& predicate,
                            uint8_t* target) {
  const VectorCodec vector_codec(codec);
  const VectorFilter filter(predicate.filter);
  const size_t width = codec.get_width();
  const Vector min_vertex = hn::Set(kTag, predicate.min_vertex);
  const Vector key_multiplier = hn::Set(kTag, get_class_key(1));
  const Vector first_key = hn::Set(kTag, predicate.vertex_class.first_key);
  const Vector key_range = hn::Set(kTag, predicate.vertex_class.last_key - predicate.vertex_class.first_key);
  for (Row& stored : rows) {
    const Row row = stored;
    size_t copied_count = 0;
    for (size_t index = 0; index < row.size; index += kLaneCount) {
      const Vector vertices = vector_codec.load_vertices(row.neighbors + index * width);
      const Mask in_prefix = hn::And(select_first(row.size - index), hn::Ge(vertices, min_vertex));
      const Mask selected = hn::And(
          in_prefix, HasFilter ? filter.contains(vertices)
                               : hn::Le(hn::Sub(hn::Mul(vertices, key_multiplier), first_key), key_range));
      vector_codec.store_vertices(hn::Compress(vertices, selected), target + copied_count * width);
      copied_count += hn::CountTrue(kTag, selected);
      if (!hn::AllTrue(kTag, in_prefix)) break;
    }
    stored.size = static_cast<uint32_t>(copied_count);
    target += copied_count * width;
  }
  return target;
}

uint8_t* copy_rows(VertexCodec codec, std::span<Row> rows, const NeighborPredicate& predicate,
                   uint8_t* target) {
  return predicate.filter.words.empty() ? copy_selected_rows<false>(codec, rows, predicate, target)
                                        : copy_selected_rows<true>(codec, rows, predicate, target);
}

Vertex* decode_rows(VertexCodec codec, std::span<const Row> rows, Vertex* target) {
  const VectorCodec vector_codec(codec);
  for (const Row row : rows) {
    size_t index = 0;
    do {
      __builtin_prefetch(row.neighbors + index * codec.get_width() + kStreamPrefetchBytes);
      hn::StoreU(vector_codec.load_vertices(row.neighbors + index * codec.get_width()), kTag, target + index);
      index += kLaneCount;
    } while (index < row.size);
    target += row.size;
  }
  return target;
}

void insert_vertices(const VertexFilter& filter, std::span<const Vertex> vertices, uint8_t* words) {
  constexpr size_t kChunkSize = 64;
  const VectorFilter vector_filter(filter);
  std::array<uint32_t, kChunkSize> offsets, bits;
  for (size_t first = 0; first < vertices.size(); first += kChunkSize) {
    const size_t count = std::min(kChunkSize, vertices.size() - first);
    for (size_t i = 0; i < count; i += kLaneCount) {
      const Vector vector = hn::LoadU(kTag, &vertices[first + i]);
      hn::StoreU(vector_filter.get_word_offsets(vector), kTag, &offsets[i]);
      hn::StoreU(vector_filter.get_bits(vector), kTag, &bits[i]);
    }
    for (size_t i = 0; i < count; ++i)
      store_unaligned(words + offsets[i], load_unaligned<uint32_t>(words + offsets[i]) | bits[i]);
  }
}

size_t write_contained(const VertexFilter& filter, std::span<const Vertex> vertices, uint32_t* indexes) {
  const VectorFilter vector_filter(filter);
  size_t count = 0;
  for (size_t first = 0; first < vertices.size(); first += kLaneCount) {
    const Mask selected = hn::And(select_first(vertices.size() - first),
                                  vector_filter.contains(hn::LoadU(kTag, &vertices[first])));
    hn::StoreU(hn::Compress(hn::Iota(kTag, static_cast<uint32_t>(first)), selected), kTag, indexes + count);
    count += hn::CountTrue(kTag, selected);
  }
  return count;
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(copy_rows);
HWY_EXPORT(decode_rows);
HWY_EXPORT(insert_vertices);
HWY_EXPORT(write_contained);

uint8_t* copy_rows(VertexCodec codec, std::span<Row> rows, const NeighborPredicate& predicate,
                   uint8_t* target) {
  return HWY_DYNAMIC_DISPATCH(copy_rows)(codec, rows, predicate, target);
}

Vertex* decode_rows(VertexCodec codec, std::span<const Row> rows, Vertex* target) {
  return HWY_DYNAMIC_DISPATCH(decode_rows)(codec, rows, target);
}

VertexFilter build_filter(std::span<const Vertex> vertices, VertexFilter::Shape shape, unsigned seed,
                          Buffer& words) {
  words.assign(shape.size_bytes, 0);
  const VertexFilter filter{words, shape.probe_count, seed};
  HWY_DYNAMIC_DISPATCH(insert_vertices)(filter, vertices, words.data());
  return filter;
}

void list_contained(const VertexFilter& filter, std::span<const Vertex> vertices, Array<uint32_t>& indexes) {
  indexes.resize(vertices.size());
  indexes.resize(HWY_DYNAMIC_DISPATCH(write_contained)(filter, vertices, indexes.data()));
}

}  // namespace roundtrip
#endif
