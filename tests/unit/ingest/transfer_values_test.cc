// Times, amounts and currencies: what a time-ordered job keeps of each row, and what any job refuses.
#include "input/row_filter.h"
#include "input/values/transfer_options.h"
#include "unit/ingest/text_fixture.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kRates =
    " exchange_rates { currency: 'EUR' rate: 1 } exchange_rates { currency: 'GBP' rate: 100 }";

class TransferValuesTest : public TextFixture {
 protected:
  // Returns each kept row as "EXACT_TIME CONVERTED_AMOUNT ID|TIME|AMOUNT|CURRENCY", and then the cause of
  // each bad one. A row has the columns id, time, amount and currency.
  std::vector<std::string> filter_rows(const std::vector<std::array<std::string_view, 4>>& rows,
                                       const std::string& options) {
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(options, &spec));
    validate_transfer_options(spec);
    RowBatch batch{.size = rows.size()};
    batch.columns[kSourceColumn].texts.assign(rows.size(), "a");
    batch.columns[kTargetColumn].texts.assign(rows.size(), "b");
    for (const auto& row : rows) {
      for (size_t index = 0;
           const ColumnRole role : {kTransferIdColumn, kTimeColumn, kAmountColumn, kCurrencyColumn})
        batch.columns[role].texts.push_back(row[index++]);
    }
    const ExclusionSet exclusions(spec);
    RowFilter filter(spec, exclusions);
    const FilteredBatch& filtered = filter.filter_batch(batch);
    std::vector<std::string> descriptions;
    const KeptTransfers& transfers = filtered.transfers;
    for (size_t index = 0; index < filtered.edges.size(); ++index) {
      TransferDetails details;
      decode_transfer_details(transfers.get_details(index), transfers.times[index], details);
      append_decimal_text(descriptions.emplace_back(), to_decimal(transfers.times[index]));
      descriptions.back() += fmt::format(" {:g} {}|{}|{}|{}", transfers.amounts[index], details.id,
                                         details.time, details.amount, details.currency);
    }
    for (const RejectedRow& row : filtered.rejected_rows) descriptions.push_back(row.cause);
    if (filtered.fatal_row) descriptions.push_back("fatal: " + filtered.fatal_row->cause);
    return descriptions;
  }

  void expect_directory_refusal(const std::string& cause, const std::string& options) {
    EXPECT_THAT([&] { read_edges(directory.get_path() / "parts", options); }, throws_bad_input(cause));
  }
};

TEST_F(TransferValuesTest, KeepsExactTimesAndTheTextsOfTheInput) {
  EXPECT_THAT(
      filter_rows({{"007", "1767225600123456789", "13.00", "EUR"},
                   {" 8 ", "1.50", "", ""},
                   {"", "-2.5e-3", "$5", ""},
                   {"a", "2026-01-01T01:00:00.000000001+01:00", "1", ""},
                   {"b", "2026/1/1 0:01 UTC", "1", ""}},
                  "time_order {}"),
      ElementsAre("1767225600123456789 0 007|1767225600123456789|13.00|", "1.5 0 8|1.50||",
                  "-0.0025 0 |-2.5e-3|$5|", "1767225600.000000001 0 a|2026-01-01T01:00:00.000000001+01:00|1|",
                  "1767225660 0 b|2026/1/1 0:01 UTC|1|"));
}

TEST_F(TransferValuesTest, RejectsKeptRowsThatTheRuleCannotCompare) {
  const std::string long_id(kTransferFieldBytesMax + 1, 'x');
  EXPECT_THAT(
      filter_rows({{"", "", "1", "EUR"},
                   {"", "1e-19", "1", "EUR"},
                   {"", "1", "", "EUR"},
                   {"", "1", "0", "EUR"},
                   {"", "1", "-4", "EUR"},
                   {"", "1", "1", "SEK"},
                   {long_id, "1", "1", "EUR"},
                   {"\xFF", "1", "1", "EUR"}},
                  fmt::format("time_order {{ min_hop_ratio: '0.9' }} {}", kRates)),
      ElementsAre("the time \"\" is missing", HasSubstr("more than 18 digits"), HasSubstr("not a positive"),
                  HasSubstr("not a positive"), HasSubstr("not a positive"),
                  "the currency \"SEK\" is not listed in --exchange-rates", HasSubstr("longer than"),
                  HasSubstr("UTF-8")));
}

