// Splits, compression and the line numbers of bad rows.
#include "input/text/text_rows.h"
#include "unit/ingest/text_fixture.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using TextReaderTest = IngestFixture;

std::string make_rows(size_t first, size_t count, std::string_view suffix = "\n") {
  std::string text;
  for (size_t row = first; row < first + count; ++row) text += fmt::format("{},{}{}", row, row + 1, suffix);
  return text;
}

EdgeSet make_edges(size_t count) {
  EdgeSet edges;
  for (size_t row = 0; row < count; ++row) edges.emplace(std::to_string(row), std::to_string(row + 1));
  return edges;
}

TEST_F(TextReaderTest, ReadsEachRowOnceWhereverTheSplitsEnd) {
  for (const std::string line_end : {"\n", "\r\n", "\r"}) {
    const std::string text =
        "\xEF\xBB\xBFTitle" + line_end + "src,dst" + line_end + make_rows(0, 20, line_end) + "20,21";
    const std::string path = write_file("input.csv", text);
    for (const size_t split_count : {size_t{2}, size_t{9}, text.size()}) {
      const IngestOutcome outcome = ingest_splits(split_evenly(path, split_count));
      EXPECT_EQ(outcome.edges, make_edges(21));
      EXPECT_EQ(outcome.summary.rows().read(), 21);
    }
  }
}

TEST_F(TextReaderTest, SplitsAFileWithQuotedLineEnds) {
  const auto tasks =
      split_evenly(write_file("input.csv", "src,dst,memo\n" + make_rows(0, 300, ",\"a\nb,c\nd\"\n")), 48);
  const IngestOutcome outcome = ingest_splits(tasks);
  EXPECT_EQ(std::ranges::count(outcome.stages, "ingest.read", &StagePlan::program), 1);
  EXPECT_EQ(outcome.edges, make_edges(300));
}

TEST_F(TextReaderTest, NeverReadsAQuotedFieldAsRows) {
  const std::string memo = ",\"\n" + make_rows(1000, 300, ",memo\n") + "\"\n";
  const std::string path = write_file("input.csv", "src,dst,memo\n" + make_rows(0, 3, memo));
  for (const size_t split_count : {2, 5, 16}) {
    const IngestOutcome outcome = ingest_splits(split_evenly(path, split_count));
    EXPECT_EQ(outcome.edges, make_edges(3));
    EXPECT_EQ(outcome.summary.rows().read(), 3);
  }
}

TEST_F(TextReaderTest, IgnoresCommentsBlankRowsAndRepeatedHeaders) {
  const IngestOutcome outcome = ingest_text(
      "src,dst\n0,1\n\n  \n,\n,,,\n#comment\n# a, b\n% a, b, c\n\xEF\xBB\xBFsrc,dst\n1,2\n\"# a\",b\n");
  EXPECT_EQ(outcome.edges, (EdgeSet{{"0", "1"}, {"1", "2"}, {"# a", "b"}}));
  EXPECT_EQ(outcome.summary.rows().read(), 3);
}

// The quoted row selects the full parser instead of PlainRows.
TEST_F(TextReaderTest, IgnoresARepeatedHeaderInAnotherLetterCase) {
  for (const std::string last_row : {"SRC,x,1\n", "\"SRC\",x,1\n"}) {
    const IngestOutcome outcome =
        ingest_text("src,Dst,amount\n0,1,5\nSRC,DST,AMOUNT\n1,2,5\n\xEF\xBB\xBFSrc,dst,Amount\n" + last_row);
    EXPECT_EQ(outcome.edges, (EdgeSet{{"0", "1"}, {"1", "2"}, {"SRC", "x"}}));
    EXPECT_EQ(outcome.summary.rows().read(), 3);
  }
}

TEST_F(TextReaderTest, KeepsATransferThatDiffersFromAnUnusualHeaderInLetterCase) {
  spec.add_source_column("a");
  spec.add_target_column("b");
  EXPECT_EQ(ingest_text("a,b\nA,B\na,b\nB,A\n").edges, (EdgeSet{{"A", "B"}, {"B", "A"}}));
}

