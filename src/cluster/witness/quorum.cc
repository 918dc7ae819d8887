#include "cluster/witness/quorum.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"

namespace roundtrip {
namespace {

std::vector<const WitnessSet*> get_lists(const WitnessConfiguration& configuration) {
  std::vector<const WitnessSet*> lists = {&configuration.list()};
  for (const WitnessSet& list : configuration.previous_lists()) lists.push_back(&list);
  return lists;
}

template <class StateGetter, class State>
std::vector<std::string> select_members(const WitnessSet& list, const StateGetter& get_state, State state) {
  std::vector<std::string> addresses;
  for (const std::string& address : list.addresses()) {
    if (get_state(address) == state) addresses.push_back(address);
  }
  return addresses;
}

// If no member is awaited, the list is satisfied even without a read quorum, because no report can follow.
std::vector<std::string> list_awaited_members(const WitnessSet& list, const ReportStateGetter& get_state,
                                              bool is_default_list) {
  size_t report_count = select_members(list, get_state, ReportState::kFull).size();
  if (is_default_list)
    report_count += select_members(list, get_state, ReportState::kWithoutConfiguration).size();
  const size_t list_size = list.addresses_size();
  if (report_count + get_write_quorum_size(list_size) > list_size) return {};
  return select_members(list, get_state, ReportState::kAwaited);
}

}  // namespace

size_t get_write_quorum_size(size_t list_size) {
  return list_size < kQuorumListSizeMin ? 0 : (list_size + 1) / 2;
}

bool is_later_configuration(const WitnessConfiguration& left, const WitnessConfiguration& right) {
  return std::pair(left.version(), is_final(left)) > std::pair(right.version(), is_final(right));
}

bool replaces_configuration(const WitnessConfiguration& written, const WitnessConfiguration& logged) {
  return written.cluster_id() == logged.cluster_id() ? is_later_configuration(written, logged)
                                                     : written.version() > 0;
}

uint64_t digest_configuration(const WitnessConfiguration& configuration) {
  return configuration.version() == 0 ? 0 : compute_checksum(as_bytes(configuration.SerializeAsString()));
}

std::set<std::string> list_witnesses(const WitnessConfiguration& configuration) {
  std::set<std::string> addresses;
  for (const WitnessSet* list : get_lists(configuration))
    addresses.insert(list->addresses().begin(), list->addresses().end());
  return addresses;
}

bool has_write_quorum(const WitnessConfiguration& configuration, const WriteStateGetter& get_state) {
  return std::ranges::all_of(get_lists(configuration), [&](const WitnessSet* list) {
    const auto count_members = [&](WriteState state) {
      return select_members(*list, get_state, state).size();
    };
    const size_t quorum_size = get_write_quorum_size(list->addresses_size());
    if (quorum_size == 0) return count_members(WriteState::kPending) == 0;
    return count_members(WriteState::kLogged) >= quorum_size ||
           count_members(WriteState::kPending) + count_members(WriteState::kUnavailable) == 0;
  });
}

std::set<std::string> list_blocking_witnesses(const WitnessConfiguration& configuration,
                                              const WriteStateGetter& get_state) {
  std::set<std::string> addresses;
  for (const WitnessSet* list : get_lists(configuration)) {
    const size_t available_count = select_members(*list, get_state, WriteState::kLogged).size() +
                                   select_members(*list, get_state, WriteState::kPending).size();
    if (available_count >= get_write_quorum_size(list->addresses_size())) continue;
    for (std::string& address : select_members(*list, get_state, WriteState::kUnavailable))
      addresses.insert(std::move(address));
  }
  return addresses;
}

MergedReports merge_reports(const WitnessConfiguration& stored,
                            std::span<const WitnessConfiguration> reported, const WitnessSet& default_list,
                            const ReportStateGetter& get_state) {
  // A write quorum of a final configuration has every earlier entry, so it supersedes the earlier ones.
  const WitnessConfiguration* base = &stored;
  for (const WitnessConfiguration& configuration : reported) {
    if (is_final(configuration) && is_later_configuration(configuration, *base)) base = &configuration;
  }
  MergedReports merged;
  WitnessConfiguration joint = *base;
  joint.clear_previous_lists();
  std::set<std::string> serialized_lists;
  const auto require_list = [&](const WitnessSet& list, bool is_default_list) {
    if (!serialized_lists.insert(list.SerializeAsString()).second) return;
    *joint.add_previous_lists() = list;
    for (std::string& address : list_awaited_members(list, get_state, is_default_list))
      merged.awaited_addresses.insert(std::move(address));
  };
  const bool uses_default_list = is_final(*base) && base->list().addresses().empty();
  if (uses_default_list) require_list(default_list, /*is_default_list=*/true);
  bool is_base_sufficient = is_final(*base) && (!uses_default_list || default_list.addresses().empty());
  const auto require_configuration = [&](const WitnessConfiguration& configuration) {
    for (const WitnessSet* list : get_lists(configuration)) require_list(*list, /*is_default_list=*/false);
    joint.set_version(std::max(joint.version(), configuration.version()));
    is_base_sufficient &= digest_configuration(configuration) == digest_configuration(*base);
  };
  require_configuration(*base);
  // A later joint configuration may have become final on nodes that have not reported.
  for (const WitnessConfiguration& configuration : reported) {
    if (!is_later_configuration(*base, configuration)) require_configuration(configuration);
  }
  joint.set_version(joint.version() + 1);
  merged.configuration = is_base_sufficient ? *base : joint;
  return merged;
}

}  // namespace roundtrip
