#include "results/accounts/account_packing.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "base/catch_error.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

using Ids = std::vector<std::string>;

Buffer pack_ids(const Ids& ids) {
  AccountList accounts;
  for (const std::string& id : ids) accounts.push_back(AccountView::parse_text(id));
  Buffer bytes;
  pack_accounts(accounts, bytes);
  return bytes;
}

// Reads from a copy without padding, so that a sanitizer sees any access past its end.
Ids unpack_ids(ByteSpan bytes) {
  const std::vector<uint8_t> copy(bytes.begin(), bytes.end());
  ByteReader reader(copy);
  AccountList accounts;
  unpack_accounts(reader, accounts);
  if (!reader.is_at_end()) throw Error(ErrorCode::kCorrupt, "bytes follow the list");
  Ids ids;
  for (size_t index = 0; index < accounts.size(); ++index) ids.push_back(accounts[index].to_string());
  return ids;
}

// In `form`, 'x', 'X', '9' and '?' stand for a random digit of that kind, or for any byte.
std::string make_id(std::string form, std::mt19937_64& random) {
  for (char& character : form) {
    if (character == 'x') {
      character = "0123456789abcdef"[random() % 16];
    } else if (character == 'X') {
      character = "0123456789ABCDEF"[random() % 16];
    } else if (character == '9') {
      character = static_cast<char>('0' + random() % 10);
    } else if (character == '?') {
      character = static_cast<char>(random());
    }
  }
  return form;
}

TEST(AccountPackingTest, StoresADigitInFourBitsAndACommonCharacterInNone) {
  constexpr size_t kCount = 1000;
  std::mt19937_64 random(1);
  for (const auto& [form, record_bytes] :
       std::vector<std::pair<std::string, size_t>>{{"DE99999999999999999999", 10},
                                                   {"GB99????99999999999999", 12},
                                                   {"xxxxxxxx-xxxx-4xxx-xxxx-xxxxxxxxxxxx", 16},
                                                   {std::string(64, 'x'), 32},
                                                   {"account-" + std::string(63, 'X'), 32}}) {
    Ids ids;
    while (ids.size() < kCount) ids.push_back(make_id(form, random));
    const Buffer bytes = pack_ids(ids);
    EXPECT_EQ(bytes.size() / kCount, record_bytes) << form;
    EXPECT_EQ(unpack_ids(bytes), ids);
  }
}

TEST(AccountPackingTest, KeepsTheStoredFormat) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(pack_ids({"DE12x", "7", "DEafy"}), "")),
            "03ff02000100056108444509062178fa790001010700");
}

TEST(AccountPackingTest, RestoresEveryByteAtEveryOffsetAmongDigits) {
  for (const std::string digits : {"0123456789abcdef0", "0123456789ABCDEF0"}) {
    for (size_t offset = 0; offset < digits.size(); ++offset) {
      for (int byte = 0; byte < 256; ++byte) {
        Ids ids = {digits, {digits.rbegin(), digits.rend()}, digits};
        ids[2][offset] = static_cast<char>(byte);
        ASSERT_EQ(unpack_ids(pack_ids(ids)), ids);
      }
    }
  }
}

Ids make_mixed_ids(std::mt19937_64& random, size_t form_count, size_t length_max, size_t id_count) {
  Ids forms(form_count);
  for (std::string& form : forms) {
    for (const size_t length = 1 + random() % length_max; form.size() < length;)
      form.append(std::min<size_t>(1 + random() % 20, length - form.size()), "xX99?-"[random() % 6]);
  }
  Ids ids;
  while (ids.size() < id_count) ids.push_back(make_id(forms[random() % forms.size()], random));
  return ids;
}

TEST(AccountPackingTest, RestoresAnyMixOfFormsAndIntegers) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 1000; ++round) {
    const size_t length_max = round % 10 == 0 ? kAccountIdBytesMax : 40;
    const Ids ids = make_mixed_ids(random, 1 + random() % 6, length_max, random() % 50);
    ASSERT_EQ(unpack_ids(pack_ids(ids)), ids) << round;
  }
  const Ids many_lengths = make_mixed_ids(random, 1000, kAccountIdBytesMax, 2000);
  EXPECT_EQ(unpack_ids(pack_ids(many_lengths)), many_lengths);
  const Ids longest = {std::string(kAccountIdBytesMax, 'g'), std::string(kAccountIdBytesMax, 'h')};
  EXPECT_EQ(unpack_ids(pack_ids(longest)), longest);
}

TEST(AccountPackingTest, RefusesTruncatedListsAndSurvivesChangedBytes) {
  std::mt19937_64 random(3);
  Ids ids = make_mixed_ids(random, 4, 40, 20);
  ids.emplace_back("42");
  Buffer bytes = pack_ids(ids);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THAT([&] { unpack_ids(ByteSpan(bytes).first(size)); }, throws_error(ErrorCode::kCorrupt));
    for (unsigned bit = 0; bit < 8; ++bit) {
      bytes[size] ^= 1U << bit;
      const std::optional<Error> error = catch_error([&] { unpack_ids(bytes); });
      EXPECT_TRUE(!error || error->get_code() == ErrorCode::kCorrupt) << error->what();
      bytes[size] ^= 1U << bit;
    }
  }
}

}  // namespace
}  // namespace roundtrip
