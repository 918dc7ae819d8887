// The component table maps every account to its strongly connected component. It has one blob per shard; an
// account's shard is select_bucket(compute_hash(), shard_count). Each blob is a hash table, so a lookup takes
// one or two small range reads. Readers throw kUnavailable if a blob is unreachable, and kCorrupt if it is
// malformed.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "graph/account.h"
#include "storage/blob_access.h"

namespace roundtrip {

// In place of a component index: the account is alone in its component, and so is its own label.
inline constexpr uint32_t kSingletonComponent = UINT32_MAX;
inline constexpr size_t kLargestComponentCountMax = 1000;

// Writes one shard. Account i is in the component with label `labels[component_indexes[i]]` and size
// `sizes[component_indexes[i]]`. `labels` lists each of the shard's components once, in any order. Needs
// about 4 bytes of memory per account. The caller finishes `writer`.
void write_component_table(const AccountList& accounts, std::span<const uint32_t> component_indexes,
                           const AccountList& labels, std::span<const uint64_t> sizes, BlobWriter& writer);

// The views are valid only during the visit.
struct ComponentRow {
  AccountView account;
  AccountView label;
  uint64_t component_size;
};
using ComponentRowVisitor = std::function<void(std::span<const ComponentRow> rows)>;

// Visits all rows of one shard in batches, in a fixed order, in about 2 MiB of memory.
void visit_component_rows(BlobSource& blobs, const BlobRef& shard, const ComponentRowVisitor& visit);

struct Component {
  std::string label;
  uint64_t size = 0;

  bool operator==(const Component&) const = default;
};

struct MemberPage {
  std::vector<std::string> accounts;
  std::string next_cursor;  // empty after the last page
};

// Queries over all shards. Thread-safe. Keep one per job: it caches each shard's header, and the shards'
// directories if they fit `cache_bytes_max` (16 accounts per byte). A lookup then takes one read.
class ComponentTable {
 public:
  using IdNormalizer = std::function<std::vector<std::string>(std::string_view id)>;
  static constexpr size_t kDefaultCacheBytes = 2 << 20;

  // `shards` is in shard order. `blobs` must outlive the table. `normalize_id`, if set, maps the account of
  // each lookup to the spellings that the table may hold, which depend on the release that wrote it.
  ComponentTable(BlobSource& blobs, std::vector<BlobRef> shards, size_t cache_bytes_max = kDefaultCacheBytes,
                 IdNormalizer normalize_id = {});

  // Caches the header of every shard, which spares later lookups a read. Does nothing for a table of few
  // shards, whose first lookups cache all of them.
  void preload_indexes(const std::stop_token& stop_token) const;

  // Returns nothing for an unknown account, an empty or overlong `account` included.
  std::optional<Component> find_component(std::string_view account) const;
  // One result per element of `accounts`. The reads of different accounts overlap.
  std::vector<std::optional<Component>> find_components(std::span<const std::string> accounts) const;
  // The spelling that a lookup of each account uses: the first that the table holds of the ID itself and
  // its normalized spellings, or else the last.
  std::vector<std::string> resolve_accounts(std::span<const std::string> accounts) const;

  // Up to `count` <= kLargestComponentCountMax components, by descending size and then ascending label.
  std::vector<Component> list_largest_components(size_t count) const;

  // Up to `count` members of `component`, a result of find_component, in a fixed order. `cursor` is empty or
  // the `next_cursor` of the previous page; any other value may throw kInvalidInput.
  MemberPage list_members(const Component& component, std::string_view cursor, size_t count) const;

 private:
  struct ShardIndex;

  void load_indexes(std::span<const size_t> shard_numbers) const;
  std::vector<std::optional<Component>> find_stored_accounts(std::span<const std::string> accounts) const;
  void find_batch(std::span<const AccountView> accounts,
                  std::vector<std::optional<Component>>& results) const;

  BlobSource& blobs_;
  std::vector<BlobRef> shards_;
  size_t cache_bytes_max_;
  IdNormalizer normalize_id_;
  mutable std::vector<std::atomic<std::shared_ptr<const ShardIndex>>> indexes_;  // null until first used
};

}  // namespace roundtrip
