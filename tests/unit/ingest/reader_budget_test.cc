#include <arrow/util/key_value_metadata.h>

#include "base/bytes.h"
#include "input/files/input_file.h"
#include "input/parquet/parquet_footer.h"
#include "input/schema/row_reader.h"
#include "pipeline/input_memory_error.h"
#include "unit/ingest/table_fixture.h"

namespace roundtrip {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

// Row i is the edge from i to i + 1.
std::string make_path_text(int row_count, const std::string& prefix = "") {
  std::string text = "source,target\n";
  for (int row = 0; row < row_count; ++row) text += fmt::format("{0}{1},{0}{2}\n", prefix, row, row + 1);
  return text;
}

// A frame of uncompressed blocks that does not state its size, as that of a piped file.
std::string make_zstd_frame(std::string_view text, int window_exponent) {
  constexpr size_t kBlockBytes = 1024;
  std::string frame("\x28\xB5\x2F\xFD\0", 5);
  frame += static_cast<char>((window_exponent - 10) << 3);
  for (size_t offset = 0; offset < text.size(); offset += kBlockBytes) {
    const std::string_view block = text.substr(offset, kBlockBytes);
    const uint32_t header = block.size() << 3 | (offset + kBlockBytes >= text.size() ? 1 : 0);
    frame.append(reinterpret_cast<const char*>(&header), 3).append(block);
  }
  return frame;
}

class ReaderBudgetTest : public TableFixture {
 protected:
  static ListedFile list_file(const std::string& path) {
    return InputFileSystem().find_version(path).value();
  }

  uint64_t count_rows(const std::string& path, uint64_t capacity_bytes) {
    InputFileSystem file_system;
    file_system.get_reader_budget().set_capacity_bytes(capacity_bytes);
    InputSplit split;
    *split.mutable_file() = list_file(path);
    split.set_end(split.file().size());
    const auto reader = path.ends_with(".parquet") ? open_parquet_reader(file_system, spec, split)
                                                   : open_text_reader(file_system, spec, split);
    uint64_t row_count = 0;
    while (const RowBatch* batch = reader->read_batch()) row_count += batch->size;
    return row_count;
  }

  // The file fails within `capacity_bytes`, and the bounds that the error states are right.
  void expect_shortage(const std::string& path, uint64_t capacity_bytes, const std::string& cause,
                       uint64_t row_count) {
    try {
      count_rows(path, capacity_bytes);
      FAIL() << "the file was read";
    } catch (const InputMemoryError& error) {
      EXPECT_THAT(error.what(), testing::AllOf(testing::StartsWith(path), testing::HasSubstr(cause)));
      EXPECT_THROW(count_rows(path, capacity_bytes + error.get_missing_bytes_min() - 1), InputMemoryError);
      EXPECT_EQ(count_rows(path, capacity_bytes + error.get_missing_bytes_max()), row_count);
    }
  }
};

TEST_F(ReaderBudgetTest, CountsPagesAndDictionariesButNotRowGroups) {
  constexpr int kRowCount = 200'000;
  const auto table = parse_csv_table(make_path_text(kRowCount, std::string(40, 'a')));
  parquet::WriterProperties::Builder builder;
  const auto write_table = [&] {
    return write_file("input.parquet", encode_parquet(*table, kRowCount, builder.build()));
  };
  builder.compression(parquet::Compression::ZSTD);
  EXPECT_EQ(count_rows(write_table(), 12 * kMebibyte), kRowCount);
  builder.dictionary_pagesize_limit(INT32_MAX);
  expect_shortage(write_table(), 12 * kMebibyte, "pages and dictionaries", kRowCount);
  builder.disable_dictionary()->data_pagesize(INT32_MAX)->max_rows_per_page(INT32_MAX);
  expect_shortage(write_table(), 12 * kMebibyte, "pages and dictionaries", kRowCount);
  // Two pages of 10 MB, without Arrow's untouched reservation of a third.
  EXPECT_EQ(count_rows(write_table(), 22 * kMebibyte), kRowCount);
}

TEST_F(ReaderBudgetTest, ReadsALargeFooterInParts) {
  constexpr int kRowCount = 20'000;
  const std::string bytes =
      encode_parquet(*parse_csv_table(make_path_text(kRowCount)), /*group_row_count=*/2);
  const std::string path = write_file("input.parquet", bytes);
  ReaderBudget budget;
  const ParquetFooter footer(InputFileSystem().open_file(list_file(path)), path, bytes.size(), budget);
  ASSERT_GT(footer.get_part_count(), 10);
  EXPECT_EQ(count_rows(path, 4 * kMebibyte), kRowCount);

  EdgeSet edges;
  for (int row = 0; row < kRowCount; ++row) edges.emplace(std::to_string(row), std::to_string(row + 1));
  for (const uint64_t split_count : {1, 7, 50}) {
    const IngestOutcome outcome = ingest_splits(split_evenly(path, split_count));
    EXPECT_EQ(outcome.summary.rows().read(), kRowCount);
    EXPECT_TRUE(outcome.edges == edges) << split_count;
  }
  EXPECT_THAT([&] { ingest_path(write_file("twice.parquet", bytes + bytes)); },
              throws_bad_input("concatenated"));
}

TEST_F(ReaderBudgetTest, RefusesACorruptLargeFooter) {
  const std::string bytes = encode_parquet(*parse_csv_table(make_path_text(4000)), /*group_row_count=*/2);
  const auto footer_size = load_unaligned<uint32_t>(as_bytes(bytes).data() + bytes.size() - 8);
  for (const char filler : {'\0', '\xFF', '\x19', '\x1C'}) {
    for (const size_t offset : {footer_size, footer_size / 2}) {
      const std::string path = write_file(
          "input.parquet", std::string(bytes).replace(bytes.size() - 8 - offset, 999, 999, filler));
      EXPECT_THAT([&] { count_rows(path, 64 * kMebibyte); }, throws_bad_input("cannot read the file"));
    }
  }
}

TEST_F(ReaderBudgetTest, CountsTheMetadataOfAFooter) {
  const auto metadata = arrow::key_value_metadata({"note"}, {std::string(kMebibyte, 'x')});
  const std::string path = write_file(
      "input.parquet", encode_parquet(*parse_csv_table(make_path_text(3))->ReplaceSchemaMetadata(metadata)));
  for (const uint64_t capacity_bytes : {kMebibyte, 5 * kMebibyte})
    expect_shortage(path, capacity_bytes, "footer", 3);
}

TEST_F(ReaderBudgetTest, CountsTheFilledPartOfAZstdWindow) {
  constexpr int kRowCount = 400'000;
  const std::string text = make_path_text(kRowCount);
  ASSERT_GT(text.size(), 4 * kMebibyte);
  const auto write_frames = [&](const std::string& frames) { return write_file("input.csv.zst", frames); };
  EXPECT_EQ(count_rows(write_frames(make_zstd_frame(text, 20)), 2 * kMebibyte), kRowCount);
  EXPECT_EQ(count_rows(write_frames(make_zstd_frame(make_path_text(10), 27)), 2 * kMebibyte), 10);
  expect_shortage(write_frames(make_zstd_frame(text, 27)), 2 * kMebibyte, "zstd window", kRowCount);
  // The header of a later frame, also across the end of the decompressor's input buffer.
  for (size_t size = 65'330; size < 65'345; ++size) {
    expect_shortage(
        write_frames(make_zstd_frame(text.substr(0, size), 10) + make_zstd_frame(text.substr(size), 27)),
        2 * kMebibyte, "zstd window", kRowCount);
  }
}

}  // namespace
}  // namespace roundtrip
