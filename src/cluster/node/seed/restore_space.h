// Checks that the seeds' disks have space for a restore. It asks the seeds directly, because no coordinator
// serves while the metadata is lost.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/blocking_pool.h"
#include "net/transport.h"

namespace roundtrip {

// On a seed with its own etcd member: reports the free space of the disk of `directory`. It must be valid
// until the transport has stopped.
class FreeSpaceService {
 public:
  FreeSpaceService(Transport& transport, std::filesystem::path directory);

 private:
  BlockingPool pool_{1};  // the disk may hang
};

// Throws kDiskFull if a seed lacks the space to restore a backup of `file_bytes`, unless a majority of
// `seeds` reports enough.
void check_restore_space(Transport& transport, std::span<const std::string> seeds, uint64_t file_bytes);

}  // namespace roundtrip
