#include "input/checks/ids/input_warnings.h"

#include <fmt/format.h>

#include <algorithm>

#include "input/values/account_spelling.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// Text IDs are an anomaly if there are at least this many numeric IDs for each.
constexpr uint64_t kNumericIdsPerTextIdMin = 4;

// The hexadecimal ID "12e4" also parses as a number, so an exponent counts only with a point or a sign.
bool is_formatted_number(std::string_view id) {
  return is_digit(id.front()) &&
         (try_remove_digit_groups(id) || (id.find_first_of(".+") != id.npos && try_parse_number(id)));
}

// The example is the least one, so that it does not depend on the number of workers.
void add_occurrences(Occurrences& sum, uint64_t count, std::string_view example) {
  if (count == 0) return;
  if (sum.count() == 0 || example < sum.example()) sum.set_example(example);
  sum.set_count(sum.count() + count);
}

void add_occurrences(Occurrences& sum, const Occurrences& part) {
  add_occurrences(sum, part.count(), part.example());
}

}  // namespace

void count_account_form(AccountView account, InputAnomalies& anomalies) {
  if (account.is_integer()) return;
  const std::string_view id = account.get_non_integer();
  if (std::ranges::all_of(id, is_digit)) return;
  Occurrences* occurrences = is_missing_value_marker(id) ? anomalies.mutable_missing_value_ids()
                             : is_formatted_number(id)   ? anomalies.mutable_formatted_number_ids()
                                                         : anomalies.mutable_other_text_ids();
  add_occurrences(*occurrences, 1, id);
}

void count_empty_file(std::string_view path, InputAnomalies& anomalies) {
  add_occurrences(*anomalies.mutable_empty_files(), 1, path);
}

void add_anomalies(InputAnomalies& sum, const InputAnomalies& part) {
  add_occurrences(*sum.mutable_missing_value_ids(), part.missing_value_ids());
  add_occurrences(*sum.mutable_formatted_number_ids(), part.formatted_number_ids());
  add_occurrences(*sum.mutable_other_text_ids(), part.other_text_ids());
  add_occurrences(*sum.mutable_empty_files(), part.empty_files());
  if (part.has_excluded_row_count())
    sum.set_excluded_row_count(sum.excluded_row_count() + part.excluded_row_count());
}

std::vector<std::string> list_input_warnings(const InputSpec& spec, const IngestSummary& summary) {
  std::vector<std::string> warnings;
  const InputAnomalies& anomalies = summary.anomalies();
  const auto warn_about_ids = [&](const Occurrences& ids, std::string_view form, std::string_view effect) {
    if (ids.count() == 0) return;
    warnings.push_back(fmt::format("account IDs that {}: {} of {}, such as {}; {}", form, ids.count(),
                                   summary.account_count(), quote_excerpt(ids.example()), effect));
  };
  warn_about_ids(anomalies.missing_value_ids(), "resemble a missing value",
                 "--ids exact or --skip-check missing-value reads each as one account");
  warn_about_ids(anomalies.formatted_number_ids(), "resemble a reformatted number",
                 "results and lookups use this spelling");
  const uint64_t text_count = anomalies.other_text_ids().count();
  const uint64_t numeric_count = summary.account_count() - text_count -
                                 anomalies.missing_value_ids().count() -
                                 anomalies.formatted_number_ids().count();
  if (text_count * kNumericIdsPerTextIdMin <= numeric_count) {
    warn_about_ids(anomalies.other_text_ids(), "are not numeric, unlike the others",
                   "a row of units or totals is read as a transfer");
  }
  if (const Occurrences& files = anomalies.empty_files(); files.count() > 0) {
    warnings.push_back(
        fmt::format("input files without rows: {}, such as {}", files.count(), files.example()));
  }
  const RowCounts& rows = summary.rows();
  // The rows of a skipped partition are not counted. Until ingest has finished, there are no counts.
  if (summary.has_rows() && rows.kept() == 0 &&
      (rows.filtered() > 0 || !spec.since().empty() || !spec.until().empty()))
    warnings.emplace_back("the filters removed every row");
  const uint64_t excluded_count =
      anomalies.has_excluded_row_count() ? anomalies.excluded_row_count() : rows.filtered();
  if (rows.kept() + rows.filtered() > 0 && excluded_count == 0 && !spec.excluded_accounts().empty()) {
    warnings.push_back(fmt::format("--exclude-accounts matched no row; its first ID is {}",
                                   quote_excerpt(spec.excluded_accounts(0))));
  } else if (const Occurrences& ids = anomalies.unmatched_exclusions();
             excluded_count > 0 && ids.count() > 0) {
    warnings.push_back(fmt::format("IDs of --exclude-accounts that matched no row: {}, such as {}",
                                   ids.count(), quote_excerpt(ids.example())));
  }
  return warnings;
}

}  // namespace roundtrip
