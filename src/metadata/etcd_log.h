// Finds the end of a stopped etcd member's Raft log. etcd itself tells that only while it runs, and by then
// it votes.
#pragma once

#include <filesystem>

#include "metadata/supervisor.pb.h"

namespace roundtrip {

// Reads and verifies the write-ahead log files in `log_directory`. As in etcd, a record that was torn by a
// power loss ends the log. A log that lacks the `member_count` initial membership entries counts as empty.
// Throws kCorrupt for any other invalid content.
LogSummary read_log_summary(const std::filesystem::path& log_directory, size_t member_count);

}  // namespace roundtrip
