// Finds the entries of --exclude-accounts that match no row, as a mistyped one does. Each task returns a bit
// per entry, so only a list of up to kTrackedExclusionCountMax accounts is tracked.
#pragma once

#include <string>
#include <vector>

#include "ingest/stages/tasks.pb.h"
#include "input/exclusion_set.h"

namespace roundtrip {

inline constexpr size_t kTrackedExclusionCountMax = 4096;

class ExclusionMatchCounter {
 public:
  // `exclusions` outlives the object.
  explicit ExclusionMatchCounter(const ExclusionSet& exclusions);

  // Ignores an account that is not excluded.
  void count_account(AccountView account);
  ExclusionMatches get_matches(bool includes_ids) const;

 private:
  std::vector<AccountView> accounts_;  // sorted; empty if the list is not tracked
  std::string matched_bits_;
};

void add_exclusion_matches(ExclusionMatches& sum, const ExclusionMatches& part);
// `matches` is the sum over all tasks.
Occurrences count_unmatched_exclusions(const ExclusionMatches& matches);

}  // namespace roundtrip
