#include "ingest/snappy_decoder.h"

#include <gtest/gtest.h>
#include <snappy-sinksource.h>
#include <snappy.h>

#include <random>
#include <vector>

#include "base/bytes.h"

namespace roundtrip {
namespace {

// The buffers have no padding, so that a sanitizer finds any access beyond them.
bool check_agreement_with_library(std::string_view block) {
  size_t size = 0;
  if (!snappy::GetUncompressedLength(block.data(), block.size(), &size) || size > 1 << 20) return false;
  std::string expected(size, '\0');
  snappy::ByteArraySource source(block.data(), block.size());
  const bool is_valid = snappy::RawUncompress(&source, expected.data());
  std::vector<uint8_t> output(size);
  EXPECT_EQ(try_decode_snappy_block(std::vector<uint8_t>(block.begin(), block.end()), output), is_valid);
  EXPECT_TRUE(!is_valid || as_text(output) == expected);
  return is_valid;
}

TEST(SnappyDecoderTest, AgreesWithTheLibraryOnValidAndDamagedBlocks) {
  std::mt19937_64 random(1);
  const auto draw_size = [&](int bit_count) { return random() % (size_t{2} << random() % bit_count); };
  for (int trial = 0; trial < 2000 && !HasFailure(); ++trial) {
    std::string text;
    for (const size_t size = draw_size(17); text.size() < size;) {
      for (size_t count = 1 + draw_size(9); count > 0; --count) text += static_cast<char>(random());
      const size_t offset = 1 + draw_size(16) % text.size();
      for (size_t count = draw_size(8); count > 0; --count) text += text[text.size() - offset];
    }
    std::string block;
    snappy::Compress(text.data(), text.size(), &block);
    EXPECT_TRUE(check_agreement_with_library(block));
    check_agreement_with_library(std::string_view(block).substr(0, random() % block.size()));
    for (int damage = 0; damage < 4; ++damage) {
      block[random() % block.size()] = static_cast<char>(draw_size(8));
      check_agreement_with_library(block);
    }
  }
}

// The library's compressor writes no such copy.
TEST(SnappyDecoderTest, DecodesACopyWithAFourByteOffset) {
  using namespace std::string_view_literals;
  EXPECT_TRUE(check_agreement_with_library("\x07\x04xy\x13\x02\0\0\0"sv));
  EXPECT_FALSE(check_agreement_with_library("\x07\x04xy\x13\x02\0\0\x01"sv));
}

}  // namespace
}  // namespace roundtrip
