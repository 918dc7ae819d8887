#include "generator/generator.h"

#include <arrow/api.h>
#include <arrow/io/file.h>
#include <gtest/gtest.h>
#include <parquet/arrow/reader.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "base/error.h"

namespace roundtrip {
namespace {

using Rows = std::vector<std::string>;

void append_csv_rows(const std::filesystem::path& path, Rows& rows) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  EXPECT_EQ(line, "source,target");
  while (std::getline(file, line)) rows.push_back(line);
}

void append_parquet_rows(const std::filesystem::path& path, Rows& rows) {
  const auto reader =
      parquet::arrow::OpenFile(*arrow::io::ReadableFile::Open(path), arrow::default_memory_pool());
  const auto table = *(*reader)->ReadTable();
  for (int64_t row = 0; row < table->num_rows(); ++row) {
    const auto get_text = [&](const char* name) {
      return (*table->GetColumnByName(name)->GetScalar(row))->ToString();
    };
    rows.push_back(get_text("source") + "," + get_text("target"));
  }
}

class GeneratorTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory); }

  Rows read_rows() const {
    Rows rows;
    for (const auto& path :
         std::set<std::filesystem::path>(std::filesystem::directory_iterator(directory), {})) {
      (path.extension() == ".csv" ? append_csv_rows : append_parquet_rows)(path, rows);
    }
    return rows;
  }
  Rows generate_rows() const {
    std::filesystem::remove_all(directory);
    generate_graph(options, directory);
    return read_rows();
  }

  const std::filesystem::path directory = testing::TempDir() + fmt::format("generator-{}", getpid());
  GraphGeneratorOptions options{.graph = {.vertex_count = 300, .edge_count = 1001, .hub_out_degree = 10}};
};

TEST_F(GeneratorTest, RowsDoNotDependOnThreadsPartsOrFileFormat) {
  const GraphModel model(options.graph);
  Rows expected;
  for (uint64_t index = 0; index < model.get_edge_count(); ++index) {
    expected.push_back(fmt::format("{},{}", model.draw_edge(index).source, model.draw_edge(index).target));
  }
  for (const auto file_format : {GeneratedFileFormat::kCsv, GeneratedFileFormat::kParquet}) {
    for (const auto& [part_count, thread_count] : {std::pair(1, 1), {7, 1}, {7, 4}, {3, 16}}) {
      options.files.file_format = file_format;
      options.part_count = part_count;
      options.files.thread_count = thread_count;
      EXPECT_EQ(generate_rows(), expected);
    }
  }
}

TEST_F(GeneratorTest, MachineSharesAddUpToTheGraph) {
  const Rows expected = generate_rows();
  std::filesystem::remove_all(directory);
  options.files.part_stride = 3;
  uint64_t row_count = 0;
  for (options.files.first_part = 0; options.files.first_part < 3; ++options.files.first_part) {
    const GeneratorSummary summary = generate_graph(options, directory);
    EXPECT_EQ(summary.file_count, options.files.first_part < 2 ? 3 : 2);
    row_count += summary.row_count;
  }
  EXPECT_EQ(row_count, expected.size());
  EXPECT_EQ(read_rows(), expected);
}

TEST_F(GeneratorTest, IbansHaveValidCheckDigits) {
  options.files.id_format = GeneratedIdFormat::kIban;
  options.graph.vertex_count = uint64_t{1} << 32;
  const Rows rows = generate_rows();
  for (const std::string& row : rows) {
    ASSERT_EQ(row.size(), 45) << row;
    int remainder = 0;
    for (const char digit : row.substr(4, 18) + "1314" + row.substr(2, 2)) {
      remainder = (remainder * 10 + digit - '0') % 97;
    }
    ASSERT_EQ(remainder, 1) << row;
  }
  options.files.file_format = GeneratedFileFormat::kParquet;
  EXPECT_EQ(generate_rows(), rows);
}

TEST_F(GeneratorTest, RefusesADirectoryWithPartsOfAnotherGraph) {
  generate_graph(options, directory);
  --options.part_count;
  EXPECT_THROW(generate_graph(options, directory), Error);
}

TEST_F(GeneratorTest, RefusesPartOptionsOutOfRange) {
  EXPECT_THROW(generate_graph({.part_count = 0}, directory), Error);
  EXPECT_THROW(generate_graph({.part_count = 2, .files = {.first_part = 2}}, directory), Error);
  EXPECT_THROW(generate_graph({.files = {.part_stride = 0}}, directory), Error);
}

}  // namespace
}  // namespace roundtrip