TEST_F(TransferValuesTest, MinAmountLeavesOutRowsThatARatioWouldReject) {
  EXPECT_THAT(filter_rows({{"", "1", "", "EUR"},
                           {"", "1", "NULL", "EUR"},
                           {"", "1", "-4", "EUR"},
                           {"", "", "434", "EUR"},
                           {"", "1", "4.35", "GBP"}},
                          fmt::format("time_order {{ max_hop_ratio: '1' }} min_amount: '435' {}", kRates)),
              ElementsAre("1 435 |1|4.35|GBP"));
}

TEST_F(TransferValuesTest, RatioNeedsACertainDecimalPoint) {
  const std::string options = "time_order { max_hop_ratio: '1' }";
  EXPECT_THAT(filter_rows({{"", "1", "1.500", ""}}, options), testing::Contains(HasSubstr("is ambiguous")));
  EXPECT_THAT(filter_rows({{"", "1", "1.500", ""}}, options + "decimal_separator: ','"),
              ElementsAre("1 1500 |1|1.500|"));
  EXPECT_THAT(filter_rows({{"", "1", "1.500", ""}}, "time_order {}"), ElementsAre("1 0 |1|1.500|"));
}

TEST_F(TransferValuesTest, DurationMustFitTheColumn) {
  EXPECT_THAT(filter_rows({{"", "5", "", ""}}, "time_order { max_span: '5d' }"),
              testing::Contains(HasSubstr("fatal: the time \"5\" is a number")));
  EXPECT_THAT(filter_rows({{"", "2026-01-01T10:00", "", ""}}, "time_order { max_hop_gap: '5' }"),
              testing::Contains(HasSubstr("need a unit")));
}

TEST_F(TransferValuesTest, ReadsTimesInTheStatedFormat) {
  EXPECT_THAT(filter_rows({{"", "01/01/2026 01:00:01.25 PM +0100", "", ""},
                           {"", "30/02/2026 01:00:01.25 PM +0100", "", ""},
                           {"", "2026-01-01", "", ""}},
                          "time_order {} time_format: '%d/%m/%Y %I:%M:%S.%f %p %z'"),
              ElementsAre("1767268801.25 0 |01/01/2026 01:00:01.25 PM +0100||", HasSubstr("--time-format"),
                          HasSubstr("--time-format")));
  const std::string text = "src,dst,date\n1,2,\"Jan 13, 2026\"\n2,3,\"Jan 14, 2026\"\n";
  expect_refusal(text, "--time-format", "since: '2026-01-14'");
  expect_edges(text, "2>3", "since: '2026-01-14' time_format: '%b %d, %Y'");
  expect_refusal(text, "inside the period", "since: '2026-01-14T12:00' time_format: '%b %d, %Y'");
}

TEST_F(TransferValuesTest, RefusesABoundInsideTheHourOfARow) {
  for (const std::string time : {"2026-01-05T13+01:00", "2026/1/5 7-05:00"}) {
    SCOPED_TRACE(time);
    const std::string text = "src,dst,time\n1,2," + time + "\n";
    expect_refusal(text, "inside the period", "since: '2026-01-05T12:00:30Z'");
    expect_refusal(text, "inside the period", "until: '2026-01-05T12:00:30Z'");
    expect_edges(text, "1>2", "since: '2026-01-05T12:00Z' until: '2026-01-05T12:59:59Z'");
  }
}

// Java's OffsetDateTime.toString() omits zero seconds.
TEST_F(TransferValuesTest, ATimeWithMinutesIsAnInstant) {
  for (const std::string time :
       {"2026-01-05T12:00", "2026-01-05T13:00+01:00", "2026/1/5 12:00 UTC", "2026-01-05T13:00:00+01:00"}) {
    SCOPED_TRACE(time);
    const std::string text = "src,dst,time\n1,2," + time + "\n3,4,2026-01-05T12:00:31Z\n";
    expect_edges(text, "3>4", "since: '2026-01-05T12:00:30Z'");
    expect_edges(text, "1>2", "until: '2026-01-05T12:00:30Z'");
  }
  expect_edges("src,dst,time\n1,2,05.01.2026 12.00\n3,4,05.01.2026 12.01\n", "3>4",
               "since: '2026-01-05T12:00:30Z' time_format: '%d.%m.%Y %H.%M'");
}

