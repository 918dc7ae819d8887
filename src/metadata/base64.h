#pragma once

#include <string>
#include <string_view>

namespace roundtrip {

std::string encode_base64(std::string_view bytes);
// Throws kCorrupt.
std::string decode_base64(std::string_view text);

}  // namespace roundtrip
