#include "storage/blob_id.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"

namespace roundtrip {
namespace {

constexpr size_t kQuotedBytesMax = 256;

bool is_id_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') || character == '_' || character == '.' || character == '-';
}

void validate_parts(std::string_view text, size_t part_count_min, size_t part_count_max) {
  size_t part_count = 0;
  bool is_valid = true;
  for (const auto part : std::views::split(text, '/')) {
    ++part_count;
    is_valid = is_valid && !part.empty() && part.size() <= kBlobIdPartBytesMax && part.front() != '.' &&
               std::ranges::all_of(part, is_id_character);
  }
  if (is_valid && part_count >= part_count_min && part_count <= part_count_max) return;
  throw Error(ErrorCode::kInvalidInput,
              "malformed blob ID or prefix {:?}: expected {} to {} parts, each of 1 to {} characters of "
              "[A-Za-z0-9_.-] without a leading dot",
              text.substr(0, kQuotedBytesMax), part_count_min, part_count_max, kBlobIdPartBytesMax);
}

}  // namespace

uint64_t digest_blob_id(std::string_view blob_id) { return compute_checksum(as_bytes(blob_id)); }

void validate_blob_id(std::string_view blob_id) { validate_parts(blob_id, 3, 3); }
void validate_blob_prefix(std::string_view prefix) { validate_parts(prefix, 1, 2); }

}  // namespace roundtrip
