#include "api/server/lookup_cache.h"

#include <utility>

namespace roundtrip {
namespace {

constexpr size_t kCachedIdBytesMax = 64;

// A table ID contains no slash.
std::string make_key(const std::string& table_id, const std::string& account) {
  return table_id + '/' + account;
}

}  // namespace

std::optional<Component> LookupCache::find_answer(const std::string& table_id, const std::string& account) {
  std::string key = make_key(table_id, account);
  const std::lock_guard lock(mutex_);
  if (const auto entry = young_.find(key); entry != young_.end()) return entry->second;
  auto entry = old_.extract(key);
  if (entry.empty()) return std::nullopt;
  insert_young(std::move(key), entry.mapped());
  return std::move(entry.mapped());
}

void LookupCache::store_answer(const std::string& table_id, const std::string& account,
                               const Component& component) {
  if (std::max(account.size(), component.label.size()) > kCachedIdBytesMax) return;
  const std::lock_guard lock(mutex_);
  insert_young(make_key(table_id, account), component);
}

void LookupCache::insert_young(std::string key, const Component& component) {
  if (young_.size() == generation_size_) old_ = std::exchange(young_, {});
  young_.emplace(std::move(key), component);
}

}  // namespace roundtrip
