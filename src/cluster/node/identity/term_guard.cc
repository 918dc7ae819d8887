#include "cluster/node/identity/term_guard.h"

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

constexpr uint64_t kDiskIdMagicAndVersion = 0x01'4B534944'5452;             // "RTDISK", version 1
constexpr uint64_t kDecommissioningIdMagicAndVersion = 0x01'4D434544'5452;  // "RTDECM", version 1

// The disk ID and then the ended decommissioning's ID follow StoredTerm, where earlier releases ignore them.
struct StoredId {
  uint64_t magic_and_version = 0;
  uint64_t id = 0;
  uint64_t checksum = 0;

  uint64_t compute_checksum() const { return mix_bits(mix_bits(magic_and_version) + id); }
};
static_assert(sizeof(StoredId) == 24);

// Returns 0 if the ID is absent or damaged.
uint64_t read_id(File& file, uint64_t offset, uint64_t magic_and_version) {
  if (file.get_size() < offset + sizeof(StoredId)) return 0;
  Buffer bytes(sizeof(StoredId));
  file.read_at(offset, bytes);
  const auto stored = load_unaligned<StoredId>(bytes.data());
  const bool is_valid =
      stored.magic_and_version == magic_and_version && stored.checksum == stored.compute_checksum();
  return is_valid ? stored.id : 0;
}

void append_id(Buffer& bytes, uint64_t magic_and_version, uint64_t id) {
  StoredId stored{.magic_and_version = magic_and_version, .id = id};
  stored.checksum = stored.compute_checksum();
  append_value(bytes, stored);
}

void write_term_file(const std::filesystem::path& path, const CoordinatorTerm& term, uint64_t disk_id,
                     uint64_t decommissioning_id) {
  StoredTerm stored{.cluster_id = term.cluster_id(), .epoch = term.epoch()};
  stored.checksum = stored.compute_checksum();
  Buffer bytes;
  append_value(bytes, stored);
  append_id(bytes, kDiskIdMagicAndVersion, disk_id);
  if (decommissioning_id != 0) append_id(bytes, kDecommissioningIdMagicAndVersion, decommissioning_id);
  replace_file(get_posix_file_system(), path, bytes);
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
    disk_id_ = read_id(*file, sizeof(StoredTerm), kDiskIdMagicAndVersion);
    saved_decommissioning_id_ =
        read_id(*file, sizeof(StoredTerm) + sizeof(StoredId), kDecommissioningIdMagicAndVersion);
    ended_decommissioning_id_ = saved_decommissioning_id_;
    highest_term_.set_cluster_id(stored.cluster_id);
    highest_term_.set_epoch(saved_epoch_ = stored.epoch);
  } catch (const Error& error) {
    is_cluster_unknown_ = error.get_code() != ErrorCode::kNotFound;
    if (is_cluster_unknown_) {
      spdlog::warn("term_unreadable error={:?}", error.what());
    } else {
      disk_id_ = generate_random_id();
      has_new_disk_ = is_disk_id_unsaved_ = true;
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

void TermGuard::save_disk_id() {
  if (!is_disk_id_unsaved_) return;
  write_term_file(path_, {}, disk_id_, 0);
  is_disk_id_unsaved_ = false;
}

void TermGuard::save_term() {
  const CoordinatorTerm term = get_highest_term();
  is_cluster_unknown_ = false;
  const uint64_t decommissioning_id = ended_decommissioning_id_;
  if (saved_epoch_ == term.epoch() && saved_decommissioning_id_ == decommissioning_id) return;
  try {
    write_term_file(path_, term, disk_id_, decommissioning_id);
    saved_decommissioning_id_ = decommissioning_id;
    saved_epoch_ = term.epoch();
  } catch (const Error& error) {
    if (std::exchange(failed_epoch_, term.epoch()) == term.epoch()) return;
    spdlog::warn("term_not_saved epoch={} error={:?}", term.epoch(), error.what());
  }
}

}  // namespace roundtrip
