#include "api/bulk/sha256.h"

#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

#include "base/error.h"

namespace roundtrip {

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  check_invariant(context_ && EVP_DigestInit(context_.get(), EVP_sha256()) == 1, "SHA-256 is available");
}

Sha256& Sha256::append(std::string_view bytes) {
  check_invariant(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1, "SHA-256 accepts bytes");
  return *this;
}

std::string Sha256::finish() {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  check_invariant(EVP_DigestFinal(context_.get(), digest.data(), nullptr) == 1, "SHA-256 gives a digest");
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace roundtrip
