// Text that a guess would misread is refused, each remedy keeps every transfer, and similar valid text
// passes.
#include "unit/ingest/text_fixture.h"

namespace roundtrip {
namespace {

using TextMisreadingTest = TextFixture;

constexpr std::string_view kRing = "1001>1002 1002>1003 1003>1004 1004>1005 1005>1006 1006>1001";
constexpr const char* kFirstColumns = "source_column: '1' target_column: '2'";
constexpr const char* kSwappedColumns = "source_column: '2' target_column: '1'";

// Formats the source and the target of the edges [begin, end) of kRing.
std::string format_ring(std::string_view row_format, int begin = 0, int end = 6) {
  std::string text;
  for (int index = begin; index < end; ++index)
    text += fmt::format(fmt::runtime(row_format), 1001 + index, 1001 + (index + 1) % 6);
  return text;
}

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

TEST_F(TextMisreadingTest, RefusesUnpairedQuotesWhateverTheIdsAndOtherFields) {
  expect_remedy("src,dst,memo\nu1,ann,\"sale\nann,u2,x\nu2,u1,27\"\n", "a quote joins lines",
                "escape: 'none'", "ann>u2 u1>ann u2>u1");
  const std::string rows = format_ring("{},{},x,y\n");
  for (const char* lines : {"1,2,\"a, b\",\"sale\n3,4,x,27\"\n", "1,2,x,\"sale\n3,4,\"a, b\",27\"\n",
                            "1,2,x,\"sale, new\n3,4,x,y\ncash,bank,x,27\"\n", "1,2,x,\"\n3,4,x,\"\n"})
    expect_refusal("src,dst,name,memo\n" + rows + lines, "line 8: a quote joins lines");
  for (const char* memo : {"\"Main St\n12, High Road, UK\"", "\"Order:\n12,5,7\nthanks\"", "\"a\nb,c,d\""})
    expect_edges("src,dst,memo\n" + format_ring(std::string("{},{},") + memo + "\n"), kRing);
  expect_edges("memo,src,dst\n" + format_ring("\"Doe, John, Jr\nLondon\",{},{}\n"), kRing);
}

TEST_F(TextMisreadingTest, RefusesAnUnpairedQuoteInTheHeader) {
  for (const int index : {0, 3, 5}) {
    expect_remedy("src,dst,\"memo\n" + format_ring("{},{},x\n", 0, index) +
                      format_ring("{},{},27\"\n", index, index + 1) + format_ring("{},{},x\n", index + 1),
                  "line 1: a quote joins lines", "escape: 'none'", kRing);
  }
  expect_edges("\"Sender\nAccount\",\"Receiver\nAccount\",\"Amount\n(EUR)\"\n" + format_ring("{},{},5\n"),
               kRing);
}

TEST_F(TextMisreadingTest, RefusesADelimiterOfSeveralCharacters) {
  for (const std::string delimiter :
       {"~|~", "^|^", "|^", "#|#", "*|*", "$|$", "@|@", "!|", "|$", "=|", ":|:"}) {
    const std::string cause = "could belong to the delimiter";
    expect_refusal(fmt::format("src{0}dst{0}amount\n", delimiter) +
                       format_ring(fmt::format("{{}}{0}{{}}{0}5\n", delimiter)),
                   cause);
    expect_refusal(fmt::format("id{0}src{0}dst{0}amount\n", delimiter) +
                       format_ring(fmt::format("x{0}{{}}{0}{{}}{0}5\n", delimiter)),
                   cause);
    expect_refusal(format_ring("{}" + delimiter + "{}\n"), cause, kFirstColumns);
  }
  expect_edges("n,src,dst\n5,+1,+2\n5,+2,+1\n", "+1>+2 +2>+1");
  expect_edges("src,dst\n+491,701\n+492,702\n", "+491>701 +492>702");
  expect_edges("src,dst\n@a,shop\n@b,shop\n", "@a>shop @b>shop");
  expect_edges("src,dst\n1,A (UK)\n2,B (US)\n", "1>A (UK) 2>B (US)");
  expect_edges("src\t,dst\t,amount\n1\t,2\t,5\n2\t,1\t,5\n", "1\t>2\t 2\t>1\t");
  expect_edges("src,dst,amount\n=\"1\",=\"2\",5\n=\"2\",=\"1\",5\n", "=\"1\">=\"2\" =\"2\">=\"1\"");
}

TEST_F(TextMisreadingTest, RefusesASecondDelimiterInAnyRowAndPart) {
  expect_refusal("src,dst\n" + repeat_text("2001,1000;\n", 300), "every target ID");
  expect_refusal("src,dst\n1,2;\n", "every target ID");
  expect_refusal("src,dst\n" + format_ring("{},{};\n") + format_ring("{},{}\n"), "line 2: an ID of the row");
  expect_refusal("src,dst\n" + repeat_text("ann,bob\n", 300) + "bob,ann;\n", "line 302: an ID of the row");
  const std::string composite =
      "source_column: ['1', '2'] target_column: ['3', '4'] header: false delimiter: ','";
  expect_refusal(format_ring("11,{},11,{};\n"), "every target ID", composite);
  expect_refusal(repeat_text(format_ring("11,{},11,{}\n"), 50) + "11,1,11,2;\n", "line 301: an ID",
                 composite);
}

TEST_F(TextMisreadingTest, IgnoresAByteOrderMarkAtTheStartOfAnyRow) {
  for (const std::string header : {"", "\"a\",\"b\"\r\n"}) {
    const std::string start = "\uFEFF" + header;
    expect_edges(start + format_ring("\"{}\",\"{}\"\r\n", 0, 3) + start + format_ring("\"{}\",\"{}\"\r\n", 3),
                 kRing, header.empty() ? "" : "source_column: 'a' target_column: 'b'");
  }
  expect_edges(format_ring("\uFEFF{} {}\n") + "\uFEFF# end\n\uFEFF", kRing);
  expect_edges("src,dst,memo\n" + format_ring("{},{},\"a\n\uFEFFb\"\n"), kRing);
}

TEST_F(TextMisreadingTest, RefusesRowsWithAnUnknownLineEnd) {
  for (const std::string line_end : {"\u0085", "\u2028", "|", "\x1E", "~", "\\n"}) {
    const std::string rows = format_ring("{},{},5" + line_end);
    expect_refusal("src,dst,amount" + line_end + rows, "LF, CR LF or CR");
    expect_refusal("src,dst,amount" + line_end + rows, "LF, CR LF or CR", "header: true");
    expect_refusal(rows, "LF, CR LF or CR", std::string("delimiter: ',' header: false ") + kFirstColumns);
    expect_refusal(fmt::format("src,dst,memo{0}ann,bob,x{0}bob,ann,y", line_end), "LF, CR LF or CR");
  }
  expect_refusal("src,dst," + format_ring("{},{},"), "LF, CR LF or CR");
  expect_remedy("src,dst,2025,2026", "--header", "header: true", "");
  expect_edges("src,dst,amount (EUR),fee,tax (EUR)", "");
}

TEST_F(TextMisreadingTest, RefusesALaterHeaderThatMovesAColumnOfTheJob) {
  const std::string rows = format_ring("{},{},5\n");
  for (const char* header : {"reference,src,dst\n", ",src,dst\n", "src,dst\n", "dst;src\n", "ref1,to,from\n"})
    expect_refusal("src,dst,amount\n" + rows + header, "line 8: the row is a header", "max_rejected_rows: 9");
  expect_refusal("a,b,amount\n" + rows + "reference,a,b\n", "line 8: the row is a header",
                 "source_column: 'a' target_column: 'b' ids: 'exact'");
  expect_refusal("src,dst,memo,note\nann,bob,x,y\nbob,cy,x,y\nref,batch,src,dst\n",
                 "line 4: the row is a header");
  const std::string text = fmt::format("src,dst,amount\n{0}src,dst,fee\n{0}", rows);
  expect_refusal(text, "line 8: the row is a header", "min_amount: '1'");
  expect_edges(text, kRing);
  expect_edges(fmt::format("a,b,amount\n{0}A,B,AMOUNT\n{0}", rows), kRing,
               "source_column: 'a' target_column: 'b'");
}

TEST_F(TextMisreadingTest, TakesColumnsFromACommentOnlyIfItHasOneReading) {
  expect_edges("# source -> target\n" + format_ring("{} {} 7\n"), kRing);
  expect_edges("# source -> target\n" + format_ring("{} -> {}\n"), kRing);
  for (const char* comment : {"# source and target\n", "# from payer to\n", "#source -> target\n"})
    expect_remedy(comment + format_ring("{} {} 7\n"), "--source-column", kFirstColumns, kRing);
  expect_remedy("# from node to node\n" + format_ring("{} {} 7 2026-01-05\n"),
                "--source-column 1 --target-column 2", kFirstColumns, kRing);
  for (const char* comment : {"# target,source\n# exported 2026-01-05\n", "# target source\n",
                              "% Columns: dst, src\n", "# target <- source\n"})
    expect_edges(comment + format_ring("{1},{0}\n"), kRing);
  expect_edges("# time src dst\n# exported today\n" + format_ring("7\t{}\t{}\n"), kRing);
  expect_edges("# block src dst\n" + format_ring("7 {} {}\n"), kRing);
  expect_edges("# A list of the links that lead to pages from other pages\n" + format_ring("{} {}\n"), kRing);
  for (const char* comment :
       {"# Each line has the target, then the source\n", "# src dst\n# dst src\n# src dst\n"})
    expect_remedy(comment + format_ring("{1} {0}\n"), "--source-column 2 --target-column 1", kSwappedColumns,
                  kRing);
  expect_refusal("# dst src\n" + format_ring("{1} {0}\n"), "--source-column 2 --target-column 1",
                 "header: false");
  const std::string part = "# A graph\n# FromNodeId ToNodeId\n" + format_ring("{}\t{}\n");
  expect_edges(part + part, kRing);
  expect_refusal(part + "% ToNodeId FromNodeId\n", "line 9: the row is a header");
}

TEST_F(TextMisreadingTest, RefusesTransfersAboveTheHeader) {
  const std::string rest = "src,dst,amount\n" + format_ring("{},{},5\n", 3);
  for (const std::string& rows :
       {format_ring("{},{}\n", 0, 3), "von;an;betrag\n" + format_ring("{};{};5\n", 0, 3),
        format_ring("{} {}\n", 0, 3), format_ring("x\ty\t{}\t{}\n", 0, 3), std::string("1,2\n")})
    expect_refusal(rows + rest, "split the file before line");
  expect_refusal("ann,bob\nbob,cy\nsrc,dst,amount\ndan,eve,5\n", "line 1: ambiguous header");
  for (const char* title : {"Transfers of 2026\n", "Account,1001\nCreated,2026-01-05\n",
                            "2026-01-01;2026-01-31\n", "From,2026-01-01,To,2026-01-31\n"})
    expect_edges(title + ("src,dst,amount\n" + format_ring("{},{},5\n")), kRing);
}

TEST_F(TextMisreadingTest, KeepsAFirstRowWithTheWordsOfEndpoints) {
  const std::string positions = "source_column: '1' target_column: '3'";
  expect_remedy(format_ring("{},payer,{},payee\n"), "--source-column", positions, kRing);
  for (const int index : {0, 2}) {
    expect_edges(format_ring("{},retail,{},shop\n", 0, index) +
                     format_ring("{},ORIG,{},BENE\n", index, index + 1) +
                     format_ring("{},retail,{},shop\n", index + 1),
                 kRing, positions);
  }
  expect_edges("ann,payer,bob,payee\nbob,payer,ann,payee\n", "ann>bob bob>ann", positions);
  expect_edges("1001,payer,1002,payee\n", "1001>1002", positions);
  expect_edges("2025,src,dst\n" + format_ring("5,{},{}\n"), kRing);
  expect_edges("src,dst,0\nann,bob,5\n", "ann>bob");
}

TEST_F(TextMisreadingTest, ComparesASizeLineWithTheRows) {
  const std::string banner = "%%MatrixMarket matrix coordinate pattern general\n";
  const std::string rows = format_ring("{} {}\n");
  for (const std::string& header :
       {banner + "1006 1006 {}\n", std::string("# A graph\n# Nodes: 6 Edges: {}\n"),
        std::string("% asym unweighted\n% {} 6 6\n")}) {
    const auto format_header = [&](int count) { return fmt::format(fmt::runtime(header), count); };
    expect_edges(format_header(6) + rows, kRing);
    expect_remedy(format_header(7) + rows, "line 2: the size line states 7 edges, but the file has 6 rows",
                  "skip_lines: 2", kRing);
    expect_refusal(format_header(7), "has 0 rows");
    write_file("parts/a", format_header(6) + format_ring("{} {}\n", 0, 2));
    write_file("parts/b", format_ring("{} {}\n", 2));
    EXPECT_EQ(read_edges(directory.get_path() / "parts", ""), kRing);
  }
  expect_refusal(banner + "1006 1006 5\n" + rows, "states 5 edges");
}

TEST_F(TextMisreadingTest, RefusesALastFieldThatIsCutOff) {
  const std::string text = "src,dst\n" + format_ring("{},{}\n");
  expect_remedy(text + "1001,10", "line 8: the file seems cut off", "ids: 'exact'",
                "1001>10 " + std::string(kRing));
  expect_edges(text + "1001,10\n", "1001>10 " + std::string(kRing));
  expect_edges(text + "1006,cash", std::string(kRing) + " 1006>cash");
  for (const std::string value : {"12.50", "2026-01-05", "EUR"}) {
    const std::string rows =
        "src,dst,x\n" + repeat_text(format_ring("{},{}," + value + "\n"), 7) + "1001,1002,";
    expect_refusal(rows + value.substr(0, value.size() - 1), "cut off");
    for (const std::string& last_value : {value, std::string("7.25"), std::string("USD"), std::string()})
      expect_edges(rows + last_value, kRing);
  }
}

TEST_F(TextMisreadingTest, AcceptsAShortLastFieldOfAFileOfKnownSize) {
  const std::string text =
      "src,dst,amount\n" + repeat_text(format_ring("{},{},12.50\n"), 7) + "1001,1002,100";
  const std::string entry = fmt::format("manifest {{ name: 'input.csv' size: {} }}", text.size());
  expect_remedy(text, "--manifest with sizes", entry, kRing);
  expect_refusal(text, "cut off", "manifest { name: 'input.csv' }");
  expect_refusal(text, "cut off", "manifest { name: 'other.csv' size: 1 } manifest { name: 'input.csv' }");
  EXPECT_EQ(read_edges(write_file("input.gz", compress_text(arrow::Compression::GZIP, text)), ""), kRing);
}

TEST_F(TextMisreadingTest, RefusesToSkipATransfer) {
  const std::string rows = format_ring("{},{}\n");
  expect_refusal(rows, "line 1: --skip-lines 1 applies to every file", "skip_lines: 1");
  expect_refusal("src,dst\n" + rows, "line 2: --skip-lines 2", "skip_lines: 2");
  expect_refusal("src,dst\nann,bob\nbob,cy\ncy,ann\n", "line 2: --skip-lines 2", "skip_lines: 2");
  expect_edges("1003,1001\n" + rows, kRing, "skip_lines: 1 ids: 'exact'");
  for (const char* lines : {"Report,2026\nsrc,dst\n", "# A graph\n2000,1000\n", "1,2\n1003,1001\nsrc,dst\n"})
    expect_edges(lines + rows, kRing, "skip_lines: 2");
}

TEST_F(TextMisreadingTest, TellsASubtotalFromANamedAccount) {
  const std::string rows = format_ring("{},{}\n");
  expect_remedy(fmt::format("src,dst\n{0}Summe Mai,6\n{0}Summe Juni,6\n{0}", rows), "line 8: the row",
                "max_rejected_rows: 2", kRing);
  expect_remedy(fmt::format("src,dst\n{0}Summe,6\n{0}", rows), "--skip-check control-row",
                "skip_check: 'control-row'", std::string(kRing) + " Summe>6");
  expect_edges(fmt::format("src,dst\n{0}cash,6\n{0}1006,cash\n", rows),
               std::string(kRing) + " 1006>cash cash>6");
  expect_remedy(fmt::format("a,b\n{0}A,B\n{0}", rows), "--header", "header: true max_rejected_rows: 1",
                kRing);
  expect_refusal("src,dst\nann,bob\nbob,cy\ncy,dan\ndan,eve\nAnzahl,4\neve,ann\n", "line 6: the row");
}

TEST_F(TextMisreadingTest, FindsOtherRowsAmongNames) {
  for (const size_t count : {2, 100}) {
    const std::string rows = "src,dst,amount\n" + repeat_text("ann,bob,5\nbob,cy,5\ncy,ann,5\n", count);
    expect_refusal(rows + "betrag,von,an\n" + repeat_text("5,ann,bob\n", 9), "could be a header");
    expect_remedy(rows + "Saldo,17.50,5\nann,bob,5\n", "resembles a trailer", "max_rejected_rows: 1",
                  "ann>bob bob>cy cy>ann");
    expect_edges(rows + "d,e,open\ne,f,open\nf,d,open\n", "ann>bob bob>cy cy>ann d>e e>f f>d");
  }
}

TEST_F(TextMisreadingTest, KeepsALastRowWhoseFirstFieldAlsoStartsAnInnerRow) {
  const std::string rows = repeat_text("1,5,70\n1,70,5\n", 150);
  const std::string text = "channel,src,dst\n" + rows;
  expect_refusal(text + "9,41,6\n", "resembles a trailer");
  expect_edges(text + "9,5,70\n" + rows + "9,41,6\n", "41>6 5>70 70>5");
}

TEST_F(TextMisreadingTest, ReadsACompositeIdWithAPartThatResemblesALabel) {
  const std::string text = "currency,src,dst\nALL,1,2\nALL,2,1\n";
  expect_edges(text, "ALL:1>ALL:2 ALL:2>ALL:1", "source_column: ['1', '2'] target_column: ['1', '3']");
  expect_edges("src,a,dst,b\n1,ALL,2,ALL\n2,ALL,1,ALL\n", "1:ALL>2:ALL 2:ALL>1:ALL",
               "source_column: ['1', '2'] target_column: ['3', '4']");
  expect_refusal(text + "Total,2,3\n", "line 4: the row",
                 "source_column: ['1', '2'] target_column: ['1', '3']");
}

TEST_F(TextMisreadingTest, FindsTheDecimalPointAnywhereInTheFile) {
  const std::string text = "src,dst,amount\n1,2,1.500\n" + repeat_text("2,3,900\n", 30'000);
  expect_refusal(text, "is ambiguous", "min_amount: '500'");
  expect_edges(text + "3,1,7.25\n", "2>3", "min_amount: '500'");
}

}  // namespace
}  // namespace roundtrip
