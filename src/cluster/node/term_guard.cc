#include "cluster/node/term_guard.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/random_id.h"
#include "metadata/term_succession.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

constexpr uint64_t kMagicAndVersion = 0x01'4D524554'5452;  // "RTTERM", version 1

struct StoredTerm {
  uint64_t magic_and_version = kMagicAndVersion;
  uint64_t cluster_id = 0;
  uint64_t epoch = 0;
  uint64_t checksum = 0;

  uint64_t compute_checksum() const {
    return mix_bits(mix_bits(mix_bits(magic_and_version) + cluster_id) + epoch);
  }
};
static_assert(sizeof(StoredTerm) == 32);

constexpr uint64_t kDiskIdMagicAndVersion = 0x01'4B534944'5452;  // "RTDISK", version 1

// Follows StoredTerm, where earlier releases ignore it.
struct StoredDiskId {
  uint64_t magic_and_version = kDiskIdMagicAndVersion;
  uint64_t disk_id = 0;
  uint64_t checksum = 0;

  uint64_t compute_checksum() const { return mix_bits(mix_bits(magic_and_version) + disk_id); }
};
static_assert(sizeof(StoredDiskId) == 24);

uint64_t read_disk_id(File& file) {
  if (file.get_size() < sizeof(StoredTerm) + sizeof(StoredDiskId)) return 0;
  Buffer bytes(sizeof(StoredDiskId));
  file.read_at(sizeof(StoredTerm), bytes);
  const auto stored = load_unaligned<StoredDiskId>(bytes.data());
  const bool is_valid =
      stored.magic_and_version == kDiskIdMagicAndVersion && stored.checksum == stored.compute_checksum();
  return is_valid ? stored.disk_id : 0;
}

}  // namespace

TermGuard::TermGuard(std::filesystem::path path) : path_(std::move(path)) {
  try {
    Buffer bytes(sizeof(StoredTerm));
    const std::unique_ptr<File> file = get_posix_file_system().open_file(path_);
    file->read_at(0, bytes);
    const auto stored = load_unaligned<StoredTerm>(bytes.data());
    if (stored.magic_and_version != kMagicAndVersion || stored.checksum != stored.compute_checksum()) {
      throw Error(ErrorCode::kCorrupt, "{} has an unknown format or a wrong checksum", path_.string());
    }
    disk_id_ = read_disk_id(*file);
    highest_term_.set_cluster_id(stored.cluster_id);
    highest_term_.set_epoch(saved_epoch_ = stored.epoch);
  } catch (const Error& error) {
    is_cluster_unknown_ = error.get_code() != ErrorCode::kNotFound;
    if (is_cluster_unknown_) {
      spdlog::warn("term_unreadable error={:?}", error.what());
    } else {
      disk_id_ = generate_random_id();
    }
  }
}

bool TermGuard::accept_term(const CoordinatorTerm& term) {
  const std::lock_guard lock(mutex_);
  check_term_succession(highest_term_, term);
  return std::exchange(highest_term_, term).epoch() < term.epoch();
}

CoordinatorTerm TermGuard::get_highest_term() const {
  const std::lock_guard lock(mutex_);
  CoordinatorTerm term = highest_term_;
  term.set_is_cluster_unknown(is_cluster_unknown_);
  return term;
}

void TermGuard::save_term() {
  const CoordinatorTerm term = get_highest_term();
  is_cluster_unknown_ = false;
  if (saved_epoch_ == term.epoch()) return;
  StoredTerm stored{.cluster_id = term.cluster_id(), .epoch = term.epoch()};
  stored.checksum = stored.compute_checksum();
  Buffer bytes;
  append_value(bytes, stored);
  StoredDiskId stored_id{.disk_id = disk_id_};
  stored_id.checksum = stored_id.compute_checksum();
  append_value(bytes, stored_id);
  try {
    replace_file(get_posix_file_system(), path_, bytes);
    saved_epoch_ = term.epoch();
  } catch (const Error& error) {
    if (std::exchange(failed_epoch_, term.epoch()) == term.epoch()) return;
    spdlog::warn("term_not_saved epoch={} error={:?}", term.epoch(), error.what());
  }
}

}  // namespace roundtrip
