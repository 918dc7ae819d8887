#include "input/parquet/parquet_extent.h"

#include <arrow/buffer.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "input/files/input_file.h"

namespace roundtrip {
namespace {

constexpr std::string_view kMagic = "PAR1";
// A file ends with its footer, the footer's size and kMagic.
constexpr int64_t kTrailerBytes = sizeof(uint32_t) + kMagic.size();
constexpr uint32_t kFooterBytesMin = 16;
constexpr int64_t kScanBytes = 1 << 20;

// The bytes before the first structure that `footer` locates, and those between the last and the footer.
int64_t count_unaccounted_bytes(const ParquetFooter& footer, int64_t file_size) {
  const int64_t footer_offset = file_size - kTrailerBytes - footer.get_size();
  int64_t begin = footer_offset;
  int64_t end = 0;
  const auto add_range = [&](int64_t offset, int64_t size) {
    if (offset <= 0 || offset > file_size || size < 0 || size > file_size) return;
    begin = std::min(begin, offset);
    end = std::max(end, offset + size);
  };
  footer.visit_row_groups([&](const parquet::RowGroupMetaData& group) {
    for (int column = 0; column < group.num_columns(); ++column) {
      const auto chunk = find_plaintext_chunk(group, column);
      if (chunk == nullptr) continue;
      add_range(
          chunk->dictionary_page_offset() > 0 ? chunk->dictionary_page_offset() : chunk->data_page_offset(),
          chunk->total_compressed_size());
      add_range(chunk->bloom_filter_offset().value_or(0), chunk->bloom_filter_length().value_or(0));
      for (const auto& index : {chunk->GetColumnIndexLocation(), chunk->GetOffsetIndexLocation()}) {
        if (index) add_range(index->offset, index->length);
      }
    }
  });
  return footer_offset - std::ssize(kMagic) - std::max<int64_t>(end - begin, 0);
}

// Whether the kMagic at `index` of `text` starts a file or ends one. `text` starts at `offset` of the file.
bool is_file_boundary(std::string_view text, size_t index, int64_t offset) {
  // The Thrift field header of a page.
  if (offset + index > 0 && text.substr(index + kMagic.size()).starts_with('\x15')) return true;
  if (index <= sizeof(uint32_t)) return false;
  const auto footer_size = load_unaligned<uint32_t>(as_bytes(text).data() + index - sizeof(uint32_t));
  return text[index - sizeof(uint32_t) - 1] == '\0' && footer_size >= kFooterBytesMin &&
         footer_size < offset + index;
}

}  // namespace

// Valid files also have unaccounted bytes: padding, copies of column metadata, and Bloom filters of unstated
// size. A preceding file adds its whole size to them, so it ends within that many bytes of the start.
void check_single_parquet_file(arrow::io::RandomAccessFile& input, const ListedFile& file,
                               const ParquetFooter& footer) {
  const int64_t file_size = file.size();
  int64_t unaccounted_bytes = 0;
  try {
    unaccounted_bytes = count_unaccounted_bytes(footer, file_size);
  } catch (const parquet::ParquetException& error) {
    throw Error(ErrorCode::kInvalidInput, "{}: cannot read the file: {}", file.path(), error.what());
  }
  if (unaccounted_bytes <= kTrailerBytes) return;
  for (int64_t end = std::min(unaccounted_bytes + kTrailerBytes, file_size - kTrailerBytes); end > 0;
       end -= kScanBytes) {
    const int64_t begin = std::max<int64_t>(end - kScanBytes - 2 * kTrailerBytes, 0);
    const auto buffer = get_read_result(input.ReadAt(begin, end - begin), file.path());
    const std::string_view text(*buffer);
    for (size_t index = text.find(kMagic); index != text.npos; index = text.find(kMagic, index + 1)) {
      if (!is_file_boundary(text, index, begin)) continue;
      throw Error(
          ErrorCode::kInvalidInput,
          "{}: the file consists of several concatenated Parquet files, and its footer does not account "
          "for {} bytes; submit the original files, or merge them with a Parquet writer",
          file.path(), unaccounted_bytes);
    }
  }
}

}  // namespace roundtrip
