#include "partition/through_accounts.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace roundtrip {

std::vector<bool> match_through_accounts(const PartitionTask& task, std::span<const uint32_t> out_degrees,
                                         ThroughMatches& matches) {
  const auto& ids = task.get_parameters().through_accounts();
  if (ids.empty()) return {};
  const auto hash_account = [](AccountView account) { return account.compute_hash(); };
  boost::unordered_flat_map<AccountView, uint32_t, decltype(hash_account)> list_indexes(ids.size());
  for (int index = 0; index < ids.size(); ++index)
    list_indexes.emplace(AccountView::parse_text(ids[index]), index);

  const AccountList accounts = task.load_shard_accounts();
  std::vector<bool> is_listed(accounts.size());
  for (size_t index = 0; index < accounts.size(); ++index) {
    const auto entry = list_indexes.find(accounts[index]);
    if (entry == list_indexes.end()) continue;
    is_listed[index] = true;
    matches.add_list_indexes(entry->second);
    matches.set_vertex_count(matches.vertex_count() + (out_degrees[index] > 0));
  }
  return is_listed;
}

ThroughSummary summarize_through_matches(std::span<const std::string> accounts, const StageResults& results) {
  ThroughSummary summary;
  std::vector<bool> is_found(accounts.size());
  for (const ThroughMatches& matches : parse_stage_results<ThroughMatches>(results)) {
    summary.set_vertex_count(summary.vertex_count() + matches.vertex_count());
    for (const uint32_t index : matches.list_indexes()) is_found.at(index) = true;
  }
  summary.set_unknown_count(std::ranges::count(is_found, false));
  if (summary.unknown_count() > 0)
    summary.set_unknown_example(accounts[std::ranges::find(is_found, false) - is_found.begin()]);
  return summary;
}

SearchPlan plan_through_search(const ThroughSummary& summary, uint32_t range_count, uint32_t max_length) {
  SearchPlan plan;
  *plan.mutable_through() = summary;
  const uint64_t count = std::min(range_count, summary.vertex_count());
  for (uint64_t index = 1; index <= count; ++index)
    plan.add_range_ends(summary.vertex_count() * index / count);
  plan.mutable_estimated_cycle_count_by_length()->resize(static_cast<int>(max_length), 0);
  return plan;
}

}  // namespace roundtrip
