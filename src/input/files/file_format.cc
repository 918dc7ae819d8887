#include "input/files/file_format.h"

#include <boost/algorithm/string/predicate.hpp>

namespace roundtrip {

FileFormat get_file_format(std::string_view path) {
  const auto has_extension = [&](const char* extension) { return boost::iends_with(path, extension); };
  if (has_extension(".gz") || has_extension(".gzip")) return FileFormat::kGzipText;
  if (has_extension(".zst") || has_extension(".zstd")) return FileFormat::kZstdText;
  if (has_extension(".parquet") || has_extension(".parq") || has_extension(".pq"))
    return FileFormat::kParquet;
  return FileFormat::kText;
}

}  // namespace roundtrip
