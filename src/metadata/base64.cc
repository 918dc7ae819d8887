#include "metadata/base64.h"

#include <openssl/evp.h>

#include "base/bytes.h"

namespace roundtrip {

std::string encode_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), as_bytes(bytes).data(),
                  static_cast<int>(bytes.size()));
  return text;
}

std::string decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()), as_bytes(text).data(),
                                   static_cast<int>(text.size()));
  const int padding_size = text.ends_with("=") + text.ends_with("==");
  if (size < padding_size) throw Error(ErrorCode::kCorrupt, "{:?} is not Base64", text.substr(0, 40));
  bytes.resize(size - padding_size);
  return bytes;
}

}  // namespace roundtrip
