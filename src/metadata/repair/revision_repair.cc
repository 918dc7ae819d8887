#include "metadata/repair/revision_repair.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "metadata/repair/etcd_database.h"
#include "metadata/repair/etcd_log.pb.h"

namespace roundtrip {
namespace {

// A key is the transaction's revision, '_' and the index of the change within it, both as 64-bit big-endian
// integers. A deletion's has a final 't'.
constexpr size_t kSeparatorOffset = 8;
constexpr size_t kKeyBytes = 17;
// A message's fields before the value are within this many bytes, for every key of this program.
constexpr size_t kMessageHeaderBytesMax = 384;
// More than this is not the effect of flipped bits.
constexpr size_t kInvalidEntryCountMax = 16;

using Revision = std::pair<uint64_t, uint64_t>;

Revision decode_revision(std::string_view key) {
  if (key.size() < kKeyBytes) return {};
  return {__builtin_bswap64(load_unaligned<uint64_t>(as_bytes(key).data())),
          __builtin_bswap64(load_unaligned<uint64_t>(as_bytes(key).data() + kSeparatorOffset + 1))};
}

bool is_deletion(std::string_view key) { return key.size() > kKeyBytes; }

// Revisions have no gaps, except below the last compaction.
bool is_successor(Revision earlier, Revision later) {
  return later == Revision(earlier.first, earlier.second + 1) || later == Revision(earlier.first + 1, 0);
}

// The revision that `value` repeats, which is 0 for a deletion. Nothing if etcd cannot have written `value`.
std::optional<uint64_t> decode_message_revision(std::string_view value) {
  etcd::KeyValue message;
  if (!message.ParseFromString(value) || !message.unknown_fields().empty() || message.key().empty() ||
      message.SerializeAsString() != value) {
    return std::nullopt;
  }
  if (message.mod_revision() != 0 && (message.create_revision() == 0 || message.version() == 0))
    return std::nullopt;
  return message.mod_revision();
}

bool is_valid_key(std::string_view key, std::optional<uint64_t> message_revision) {
  return key.size() >= kKeyBytes && key[kSeparatorOffset] == '_' &&
         (is_deletion(key) ? key.substr(kKeyBytes) == "t" && message_revision == 0
                           : message_revision == decode_revision(key).first);
}

class RepairPlanner {
 public:
  explicit RepairPlanner(const std::filesystem::path& path) {
    visit_bucket(
        path, "key",
        [this](uint64_t offset, std::string_view key, std::string_view value) {
          const std::optional<uint64_t> message_revision = decode_message_revision(value);
          if (!is_valid_key(key, message_revision) && invalid_value_by_index_.size() <= kInvalidEntryCountMax)
            invalid_value_by_index_[entries_.size()] = value;
          entries_.push_back({offset, std::string(key), message_revision});
        },
        [this](uint64_t offset, std::string_view key) {
          branch_keys_.push_back({offset, std::string(key), entries_.size()});
        });
  }

  DatabaseRepair plan_repair() {
    if (try_correct_entries() && try_correct_order() && try_correct_branch_keys()) return {patches_};
    return {.has_uncorrectable_damage = true};
  }

 private:
  struct Entry {
    uint64_t key_offset;  // the value follows the key
    std::string key;
    std::optional<uint64_t> message_revision;
  };
  struct BranchKey {
    uint64_t offset;
    std::string key;
    size_t first_entry_index;
  };
  struct Correction {
    int score = -1;
    size_t entry_index = 0;
    size_t byte_index = 0;  // in the key and the value, concatenated
    char byte = 0;
  };

  // -1 unless `key` is in order at `index`. Otherwise the number of neighbors to which it leaves no gap.
  int score_key(size_t index, std::string_view key) const {
    int score = 0;
    if (index > 0) {
      const Revision previous = decode_revision(entries_[index - 1].key);
      if (previous >= decode_revision(key)) return -1;
      score += is_successor(previous, decode_revision(key));
    }
    if (index + 1 < entries_.size()) {
      const Revision next = decode_revision(entries_[index + 1].key);
      if (next <= decode_revision(key)) return -1;
      score += is_successor(decode_revision(key), next);
    }
    return score;
  }

  // Every candidate keeps the order of the changes, so a wrong choice among them changes no value.
  void find_correction(size_t index, std::string_view value, Correction& best) const {
    const Entry& entry = entries_[index];
    const size_t key_size = entry.key.size();
    std::string bytes = entry.key + std::string(value);
    const std::string_view key = std::string_view(bytes).substr(0, key_size);
    for (size_t bit = 0; bit < 8 * std::min(bytes.size(), kKeyBytes + kMessageHeaderBytesMax); ++bit) {
      char& byte = bytes[bit / 8];
      const char original = std::exchange(byte, static_cast<char>(byte ^ (1 << bit % 8)));
      if (const int score = score_key(index, key);
          score > best.score &&
          is_valid_key(key, bit / 8 < key_size
                                ? entry.message_revision
                                : decode_message_revision(std::string_view(bytes).substr(key_size)))) {
        best = {score, index, bit / 8, byte};
      }
      byte = original;
    }
  }

  bool try_apply_correction(const Correction& correction) {
    if (correction.score < 0 || patches_.size() >= kInvalidEntryCountMax) return false;
    Entry& entry = entries_[correction.entry_index];
    if (correction.byte_index < entry.key.size()) entry.key[correction.byte_index] = correction.byte;
    patches_.push_back({entry.key_offset + correction.byte_index, {correction.byte}});
    return true;
  }

  bool try_correct_entries() {
    return std::ranges::all_of(invalid_value_by_index_, [this](const auto& entry) {
      Correction correction;
      find_correction(entry.first, entry.second, correction);
      return try_apply_correction(correction);
    });
  }

  // Nothing repeats a deletion's revision, or the index of a change.
  bool try_correct_order() {
    for (size_t index = 1; index < entries_.size(); ++index) {
      if (decode_revision(entries_[index - 1].key) < decode_revision(entries_[index].key)) continue;
      Correction correction;
      for (const size_t candidate_index : {index - 1, index})
        find_correction(candidate_index, {}, correction);
      if (!try_apply_correction(correction)) return false;
    }
    return true;
  }

  bool try_correct_branch_keys() {
    return std::ranges::all_of(branch_keys_, [this](const BranchKey& branch) {
      const size_t index = branch.first_entry_index;
      if (index >= entries_.size()) return false;
      const std::string& first_key = entries_[index].key;
      if (branch.key <= first_key && (index == 0 || branch.key > entries_[index - 1].key)) return true;
      patches_.push_back({branch.offset, first_key});
      return branch.key.size() == first_key.size();
    });
  }

  std::vector<Entry> entries_;
  std::vector<BranchKey> branch_keys_;
  std::map<size_t, std::string> invalid_value_by_index_;
  std::vector<DatabaseRepair::Patch> patches_;
};

}  // namespace

DatabaseRepair plan_database_repair(const std::filesystem::path& path) {
  try {
    return RepairPlanner(path).plan_repair();
  } catch (const std::exception&) {
    return {};
  }
}

// An unsynced patch that is lost is made again before the next start.
bool try_apply_database_repair(const std::filesystem::path& path, const DatabaseRepair& repair) {
  std::fstream file(path, std::ios::binary | std::ios::in | std::ios::out);
  for (const DatabaseRepair::Patch& patch : repair.patches)
    file.seekp(static_cast<std::streamoff>(patch.file_offset)) << patch.bytes;
  return file.flush().good();
}

}  // namespace roundtrip
