// A block is the varint size of its output, then elements: a literal, or a copy of earlier output. The low
// two bits of an element's first byte, its tag, select the kind.
#include "ingest/snappy_decoder.h"

#include <snappy.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"

namespace roundtrip {
namespace {

constexpr size_t kShortElementBytesMax = 32;
using ShortBytes = std::array<uint8_t, kShortElementBytesMax>;

struct TagMeaning {
  uint32_t trailer_mask;  // the trailer follows the tag, and adds to a copy's offset or a literal's size
  uint16_t offset;
  uint8_t size;
  uint8_t trailer_size;
};

constexpr auto kTagMeanings = [] {
  std::array<TagMeaning, 256> meanings{};
  for (unsigned tag = 0; tag < meanings.size(); ++tag) {
    const unsigned kind = tag % 4;
    const unsigned value = tag / 4;
    constexpr unsigned kInlineSizeCount = 60;
    const bool is_long_literal = kind == 0 && value >= kInlineSizeCount;
    TagMeaning& meaning = meanings[tag];
    meaning.size = is_long_literal ? 1 : kind == 1 ? 4 + value % 8 : 1 + value;
    meaning.offset = kind == 1 ? value / 8 << 8 : 0;
    meaning.trailer_size = is_long_literal ? value + 1 - kInlineSizeCount : (1U << kind) / 2;
    meaning.trailer_mask = (uint64_t{1} << 8 * meaning.trailer_size) - 1;
  }
  return meanings;
}();

struct Decoder {
  const uint8_t* input;
  const uint8_t* input_end;
  uint8_t* output_begin;
  uint8_t* output;
  uint8_t* output_end;

  // Stops at an element that is long, overlaps itself, is invalid, or is near either end. The kinds of
  // elements alternate unpredictably, so no branch depends on them.
  void decode_short_elements() {
    constexpr ptrdiff_t kMarginBytes = 1 + kShortElementBytesMax;
    while (input_end - input >= kMarginBytes && output_end - output >= kMarginBytes) {
      const size_t tag = *input;
      const TagMeaning meaning = kTagMeanings[tag];
      const size_t literal_mask = static_cast<ptrdiff_t>(tag % 4 - 1) >> 63;
      const size_t offset = meaning.offset + (load_unaligned<uint32_t>(input + 1) & meaning.trailer_mask);
      if (meaning.size > kShortElementBytesMax || meaning.trailer_size != tag % 4 ||
          (offset | literal_mask) < meaning.size || offset > static_cast<size_t>(output - output_begin))
        return;
      const std::array<const uint8_t*, 2> sources{output - offset, input + 1};
      store_unaligned(output, load_unaligned<ShortBytes>(sources[literal_mask % 2]));
      output += meaning.size;
      input += 1 + tag % 4 + ((tag / 4 + 1) & literal_mask);
    }
  }

  bool try_decode_element() {
    const bool is_literal = *input % 4 == 0;
    const TagMeaning meaning = kTagMeanings[*input++];
    if (input_end - input < meaning.trailer_size) return false;
    ptrdiff_t trailer = 0;
    for (size_t index = 0; index < meaning.trailer_size; ++index) trailer |= ptrdiff_t{*input++} << 8 * index;
    const ptrdiff_t size = meaning.size + (is_literal ? trailer : 0);
    if (size > output_end - output) return false;
    if (is_literal) {
      if (size > input_end - input) return false;
      output = std::copy_n(std::exchange(input, input + size), size, output);
      return true;
    }
    const ptrdiff_t offset = meaning.offset + trailer;
    if (offset == 0 || offset > output - output_begin) return false;
    // A copy that overlaps itself repeats a pattern, which doubles with each step.
    const uint8_t* pattern = output - offset;
    for (const uint8_t* end = output + size; output != end;) {
      output = std::copy_n(pattern, std::min(end - output, output - pattern), output);
    }
    return true;
  }
};

}  // namespace

bool try_decode_snappy_block(ByteSpan block, std::span<uint8_t> output) {
  const auto last_size_byte = std::ranges::find_if(block, [](uint8_t byte) { return byte < 0x80; });
  if (last_size_byte == block.end()) return false;
  Decoder decoder{&*last_size_byte + 1, block.data() + block.size(), output.data(), output.data(),
                  output.data() + output.size()};
  while (true) {
    decoder.decode_short_elements();
    if (decoder.input == decoder.input_end) return decoder.output == decoder.output_end;
    if (!decoder.try_decode_element()) return false;
  }
}

}  // namespace roundtrip

// Arrow has no hook for another codec, but the dynamic linker prefers this definition to the library's. The
// caller has checked that the size in the block fits `uncompressed`.
bool snappy::RawUncompress(const char* compressed, size_t compressed_length, char* uncompressed) {
  size_t size = 0;
  return GetUncompressedLength(compressed, compressed_length, &size) &&
         roundtrip::try_decode_snappy_block(roundtrip::as_bytes({compressed, compressed_length}),
                                            {reinterpret_cast<uint8_t*>(uncompressed), size});
}
