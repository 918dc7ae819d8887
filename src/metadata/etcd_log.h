// Finds the end of a stopped etcd member's Raft log. etcd itself tells that only while it runs, and by then
// it votes.
#pragma once

#include <filesystem>
#include <span>

#include "metadata/supervisor.pb.h"
#include "net/address.h"

namespace roundtrip {

// Reads and verifies the write-ahead log files in `log_directory`. As in etcd, a record that was torn by a
// power loss ends the log. A log that lacks the initial membership entries counts as empty. A log or
// snapshot with a member outside `peer_addresses` counts as damaged, because etcd would connect to that
// member. Throws kCorrupt for any other invalid content.
LogSummary read_log_summary(const std::filesystem::path& log_directory,
                            std::span<const Address> peer_addresses);

// Creates a log without entries. etcd starts on it as that member, without the lookup of every member's name
// with which it would learn the IDs. Throws as FileSystem does.
void write_empty_log(const std::filesystem::path& log_directory, uint64_t etcd_cluster_id,
                     uint64_t etcd_member_id);

}  // namespace roundtrip
