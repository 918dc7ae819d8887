#include "graph/edge_frame.h"

#include <algorithm>
#include <bit>

#include "base/divider.h"
#include "graph/packed_key.h"

namespace roundtrip {
namespace {

constexpr uint64_t kWidthCount = 33;

// Fills `targets` from run headers, and calls `visit_run(first edge, edge count, width)`. The first varint of
// a header is the target's difference times `width_count` plus the width.
template <uint64_t width_count>
void decode_runs(ByteReader reader, uint64_t account_count, std::span<uint32_t> targets, auto visit_run) {
  // Short runs are filled with fixed-length stores, which the array's padding allows.
  constexpr size_t kFillCount = kArrayPaddingBytes / sizeof(uint32_t);
  uint64_t target = 0;
  for (size_t position = 0; position < targets.size();) {
    const uint64_t code = reader.read_varint();
    target += code / width_count;
    const uint64_t run_length = reader.read_varint();
    if (target >= account_count || run_length > targets.size() - position) {
      throw Error(ErrorCode::kCorrupt, "edge frame has {} edges to target {} of {} accounts", run_length,
                  target, account_count);
    }
    for (size_t offset = 0; offset < run_length; offset += kFillCount) {
      std::fill_n(targets.data() + position + offset, kFillCount, static_cast<uint32_t>(target));
    }
    visit_run(position, run_length, code % width_count);
    position += run_length;
  }
}

// A source takes at least a bit.
size_t read_edge_count(ByteReader& reader) {
  const uint64_t edge_count = reader.read_varint();
  if (edge_count <= 8 * reader.get_remaining_size()) return edge_count;
  throw Error(ErrorCode::kCorrupt, "edge frame has {} edges in {} bytes", edge_count,
              reader.get_remaining_size());
}

}  // namespace

void encode_edge_frame(std::span<const uint64_t> runs, std::span<Vertex> sources, uint32_t shard_count,
                       Buffer& frame) {
  Vertex source_max = 0;
  for (const Vertex source : sources) source_max = std::max(source_max, source);
  if (source_max > UINT32_MAX - shard_count) shard_count = 1;  // or else an ordinal could overflow
  const uint32_t stride = source_max / shard_count + 1;
  const auto get_ordinal = [divider = Divider(shard_count), stride](Vertex source) {
    return divider.get_remainder(source) * stride + divider.get_quotient(source);
  };
  uint32_t previous_ordinal = get_ordinal(sources[0]);
  frame.clear();
  append_varint(frame, sources.size());
  for (const uint32_t value : {shard_count, stride, previous_ordinal}) append_varint(frame, value);
  uint8_t* const size_field = frame.extend(sizeof(uint32_t) + sources.size_bytes());
  uint8_t* const bits = size_field + sizeof(uint32_t);
  Buffer headers(runs.size() * 2 * kVarintBytesMax);
  uint8_t* header = headers.data();
  uint64_t bit_count = 0;
  uint64_t pending_bits = 0;  // of the last, incomplete byte
  for (size_t run = 0; run + 1 < runs.size(); ++run, previous_ordinal = 0) {
    const std::span values(sources.begin() + get_low_half(runs[run]),
                           sources.begin() + get_low_half(runs[run + 1]));
    uint32_t all_bits = 1;
    for (uint32_t& value : values) {
      const uint32_t ordinal = get_ordinal(value);
      all_bits |= value = ordinal - std::exchange(previous_ordinal, ordinal);
    }
    const uint64_t width = std::bit_width(all_bits);
    for (const uint64_t difference : values) {
      pending_bits |= difference << bit_count % 8;
      store_unaligned(bits + bit_count / 8, pending_bits);
      pending_bits >>= (bit_count % 8 + width) / 8 * 8;
      bit_count += width;
    }
    const uint32_t target_difference =
        get_high_half(runs[run]) - (run == 0 ? 0 : get_high_half(runs[run - 1]));
    header = write_varint(write_varint(header, target_difference * kWidthCount + width), values.size());
  }
  const uint32_t size = divide_rounding_up(bit_count, 8);
  store_unaligned(size_field, size);
  frame.resize(bits + size - frame.data());
  frame.append({headers.data(), header});
}

void decode_edge_frame(ByteSpan frame, uint64_t account_count, Array<uint32_t>& targets,
                       Array<Vertex>& sources) {
  ByteReader reader(frame);
  sources.resize(read_edge_count(reader));
  targets.resize(sources.size());
  const uint32_t shard_count = reader.read_varint();
  const uint32_t stride = reader.read_varint();
  if (stride == 0) throw Error(ErrorCode::kCorrupt, "edge frame has the stride 0");
  const Divider divider(stride);
  // With this, local index * shard count + shard takes one multiplication less, modulo 2^32.
  const uint32_t shard_factor = 1 - stride * shard_count;
  uint32_t base_ordinal = reader.read_varint();
  const ByteSpan bits = reader.read_bytes(reader.read_value<uint32_t>());
  uint64_t bit_offset = 0;
  decode_runs<kWidthCount>(
      reader, account_count, targets, [&](size_t first_edge, size_t count, uint64_t width) {
        if (bit_offset + count * width > 8 * bits.size()) {
          throw Error(ErrorCode::kCorrupt, "the sources of an edge frame exceed their {} bytes", bits.size());
        }
        const uint64_t mask = (uint64_t{1} << width) - 1;
        uint32_t ordinal = std::exchange(base_ordinal, 0);
        for (Vertex& source : std::span(sources).subspan(first_edge, count)) {
          ordinal += load_unaligned<uint64_t>(bits.data() + bit_offset / 8) >> bit_offset % 8 & mask;
          bit_offset += width;
          source = ordinal * shard_count + divider.get_quotient(ordinal) * shard_factor;
        }
      });
}

void decode_version_1_edge_frame(ByteSpan frame, uint64_t account_count, Array<uint32_t>& targets,
                                 Array<Vertex>& sources) {
  ByteReader reader(frame);
  sources.resize(read_edge_count(reader));
  targets.resize(sources.size());
  const uint64_t source_max = reader.read_varint();
  if (source_max >= kNoVertex) throw Error(ErrorCode::kCorrupt, "edge frame has the source {}", source_max);
  const VertexCodec codec(source_max + 1);
  const uint8_t* packed = reader.read_bytes(sources.size() * codec.get_width()).data();
  for (size_t i = 0; i < sources.size(); ++i) sources[i] = codec.load_vertex(packed, i);
  decode_runs<1>(reader, account_count, targets, [](size_t, size_t, uint64_t) {});
}

}  // namespace roundtrip
