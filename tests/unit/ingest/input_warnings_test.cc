#include "input/checks/ids/input_warnings.h"

#include <gmock/gmock.h>

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The warnings for `ids` together with `integer_count` integer IDs.
std::vector<std::string> list_id_warnings(const std::vector<std::string>& ids, uint64_t integer_count) {
  IngestSummary summary;
  summary.set_account_count(ids.size() + integer_count);
  for (const std::string& id : ids) {
    InputAnomalies part;
    count_account_form(AccountView::parse_text(id), part);
    add_anomalies(*summary.mutable_anomalies(), part);
  }
  return list_input_warnings({}, summary);
}

TEST(InputWarningsTest, OrdinaryIdsHaveNoWarning) {
  EXPECT_THAT(list_id_warnings({"007", "99999999999999999999999"}, 100), IsEmpty());
  EXPECT_THAT(list_id_warnings({"DE89370400440532013000", "0x12e4", "12e4", "12-345", "Nancy"}, 1),
              IsEmpty());
}

TEST(InputWarningsTest, NamesEachKindOfSuspectId) {
  for (const char* id :
       {"1000.0", "1.009E+03", "4E+15", "1,009", "1.234.567", "12 345", "1\u00a0009", "1\u202f009"}) {
    EXPECT_THAT(list_id_warnings({id}, 0), ElementsAre(HasSubstr("reformatted number"))) << id;
  }
  for (const char* id : {"NULL", "NaN", "n/a", "\\N", "#DIV/0!"}) {
    EXPECT_THAT(list_id_warnings({id, "alice"}, 0), ElementsAre(HasSubstr("missing value"))) << id;
  }
  EXPECT_THAT(list_id_warnings({"Total", "EUR"}, 8),
              ElementsAre(HasSubstr("not numeric, unlike the others: 2 of 10, such as \"EUR\"")));
}

TEST(InputWarningsTest, NamesFiltersWithNoEffectOrNoResult) {
  InputSpec spec;
  spec.add_excluded_accounts("7,merchant");
  IngestSummary summary;
  EXPECT_THAT(list_input_warnings(spec, summary), IsEmpty());
  summary.mutable_rows()->set_kept(3);
  EXPECT_THAT(list_input_warnings(spec, summary), ElementsAre(HasSubstr("\"7,merchant\"")));
  summary.mutable_rows()->set_filtered(1);
  EXPECT_THAT(list_input_warnings(spec, summary), IsEmpty());
  summary.mutable_rows()->set_kept(0);
  EXPECT_THAT(list_input_warnings(spec, summary), ElementsAre("the filters removed every row"));
}

TEST(InputWarningsBeforeIngestTest, FilterHasRemovedNoRowYet) {
  InputSpec spec;
  spec.set_since("2026-01-05");
  EXPECT_THAT(list_input_warnings(spec, {}), IsEmpty());
}

}  // namespace
}  // namespace roundtrip
