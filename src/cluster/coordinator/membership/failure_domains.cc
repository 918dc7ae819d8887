#include "cluster/coordinator/membership/failure_domains.h"

#include <boost/pending/disjoint_sets.hpp>

#include <map>
#include <set>
#include <string_view>

namespace roundtrip {

void merge_failure_domains(std::span<NodeInfo* const> nodes) {
  boost::disjoint_sets_with_storage<> groups(nodes.size());
  std::map<std::string_view, size_t> index_by_key;
  std::set<std::string_view> fixed_names;
  std::set<std::string_view> first_keys;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index]->machine_keys().empty()) {
      fixed_names.insert(nodes[index]->machine());
      continue;
    }
    first_keys.insert(nodes[index]->machine_keys(0));
    for (const std::string& key : nodes[index]->machine_keys())
      groups.union_set(index, index_by_key.try_emplace(key, index).first->second);
  }
  std::map<size_t, std::string_view> name_by_group;
  for (const auto& [key, index] : index_by_key) {
    if (fixed_names.contains(key)) name_by_group.try_emplace(groups.find_set(index), key);
  }
  for (const auto& [key, index] : index_by_key) {
    if (first_keys.contains(key)) name_by_group.try_emplace(groups.find_set(index), key);
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!nodes[index]->machine_keys().empty())
      nodes[index]->set_machine(name_by_group.at(groups.find_set(index)));
  }
}

}  // namespace roundtrip
