// The verdict on a text file does not depend on its size, its compression, or where its splits and blocks
// end. Each scenario is one kind of row among ordinary transfers. A seed selects the sizes and the
// boundaries.
#include <fmt/ranges.h>

#include <random>

#include "input/text/text_rows.h"
#include "unit/ingest/text_fixture.h"

namespace roundtrip {
namespace {

constexpr size_t kBlockBytes = 64 << 10;
constexpr size_t kAccountCount = 500;
constexpr uint32_t kSeedCount = 4;
// Within the sample, beyond it, several blocks, and more than the 1 MiB from which the layout is selected.
constexpr size_t kRowCountsMin[kSeedCount] = {40, 300, 9'000, 70'000};

enum class Position : uint8_t { kFirst, kMiddle, kBeforeHeader, kAfterHeader, kLast };

struct Scenario {
  const char* name;
  std::string header;
  std::string row_format;  // of {source} and {target}
  // Also of {count}, the transfers above it since the header; {total}, those of the file; {sum}, 1.5 times
  // {count}; and {id}, an account.
  std::string special_format;
  Position position;
  // Empty if the special rows are transfers.
  std::string cause;
  // How many of them --max-rejected-rows skips; 0 if they are fatal.
  uint64_t rejected_count = 1;
  std::string id_format = "{}";  // of a number from 1,000,000
};

[[maybe_unused]] void PrintTo(const Scenario& scenario, std::ostream* stream) { *stream << scenario.name; }

constexpr const char* kIban = "DE{:020}";
constexpr const char* kTrailer = "resembles a trailer";
constexpr const char* kAmbiguous = "or else remove it";
constexpr const char* kHeader = "split the file";

const Scenario kScenarios[] = {
    {"NinesAndCount", "src,dst", "{source},{target}", "9999999,{count}\n", Position::kLast, kTrailer},
    {"LabelAndCount", "src,dst", "{source},{target}", "Anzahl,{count}\n", Position::kLast, kTrailer},
    {"CountAndSum", "src,dst", "{source},{target}", "{count},123456789\n", Position::kLast, kTrailer},
    {"CountInAnotherColumn", "kind,src,dst,amount", "A,{source},{target},9.50", "B,7654321,7654322,{count}\n",
     Position::kLast, kTrailer},
    {"SectionTrailer", "type,src,dst", "6,{source},{target}", "9,{count},777777\n", Position::kBeforeHeader,
     kTrailer},
    {"SectionTrailerOfUsualShape", "type,src,dst", "1,{source},{target}", "3,{count:07},7777777\n",
     Position::kBeforeHeader, kTrailer},
    {"TwoSectionTrailers", "type,src,dst", "1,{source},{target}", "2,{count},77\n\n# end\n3,{count},77\n",
     Position::kBeforeHeader, kTrailer, 2},
    {"BatchTrailer", "type,src,dst", "6,{source},{target}", "8,{count},777777\n", Position::kMiddle,
     kTrailer},
    {"ControlRecord", "type,src,dst", "D,{source},{target}", "T,{count},777777\n", Position::kMiddle,
     kTrailer},
    {"ControlRecordAmongTypes", "type,src,dst", "wire,{source},{target}", "TRL,{count},777777\n",
     Position::kMiddle, kTrailer},
    {"SubtotalAmongTypes", "type,src,dst", "wire,{source},{target}", "Subtotal,{count},777777\n",
     Position::kMiddle, kTrailer},
    {"ControlCodeWithoutCount", "type,src,dst", "D,{source},{target}", "T,1,777777\n", Position::kLast,
     kAmbiguous, 0},
    {"SubtotalAmongIntegers", "src,dst", "{source},{target}", "Zwischensumme,{count:07}\n", Position::kMiddle,
     kTrailer},
    {"SubtotalAmongIbans", "src,dst", "{source},{target}", "Sous-total 3,17.50\n", Position::kMiddle,
     kTrailer, 1, kIban},
    {"CountAmongIbans", "src,dst", "{source},{target}", "{count},17.50\n", Position::kMiddle, kTrailer, 1,
     kIban},
    {"SubtotalInDateColumn", "date,src,dst", "2026-01-05,{source},{target}", "Zwischensumme,{count},77\n",
     Position::kMiddle, kTrailer},
    {"Units", "src,dst,amount", "{source},{target},9.50", "Von,An,EUR\n", Position::kAfterHeader,
     "row of units"},
    {"CommentedOutRow", "src,dst", "{source},{target}", "#{id},1\n", Position::kMiddle,
     "resembles a comment"},
    {"CommentedOutDate", "date,src,dst", "2026-01-05,{source},{target}", "#2026-01-05,{id},1\n",
     Position::kMiddle, "resembles a comment"},
    {"MovedNames", "src,dst,amount,fee", "{source},{target},5,1", "ref1,batch,src,dst\n", Position::kMiddle,
     kHeader, 0, kIban},
    {"UnknownNames", "src,dst,amount", "{source},{target},5", "an,von,betrag\n", Position::kMiddle, kHeader,
     0},
    {"NamesWithDigits", "src,dst,amount", "{source},{target},5", "weight,node1,node2\n", Position::kMiddle,
     kHeader, 0},
    {"NumberedNames", "src,dst,amount", "{source},{target},5", "_c0,_c1,_c2\n", Position::kMiddle, kHeader, 0,
     kIban},
    {"SubtotalOfAccount", "src,dst,amount", "{source},{target},1.50", "{id} Total,{count},75.00\n",
     Position::kMiddle, kTrailer},
    {"NumberedTotal", "src,dst", "{source},{target}", "TOTAL_01,{count}\n", Position::kLast, kTrailer, 1,
     kIban},
    {"NamedAccountsOrTrailer", "src,dst,amount", "{source},{target},9.50", "CASH,SUSPENSE,1012.50\n",
     Position::kBeforeHeader, kAmbiguous, 0},
    {"SumOfUnknownWords", "src,dst,amount", "{source},{target},1.50", "Delsumma,Maj,{sum:.2f}\n",
     Position::kMiddle, kAmbiguous, 0},
    {"SumInALaterColumn", "date,src,dst,fee,amount", "2026-01-05,{source},{target},0,$1.50",
     "2026-01-31,Delsumma,Maj,0,${sum:.2f}\n", Position::kMiddle, kAmbiguous, 0, kIban},
    {"CountOfUnknownWords", "src,dst,amount", "{source},{target},1.50", "Antal,Maj,{count}\n",
     Position::kMiddle, kAmbiguous, 0},
    {"SumWithEqualLabels", "src,dst,amount", "{source},{target},1.50", "Totaal,Totaal,{sum:.2f}\n",
     Position::kMiddle, kAmbiguous, 0},
    {"SumWithDateAndLabel", "src,dst,amount", "{source},{target},1.50", "2026-01-05,Total,{sum:.2f}\n",
     Position::kMiddle, kAmbiguous, 0},
    {"FooterWithDate", "src,dst,date", "{source},{target},2026-01-05", "Exported by,jsmith,2026-01-06\n",
     Position::kLast, kAmbiguous, 0},
    {"SumsOfDebitsAndCredits", "src,dst,amount", "{source},{target},1.50",
     "Debits,EUR,21.00\nCredits,EUR,22.50\n", Position::kLast, kAmbiguous, 0},
    {"ClosingBalance", "src,dst,amount", "{source},{target},9.50", "Closing balance,EUR,3.00\n",
     Position::kLast, kAmbiguous, 0},
    {"CountInTheCode", "src,dst", "{source},{target}", "TRL{count:06},20260105\n", Position::kLast, kTrailer,
     1, kIban},
    {"CountInAnUnknownCode", "src,dst", "{source},{target}", "SLUT{count:06},20260105\n",
     Position::kBeforeHeader, kTrailer},
    {"NumberedNamesAmongIntegers", "src,dst", "{source},{target}", "node1,node2\n", Position::kMiddle,
     kHeader, 0},
    {"NumberedNamesAmongCodes", "src,dst,memo", "{source},{target},rent", "account_2,account_1,text\n",
     Position::kMiddle, kHeader, 0, "AB{}"},
    {"MarkedMemo", "memo,src,dst", "rent,{source},{target}", "# 12 rent,{id},7654321\n", Position::kMiddle,
     kAmbiguous, 0},
    {"CommentedOutMemo", "memo,src,dst", "rent,{source},{target}", "# rent,{id},7654321\n", Position::kMiddle,
     "resembles a comment"},
    {"NamedAccountsOrSubheader", "src,dst", "{source},{target}", "CASH,SUSPENSE\n", Position::kAfterHeader,
     kAmbiguous, 0},
    {"NamedAccountsOrSubtotal", "src,dst,amount", "{source},{target},9.50", "Zwischensumme,Mai,12.50\n",
     Position::kMiddle, kAmbiguous, 0},
    {"NamedAccountOrSum", "src,dst", "{source},{target}", "PAYROLL,12345678\n", Position::kMiddle, kAmbiguous,
     0, kIban},
    {"ReversedComment", "", "{source},{target}", "# target source\n", Position::kMiddle, kHeader, 0},
    {"TrailingSemicolon", "src,dst", "{source},{target}", "{id},{id};\n", Position::kMiddle,
     "second delimiter", 0},
    {"UnpairedQuotes", "src,dst,memo", "{source},{target},rent", "{id},1,\"sale\ncash,{id},27\"\n",
     Position::kMiddle, "a quote joins lines", 0},
    {"SizeLine", "", "{source},{target}", "9000000,{total}\n", Position::kFirst, "size line", 0},
    {"SizeLineOfTruncatedFile", "", "{source},{target}", "2000000,5000000\n", Position::kFirst, "size line",
     0},
    {"SizeComment", "", "{source},{target}", "# Nodes: 9 Edges: {total}0\n", Position::kFirst,
     "size line states", 0},
    {"TruncatedLastField", "src,dst", "{source},{target}", "{id},10000", Position::kLast, "cut off", 0},

    {"LastRowWithoutLineEnd", "src,dst", "{source},{target}", "{id},7654321", Position::kLast},
    {"LastRowInAnotherCurrency", "currency,src,dst", "EUR,{source},{target}", "USD,7654321,7654322\n",
     Position::kLast},
    {"LastRowWithAnotherFlag", "flag,src,dst", "f,{source},{target}", "t,7654321,7654322\n",
     Position::kBeforeHeader},
    {"LastMemoWithTotal", "src,dst,memo", "{source},{target},invoice 7", "7654321,7654322,total due\n",
     Position::kLast},
    {"LargestIdsFirst", "", "{source},{target}", "9000000,{id}\n", Position::kFirst},
    {"NamedAccount", "src,dst", "{source},{target}", "cash,{id}\n", Position::kMiddle},
    {"NamedAccountsBelowHeader", "src,dst", "{source},{target}", "cash,bank\nbank,{id}\n",
     Position::kAfterHeader},
    {"TwoNamedAccounts", "src,dst,amount", "{source},{target},9.50", "CASH,SUSPENSE,12.50\n",
     Position::kMiddle},
    {"NamedAccountsBeforeHeader", "src,dst,amount", "{source},{target},9.50", "CASH,SUSPENSE,12.50\n",
     Position::kBeforeHeader},
    {"NamedAccountsInLastRow", "src,dst,amount", "{source},{target},-9.50", "CASH,SUSPENSE,12.50\n",
     Position::kLast},
    {"NamedAccountsWithACurrency", "src,dst,currency", "{source},{target},EUR", "CASH,SUSPENSE,EUR\n",
     Position::kMiddle},
    {"AmountEqualToRowCount", "src,dst,amount", "{source},{target},7000", "CASH,SUSPENSE,{count}\n",
     Position::kMiddle},
    {"SweepOfNamedAccount", "src,dst,amount", "{source},{target},1.50",
     "CASH,BANK,{sum:.2f}\n{id},CASH,1.50\n", Position::kMiddle},
    {"CompaniesNamedLikeTotals", "src,dst,amount", "{source},{target},9.50", "TotalEnergies,Summers,12.50\n",
     Position::kMiddle},
    {"NumberedAccounts", "src,dst", "{source},{target}", "atm1,atm2\natm3,{id}\n", Position::kMiddle},
    {"LastCodeWithoutCount", "src,dst", "{source},{target}", "TRL999999,20260105\n", Position::kLast, "", 1,
     kIban},
    {"NamedAndNumberedAccount", "src,dst,amount", "{source},{target},9.50", "PAYROLL,12345678,12.50\n",
     Position::kMiddle, "", 1, kIban},
    {"MarkedReference", "reference,src,dst", "1233,{source},{target}", "#1234,{id},7654321\n",
     Position::kMiddle},
    {"TypeThatIsAControlCode", "type,src,dst", "wire,{source},{target}",
     "TLR,{count},7654321\nTLR,{id},7654322\nTLR,{id},7654323\n", Position::kMiddle},
    {"WordAmongCodes", "branch,src,dst", "B3,{source},{target}", "A,1,2\n", Position::kMiddle},
    {"MarkedAccount", "src,dst", "{source},{target}", "#7,{id}\n{id},#8\n", Position::kMiddle},
    {"RoleWords", "src,role,dst,other_role", "{source},retail,{target},retail", "{id},payer,{id},payee\n",
     Position::kMiddle, "", 1, kIban},
};

struct GeneratedFile {
  std::string text;
  size_t special_begin;
  size_t special_end;
  EdgeSet edges;
};

GeneratedFile generate_file(const Scenario& scenario, size_t row_count, std::mt19937& random) {
  // Few distinct edges keep the later stages short.
  std::vector<std::string> ids(kAccountCount);
  for (std::string& id : ids)
    id = fmt::format(fmt::runtime(scenario.id_format), 1'000'000 + random() % 900'000);
  const std::string header = scenario.header.empty() ? "" : scenario.header + "\n";
  const size_t special_index = scenario.position == Position::kFirst ? 0
                               : scenario.position == Position::kLast
                                   ? row_count
                                   : row_count / 4 + random() % (row_count / 2);
  GeneratedFile file{.text = header};
  size_t first_row_end = 0;
  for (size_t index = 0; index <= row_count; ++index) {
    if (index == special_index) {
      if (scenario.position == Position::kAfterHeader) file.text += header;
      const std::string rows = fmt::format(fmt::runtime(scenario.special_format), fmt::arg("count", index),
                                           fmt::arg("total", row_count), fmt::arg("id", ids[0]),
                                           fmt::arg("sum", 1.5 * static_cast<double>(index)));
      // A comment makes the first block end with the first special row, or just above it.
      const size_t used_bytes = file.text.size() - header.size() + (random() % 2) * (rows.find('\n') + 1);
      if (index > 0 && used_bytes + 3 < kBlockBytes)
        file.text.insert(first_row_end, "# " + std::string(kBlockBytes - used_bytes - 3, '.') + "\n");
      file.special_begin = file.text.size();
      file.special_end = (file.text += rows).size();
      if (scenario.position == Position::kBeforeHeader) file.text += header;
      const TextFields names = split_words(header.empty() ? "src,dst" : scenario.header, ",");
      for (const std::string& row : scenario.cause.empty() ? split_words(rows, "\n") : TextFields()) {
        const TextFields fields = split_words(row, ",");
        file.edges.emplace(fields[std::ranges::find(names, "src") - names.begin()],
                           fields[std::ranges::find(names, "dst") - names.begin()]);
      }
    }
    if (index == row_count) break;
    const size_t source_index = random() % ids.size();
    const std::string& source = ids[source_index];
    const std::string& target = ids[(source_index + 1) % ids.size()];
    file.text += fmt::format(fmt::runtime(scenario.row_format + "\n"), fmt::arg("source", source),
                             fmt::arg("target", target));
    file.edges.emplace(source, target);
    if (index == 0) first_row_end = file.text.size();
  }
  return file;
}

// Near the special rows, one block above them, and anywhere.
std::set<uint64_t> draw_split_ends(const GeneratedFile& file, std::mt19937& random) {
  std::set<uint64_t> ends{file.text.size()};
  const auto add_end = [&](int64_t offset) {
    if (random() % 3 > 0) ends.insert(std::clamp<int64_t>(offset, 1, file.text.size()));
  };
  add_end(file.special_begin - random() % 80);
  add_end(file.special_end - 20 + random() % 60);
  add_end(file.special_end - kBlockBytes - random() % 40);
  add_end(random() % file.text.size());
  add_end(random() % file.text.size());
  return ends;
}

class TextVerdictPropertyTest : public TextFixture, public testing::WithParamInterface<Scenario> {
 protected:
  std::vector<ReadArguments> make_tasks(const std::string& path, const std::set<uint64_t>& split_ends) {
    std::vector<ReadArguments> tasks;
    FileRange range = plan_read_tasks(freeze_path(path), {})[0].ranges(0);
    range.set_begin(0);
    for (const uint64_t end : split_ends) {
      range.set_end(end);
      *tasks.emplace_back().add_ranges() = range;
      range.set_begin(end);
    }
    return tasks;
  }

  // The error, or else the rejected rows, without the path.
  std::string read_verdict(const std::string& path, const std::set<uint64_t>& split_ends,
                           const GeneratedFile& file) {
    std::string verdict;
    try {
      const IngestOutcome outcome = ingest_splits(make_tasks(path, split_ends));
      EXPECT_TRUE(outcome.edges == file.edges);
      verdict = fmt::format("{} rejected: {}", outcome.summary.rows().rejected(),
                            fmt::join(outcome.summary.rejected_examples(), "; "));
    } catch (const Error& error) {
      verdict = fmt::format("failed: {}", error.what());
    }
    for (size_t offset = 0; (offset = verdict.find(path)) != std::string::npos;)
      verdict.erase(offset, path.size());
    return verdict;
  }
};

TEST_P(TextVerdictPropertyTest, HasOneVerdict) {
  const Scenario& scenario = GetParam();
  spec.set_max_rejected_rows(5);
  shard_count = 1;
  for (uint32_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937 random(seed + static_cast<uint32_t>(scenario.special_format.size() * kSeedCount));
    const GeneratedFile file = generate_file(scenario, kRowCountsMin[seed] + random() % 100, random);
    const std::string path = write_file("input.csv", file.text);
    const std::string verdict = read_verdict(path, {file.text.size()}, file);
    const uint64_t rejected_count = scenario.cause.empty() ? 0 : scenario.rejected_count;
    const bool is_fatal = !scenario.cause.empty() && rejected_count == 0;
    EXPECT_THAT(verdict,
                testing::StartsWith(is_fatal ? "failed" : fmt::format("{} rejected", rejected_count)));
    EXPECT_THAT(verdict, testing::HasSubstr(scenario.cause));

    const bool is_gzip = random() % 2 == 0;
    const std::string bytes =
        compress_text(is_gzip ? arrow::Compression::GZIP : arrow::Compression::ZSTD, file.text);
    EXPECT_EQ(read_verdict(write_file(is_gzip ? "input.gz" : "input.zst", bytes), {bytes.size()}, file),
              verdict);
    for (size_t count = seed + 1 < kSeedCount ? 4 : 1; count > 0; --count) {
      const std::set<uint64_t> ends = draw_split_ends(file, random);
      EXPECT_EQ(read_verdict(path, ends, file), verdict) << fmt::format("splits end at {}", ends);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Scenarios, TextVerdictPropertyTest, testing::ValuesIn(kScenarios),
                         [](const auto& entry) { return entry.param.name; });

}  // namespace
}  // namespace roundtrip
