#include "search/query/row_kernels.h"

#define HWY_DISABLED_TARGETS (HWY_SSE4 | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/query/row_kernels.cc"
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

using LaneTable = std::array<uint32_t, kLaneCount>;
using ByteTable = std::array<uint8_t, 4 * kLaneCount>;
using LaneIndexes = decltype(hn::IndicesFromVec(kTag, Vector()));

LaneIndexes load_lane_indexes(const LaneTable& table) { return hn::SetTableIndices(kTag, table.data()); }

// Element i is the Table for fields of 2 * i bits.
template <class Table>
constexpr auto kTables = [] {
  std::array<Table, 17> tables{};
  for (uint32_t bit_count = 8; bit_count <= 32; bit_count += 2)
    tables[bit_count / 2] = Table::make(bit_count);
  return tables;
}();

// Spreads the fields of a RowCodec over the lanes. A lane shuffle moves four fields into each 16-byte block,
// a byte shuffle moves each into its lane, and a shift aligns it there.
class Unpacker {
 public:
  struct Table {
    static constexpr Table make(uint32_t bit_count) {
      Table table;
      for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
        const uint32_t first_lane = lane / 4 * 4 * bit_count / 32;
        table.lanes[lane] = first_lane + lane % 4;
        for (uint32_t byte = 0; byte < 4; ++byte)
          table.bytes[4 * lane + byte] = (lane * bit_count / 8 + byte - 4 * first_lane) % 16;
        table.shifts[lane] = lane * bit_count % 8;
      }
      return table;
    }

    LaneTable lanes{}, shifts{};
    ByteTable bytes{};
  };

  explicit Unpacker(RowCodec codec) : Unpacker(kTables<Table>[codec.get_bit_count() / 2], codec.get_mask()) {}

  Vector load_fields(const uint8_t* source) const {
    const Vector lanes = hn::TableLookupLanes(hn::BitCast(kTag, hn::LoadU(ByteTag(), source)), lanes_);
    return hn::And(hn::Shr(hn::BitCast(kTag, hn::TableLookupBytes(lanes, bytes_)), shifts_), mask_);
  }

 private:
  Unpacker(const Table& table, uint32_t mask)
      : lanes_(load_lane_indexes(table.lanes)),
        bytes_(hn::LoadU(ByteTag(), table.bytes.data())),
        shifts_(hn::LoadU(kTag, table.shifts.data())),
        mask_(hn::Set(kTag, mask)) {}

  LaneIndexes lanes_;
  hn::Vec<ByteTag> bytes_;
  Vector shifts_, mask_;
};

// Packs whole vertices. A byte shuffle packs four of `width` bytes into `width` lanes of their block, and a
// lane shuffle joins the blocks.
class VertexPacker {
 public:
  struct Table {
    static constexpr Table make(uint32_t bit_count) {
      const uint32_t width = bit_count / 8;
      Table table;
      for (uint32_t lane = 0; lane < kLaneCount; ++lane)
        table.lanes[lane] = (lane / width * 4 + lane % width) % kLaneCount;
      for (uint32_t index = 0; index < 4 * kLaneCount; ++index)
        table.bytes[index] = (index % 16 / width * 4 + index % 16 % width) % 16;
      return table;
    }

    LaneTable lanes{};
    ByteTable bytes{};
  };

  explicit VertexPacker(RowCodec codec) : VertexPacker(kTables<Table>[codec.get_bit_count() / 2]) {}

  void store_vertices(Vector vertices, uint8_t* target) const {
    const Vector lanes = hn::BitCast(kTag, hn::TableLookupBytes(vertices, bytes_));
    hn::StoreU(hn::BitCast(ByteTag(), hn::TableLookupLanes(lanes, lanes_)), ByteTag(), target);
  }

 private:
  explicit VertexPacker(const Table& table)
      : lanes_(load_lane_indexes(table.lanes)), bytes_(hn::LoadU(ByteTag(), table.bytes.data())) {}

  LaneIndexes lanes_;
  hn::Vec<ByteTag> bytes_;
};

// Packs fingerprints. An output lane is the union of the end of one field and of up to three that start in
// it.
class FingerprintPacker {
 public:
  static constexpr size_t kTermCount = 4;
  static_assert((kTermCount - 1) * kFingerprintBitCountMin >= 32);

  struct Table {
    static constexpr Table make(uint32_t bit_count) {
      Table table;
      for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
        const uint32_t last_field = (32 * lane + 31) / bit_count;
        for (uint32_t term = 0; term < kTermCount; ++term) {
          const uint32_t field = std::min(32 * lane / bit_count + term, last_field);  // a repeat is harmless
          table.lanes[term][lane] = field % kLaneCount;
          table.shifts[term][lane] = term == 0 ? 32 * lane % bit_count : field * bit_count % 32;
        }
      }
      return table;
    }

