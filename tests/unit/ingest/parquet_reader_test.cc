#include <arrow/builder.h>
#include <arrow/extension/uuid.h>
#include <arrow/io/file.h>
#include <arrow/json/from_string.h>
#include <arrow/memory_pool.h>
#include <arrow/table.h>
#include <parquet/arrow/writer.h>

#include "unit/ingest/ingest_fixture.h"

namespace roundtrip {
namespace {

class ParquetReaderTest : public IngestFixture {
 protected:
  void add_column(const std::string& name, const std::shared_ptr<arrow::DataType>& type,
                  const std::string& json) {
    add_array(name, arrow::json::ArrayFromJSONString(type, json).ValueOrDie());
  }
  void add_array(const std::string& name, const std::shared_ptr<arrow::Array>& array) {
    fields_.push_back(arrow::field(name, array->type()));
    arrays_.push_back(array);
  }

  // Writes the added columns in row groups of two rows.
  std::string write_table(bool uses_int96 = false) {
    const std::string path = directory.get_path() / "input.parquet";
    const auto table =
        arrow::Table::Make(arrow::schema(std::exchange(fields_, {})), std::exchange(arrays_, {}));
    const auto file = arrow::io::FileOutputStream::Open(path).ValueOrDie();
    parquet::ArrowWriterProperties::Builder builder;
    const auto properties =
        (uses_int96 ? builder.enable_deprecated_int96_timestamps() : builder.store_schema())->build();
    EXPECT_TRUE(parquet::arrow::WriteTable(*table, arrow::system_memory_pool(), file, /*chunk_size=*/2,
                                           parquet::default_writer_properties(), properties)
                    .ok());
    EXPECT_TRUE(file->Close().ok());
    return path;
  }

