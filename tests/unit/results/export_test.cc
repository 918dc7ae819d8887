#include "results/export/export.h"

#include <arrow/api.h>
#include <gmock/gmock.h>
#include <parquet/arrow/reader.h>
#include <parquet/column_page.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <fstream>
#include <ranges>
#include <set>
#include <unordered_set>

#include "storage/file_system.h"
#include "unit/results/result_fixtures.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;

class ExportTest : public testing::Test {
 protected:
  ExportTest() {
    SegmentBuilder segment;
    segment.add_block({{"007"}});
    segment.add_block({{"7"}, {"a,\"b\""}});
    segments.push_back(blobs.write_blob("segment", segment.get_bytes()));
  }

  std::shared_ptr<arrow::Table> read_table() const {
    auto reader = parquet::arrow::FileReader::Make(arrow::system_memory_pool(),
                                                   parquet::ParquetFileReader::OpenFile(path));
    return reader.ValueOrDie()->ReadTable().ValueOrDie();
  }
  // The schema, then each row with "|" after every field.
  std::vector<std::string> read_parquet() const {
    const auto table = read_table();
    std::vector<std::string> rows(table->num_rows() + 1);
    for (int column = 0; column < table->num_columns(); ++column) {
      rows[0] += table->field(column)->name() + ":" + table->field(column)->type()->ToString() + "|";
      for (int64_t row = 0; row < table->num_rows(); ++row) {
        rows[row + 1] += table->column(column)->GetScalar(row).ValueOrDie()->ToString() + "|";
      }
    }
    return rows;
  }
  void expect_distinct_dictionary_entries() const {
    const auto file = parquet::ParquetFileReader::OpenFile(path);
    for (int group = 0; group < file->metadata()->num_row_groups(); ++group) {
      for (int column = 1; column < file->metadata()->num_columns(); ++column) {
        const auto pages = file->RowGroup(group)->GetColumnPageReader(column);
        const std::shared_ptr<parquet::Page> page = pages->NextPage();
        ASSERT_EQ(page->type(), parquet::PageType::DICTIONARY_PAGE);
        std::unordered_set<std::string_view> ids;
        for (ByteReader reader({page->data(), static_cast<size_t>(page->size())}); !reader.is_at_end();) {
          ASSERT_TRUE(ids.insert(as_text(reader.read_bytes(reader.read_value<uint32_t>()))).second);
        }
      }
    }
  }
  std::string read_text() const {
    std::ifstream stream(path);
    return {std::istreambuf_iterator<char>(stream), {}};
  }
  // Both set `path` to the staged file.
  ExportedFile stage_cycles(std::span<const BlobRef> inputs, unsigned max_length, ExportFormat format) {
    return record_path(export_cycles(blobs, inputs, max_length, format, *store->stage_part(claim, "part")));
  }
  ExportedFile stage_components(std::span<const BlobRef> shards, ExportFormat format) {
    return record_path(export_components(blobs, shards, format, *store->stage_part(claim, "part")));
  }
  ExportedFile record_path(ExportedFile file) {
    path = directory.get_path() / claim / file.staged.staging_id;
    return file;
  }

  const TemporaryDirectory directory;
  const std::unique_ptr<ExportStore> store = open_export_store(directory.get_path());
  const std::string claim = store->create_claim();
  std::string path;
  MemoryBlobs blobs;
  std::vector<BlobRef> segments;
};

TEST_F(ExportTest, WritesCycles) {
  const ExportedFile file = stage_cycles(segments, 2, ExportFormat::kParquet);
  EXPECT_EQ(file.row_count, 2);
  EXPECT_EQ(std::filesystem::file_size(path), file.staged.size);
  EXPECT_THAT(read_parquet(),
              ElementsAre("length:int32|account_1:string|account_2:string|", "1|007|null|", "2|7|a,\"b\"|"));
  EXPECT_EQ(stage_cycles(segments, 2, ExportFormat::kCsv).row_count, 2);
  EXPECT_EQ(read_text(), "length,account_1,account_2\n1,007,\n2,7,\"a,\"\"b\"\"\"\n");
}