    std::array<LaneTable, kTermCount> lanes{}, shifts{};
  };

  explicit FingerprintPacker(RowCodec codec)
      : table_(kTables<Table>[codec.get_bit_count() / 2]), mask_(hn::Set(kTag, codec.get_mask())) {}

  void store_fingerprints(Vector vertices, uint8_t* target) const {
    const Vector fields = hn::And(vertices, mask_);
    Vector lanes = hn::Shr(select_fields(fields, 0), hn::LoadU(kTag, table_.shifts[0].data()));
    for (size_t term = 1; term < kTermCount; ++term)
      lanes =
          hn::Or(lanes, hn::Shl(select_fields(fields, term), hn::LoadU(kTag, table_.shifts[term].data())));
    hn::StoreU(hn::BitCast(ByteTag(), lanes), ByteTag(), target);
  }

 private:
  Vector select_fields(Vector fields, size_t term) const {
    return hn::TableLookupLanes(fields, load_lane_indexes(table_.lanes[term]));
  }

  const Table& table_;
  Vector mask_;
};

class VectorFilter {
 public:
  explicit VectorFilter(const VertexFilter& filter)
      : words_(filter.words.data()),
        vertex_mask_(hn::Set(kTag, filter.hash.vertex_mask)),
        word_count_(hn::Set(kTag, static_cast<uint32_t>(filter.words.size() / VertexFilter::kWordBytes))),
        word_multiplier_(hn::Set(kTag, kMultipliers[filter.hash.seed])),
        bit_multiplier_(hn::Set(kTag, kMultipliers[filter.hash.seed + 1])),
        second_shift_(hn::Set(kTag, filter.probe_count >= 2 ? 5 : 0)),
        third_shift_(hn::Set(kTag, filter.probe_count >= 3 ? 10 : 0)) {}

  Vector get_word_offsets(Vector vertices) const {
    return hn::ShiftLeft<2>(
        hn::MulHigh(hn::Mul(hn::And(vertices, vertex_mask_), word_multiplier_), word_count_));
  }
  Vector get_bits(Vector vertices) const {
    const Vector hash = hn::Mul(hn::And(vertices, vertex_mask_), bit_multiplier_);
    return hn::Or3(select_bit(hash), select_bit(hn::Shl(hash, second_shift_)),
                   select_bit(hn::Shl(hash, third_shift_)));
  }
  Mask contains(Vector vertices) const {
    const Vector words = hn::GatherOffset(kTag, reinterpret_cast<const uint32_t*>(words_),
                                          hn::BitCast(hn::RebindToSigned<Tag>(), get_word_offsets(vertices)));
    return hn::Eq(hn::AndNot(words, get_bits(vertices)), hn::Zero(kTag));
  }

 private:
  static constexpr std::array<uint32_t, VertexHash::kSeedCount + 1> kMultipliers = {0xD6E8FEB9, 0x2C1B3C6D,
                                                                                    0x85EBCA6B, 0xC2B2AE35};

  static Vector select_bit(Vector hash) { return hn::Shl(hn::Set(kTag, 1), hn::ShiftRight<27>(hash)); }

  const uint8_t* words_;
  Vector vertex_mask_, word_count_, word_multiplier_, bit_multiplier_, second_shift_, third_shift_;
};

Mask select_first(size_t count) { return hn::FirstN(kTag, std::min(count, kLaneCount)); }

template <bool HasFilter>
uint8_t* copy_selected_rows(VertexCodec codec, std::span<Row> rows, const NeighborPredicate& predicate,
                            uint8_t* target) {
  const Unpacker unpacker(codec);
  const VertexPacker packer(codec);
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
      const Vector vertices = unpacker.load_fields(row.neighbors + index * width);
      const Mask in_prefix = hn::And(select_first(row.size - index), hn::Ge(vertices, min_vertex));
      const Mask selected = hn::And(
          in_prefix, HasFilter ? filter.contains(vertices)
                               : hn::Le(hn::Sub(hn::Mul(vertices, key_multiplier), first_key), key_range));
      packer.store_vertices(hn::Compress(vertices, selected), target + copied_count * width);
      copied_count += hn::CountTrue(kTag, selected);
      if (!hn::AllTrue(kTag, in_prefix)) break;
    }
    stored.size = static_cast<uint32_t>(copied_count);
    target += copied_count * width;
  }
  return target;
}

