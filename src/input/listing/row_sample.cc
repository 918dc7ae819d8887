#include "input/listing/row_sample.h"

#include <algorithm>

#include "base/catch_error.h"
#include "graph/account.h"
#include "input/files/file_format.h"
#include "input/files/input_stream.h"
#include "input/hive/directory_columns.h"
#include "input/schema/row_reader.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// A listing has one sample for each this many bytes. A wrong estimate costs a smaller input less than a
// sample.
constexpr uint64_t kListedBytesPerSample = 32 << 20;
constexpr uint64_t kSampleCountMax = 4;
// Every node lists its own files.
constexpr uint64_t kNodeLocalSampleCountMax = 1;
// A decompressor reads ahead, so its sample must be much larger than its buffer.
constexpr size_t kTextSampleBytes = 128 << 10;
constexpr size_t kCompressedTextSampleBytes = 2 << 20;

uint64_t estimate_line_count(InputFileSystem& file_system, const ListedFile& file) {
  const size_t sample_bytes =
      is_compressed_text(get_file_format(file.path())) ? kCompressedTextSampleBytes : kTextSampleBytes;
  InputStream stream(file_system.open_file(file), file.path(), 0, file.size(),
                     &file_system.get_reader_budget());
  Buffer text;
  uint64_t line_count = 0;
  uint64_t text_bytes = 0;
  for (bool has_more = true; has_more && text_bytes < sample_bytes; text_bytes += text.size()) {
    text.clear();
    has_more = stream.try_append(text, kTextSampleBytes);
    line_count += std::ranges::count(text, '\n');
  }
  if (text_bytes == 0) return 0;
  return line_count / stream.get_fraction_read();
}

uint32_t measure_text_id_bytes(const RowBatch& batch) {
  uint64_t total_bytes = 0;
  const auto add_column = [&](const ColumnValues& values, bool is_composite) {
    if (!values.integers.empty()) return;
    for (const std::string_view text : values.texts) {
      if (is_composite || !AccountView::parse_text(trim_spaces(text)).is_integer())
        total_bytes += text.size();
    }
  };
  const std::vector<ColumnValues>& further_parts = batch.further_id_parts[kSourceColumn];
  add_column(batch.columns[kSourceColumn], !further_parts.empty());
  for (const ColumnValues& part : further_parts) add_column(part, /*is_composite=*/true);
  return std::min(total_bytes / std::max<uint64_t>(batch.size, 1), kAccountIdBytesMax);
}

RowSample sample_file(InputFileSystem& file_system, InputSpec spec, const ListedFile& file) {
  // The time may be in a directory, and bounds may exclude the first row group.
  spec.clear_since();
  spec.clear_until();
  InputSplit split;
  *split.mutable_file() = file;
  split.set_end(file.size());
  auto reader = open_split_reader(file_system, spec, split);
  RowSample sample;
  if (const RowBatch* batch = reader->read_batch()) sample.set_text_id_bytes(measure_text_id_bytes(*batch));
  const std::optional<uint64_t> row_count = reader->get_stated_row_count();
  reader.reset();
  sample.set_row_count(row_count ? *row_count : estimate_line_count(file_system, file));
  return sample;
}

}  // namespace

void add_row_samples(InputFileSystem& file_system, const InputSpec& spec, InputListing& listing) {
  uint64_t total_bytes = 0;
  for (const ListedFile& file : listing.files()) total_bytes += file.size();
  const uint64_t sample_count = std::min(total_bytes / kListedBytesPerSample,
                                         spec.node_local() ? kNodeLocalSampleCountMax : kSampleCountMax);
  // The samples are the files that contain evenly spaced bytes of the input.
  const auto count_samples_before = [&](uint64_t offset) {
    return (2 * offset * sample_count + total_bytes) / (2 * total_bytes);
  };
  uint64_t offset = 0;
  for (ListedFile& file : *listing.mutable_files()) {
    const uint64_t begin = std::exchange(offset, offset + file.size());
    if (sample_count == 0 || count_samples_before(begin) == count_samples_before(offset)) continue;
    catch_error([&] {
      const RowSample sample = sample_file(file_system, spec, file);
      if (sample.row_count() > 0) *file.mutable_row_sample() = sample;
    });
  }
}

}  // namespace roundtrip
