#pragma once

#include <cstdint>
#include <string_view>

namespace roundtrip {

enum class FileFormat : uint8_t { kText, kGzipText, kZstdText, kParquet };

// By the extension of `path`, in any letter case. is_parquet_file also inspects the content.
FileFormat get_file_format(std::string_view path);

inline bool is_compressed_text(FileFormat format) {
  return format == FileFormat::kGzipText || format == FileFormat::kZstdText;
}

}  // namespace roundtrip