// Copies the prefix of each row that is at least `min_vertex`, through `store_vector(source, vertices,
// target)`. A step has the same length for every vector size, because each further step of a row is a
// mispredicted branch.
template <class VectorWriter>
uint8_t* copy_prefixes(VertexCodec codec, std::span<Row> rows, Vertex min_vertex, RowCodec target_codec,
                       uint8_t* target, VectorWriter store_vector) {
  constexpr size_t kStepSize = kArrayPaddingBytes / sizeof(Vertex);
  const Unpacker unpacker(codec);
  const Vector min_vertices = hn::Set(kTag, min_vertex);
  for (Row& stored : rows) {
    const Row row = stored;
    size_t count = 0;
    for (size_t first = 0; count == first && first < row.size; first += kStepSize) {
      uint64_t selected_bits = 0;
      for (size_t offset = 0; offset < kStepSize; offset += kLaneCount) {
        const uint8_t* source = row.neighbors + (first + offset) * codec.get_width();
        const Vector vertices = unpacker.load_fields(source);
        store_vector(source, vertices, target + target_codec.get_row_bytes(first + offset));
        selected_bits |= hn::BitsFromMask(kTag, hn::Ge(vertices, min_vertices)) << offset;
      }
      count += std::countr_one(selected_bits);
    }
    stored.size = static_cast<uint32_t>(std::min<size_t>(count, row.size));
    target += target_codec.get_row_bytes(stored.size);
  }
  return target;
}

uint8_t* copy_rows(VertexCodec codec, std::span<Row> rows, const NeighborPredicate& predicate,
                   uint8_t* target) {
  if (!predicate.filter.words.empty()) return copy_selected_rows<true>(codec, rows, predicate, target);
  if (!predicate.vertex_class.contains_all())
    return copy_selected_rows<false>(codec, rows, predicate, target);
  return copy_prefixes(codec, rows, predicate.min_vertex, codec, target,
                       [](const uint8_t* source, Vector, uint8_t* output) {
                         hn::StoreU(hn::LoadU(ByteTag(), source), ByteTag(), output);
                       });
}

uint8_t* copy_fingerprints(VertexCodec codec, std::span<Row> rows, Vertex min_vertex, RowCodec target_codec,
                           uint8_t* target) {
  const FingerprintPacker packer(target_codec);
  return copy_prefixes(codec, rows, min_vertex, target_codec, target,
                       [&packer](const uint8_t*, Vector vertices, uint8_t* output) {
                         packer.store_fingerprints(vertices, output);
                       });
}

Vertex* decode_rows(RowCodec codec, std::span<const Row> rows, Vertex* target) {
  const Unpacker unpacker(codec);
  const size_t vector_bytes = codec.get_row_bytes(kLaneCount);
  for (const Row row : rows) {
    const uint8_t* source = row.neighbors;
    size_t index = 0;
    do {
      __builtin_prefetch(source + kStreamPrefetchBytes);
      hn::StoreU(unpacker.load_fields(source), kTag, target + index);
      source += vector_bytes;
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
HWY_EXPORT(copy_fingerprints);
HWY_EXPORT(decode_rows);
HWY_EXPORT(insert_vertices);
HWY_EXPORT(write_contained);

uint8_t* copy_rows(VertexCodec codec, std::span<Row> rows, const NeighborPredicate& predicate,
                   uint8_t* target) {
  return HWY_DYNAMIC_DISPATCH(copy_rows)(codec, rows, predicate, target);
}

uint8_t* copy_fingerprints(VertexCodec codec, std::span<Row> rows, Vertex min_vertex, RowCodec target_codec,
                           uint8_t* target) {
  return HWY_DYNAMIC_DISPATCH(copy_fingerprints)(codec, rows, min_vertex, target_codec, target);
}

Vertex* decode_rows(RowCodec codec, std::span<const Row> rows, Vertex* target) {
  return HWY_DYNAMIC_DISPATCH(decode_rows)(codec, rows, target);
}

VertexFilter build_filter(std::span<const Vertex> vertices, VertexFilter::Shape shape, VertexHash hash,
                          Buffer& words) {
  words.assign(shape.size_bytes, 0);
  const VertexFilter filter{words, shape.probe_count, hash};
  HWY_DYNAMIC_DISPATCH(insert_vertices)(filter, vertices, words.data());
  return filter;
}

void list_contained(const VertexFilter& filter, std::span<const Vertex> vertices, Array<uint32_t>& indexes) {
  indexes.resize(vertices.size());
  indexes.resize(HWY_DYNAMIC_DISPATCH(write_contained)(filter, vertices, indexes.data()));
}

}  // namespace roundtrip
#endif
