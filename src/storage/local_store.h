// The copies of blobs on one node's disk. A copy is listed only once it is durable, and is dropped when a
// read or the scrubber finds it corrupt. Thread-safe; methods block on the disk.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "storage/blob_access.h"
#include "storage/file_system.h"

namespace roundtrip {

struct LocalStoreOptions {
  std::filesystem::path directory;  // created if absent; for the store alone
  // Writes throw kDiskFull rather than leave less free space than this, which etcd and the logs need.
  uint64_t reserve_bytes = uint64_t{256} << 20;
  // Writes also throw kDiskFull rather than exceed this total.
  uint64_t stored_bytes_max = UINT64_MAX;
  // The scrubber verifies each copy once per period, at no more than the given rate. Zero rate disables it.
  std::chrono::milliseconds scrub_period = std::chrono::hours(6);
  uint64_t scrub_bytes_per_second = uint64_t{8} << 20;
  // Called from any thread, with no lock held, after a corrupt copy was dropped.
  std::function<void(const std::string& blob_id)> on_copy_dropped = [](const std::string&) {};
};

struct LocalStoreStatus {
  uint64_t blob_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t available_bytes = 0;  // what can still be written
  uint64_t dropped_copy_count = 0;
  uint64_t inventory_version = 0;  // grows with every change of the inventory; restarts with the process
};

class LocalStore {
 public:
  // Locks the directory, removes unfinished files and loads the inventory. Throws kConflict if it is locked.
  explicit LocalStore(LocalStoreOptions options, FileSystem& file_system = get_posix_file_system());
  ~LocalStore();

  // Writes the local copy only; the BlobRef that finish returns has no replicas. The writer throws kAborted
  // once the blob is fenced.
  std::unique_ptr<BlobWriter> create_copy(const std::string& blob_id);
  // Throws kNotFound if there is no copy, or kCorrupt after dropping a corrupt one.
  void read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output);

  bool has_copy(const std::string& blob_id) const;
  // The IDs of the copies under `prefix` ("JOB_ID" or "JOB_ID/ATTEMPT_ID"; empty for all), sorted.
  std::vector<std::string> list_blobs(std::string_view prefix = {}) const;
  LocalStoreStatus get_status() const;

  // A missing copy is not an error. A deleted copy may return after a power loss.
  void delete_blob(const std::string& blob_id);
  // Fences `prefix` ("JOB_ID" or "JOB_ID/ATTEMPT_ID"), then deletes its copies. Until the process ends, no
  // copy under a fenced prefix appears, not even by repair: use delete_blob if some of its blobs are
  // committed.
  void fence_and_delete(const std::string& prefix);

  // Verifies one copy from the device at full speed. Returns false if it is absent or was dropped.
  bool scrub_blob(const std::string& blob_id);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roundtrip