 private:
  arrow::FieldVector fields_;
  arrow::ArrayVector arrays_;
};

TEST_F(ParquetReaderTest, ReadsIdsOfEveryTypeAsTheirText) {
  const std::tuple<std::shared_ptr<arrow::DataType>, std::string, std::string> cases[] = {
      {arrow::int64(), "[7, 9223372036854775807]", "9223372036854775807"},
      {arrow::uint64(), "[7, 18446744073709551615]", "18446744073709551615"},
      {arrow::int16(), "[7, -3]", "-3"},
      {arrow::uint32(), "[7, 4294967295]", "4294967295"},
      {arrow::decimal128(22, 0), R"(["7", "1000000000000000000000"])", "1000000000000000000000"},
      {arrow::utf8(), R"(["7", " 007 "])", "007"},
      {arrow::large_utf8(), R"(["7", "NO"])", "NO"},
      {arrow::binary(), R"(["7", "x"])", "x"},
      {arrow::dictionary(arrow::int32(), arrow::utf8()), R"(["7", "é"])", "é"},
  };
  for (const auto& [type, json, expected_id] : cases) {
    add_column("Target", arrow::utf8(), R"(["7", "a"])");
    add_column("nested", arrow::struct_({{"a", arrow::int8()}, {"b", arrow::int8()}}), "[[1, 2], [3, 4]]");
    add_column("Source", type, json);
    const IngestOutcome outcome = ingest_path(write_table());
    EXPECT_EQ(outcome.edges, (EdgeSet{{"7", "7"}, {expected_id, "a"}})) << type->ToString();
    EXPECT_EQ(outcome.summary.account_count(), 3);
  }
}

TEST_F(ParquetReaderTest, WholeDecimalEqualsTheInteger) {
  spec.set_ids("exact");
  add_column("src", arrow::decimal128(38, 10), R"(["0.0000000000", "100.0000000000", "-3.0000000000"])");
  add_column("dst", arrow::decimal128(9, 2), R"(["0.00", "7.00", "7.50"])");
  EXPECT_EQ(ingest_path(write_table()).edges, (EdgeSet{{"0", "0"}, {"100", "7"}, {"-3", "7.50"}}));
}

TEST_F(ParquetReaderTest, DifferentBinaryIdsStayDifferent) {
  arrow::BinaryBuilder builder;
  ASSERT_TRUE(builder.AppendValues({"a", " a", "a ", "\xFF", "\\xff"}).ok());
  add_array("src", builder.Finish().ValueOrDie());
  add_column("dst", arrow::fixed_size_binary(2), R"(["  ", " \u0001", "\u0001 ", "\u0000\u0000", "42"])");
  spec.add_skip_check("binary-ids");
  EXPECT_EQ(ingest_path(write_table()).edges, (EdgeSet{{"a", "\\x2020"},
                                                       {"\\x2061", "\\x2001"},
                                                       {"\\x6120", "\\x0120"},
                                                       {"\\xff", "\\x0000"},
                                                       {"\\x5c786666", "42"}}));
}

TEST_F(ParquetReaderTest, UuidEqualsItsText) {
  const auto bytes =
      arrow::json::ArrayFromJSONString(arrow::fixed_size_binary(16), R"(["0123456789JKLMNO"])");
  add_array("src", arrow::ExtensionType::WrapArray(arrow::extension::uuid(), *bytes));
  add_column("dst", arrow::utf8(), R"(["30313233-3435-3637-3839-4a4b4c4d4e4f"])");
  EXPECT_EQ(ingest_path(write_table()).summary.account_count(), 1);
}

TEST_F(ParquetReaderTest, SelectsFieldsOfStructs) {
  const auto party = arrow::struct_({{"account", arrow::int64()},
                                     {"memo", arrow::list(arrow::int8())},
                                     {"bank", arrow::struct_({{"code", arrow::utf8()}})}});
  add_column("creditor", party, R"([[2, [], ["Y"]], [3, [1], ["Y"]]])");
  add_column("debtor", party, R"([[1, [5, 6], ["X"]], null])");
  const std::string path = write_table();
  EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input("debtor.account, debtor.bank.code"));
  spec.set_max_rejected_rows(1);
  spec.add_source_column("debtor.bank.code");
  spec.add_target_column("creditor.bank.code");
  EXPECT_EQ(ingest_path(path).edges, (EdgeSet{{"X", "Y"}}));
  spec.add_source_column("debtor.account");
  spec.add_target_column("creditor.account");
  EXPECT_EQ(ingest_path(path).edges, (EdgeSet{{"X:1", "Y:2"}}));
}

TEST_F(ParquetReaderTest, ReadsEachRowGroupOnceAndNamesTheBadRow) {
  add_column("src", arrow::int64(), "[1, 2, 3, 4, 5, 6, 7, 8, 9]");
  add_column("dst", arrow::int64(), "[2, 3, 4, 5, 6, 7, 8, null, 1]");
  const std::string path = write_table();
  for (const size_t split_count : {1, 2, 3, 20}) {
    spec.set_max_rejected_rows(0);
    EXPECT_THAT([&] { ingest_splits(split_evenly(path, split_count)); },
                throws_bad_input(path + ": row 8: the target account is empty"));
    spec.set_max_rejected_rows(1);
    const IngestSummary summary = ingest_splits(split_evenly(path, split_count)).summary;
    EXPECT_EQ(summary.rows().read(), 9);
    EXPECT_EQ(summary.edge_count(), 8);
  }
}

TEST_F(ParquetReaderTest, RecognizesTheFormatUnderAnyName) {
  spec.set_max_rejected_rows(1);
  for (const char* name : {"20260105_00001_abcde", "a.parquet.gzip", "a.parquet.snappy", "a.csv"}) {
    add_column("src", arrow::int64(), "[1, 2, 3]");
    add_column("dst", arrow::int64(), "[2, 1, null]");
    const std::string path = directory.get_path() / name;
    std::filesystem::rename(write_table(), path);
    for (const IngestOutcome& outcome : {ingest_path(path), ingest_splits(split_evenly(path, 4))}) {
      EXPECT_EQ(outcome.edges, (EdgeSet{{"1", "2"}, {"2", "1"}}));
      EXPECT_THAT(outcome.summary.rejected_examples(),
                  testing::ElementsAre(testing::StartsWith(path + ": row 3")));
    }
  }
  EXPECT_EQ(ingest_text("PAR1,PAR2\nPAR2,PAR1").summary.edge_count(), 2);
}

TEST_F(ParquetReaderTest, RefusesTwoUnusualColumnsInDifferentOrders) {
  add_column("debit", arrow::int64(), "[1]");
  add_column("credit", arrow::int64(), "[2]");
  std::filesystem::rename(write_table(), directory.get_path() / "other.parquet");
  add_column("credit", arrow::int64(), "[4]");
  add_column("debit", arrow::int64(), "[3]");
  write_table();
  EXPECT_THAT([&] { ingest_path(directory.get_path()); }, throws_bad_input("--source-column"));
  spec.add_source_column("debit");
  spec.add_target_column("credit");
  EXPECT_EQ(ingest_path(directory.get_path()).edges, (EdgeSet{{"1", "2"}, {"3", "4"}}));
}

TEST_F(ParquetReaderTest, FiltersOnTypedColumns) {
  add_column("src", arrow::int64(), "[1, 2, 3]");
  add_column("dst", arrow::int64(), "[2, 3, 1]");
  add_column("amount", arrow::decimal128(9, 2), R"(["10.10", "10.09", "11.00"])");
  add_column("time", arrow::timestamp(arrow::TimeUnit::MILLI, "America/New_York"),
             "[86400000, 86400000, 86399999]");
  spec.set_min_amount("10.1");
  spec.set_since("1970-01-02");
  EXPECT_EQ(ingest_path(write_table()).edges, (EdgeSet{{"1", "2"}}));
}

TEST_F(ParquetReaderTest, ComparesNumericAmountsLikeTheirText) {
  add_column("src", arrow::int64(), "[1, 2, 3]");
  add_column("dst", arrow::int64(), "[7, 7, 7]");
  add_column("doubles", arrow::float64(), "[4.35, 4.349999999999999, -5]");
  add_column("floats", arrow::float32(), "[4.35, 4.34, -5]");
  add_column("integers", arrow::int64(), "[9007199254740993, 4, -5]");
  add_column("decimals", arrow::decimal128(18, 2), R"(["4.35", "4.34", "-5.00"])");
  add_column("long_decimals", arrow::decimal128(38, 2), R"(["184467440737095516.16", "4.34", "-5.00"])");
  add_column("fine_decimals", arrow::decimal128(38, 20),
             R"(["4.35000000000000000000", "4.34000000000000000000", "-5.00000000000000000000"])");
  add_column("with_null", arrow::float64(), "[5, null, 1]");
  add_column("with_infinity", arrow::float64(), "[5, Inf, 1]");
  const std::string path = write_table();
  spec.set_min_amount("4.35");
  for (const char* column : {"doubles", "floats", "integers", "decimals", "long_decimals", "fine_decimals"}) {
    spec.set_amount_column(column);
    EXPECT_EQ(ingest_path(path).edges, (EdgeSet{{"1", "7"}})) << column;
  }
  for (const char* column : {"with_null", "with_infinity"}) {
    spec.set_amount_column(column);
    EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input("is not a decimal number")) << column;
  }
}

