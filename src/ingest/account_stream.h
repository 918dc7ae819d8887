// A compact encoding for an ordered stream of accounts, which is faster than varints and a byte shorter for
// typical integer IDs.
//
// An account starts with a little-endian token. Its width is state that both ends keep: it starts at one byte
// and grows by one at each token 0. A token up to kAccountIdBytesMax is the length of the text that follows,
// and a larger one is an integer ID plus kIntegerTokenMin.
#pragma once

#include "graph/account.h"

namespace roundtrip {

// The state of one end of one stream. Both methods touch up to 8 bytes after the account.
class AccountStream {
 public:
  // With the tokens that widen it.
  static constexpr size_t kTokenBytesMax = 1 + 2 + 3 + 4 + 5 + 6 + 7 + 8;

  static size_t get_encoded_size_max(AccountView account) {
    return kTokenBytesMax + (account.is_integer() ? 0 : account.get_non_integer().size());
  }

  // Returns the address after the account.
  uint8_t* write_account(uint8_t* output, AccountView account) {
    const uint64_t token =
        account.is_integer() ? account.get_integer() + kIntegerTokenMin : account.get_non_integer().size();
    while (token > token_mask_) [[unlikely]] {
      store_unaligned(output, uint64_t{0});
      output += token_width_;
      widen_token();
    }
    uint8_t* end = output + token_width_;
    store_unaligned(output, token);
    if (account.is_integer()) return end;
    std::memcpy(end, account.get_non_integer().data(), token);
    return end + token;
  }

  // Advances `input`, into which the result points. Throws kCorrupt if the account does not end by `end`.
  AccountView read_account(const uint8_t*& input, const uint8_t* end) {
    for (;; widen_token()) {
      if (end - input < token_width_) [[unlikely]]
        break;
      const uint64_t token = load_unaligned<uint64_t>(input) & token_mask_;
      input += token_width_;
      if (token >= kIntegerTokenMin) return AccountView::from_integer((token - kIntegerTokenMin) & INT64_MAX);
      if (token == 0 && token_width_ < 8) [[unlikely]]
        continue;
      if (token == 0 || token > static_cast<size_t>(end - input)) [[unlikely]]
        break;
      input += token;
      return AccountView::from_non_integer(as_text({input - token, token}));
    }
    throw Error(ErrorCode::kCorrupt, "malformed account in a batch of edges");
  }

 private:
  static constexpr uint64_t kIntegerTokenMin = kAccountIdBytesMax + 1;

  void widen_token() {
    ++token_width_;
    token_mask_ = token_mask_ << 8 | 0xFF;
  }

  uint64_t token_mask_ = 0xFF;
  ptrdiff_t token_width_ = 1;
};

}  // namespace roundtrip
