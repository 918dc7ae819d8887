#include "input/exclusion_matches.h"

#include <algorithm>
#include <climits>

namespace roundtrip {

ExclusionMatchCounter::ExclusionMatchCounter(const ExclusionSet& exclusions) {
  if (exclusions.size() > kTrackedExclusionCountMax) return;
  accounts_.assign(exclusions.begin(), exclusions.end());
  std::sort(accounts_.begin(), accounts_.end());
  matched_bits_.resize((accounts_.size() + CHAR_BIT - 1) / CHAR_BIT);
}

void ExclusionMatchCounter::count_account(AccountView account) {
  const auto entry = std::lower_bound(accounts_.begin(), accounts_.end(), account);
  if (entry == accounts_.end() || *entry != account) return;
  const size_t index = entry - accounts_.begin();
  char& bits = matched_bits_[index / CHAR_BIT];
  bits = static_cast<char>(bits | 1 << index % CHAR_BIT);
}

ExclusionMatches ExclusionMatchCounter::get_matches(bool includes_ids) const {
  ExclusionMatches matches;
  matches.set_matched_bits(matched_bits_);
  for (size_t index = 0; includes_ids && index < accounts_.size(); ++index)
    matches.add_ids(accounts_[index].to_string());
  return matches;
}

void add_exclusion_matches(ExclusionMatches& sum, const ExclusionMatches& part) {
  sum.mutable_ids()->MergeFrom(part.ids());
  std::string& bits = *sum.mutable_matched_bits();
  bits.resize(std::max(bits.size(), part.matched_bits().size()));
  for (size_t index = 0; index < part.matched_bits().size(); ++index)
    bits[index] = static_cast<char>(bits[index] | part.matched_bits()[index]);
}

Occurrences count_unmatched_exclusions(const ExclusionMatches& matches) {
  Occurrences unmatched;
  for (int index = 0; index < matches.ids_size(); ++index) {
    if ((matches.matched_bits().at(index / CHAR_BIT) >> index % CHAR_BIT & 1) != 0) continue;
    if (unmatched.count() == 0) unmatched.set_example(matches.ids(index));
    unmatched.set_count(unmatched.count() + 1);
  }
  return unmatched;
}

}  // namespace roundtrip