// In nanoseconds, this time in the year 2286 would wrap around to 1702 and pass the filter.
TEST_F(ParquetReaderTest, DoesNotWrapInt96Times) {
  add_column("src", arrow::int64(), "[1]");
  add_column("dst", arrow::int64(), "[2]");
  add_column("time", arrow::timestamp(arrow::TimeUnit::MILLI), "[10000000000000]");
  spec.set_until("2020-01-01");
  const std::string path = write_table(/*uses_int96=*/true);
  EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input("2286"));
}

TEST_F(ParquetReaderTest, AcceptsAnySchemaForATableWithoutRows) {
  add_column("src", arrow::float64(), "[]");
  EXPECT_EQ(ingest_path(write_table()).summary.rows().read(), 0);
}

TEST_F(ParquetReaderTest, RefusesFloatingPointIdsAndTruncatedFiles) {
  add_column("src", arrow::float64(), "[1]");
  add_column("dst", arrow::int64(), "[2]");
  const std::string path = write_table();
  EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input("\"src\" has the unsupported type double"));
  for (const uint64_t size : {std::filesystem::file_size(path) - 1, uint64_t{0}}) {
    std::filesystem::resize_file(path, size);
    EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input(path + ": cannot read the file"));
  }
}

}  // namespace
}  // namespace roundtrip
