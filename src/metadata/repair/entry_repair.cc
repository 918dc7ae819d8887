#include "metadata/repair/entry_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "base/bytes.h"
#include "base/catch_error.h"
#include "base/hash.h"
#include "metadata/adaptive_timeout.h"
#include "metadata/stored_value.h"

namespace roundtrip {
namespace {

using Clock = std::chrono::steady_clock;
using Operation = Transaction::Operation;
using std::chrono::milliseconds;

constexpr std::chrono::milliseconds kProbeTimeout{1000};
constexpr std::chrono::milliseconds kApplyPollInterval{2};

struct EntrySummary {
  int64_t revision = 0;
  uint64_t value_checksum = 0;

  bool operator==(const EntrySummary&) const = default;
};

struct MemberScan {
  EtcdClient* member = nullptr;
  std::map<std::string, EntrySummary> intact_entries;
  // By the key as it is stored: the original entry, if it can be corrected.
  std::map<std::string, std::optional<KeyValue>> damaged_entries;
};

// Also waits until `member` has applied `revision`.
bool requires_checksums(EtcdClient& member, int64_t revision, milliseconds timeout) {
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kApplyPollInterval)) {
    try {
      return member.read_key(kChecksumVersionKey, revision, timeout).revision != 0;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kConflict || Clock::now() >= deadline) throw;
    }
  }
}

MemberScan scan_member(EtcdClient& member, int64_t revision,
                       std::span<const std::string_view> skipped_prefixes, milliseconds timeout_min) {
  MemberScan scan{&member};
  const bool is_checksum_required =
      requires_checksums(member, revision, std::max(kProbeTimeout, timeout_min));
  member.visit_stored_entries(
      revision, skipped_prefixes, std::max(kRequestTimeoutMax, timeout_min),
      [&](const KeyValue& stored_entry) {
        const KeyValue entry = decode_stored_entry(stored_entry);
        std::string key = member.remove_key_prefix(entry.key);
        const bool is_foreign = key.starts_with(kForeignKeyMarker);
        if (entry.integrity == Integrity::kDamaged) {
          std::optional<KeyValue> original = try_correct_stored_entry(stored_entry);
          if (original) original->key = member.remove_key_prefix(original->key);
          scan.damaged_entries[key] = std::move(original);
        } else if (entry.integrity == Integrity::kNoChecksum && is_checksum_required && !is_foreign) {
          scan.damaged_entries[key];
        } else if (!is_foreign) {
          scan.intact_entries[key] = {entry.revision, compute_checksum(as_bytes(entry.value))};
        }
      });
  return scan;
}

// A changed key also hides its entry under the original key, where an older version may then appear.
std::set<std::string> list_affected_keys(std::span<const MemberScan> scans) {
  std::set<std::string> keys;
  for (const MemberScan& scan : scans) {
    for (const auto& [key, original] : scan.damaged_entries) {
      keys.insert(key);
      if (original) keys.insert(original->key);
    }
    if (scan.damaged_entries.empty()) continue;
    const auto add_different_keys = [&keys](const MemberScan& left, const MemberScan& right) {
      for (const auto& [key, summary] : left.intact_entries) {
        const auto other = right.intact_entries.find(key);
        if (other == right.intact_entries.end() || other->second != summary) keys.insert(key);
      }
    };
    for (const MemberScan& other : scans) {
      add_different_keys(scan, other);
      add_different_keys(other, scan);
    }
  }
  // Every transaction writes it.
  keys.erase(kReceiptKey);
  return keys;
}

// Has revision 0 if no source has an intact or corrected copy.
KeyValue read_newest_copy(std::span<const MemberScan> sources, const std::string& key, int64_t revision,
                          milliseconds timeout_min) {
  KeyValue newest;
  for (const MemberScan& scan : sources) {
    const auto summary = scan.intact_entries.find(key);
    if (summary != scan.intact_entries.end() && summary->second.revision > newest.revision) {
      newest = scan.member->read_key(key, revision, std::max(kRequestTimeoutMax, timeout_min));
      if (newest.revision == 0 || newest.integrity == Integrity::kDamaged)
        throw Error(ErrorCode::kUnavailable, "the metadata at {:?} changed during its repair", key);
    }
    for (const auto& [stored_key, original] : scan.damaged_entries) {
      if (original && original->key == key && original->revision > newest.revision) newest = *original;
    }
  }
  return newest;
}

}  // namespace

bool has_damaged_entry(EtcdClient& member, int64_t revision,
                       std::span<const std::string_view> skipped_prefixes, milliseconds timeout_min) {
  return !scan_member(member, revision, skipped_prefixes, timeout_min).damaged_entries.empty();
}

std::vector<Operation> plan_entry_repair(std::span<const std::shared_ptr<EtcdClient>> members,
                                         int64_t revision, milliseconds timeout_min) {
  std::vector<MemberScan> scans;
  std::optional<Error> scan_error;
  for (const auto& member : members) {
    if (auto error = catch_error([&] { scans.push_back(scan_member(*member, revision, {}, timeout_min)); }))
      scan_error = std::move(error);
  }
  if (scans.empty())
    throw Error(ErrorCode::kUnavailable, "cannot read the metadata for its repair: {}", scan_error->what());
  const auto intact_scan =
      std::ranges::find_if(scans, [](const MemberScan& scan) { return scan.damaged_entries.empty(); });
  const bool has_intact_member = intact_scan != scans.end();
  const std::span<const MemberScan> sources =
      has_intact_member ? std::span(intact_scan, 1) : std::span(scans);

  std::vector<Operation> operations;
  for (const std::string& key : list_affected_keys(scans)) {
    KeyValue copy = read_newest_copy(sources, key, revision, timeout_min);
    const bool is_lost = copy.revision == 0 && std::ranges::any_of(sources, [&](const MemberScan& scan) {
                           const auto entry = scan.damaged_entries.find(key);
                           return entry != scan.damaged_entries.end() && !entry->second;
                         });
    if (is_lost && scan_error) {
      throw Error(ErrorCode::kUnavailable,
                  "the metadata at {:?} is damaged on every etcd member that answers: {}", key,
                  scan_error->what());
    }
    spdlog::error("metadata.entry_repaired key={:?} source={}", key,
                  has_intact_member ? "intact_member" : (is_lost ? "none" : "verified_copy"));
    operations.push_back(
        {copy.revision == 0 ? Operation::Kind::kDelete : Operation::Kind::kPut, key, std::move(copy.value)});
  }
  return operations;
}

}  // namespace roundtrip
