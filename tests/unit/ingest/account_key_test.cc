#include "ingest/stages/account_key.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace roundtrip {
namespace {

TEST(AccountKeyTest, PacksTextOfEverySizeReversibly) {
  uint64_t hash_sum = 0;
  std::mt19937_64 random(1);
  for (const std::string_view alphabet : {"0123456789", "09/:A\x7F", "ab", "0123456789\xC3\xFF"}) {
    for (size_t size = 1; size <= kAccountIdBytesMax; ++size) {
      std::vector<char> text(size);
      for (char& character : text) character = alphabet[random() % alphabet.size()];
      const auto pack_text = [&](AccountTextBuffer& buffer) {
        uint8_t* end = buffer.data();
        const AccountKey key = AccountKey::pack_account(AccountView::from_non_integer({text.data(), size}),
                                                        KEY_FORMAT_DIGIT_PAIRS, end);
        std::fill_n(end, kKeyPaddingBytes, random());
        return key;
      };
      std::array<AccountTextBuffer, 3> buffers{};
      const AccountKey key = pack_text(buffers[0]);
      ASSERT_EQ(key.unpack_account(buffers[1]).get_non_integer(), std::string_view(text.data(), size));
      ASSERT_TRUE(key == pack_text(buffers[2]));
      ASSERT_EQ(key.compute_order_hash(), pack_text(buffers[2]).compute_order_hash());
      hash_sum += key.compute_order_hash();
      text[random() % size] ^= 1;
      ASSERT_FALSE(key == pack_text(buffers[2]));
    }
  }
  // The numbering of stored jobs depends on these hashes.
  EXPECT_EQ(hash_sum, 13754779396609103183U);
}

TEST(AccountKeyTest, PacksHexadecimalTextReversibly) {
  uint64_t hash_sum = 0;
  const auto pack_and_verify = [&](std::string_view text) {
    AccountTextBuffer packed_text;
    AccountTextBuffer unpacked_text;
    uint8_t* end = packed_text.data();
    const AccountKey key =
        AccountKey::pack_account(AccountView::from_non_integer(text), KEY_FORMAT_HEX_DIGITS, end);
    EXPECT_EQ(key.unpack_account(unpacked_text).get_non_integer(), text);
    hash_sum += key.compute_order_hash();
    return key.get_text_size();
  };
  const std::pair<std::string, size_t> cases[] = {{"123e4567-e89b-42d3-a456-426614174fc0", 17},
                                                  {"123E4567-E89B-42D3-A456-426614174FC0", 17},
                                                  {"123e4567e89b42d3a456426614174fc0", 17},
                                                  {"123e4567e89b42d3a456426614174fc0abcd", 19},
                                                  {"0x123e4567e89b42d3a456426614174fc0abcd0123", 21},
                                                  {"\\x123e4567e89b42d3a456426614174fc0", 17},
                                                  {std::string(64, 'F'), 33},
                                                  {std::string(64, '7'), 33}};
  for (const auto& [text, expected_size] : cases) {
    EXPECT_EQ(pack_and_verify(text), expected_size);
    for (size_t index = 0; index < text.size(); ++index) {
      std::string changed_text = text;
      for (int byte = 0; byte < 256; ++byte) {
        changed_text[index] = static_cast<char>(byte);
        pack_and_verify(changed_text);
      }
    }
  }
  EXPECT_EQ(pack_and_verify(std::string(kAccountIdBytesMax, 'a')), kAccountIdBytesMax / 2 + 1);
  // The numbering of stored jobs depends on these hashes.
  EXPECT_EQ(hash_sum, 5110011870979990655U);
}

}  // namespace
}  // namespace roundtrip
