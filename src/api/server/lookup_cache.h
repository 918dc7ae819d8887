// The most recent answers of component lookups. A few accounts draw most lookups, and an answer from here
// saves the round trip to the node with the shard. A `table_id` identifies the table's contents, so nothing
// expires.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "results/component_table.h"

namespace roundtrip {

// Thread-safe.
class LookupCache {
 public:
  // Holds up to twice `generation_size` answers, of about 200 bytes each.
  explicit LookupCache(size_t generation_size) : generation_size_(generation_size) {}

  std::optional<Component> find_answer(const std::string& table_id, const std::string& account);
  // Ignores long IDs, to bound the memory.
  void store_answer(const std::string& table_id, const std::string& account, const Component& component);

 private:
  void insert_young(std::string key, const Component& component);

  const size_t generation_size_;
  std::mutex mutex_;
  // A hit moves an answer to `young_`. When that is full, it replaces `old_`.
  std::unordered_map<std::string, Component> young_;
  std::unordered_map<std::string, Component> old_;
};

}  // namespace roundtrip
