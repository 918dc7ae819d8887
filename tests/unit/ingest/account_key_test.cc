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
        const AccountKey key =
            AccountKey::pack_account(AccountView::from_non_integer({text.data(), size}), end);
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

}  // namespace
}  // namespace roundtrip
