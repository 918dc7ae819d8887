#include "ingest/parquet_ids.h"

#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/utf8.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "ingest/account_spelling.h"

namespace roundtrip {
namespace {

constexpr std::string_view kHexPrefix = "\\x";
constexpr int kUuidBytes = 16;
constexpr size_t kUuidTextBytes = 36;

// Hive and Impala write strings as binary values. Text must survive trimming, and differ from every
// hexadecimal form.
bool is_text(std::string_view bytes) {
  const auto is_control_character = [](uint8_t byte) { return byte < ' ' || byte == 0x7F; };
  return !bytes.starts_with(' ') && !bytes.ends_with(' ') && !bytes.starts_with(kHexPrefix) &&
         std::ranges::none_of(bytes, is_control_character) && arrow::util::ValidateUTF8(bytes);
}

std::string_view format_hex(std::string_view bytes, std::pmr::memory_resource& memory) {
  auto* text = static_cast<char*>(memory.allocate(kHexPrefix.size() + 2 * bytes.size(), 1));
  return {text, boost::algorithm::hex_lower(bytes, std::ranges::copy(kHexPrefix, text).out)};
}

std::string_view format_uuid(std::string_view bytes, std::pmr::memory_resource& memory) {
  boost::uuids::uuid uuid;
  std::ranges::copy(bytes, uuid.begin());
  auto* text = static_cast<char*>(memory.allocate(kUuidTextBytes, 1));
  return {text, boost::uuids::to_chars(uuid, text)};
}

}  // namespace

bool is_id_type(const arrow::DataType& type) {
  return arrow::is_integer(type.id()) || arrow::is_decimal(type.id()) ||
         arrow::is_base_binary_like(type.id()) || arrow::is_binary_view_like(type.id()) ||
         type.id() == arrow::Type::FIXED_SIZE_BINARY || type.id() == arrow::Type::NA;
}

void format_typed_ids(const arrow::DataType& type, bool is_uuid, std::span<std::string_view> ids,
                      std::pmr::memory_resource& memory) {
  if (arrow::is_decimal(type.id())) {
    // Arrow writes a zero of a large scale as "0E-10".
    for (std::string_view& id : ids) id = id.starts_with("0E") ? "0" : remove_zero_fraction(id);
    return;
  }
  if (!arrow::is_binary(type.id()) && type.id() != arrow::Type::BINARY_VIEW &&
      type.id() != arrow::Type::FIXED_SIZE_BINARY) {
    return;
  }
  arrow::util::InitializeUTF8();
  const bool has_uuid_width = type.byte_width() == kUuidBytes;
  for (std::string_view& id : ids) {
    if (id.empty() || (!is_uuid && is_text(id))) continue;
    id = has_uuid_width ? format_uuid(id, memory) : format_hex(id, memory);
  }
}

}  // namespace roundtrip