// The quote joins the comment and the next two lines into one row with the expected number of fields.
TEST_F(TextReaderTest, RejectsACommentWhoseQuoteSpansRows) {
  const std::string text = "src,dst\n0,1\n# a,\"b\"\n# a,\"b\n2,3\n3,\"4\"\n1,2\n";
  EXPECT_THAT([&] { ingest_text(text); }, throws_bad_input("line 4: a quote in the comment"));
  spec.set_max_rejected_rows(1);
  const IngestOutcome outcome = ingest_text(text);
  EXPECT_EQ(outcome.edges, make_edges(2));
  EXPECT_EQ(outcome.summary.rows().rejected(), 1);
}

TEST_F(TextReaderTest, KeepsATransferThatEqualsAHeaderWithoutEndpointNames) {
  spec.set_header(true);
  EXPECT_EQ(ingest_text("0,1\n0,1\n1,0\n").edges, (EdgeSet{{"0", "1"}, {"1", "0"}}));
  EXPECT_EQ(ingest_text("a,b\nb,a\na,b\n").edges, (EdgeSet{{"a", "b"}, {"b", "a"}}));
  EXPECT_EQ(ingest_text("src,dst\nsrc,dst\n1,0\n").edges, (EdgeSet{{"1", "0"}}));
}

TEST_F(TextReaderTest, ReadsALineWithALongUnusedField) {
  const std::string path =
      write_file("input.csv", fmt::format("src,dst,data\n1,2,x\n2,3,{0}\n3,4,\"{0}\"\r\n4,1,x\n",
                                          std::string(5 * kRowBytesMax / 2, 'x')));
  for (const size_t split_count : {1, 7}) {
    const IngestOutcome outcome = ingest_splits(split_evenly(path, split_count));
    EXPECT_EQ(outcome.edges, (EdgeSet{{"1", "2"}, {"2", "3"}, {"3", "4"}, {"4", "1"}}));
  }
}

TEST_F(TextReaderTest, NamesTheLineAndCauseOfTheFirstBadRow) {
  const std::pair<std::string, std::string> cases[] = {
      {"5,,", "the target account is empty"},
      {" ,5,", "the source account is empty"},
      {std::string("5,6,\0", 5), R"(the row "5,6,\x00)"},
      {"5,6", "expected 3 fields, found 2"},
      {"5,6,7,8", "expected 3 fields, found 4"},
      {"5,caf\xE9,", R"(the target account "caf\xe9" is not valid UTF-8)"},
      {"5,0123456789\xFF,", R"(the target account "0123456789\xff" is not valid UTF-8)"},
      {std::string(kAccountIdBytesMax + 1, 'x') + ",5,", "the source account \"xxx"},
      {"5,6,\"x\n" + std::string(kRowBytesMax, 'x') + '"', R"(the row "5,6,\"x)"},
  };
  // 3 lines, then 2 lines per row, then a comment.
  const std::string prefix =
      "# comment\r\n\r\nsrc,dst,memo\r\n" + make_rows(0, 6000, ",\"a\r\nb\"\r\n") + "# comment\n";
  for (const auto& [row, cause] : cases) {
    const std::string path =
        write_file("input.csv", prefix + row + "\n" + make_rows(0, 2000, ",\n") + "1,,\n");
    for (const size_t split_count : {1, 7}) {
      EXPECT_THAT([&] { ingest_splits(split_evenly(path, split_count)); },
                  throws_bad_input(path + ": line 12005: " + cause));
    }
  }
}

TEST_F(TextReaderTest, RefusesAnUnclosedQuoteEvenIfRowsMayBeRejected) {
  spec.set_max_rejected_rows(1000);
  const std::string path = write_file("input.csv", make_rows(0, 50) + "7,\"8\n" + make_rows(0, 50));
  for (const size_t split_count : {1, 4}) {
    EXPECT_THAT([&] { ingest_splits(split_evenly(path, split_count)); },
                throws_bad_input("line 51: the row \"7,\\\"8"));
  }
}

