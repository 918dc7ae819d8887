// Strings across pages and row groups, skipped row groups, and the estimate of the row count.
#include <arrow/builder.h>
#include <arrow/json/from_string.h>

#include "ingest/row_estimator.h"
#include "unit/ingest/table_fixture.h"

namespace roundtrip {
namespace {

using ParquetRowGroupsTest = TableFixture;

TEST_F(ParquetRowGroupsTest, ReadsStringsAcrossPagesAndRowGroups) {
  EdgeSet expected;
  std::array<arrow::StringBuilder, 2> columns;
  constexpr int kRowCount = 10'000;
  for (int row = 0; row < kRowCount; ++row) {
    const std::string source = fmt::format("S{}", row / 3);
    const std::string target = fmt::format("T{}{}", std::string(row % 40, 'x'), row);
    ASSERT_TRUE((row % 1000 == 7 ? columns[0].AppendNull() : columns[0].Append(source)).ok());
    ASSERT_TRUE(columns[1].Append(target).ok());
    if (row % 1000 != 7) expected.emplace(source, target);
  }
  const auto table = arrow::Table::Make(arrow::schema({{"src", arrow::utf8()}, {"dst", arrow::utf8()}}),
                                        {columns[0].Finish().ValueOrDie(), columns[1].Finish().ValueOrDie()});
  spec.set_ids("exact");
  spec.set_max_rejected_rows(kRowCount / 1000);
  using parquet::Encoding;
  for (const Encoding::type encoding : {Encoding::RLE_DICTIONARY, Encoding::PLAIN, Encoding::DELTA_BYTE_ARRAY,
                                        Encoding::DELTA_LENGTH_BYTE_ARRAY}) {
    parquet::WriterProperties::Builder properties;
    properties.compression(arrow::Compression::SNAPPY)->data_pagesize(2000)->write_batch_size(50);
    properties.dictionary_pagesize_limit(5000);
    if (encoding != Encoding::RLE_DICTIONARY) properties.disable_dictionary()->encoding(encoding);
    const IngestOutcome outcome =
        ingest_path(write_file("input.parquet", encode_parquet(*table, 3000, properties.build())));
    EXPECT_TRUE(outcome.edges == expected) << encoding;
    EXPECT_EQ(outcome.summary.rows().rejected(), kRowCount / 1000);
  }
}

class SkippedRowGroupsTest : public TableFixture {
 protected:
  // Writes four row groups of two rows. The first and the last each have a bad row, which fails a job that
  // decodes them.
  std::string write_table(const std::shared_ptr<arrow::DataType>& time_type, const std::string& times,
                          const std::string& name = "input.parquet") {
    const auto parse_array = [](const auto& type, const std::string& json) {
      return arrow::json::ArrayFromJSONString(type, json).ValueOrDie();
    };
    const auto table = arrow::Table::Make(
        arrow::schema({{"src", arrow::utf8()}, {"dst", arrow::int64()}, {"timestamp", time_type}}),
        {parse_array(arrow::utf8(), R"(["a", "", "c", "d", "e", "f", "g", ""])"),
         parse_array(arrow::int64(), "[1, 2, 3, 4, 5, 6, 7, 8]"), parse_array(time_type, times)});
    return write_file(name, encode_parquet(*table, 2));
  }
  void set_bounds(const std::string& since, const std::string& until) {
    spec.set_since(since);
    spec.set_until(until);
  }

  const std::string dates = R"(["2026-01-01", "2026-01-02", "2026-01-02", "2026-01-03", "2026-01-04",
                                "2026-01-05", "2026-01-05", "2026-01-06"])";
};

TEST_F(SkippedRowGroupsTest, CountsExcludedRowGroupsWithoutDecodingThem) {
  const std::tuple<std::shared_ptr<arrow::DataType>, std::string, std::string, std::string> cases[] = {
      {arrow::timestamp(arrow::TimeUnit::MILLI, "UTC"), dates, "2026-01-03", "2026-01-05"},
      {arrow::timestamp(arrow::TimeUnit::NANO), dates, "2026-01-03", "2026-01-05"},
      {arrow::date32(), "[20454, 20455, 20455, 20456, 20457, 20458, 20458, 20459]", "2026-01-03",
       "2026-01-05"},
      {arrow::int32(), "[11, 12, 12, 13, 14, 15, 15, 16]", "13", "15"}};
  for (const auto& [type, times, since, until] : cases) {
    set_bounds(since, until);
    const IngestOutcome outcome = ingest_path(write_table(type, times));
    EXPECT_EQ(outcome.edges, (EdgeSet{{"d", "4"}, {"e", "5"}})) << type->ToString();
    EXPECT_EQ(outcome.summary.rows().read(), 8);
    EXPECT_EQ(outcome.summary.rows().filtered(), 6);
  }
}

