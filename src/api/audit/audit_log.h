// A node's log of who read or changed what, with one JSON object per line. A thread appends the lines in
// batches, so that no request waits for the disk. It exists only while there are lines to write. Thread-safe.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "api/protocol/json.h"

namespace roundtrip {

class AuditLog {
 public:
  static constexpr uint64_t kDefaultFileBytesMax = uint64_t{64} << 20;
  // A full file is renamed to PATH.1, that one to PATH.2, and so on up to this number. register_node_state
  // lists those names.
  static constexpr unsigned kOldFileCount = 3;

  // `node` is named in every line.
  AuditLog(std::filesystem::path path, std::string node, uint64_t file_bytes_max = kDefaultFileBytesMax);
  // Waits a moment for the pending lines.
  ~AuditLog();

  // Adds the keys `time` and `node`. A record that cannot be written is counted in a later one, as
  // `lost_record_count`.
  void add_record(const Json& fields);
  // Passes the whole lines of all files, oldest first, and returns their number. Throws kUnavailable if the
  // pending lines cannot be written first.
  uint64_t read_lines(const std::function<void(std::string_view text)>& sink);

 private:
  struct State;
  // Shared with the thread, which is never joined because the disk may hang.
  std::shared_ptr<State> state_;
};

}  // namespace roundtrip
