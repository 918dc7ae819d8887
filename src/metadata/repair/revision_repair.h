// Corrects a flipped bit in etcd's own framing of an entry, which the checksums of stored_value.h do not
// cover. A Raft snapshot copies such a bit to other members, and etcd then exits or serves an older value.
//
// The bucket `key` maps a revision to a KeyValue message. The framing is redundant: the message repeats the
// revision, the revisions ascend, and a branch page repeats the first revision of each child.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace roundtrip {

struct DatabaseRepair {
  struct Patch {
    uint64_t file_offset = 0;
    std::string bytes;
  };
  std::vector<Patch> patches;
  // If set, there are no patches.
  bool has_uncorrectable_damage = false;
};

// Finds nothing in a file that is absent or has no valid tree, which etcd itself reports. The result is
// reliable only while etcd is stopped.
DatabaseRepair plan_database_repair(const std::filesystem::path& path);

// Returns false if the file cannot be written. etcd must be stopped.
bool try_apply_database_repair(const std::filesystem::path& path, const DatabaseRepair& repair);

}  // namespace roundtrip