TEST_F(TextReaderTest, LimitsRejectedRowsOverAllWorkers) {
  const std::string path = write_file(
      "input.csv", make_rows(0, 10) + "1,\n" + make_rows(10, 30) + "1\n" + make_rows(40, 30) + ",1\n");
  spec.set_max_rejected_rows(2);
  EXPECT_THAT([&] { ingest_splits(split_evenly(path, 3)); },
              throws_bad_input("--max-rejected-rows allows 2"));
  spec.set_max_rejected_rows(3);
  const IngestOutcome outcome = ingest_splits(split_evenly(path, 3));
  EXPECT_EQ(outcome.edges, make_edges(70));
  EXPECT_EQ(outcome.summary.rows().read(), 73);
  EXPECT_THAT(outcome.summary.rejected_examples(),
              ElementsAre(HasSubstr("line 11:"), HasSubstr("line 42:"), HasSubstr("line 73:")));
}

TEST_F(TextReaderTest, ReadsConcatenatedStreamsAndRefusesTruncatedOnes) {
  for (const auto& [name, type] :
       {std::pair{"a.csv.GZ", arrow::Compression::GZIP}, {"a.zst", arrow::Compression::ZSTD}}) {
    const std::string bytes =
        compress_text(type, make_rows(0, 5000)) + compress_text(type, make_rows(5000, 5000));
    EXPECT_EQ(ingest_path(write_file(name, bytes)).edges, make_edges(10'000));
    for (const size_t size : {size_t{0}, size_t{5}, bytes.size() / 4, bytes.size() - 1}) {
      const std::string path = write_file(name, bytes.substr(0, size));
      EXPECT_THAT([&] { ingest_path(path); }, throws_bad_input(path)) << size;
    }
  }
}

TEST_F(TextReaderTest, AcceptsOnlyZeroPaddingAfterACompressedStream) {
  const std::string bytes = compress_text(arrow::Compression::GZIP, make_rows(0, 50));
  const std::string padding(100'000, '\0');
  EXPECT_EQ(ingest_path(write_file("a.gz", bytes + padding)).edges, make_edges(50));
  for (const std::string& suffix : {padding + bytes, make_rows(50, 5)})
    EXPECT_THAT([&] { ingest_path(write_file("a.gz", bytes + suffix)); }, throws_bad_input("trailing"));
}

TEST_F(TextReaderTest, ReadsOnlyTheFilesUnsplitThatRequireIt) {
  const std::string plain_text = "src,dst,memo\n" + make_rows(0, 2000, ",x\n");
  // Each split but the first starts inside the quoted field.
  const std::string quoted_text = "src,dst,memo\n1,1,\"" + make_rows(0, 2000, "\n") + "\"\n";
  const auto ingest_texts = [&](const std::vector<std::string>& texts) {
    std::vector<ReadArguments> tasks(3);
    for (uint32_t file_index = 0; file_index < texts.size(); ++file_index) {
      const auto file_tasks =
          split_evenly(write_file(std::to_string(file_index) + ".csv", texts[file_index]), tasks.size());
      for (size_t task = 0; task < tasks.size(); ++task)
        (*tasks[task].add_ranges() = file_tasks[task].ranges(0)).set_file_index(file_index);
    }
    const IngestOutcome outcome = ingest_splits(tasks);
    EXPECT_EQ(outcome.edges.size(), 2001);
    const auto last_read =
        std::ranges::find(outcome.stages.rbegin(), outcome.stages.rend(), "ingest.read", &StagePlan::program);
    return parse_task_message<IngestParameters>(last_read->parameters);
  };
  const IngestParameters parameters = ingest_texts({plain_text, quoted_text, plain_text});
  EXPECT_THAT(parameters.unsplit_file_indices(), testing::ElementsAre(1));
  EXPECT_FALSE(parameters.is_all_text_unsplit());
  EXPECT_TRUE(ingest_texts({quoted_text, plain_text, quoted_text}).is_all_text_unsplit());
}

}  // namespace
}  // namespace roundtrip
