// Ensures that a task reads one version of each file, and that it is the listed one.
#pragma once

#include <map>
#include <string>

#include "ingest/ingest.pb.h"

namespace roundtrip {

class InputFileSystem;

class FileVersionCheck {
 public:
  explicit FileVersionCheck(bool is_node_local) : is_node_local_(is_node_local) {}

  // Call it before the file is read, and again afterwards. Throws kInvalidInput if the
  // file has changed. Throws kUnavailable if this node alone may be at fault, or if a node-local file must be
  // listed again.
  void check_file(InputFileSystem& file_system, const ListedFile& file);
  // Of all files checked so far.
  uint64_t hash_change_tokens() const;
  // Whether one of them may not be the listed version, although its size and modification time are.
  bool has_unlisted_token() const { return has_unlisted_token_; }
  // A shared file whose token has changed between two checks, which voids what was read. Empty if there is
  // none.
  const std::string& get_changed_path() const { return changed_path_; }

 private:
  bool is_node_local_;
  bool has_unlisted_token_ = false;
  std::string changed_path_;
  // By path, from the first check. The listing's token of a shared file is another node's, and may differ.
  std::map<std::string, uint64_t> change_tokens_;
};

}  // namespace roundtrip
