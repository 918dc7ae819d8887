#include "input/files/file_signature.h"

#include <fmt/format.h>

namespace roundtrip {
namespace {

using std::string_view_literals::operator""sv;

struct FileSignature {
  size_t offset;
  std::string_view magic;  // cannot be mistaken for a row of text
  std::string_view format;
  std::string_view remedy;
};

constexpr std::string_view kConversionRemedy = "convert it to CSV or Parquet";
constexpr std::string_view kTarRemedy = "extract it with tar -xf and submit its files";
constexpr std::string_view kUtf16Remedy = "convert it with iconv -f UTF-16 -t UTF-8";

constexpr FileSignature kSignatures[] = {
    {4, "1AY&SY", "compressed with bzip2", "decompress it with bzip2 -d"},
    {0, "\xFD\x37zXZ", "compressed with xz", "decompress it with xz -d"},
    {0, "\x04\x22\x4D\x18", "compressed with lz4", "decompress it with lz4 -d"},
    {0, "\xFF\x06\0\0sNaPpY"sv, "compressed with snappy", "decompress it"},
    {0, "\x1F\x9D", "compressed with compress (.Z)", "decompress it with gzip -d"},
    {0, "\x1F\x8B", "compressed with gzip", "it must be compressed only once, and named .gz"},
    {0, "\x28\xB5\x2F\xFD", "compressed with zstd", "it must be compressed only once, and named .zst"},
    {0, "PK\x03\x04", "a zip archive or an Excel workbook",
     "extract it with unzip, or save the sheet as CSV"},
    {0, "7z\xBC\xAF", "a 7z archive", "extract it with 7z x and submit its files"},
    {0, "Rar!\x1A", "a rar archive", "extract it and submit its files"},
    {257, "ustar\0"sv, "a tar archive", kTarRemedy},
    {257, "ustar  \0"sv, "a tar archive", kTarRemedy},
    {0, "\xD0\xCF\x11\xE0", "an Excel workbook", "save the sheet as CSV"},
    {0, "Obj\x01", "in Avro format", kConversionRemedy},
    {0, "ARROW1\0"sv, "in Arrow IPC (Feather) format", kConversionRemedy},
    {0, "\xFF\xFE", "UTF-16, not UTF-8 text", kUtf16Remedy},
    {0, "\xFE\xFF", "UTF-16, not UTF-8 text", kUtf16Remedy},
};

}  // namespace

std::optional<std::string> describe_binary_format(std::string_view prefix) {
  for (const auto& [offset, magic, format, remedy] : kSignatures) {
    if (prefix.size() > offset && prefix.substr(offset).starts_with(magic))
      return fmt::format("the file is {}; {}", format, remedy);
  }
  return std::nullopt;
}

}  // namespace roundtrip
