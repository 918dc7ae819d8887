// Writes the same rows as text or as Parquet.
#pragma once

#include <arrow/csv/reader.h>
#include <arrow/io/memory.h>
#include <arrow/memory_pool.h>
#include <arrow/table.h>
#include <parquet/arrow/writer.h>

#include "unit/ingest/ingest_fixture.h"

namespace roundtrip {

inline std::string encode_parquet(
    const arrow::Table& table, int64_t group_row_count = 1000,
    const std::shared_ptr<parquet::WriterProperties>& properties = parquet::default_writer_properties()) {
  const auto stream = arrow::io::BufferOutputStream::Create().ValueOrDie();
  EXPECT_TRUE(parquet::arrow::WriteTable(table, arrow::system_memory_pool(), stream, group_row_count,
                                         properties,
                                         parquet::ArrowWriterProperties::Builder().store_schema()->build())
                  .ok());
  return stream->Finish().ValueOrDie()->ToString();
}

// The types of the columns are inferred.
inline std::shared_ptr<arrow::Table> parse_csv_table(const std::string& text) {
  arrow::csv::ReadOptions options;
  options.use_threads = false;
  const auto input = std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(text));
  return arrow::csv::TableReader::Make(arrow::io::default_io_context(), input, options, {},
                                       arrow::csv::ConvertOptions::Defaults())
      .ValueOrDie()
      ->Read()
      .ValueOrDie();
}

inline std::string convert_to_parquet(const std::string& text) {
  return encode_parquet(*parse_csv_table(text));
}

class TableFixture : public IngestFixture {
 protected:
  // Lists with the options of `spec`.
  InputListing list_path(const std::string& path, const std::string& subdirectory = "") {
    ListInputRequest request;
    *request.mutable_spec() = spec;
    request.mutable_spec()->add_paths(path);
    return list_input(request, directory.get_path() / subdirectory);
  }
  FreezeOutcome try_freeze_path(const std::string& path) {
    return freeze_input(spec, {{"node", list_path(path)}});
  }

  // Each file has a task of its own.
  IngestOutcome ingest_files(const std::string& path = "in") {
    const InputSnapshot input = try_freeze_path(path).input.value();
    std::vector<ReadArguments> tasks(input.files_size());
    for (int index = 0; index < input.files_size(); ++index) {
      FileRange& range = *tasks[index].add_ranges();
      range.set_file_index(index);
      *range.mutable_file() = input.files(index);
      range.set_end(input.files(index).size());
    }
    return ingest_splits(tasks);
  }
  void expect_refusal(const std::string& message, const std::string& path = "in") {
    EXPECT_THAT([&] { ingest_files(path); }, throws_bad_input(message));
  }
  void remove_path(const std::string& path) { std::filesystem::remove_all(directory.get_path() / path); }
};

}  // namespace roundtrip