TEST_F(TransferValuesTest, RefusesMalformedOptions) {
  for (const char* options :
       {"time_format: '%H:%M'", "time_format: 'dd/MM/yyyy'", "time_format: '%d/%m/%Y %I:%M'",
        "time_format: '%F %T %Z'", "time_order { max_span: '1w' }",
        "time_order { max_span: '1d' max_hop_gap: '5' }", "time_order { min_hop_ratio: '-1' }",
        "time_order { max_hop_ratio: '0' }", "time_order { min_hop_ratio: '2' max_hop_ratio: '1' }",
        "exchange_rates { currency: 'EUR' }"}) {
    EXPECT_THAT([&] { filter_rows({}, options); }, throws_bad_input("--")) << options;
  }
}

TEST_F(TransferValuesTest, ParsesExchangeRatesAsPeopleSaveThem) {
  for (const char* text :
       {"SEK,0.5\nEUR,1", "\xEF\xBB\xBF\"Currency\",\"Rate\"\r\n\"SEK\", 0.5\r\n\r\nEUR,1\r\n"}) {
    InputSpec parsed;
    parse_exchange_rates(text, parsed);
    ASSERT_EQ(parsed.exchange_rates_size(), 2);
    EXPECT_EQ(parsed.exchange_rates(1).currency(), "SEK");
    EXPECT_EQ(parsed.exchange_rates(1).rate(), 0.5);
  }
  for (const char* text :
       {"currency,rate\n", "SEK;0,5\nEUR;1", "SEK,0,5", "SEK,1\nSEK,2", "SEK,-1", "SEK,\nEUR,1"}) {
    InputSpec parsed;
    EXPECT_THAT([&] { parse_exchange_rates(text, parsed); }, throws_bad_input("--exchange-rates")) << text;
  }
}

TEST_F(TransferValuesTest, RefusesToCompareAmountsInSeveralCurrencies) {
  const std::string text = "src,dst,amount,currency\n1,2,15,GBP\n2,1,900,EUR\n";
  expect_refusal(text, "--exchange-rates", "min_amount: '1000'");
  expect_refusal(text, "--exchange-rates", "min_amount: '1000' currency_column: '4'");
  expect_edges(text, "1>2", fmt::format("min_amount: '1000' {}", kRates));
  expect_edges(text, "2>1", "min_amount: '100' skip_check: 'mixed-currency'");
  expect_edges(text, "1>2 2>1");
  expect_edges("src,dst,amount,currency\n1,2,15,EUR\n2,1,900,EUR\n", "2>1", "min_amount: '100'");
  expect_refusal("src,dst,amount\n1,2,15\n", "no currency column", fmt::format("min_amount: '1' {}", kRates));
}

TEST_F(TransferValuesTest, FindsTheCurrenciesOfAllFilesAndDirectories) {
  write_file("parts/a.csv", "src,dst,amount,CCY\n1,2,900,EUR\n");
  write_file("parts/ccy=GBP/b.csv", "src,dst,amount\n2,1,15\n");
  for (const uint32_t count : {1, 3}) {
    shard_count = count;
    expect_directory_refusal("different currencies", "min_amount: '1000'");
    EXPECT_EQ(read_edges(directory.get_path() / "parts",
                         fmt::format("min_amount: '1000' currency_column: 'ccy' {}", kRates)),
              "2>1");
  }
}

TEST_F(TransferValuesTest, StrictOrderRefusesDates) {
  for (const char* format : {"2026-01-0{}", "2026010{}", "2026/1/{}"}) {
    std::string text = "src,dst,time\n";
    for (const int day : {1, 1, 2}) text += "1,2," + fmt::format(fmt::runtime(format), day) + "\n";
    expect_refusal(text, "--allow-equal-times", "time_order {}");
    expect_edges(text, "1>2", "time_order { allow_equal_times: true }");
    expect_edges(text, "1>2", "time_order {} skip_check: 'dates-only'");
  }
  expect_edges("src,dst,time\n1,2,2026-01-01\n1,2,2026-01-01 10:00\n", "1>2", "time_order {}");
}