TEST_F(SkippedRowGroupsTest, ComparesTimestampsExactlyAndRejectsThoseOutsideTheSupportedYears) {
  set_bounds("2026-01-01T00:00:00.000001Z", "2026-01-01T00:00:00.000003Z");
  const auto type = arrow::timestamp(arrow::TimeUnit::MICRO, "+01:00");
  const auto write_times = [&](const std::string& sixth_time) {
    return write_table(
        type, fmt::format("[1, 1, {0}0, {0}1, {0}2, {1}, {0}3, {0}3]", "176722560000000", sixth_time));
  };
  EXPECT_EQ(ingest_path(write_times("1767225600000003")).edges, (EdgeSet{{"d", "4"}, {"e", "5"}}));
  EXPECT_THAT([&] { ingest_path(write_times("9300000000000000")); }, throws_bad_input("row 6: the time"));
}

TEST_F(SkippedRowGroupsTest, CountsSkippedRowsBelowADirectoryWithAPartOfTheIds) {
  set_bounds("2026-01-03", "2026-01-05");
  for (const char* column : {"bank", "src", "dst"}) spec.add_source_column(column);
  for (const char* column : {"bank", "dst", "src"}) spec.add_target_column(column);
  spec.set_ids("exact");
  write_table(arrow::timestamp(arrow::TimeUnit::MILLI), dates, "in/bank=7/part.parquet");
  const IngestOutcome outcome = ingest_files();
  EXPECT_EQ(outcome.edges, (EdgeSet{{"7:d:4", "7:4:d"}, {"7:e:5", "7:5:e"}}));
  EXPECT_EQ(outcome.summary.rows().filtered(), 6);
}

// The time column takes precedence, so the file is read although its directory is outside the bounds.
TEST_F(SkippedRowGroupsTest, FindsTheTimeColumnOfAFileThatStartsWithASkippedRowGroup) {
  set_bounds("2026-01-03", "2026-01-05");
  spec.add_skip_check("missing-date");
  spec.add_skip_check("directory-period");
  write_table(arrow::timestamp(arrow::TimeUnit::MILLI), dates, "in/date=2026-01-01/part.parquet");
  EXPECT_EQ(ingest_files().edges, (EdgeSet{{"d", "4"}, {"e", "5"}}));
}

TEST_F(SkippedRowGroupsTest, NumbersRowsAfterASkippedRowGroup) {
  set_bounds("2026-01-03", "2026-01-06");
  const std::string path = write_table(arrow::timestamp(arrow::TimeUnit::MILLI), dates);
  EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input("row 8: the source account"));
}

TEST_F(SkippedRowGroupsTest, DecodesARowGroupWithANullOrWithTextTimes) {
  set_bounds("13", "15");
  std::string path = write_table(arrow::int64(), "[null, 12, 12, 13, 14, 15, 15, 16]");
  EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input("row 1: the time"));
  set_bounds("2026-01-03", "2026-01-05");
  path = write_table(arrow::utf8(), dates);
  EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input("row 2: the source account"));
}

TEST_F(SkippedRowGroupsTest, RefusesABoundInAnotherUnitThanTheSkippedTimes) {
  set_bounds("1767225600", "");
  const std::string path = write_table(arrow::int64(), "[11, 12, 12, 13, 14, 15, 15, 16]");
  EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input("which are from 11 to 16"));
}

TEST_F(ParquetRowGroupsTest, EstimatesTheRowsOfLargeFilesFromSamples) {
  constexpr int kRowCount = 40'000;
  std::string text = "src,dst,note\n";
  for (int row = 0; row < kRowCount; ++row)
    text += fmt::format("DE{:020},DE{:020},{}{}\n", row, row + 1, std::string(1000, 'n'), row);
  for (const std::string& path :
       {write_file("input.csv", text), write_file("input.parquet", convert_to_parquet(text))}) {
    ListInputRequest request;
    request.mutable_spec()->add_paths(path);
    // The files have no time column, as in a date directory.
    request.mutable_spec()->set_since("2026-01-01");
    request.set_requires_snapshot(true);
    const InputSnapshot input =
        *freeze_input(request.spec(), {{"node", list_input(request, directory.get_path())}}).input;
    const RowEstimator rows(input);
    EXPECT_NEAR(rows.estimate_row_count(input), kRowCount, kRowCount / 20.0) << path;
    EXPECT_EQ(rows.get_text_id_bytes(), 22);
    // By its size, the file would have a shard for each slot.
    const PipelineShape shape{
        .slot_count = 16, .task_memory_bytes = 16 << 20, .task_memory_bytes_max = 16 << 20};
    const StagePlan stage = *make_ingest_planner({}, input, {shape})({});
    EXPECT_EQ(parse_task_message<IngestParameters>(stage.parameters).shard_count(),
              select_task_count(shape, kRowCount, 0));
  }
}

}  // namespace
}  // namespace roundtrip