TEST_F(ExportTest, BlockSubsetsPartitionASegment) {
  SegmentBuilder segment;
  for (const size_t size : {1, 300, 2, 2, 90, 1}) segment.add_block({{"x"}, make_numbered_names(size, size)});
  const std::array blob{blobs.write_blob("subsets", segment.get_bytes())};
  stage_cycles(blob, 2, ExportFormat::kCsv);
  const auto read_rows = [&] {
    std::ifstream stream(path);
    return std::multiset<std::string>(++std::istream_iterator<std::string>(stream), {});
  };
  const std::multiset<std::string> expected = read_rows();
  ASSERT_EQ(expected.size(), 396);
  for (const uint32_t stride : {2, 3, 40}) {
    std::multiset<std::string> rows;
    for (uint32_t first = 0; first < stride; ++first) {
      record_path(export_cycles(blobs, blob, 2, ExportFormat::kCsv, *store->stage_part(claim, "part"),
                                {first, stride}));
      EXPECT_LT(read_rows().size(), expected.size());
      rows.merge(read_rows());
    }
    EXPECT_EQ(rows, expected) << stride;
  }
}

TEST_F(ExportTest, WritesComponents) {
  const std::vector<BlobRef> shards = write_components(blobs, {{"7", "007"}, {"NA"}}, 1);
  EXPECT_EQ(stage_components(shards, ExportFormat::kParquet).row_count, 3);
  EXPECT_THAT(read_parquet(), ElementsAre("account:string|component:string|component_size:int64|", "7|7|2|",
                                          "007|7|2|", "NA|NA|1|"));
  EXPECT_EQ(stage_components(shards, ExportFormat::kCsv).row_count, 3);
  EXPECT_EQ(read_text(), "account,component,component_size\n7,7,2\n007,7,2\nNA,NA,1\n");
}

TEST_F(ExportTest, EmptyResultIsAValidFile) {
  stage_cycles({}, 1, ExportFormat::kParquet);
  EXPECT_THAT(read_parquet(), ElementsAre("length:int32|account_1:string|"));
  stage_components({}, ExportFormat::kCsv);
  EXPECT_EQ(read_text(), "account,component,component_size\n");
}

// The blocks share accounts, mix lengths and cross row groups. At the largest scale they reach the limits
// on shared entries, on the size of a dictionary and on the values of a row group.
TEST_F(ExportTest, ParquetHasTheRowsOfTheCsv) {
  for (const size_t scale : {1, 2, 3, 9, 40, 300}) {
    SegmentBuilder segment;
    segment.add_block({{"500"}, make_numbered_names(1, scale), make_numbered_names(2000, 2 * scale)});
    segment.add_block({{"x"}, make_numbered_names(1, scale * scale * 3)});
    segment.add_block({{"2"}});
    segment.add_block({{"1"}, make_numbered_names(2, 2 * scale), make_numbered_names(1000, 2 * scale)});
    segment.add_block({{"x"}, make_numbered_names(1, scale, std::string(1000, 'y')), {"3", "4"}});
    const std::array blob{blobs.write_blob(std::to_string(scale), segment.get_bytes())};
    stage_cycles(blob, 4, ExportFormat::kCsv);
    const std::string expected = read_text();

    stage_cycles(blob, 4, ExportFormat::kParquet);
    EXPECT_EQ(parquet::ParquetFileReader::OpenFile(path)->metadata()->num_row_groups() > 1, scale == 300);
    expect_distinct_dictionary_entries();
    const auto table = read_table()->CombineChunksToBatch().ValueOrDie();
    std::string text = "length,account_1,account_2,account_3,account_4\n";
    for (int64_t row = 0; row < table->num_rows(); ++row) {
      text += std::to_string(static_cast<const arrow::Int32Array&>(*table->columns()[0]).Value(row));
      for (const auto& column : table->columns() | std::views::drop(1)) {
        text.append(",").append(static_cast<const arrow::StringArray&>(*column).GetView(row));
      }
      text += "\n";
    }
    EXPECT_TRUE(text == expected) << "scale " << scale;
  }
}

TEST_F(ExportTest, FailedExportLeavesNoFile) {
  segments.emplace_back().set_size(100);
  for (const ExportFormat format : {ExportFormat::kParquet, ExportFormat::kCsv}) {
    EXPECT_THAT([&] { stage_cycles(segments, 2, format); }, throws_error(ErrorCode::kUnavailable));
    EXPECT_THAT(get_posix_file_system().list_directory(directory.get_path() / claim), ElementsAre("token"));
  }
}

TEST_F(ExportTest, AWriteErrorKeepsItsCode) {
  struct FullDiskFile : ExportFile {
    void append(std::string_view /*bytes*/) override { throw Error(ErrorCode::kDiskFull, "no space"); }
    StagedFile finish() override { return {}; }
  } file;
  for (const ExportFormat format : {ExportFormat::kParquet, ExportFormat::kCsv}) {
    EXPECT_THAT([&] { export_cycles(blobs, segments, 2, format, file); }, throws_error(ErrorCode::kDiskFull));
  }
}

}  // namespace
}  // namespace roundtrip
