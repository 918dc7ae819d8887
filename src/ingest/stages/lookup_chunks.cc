#include "ingest/stages/lookup_chunks.h"

#include <algorithm>
#include <numeric>

#include "base/divider.h"
#include "base/sort.h"
#include "graph/value_group.h"

namespace roundtrip {
namespace {

constexpr size_t kWordBytes = sizeof(uint32_t);
// The header and the padding of a column would exceed its saving for fewer texts.
constexpr size_t kColumnTextCountMin = 48;
constexpr int kIndexBitCount = 16;

size_t get_text_bytes(uint32_t tag) { return tag / 2 == 0 ? sizeof(uint64_t) : tag / 2; }

// Calls `visit(run, shift)` for each run of ones in `mask`, with the number of zeros below it.
void visit_bit_runs(uint32_t mask, auto visit) {
  for (int one_count = 0; mask != 0;) {
    const uint32_t run = mask & ~(mask + (mask & -mask));
    visit(run, std::countr_zero(run) - one_count);
    one_count += std::popcount(run);
    mask ^= run;
  }
}

void write_column(std::span<const uint32_t> words, Buffer& record) {
  uint32_t mask = 0;
  for (const uint32_t word : words) mask |= word ^ words[0];
  append_value(record, words[0]);
  append_value(record, mask);
  for (ValueGroup group; mask != 0 && !words.empty();) {
    const size_t count = std::min<size_t>(words.size(), ValueGroup::kSizeMax);
    group.resize(count);
    std::ranges::fill(group, 0);
    visit_bit_runs(mask, [&](uint32_t run, int shift) {
      for (size_t i = 0; i < count; ++i) group[i] |= (words[i] & run) >> shift;
    });
    words = words.subspan(count);
    const uint8_t* end = group.write_values(record.extend(group.get_encoded_bytes_max()));
    record.resize(end - record.data());
  }
}

void read_column(ByteReader& reader, size_t count, Array<uint32_t>& column) {
  const auto first_word = reader.read_value<uint32_t>();
  const auto mask = reader.read_value<uint32_t>();
  column.assign(count, first_word & ~mask);
  ValueGroup group;
  for (std::span<uint32_t> words = column; mask != 0 && !words.empty(); words = words.subspan(group.size())) {
    group.read_values(reader);
    if (group.size() != std::min<size_t>(words.size(), ValueGroup::kSizeMax))
      throw Error(ErrorCode::kCorrupt, "a column of {} keys has a group of {}", count, group.size());
    visit_bit_runs(mask, [&, size = group.size()](uint32_t run, int shift) {
      for (size_t i = 0; i < size; ++i) words[i] |= group[i] << shift & run;
    });
  }
}

// Calls `visit(text size, indices)` for each size in `tags`, in the order of a record.
void visit_size_classes(std::span<const uint32_t> tags, Array<uint32_t>& order, auto visit) {
  order.resize(tags.size());
  uint32_t differences = 0;
  for (const uint32_t tag : tags) differences |= tag ^ tags[0];
  if (differences / 2 == 0) {
    std::iota(order.begin(), order.end(), 0);
    return visit(tags[0], std::span<const uint32_t>(order));
  }
  for (uint32_t index = 0; index < tags.size(); ++index)
    order[index] = tags[index] / 2 << kIndexBitCount | index;
  sort_keys(order);
  for (uint32_t& entry : order) entry %= 1 << kIndexBitCount;
  for (const uint32_t* first = order.begin(); first != order.end();) {
    const uint32_t tag = tags[*first];
    const uint32_t* last = std::find_if(first, std::as_const(order).end(),
                                        [&](uint32_t index) { return tags[index] / 2 != tag / 2; });
    visit(tag, std::span(std::exchange(first, last), last));
  }
}

}  // namespace

void LookupGroupWriter::write_group(ChunkWriter& writer, uint32_t shard, uint32_t span) {
  static_assert(kKeyCountMax <= 1 << kIndexBitCount);
  if (keys_.empty()) return;
  record_.clear();
  append_varint(record_, span);
  append_varint(record_, keys_.size());
  write_column(tags_, record_);
  visit_size_classes(tags_, order_, [this](uint32_t tag, std::span<const uint32_t> indices) {
    const size_t size = get_text_bytes(tag);
    texts_.resize(indices.size());
    std::ranges::transform(indices, texts_.begin(), [this](uint32_t index) {
      // An integer key consists of its token.
      return keys_[index].is_integer() ? reinterpret_cast<const uint8_t*>(&keys_[index])
                                       : keys_[index].get_packed_text().data();
    });
    if (texts_.size() < kColumnTextCountMin) {
      for (const uint8_t* text : texts_) record_.append({text, size});
      return;
    }
    words_.resize(texts_.size());
    for (size_t offset = 0; offset < size; offset += kWordBytes) {
      const uint32_t mask = UINT32_MAX >> 8 * (kWordBytes - std::min(kWordBytes, size - offset));
      std::ranges::transform(texts_, words_.begin(), [offset, mask](const uint8_t* text) {
        return load_unaligned<uint32_t>(text + offset) & mask;
      });
      write_column(words_, record_);
    }
  });
  writer.append_record(shard, record_);
  keys_.clear();
  tags_.clear();
  text_bytes_ = 0;
}

void LookupGroupReader::read_group(ByteReader& reader) {
  span_ = reader.read_varint();
  const uint64_t count = reader.read_varint();
  if (count == 0 || count > 1 << kIndexBitCount)
    throw Error(ErrorCode::kCorrupt, "a lookup group has {} keys", count);
  read_column(reader, count, tags_);
  size_t total_bytes = 0;
  for (const uint32_t tag : tags_) total_bytes += get_text_bytes(tag) + kWordBytes - 1;
  if (std::ranges::max(tags_) / 2 > kPackedTextBytesMax)
    throw Error(ErrorCode::kCorrupt, "a lookup group has a key of over {} bytes", kPackedTextBytesMax);
  texts_.resize(total_bytes);
  keys_.resize(count);
  uint8_t* texts = texts_.data();
  visit_size_classes(tags_, order_, [&](uint32_t tag, std::span<const uint32_t> indices) {
    const size_t size = get_text_bytes(tag);
    size_t stride = size;
    if (indices.size() < kColumnTextCountMin) {
      std::ranges::copy(reader.read_bytes(indices.size() * size), texts);
    } else {
      stride = divide_rounding_up(size, kWordBytes) * kWordBytes;
      for (size_t offset = 0; offset < size; offset += kWordBytes) {
        read_column(reader, indices.size(), words_);
        for (uint8_t* output = texts + offset; const uint32_t word : words_)
          store_unaligned(std::exchange(output, output + stride), word);
      }
    }
    const uint8_t* text = std::exchange(texts, texts + indices.size() * stride);
    for (AccountKey* const keys = keys_.data(); const uint32_t index : indices) {
      keys[index] = tag / 2 == 0 ? AccountKey::from_integer_token(load_unaligned<uint64_t>(text))
                                 : AccountKey::from_packed_text(text, size);
      text += stride;
    }
  });
}

}  // namespace roundtrip
