#include "metadata/backup/backup_file.h"

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/catch_error.h"
#include "base/hash.h"
#include "metadata/base64.h"
#include "metadata/key_value_store.h"

namespace roundtrip {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kFormatName = "roundtrip-metadata-backup";
constexpr int kFormatVersion = 1;
constexpr size_t kLineBytesMax = 2 * kTransactionBytesMax;

std::string format_hexadecimal(uint64_t value) { return fmt::format("{:016x}", value); }

std::string format_line(const Json& object, uint64_t& checksum) {
  std::string line = object.dump() + '\n';
  checksum = compute_checksum(as_bytes(line), checksum);
  return line;
}

std::string format_trailer_line(uint64_t entry_count, uint64_t checksum) {
  return format_line({{"entry_count", entry_count}, {"checksum", format_hexadecimal(checksum)}}, checksum);
}

}  // namespace

std::string BackupWriter::format_header(const BackupDescription& description) {
  return format_line({{"format", kFormatName},
                      {"version", kFormatVersion},
                      {"cluster_id", format_hexadecimal(description.cluster_id)},
                      {"epoch", description.epoch},
                      {"unix_time_ms", description.unix_time_ms}},
                     checksum_);
}

std::string BackupWriter::format_entry(std::string_view key, std::string_view value) {
  ++entry_count_;
  return format_line({{"key", encode_base64(key)}, {"value", encode_base64(value)}}, checksum_);
}

std::string BackupWriter::format_trailer() const { return format_trailer_line(entry_count_, checksum_); }

void BackupReader::add_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (has_trailer_) throw_invalid_line("it follows the checksum");
    const size_t size = std::min(bytes.find('\n'), bytes.size() - 1) + 1;
    if (pending_line_.size() + size > kLineBytesMax) throw_invalid_line("it is too long");
    pending_line_ += bytes.substr(0, size);
    bytes.remove_prefix(size);
    if (!pending_line_.ends_with('\n')) return;
    parse_line(pending_line_);
    checksum_ = compute_checksum(as_bytes(pending_line_), checksum_);
    pending_line_.clear();
    ++line_number_;
  }
}

BackupDescription BackupReader::finish() const {
  if (!has_trailer_) throw_invalid_line("the file ends before its checksum");
  return description_;
}

void BackupReader::parse_line(std::string_view line) {
  const Json object = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (line_number_ > 1 && object.contains("checksum")) {
    if (line != format_trailer_line(description_.entry_count, checksum_))
      throw_invalid_line("the checksum does not match the earlier lines");
    has_trailer_ = true;
    return;
  }
  if (line_number_ == 1 && object.contains("version") && object.value("format", Json()) == kFormatName &&
      object["version"] != kFormatVersion) {
    throw Error(ErrorCode::kInvalidInput,
                "the backup has format version {}, and this program reads version {}",
                object["version"].dump(), kFormatVersion);
  }
  std::string key, value;
  const std::optional<Error> error = catch_error([&] {
    if (line_number_ > 1) {
      key = decode_base64(object.at("key").get<std::string>());
      value = decode_base64(object.at("value").get<std::string>());
    } else if (object.at("format") == kFormatName && object.at("version") == kFormatVersion) {
      description_ = {std::stoull(object.at("cluster_id").get<std::string>(), nullptr, 16),
                      object.at("epoch"), object.at("unix_time_ms")};
    }
  });
  if (error || description_.epoch == 0) throw_invalid_line("it is malformed");
  if (line_number_ == 1) return;
  ++description_.entry_count;
  if (visit_entry_) visit_entry_(std::move(key), std::move(value));
}

void BackupReader::throw_invalid_line(std::string_view cause) const {
  if (line_number_ == 1)
    throw Error(ErrorCode::kInvalidInput, "the file was not written by `roundtrip cluster backup`");
  throw Error(ErrorCode::kInvalidInput, "the backup is damaged at line {}: {}", line_number_, cause);
}

}  // namespace roundtrip