TEST_F(TransferValuesTest, StrictOrderRefusesMidnightsOnlyInALargeInput) {
  for (const int day_count : {1, 5}) {
    std::string text = "src,dst,time\n";
    for (int index = 0; index < 9'999; ++index)
      text += fmt::format("1,2,2026-01-0{} 00:00:00.000\n", 1 + index % day_count);
    expect_edges(text, "1>2", "time_order {}");
    expect_edges(text + "1,2,2026-01-01 00:00:00.001\n", "1>2", "time_order {}");
    text += "1,2,2026-01-01 00:00:00.000\n";
    expect_refusal(text, "--allow-equal-times", "time_order {}");
    expect_edges(text, "1>2", "time_order { allow_equal_times: true }");
    expect_edges(text, "1>2", "time_order {} skip_check: 'dates-only'");
  }
}

TEST_F(TransferValuesTest, ComparesTheTimesOfAllFiles) {
  write_file("parts/a.csv", "src,dst,time\n1,2,2026-01-01 10:00\n");
  for (const uint32_t count : {1, 3}) {
    shard_count = count;
    write_file("parts/b.csv", "src,dst,time\n2,1,2026-01-01\n");
    expect_directory_refusal("only dates", "time_order {}");
    write_file("parts/b.csv", "src,dst,time\n2,1,1767225600\n");
    expect_directory_refusal("cannot be compared", "time_order {}");
  }
}

TEST_F(TransferValuesTest, RefusesUnixTimesInTwoUnits) {
  write_file("parts/a.csv", "src,dst,time\n1,2,0\n1,2,1767225600.5\n");
  for (const char* zeros : {"000", "000000", "000000000"}) {
    write_file("parts/b.csv", fmt::format("src,dst,time\n2,1,1767225601{}\n", zeros));
    for (const uint32_t count : {1, 3}) {
      shard_count = count;
      expect_directory_refusal("--skip-check mixed-time-units", "time_order {}");
    }
  }
  const std::string text = "src,dst,time\n1,2,1767225600000\n2,1,1767225601000000\n";
  expect_refusal(text, "\"1767225601000000\" in ", "time_order {}");
  expect_edges(text, "1>2 2>1", "time_order {} skip_check: 'mixed-time-units'");
  expect_edges(text, "1>2 2>1", "");
}

TEST_F(TransferValuesTest, AcceptsNumericTimesInOneUnit) {
  for (const std::vector<std::string>& times : std::vector<std::vector<std::string>>{
           {"1", "743", "21000000"},                          // steps or blocks
           {"0", "999999999", "1767225600", "253402300799"},  // seconds, until the year 9999
           {"5", "1767225600", "30000000000", "400000000000", "1767225600000"}  // microseconds since a start
       }) {
    std::string text = "src,dst,time\n";
    for (const std::string& time : times) text += "1,2," + time + "\n";
    expect_edges(text, "1>2", "time_order {}");
  }
}

TEST_F(TransferValuesTest, TimeOrderNeedsATimeColumnButNoAmount) {
  expect_refusal("src,dst,amount\n1,2,5\n", "--time-column", "time_order {}");
  expect_refusal("src,dst,time\n1,2,5\n", "--amount-column", "time_order { max_hop_ratio: '1' }");
  expect_refusal("src,dst,time\n1,2,5\n", "--id-column", "time_order {} id_column: 'id'");
  expect_edges("src,dst,time\n1,2,5\n", "1>2", "time_order {}");
}

TEST_F(TransferValuesTest, NameOfTheTimeShowsAHeaderIfTheAccountsHavePositions) {
  const std::string options = "source_column: '2' target_column: '3' time_order {}";
  expect_edges("Timestamp,Account,Account\n5,1,2\n", "1>2", options);
  expect_refusal("5,1,2\n", "--time-column", options);
}

}  // namespace
}  // namespace roundtrip
