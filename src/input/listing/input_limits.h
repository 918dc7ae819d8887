#pragma once

#include <cstdint>
#include <string>

#include "base/error.h"

namespace roundtrip {

// Over all nodes, each copy of a node-local file included. The coordinator keeps the list in memory and in
// the metadata store.
inline constexpr uint64_t kInputFileCountMax = 4'000'000;
inline constexpr uint64_t kInputPathBytesMax = uint64_t{512} << 20;

// An input that no other node may accept instead.
class InputLimitError : public Error {
 public:
  using Error::Error;
};

class ListMemoryError : public InputLimitError {
 public:
  using InputLimitError::InputLimitError;

  uint64_t file_count = 0;
  uint64_t path_bytes = 0;
};

// Call it after freeing a copy of a list of `file_count` files. The heap would keep that memory, and neither
// other threads nor large buffers reuse it.
void release_list_memory(uint64_t file_count);

class InputLimitCheck {
 public:
  // `node_memory_bytes` is the coordinator's --node-memory, or 0 for no limit.
  explicit InputLimitCheck(uint64_t node_memory_bytes = 0) : node_memory_bytes_(node_memory_bytes) {}

  // Throws InputLimitError with kInvalidInput if the files so far exceed one of the fixed limits.
  void add_path(const std::string& path) { add_paths(1, path.size()); }
  void add_paths(uint64_t file_count, uint64_t path_bytes);
  // Once this is false, the caller stores no further file. It still adds their paths, so that check_memory
  // names the memory for all.
  bool fits_memory() const;
  // Throws ListMemoryError with kInvalidInput unless fits_memory.
  void check_memory() const;

 private:
  uint64_t estimate_memory_bytes() const;

  uint64_t node_memory_bytes_;
  uint64_t file_count_ = 0;
  uint64_t path_bytes_ = 0;
};

}  // namespace roundtrip
