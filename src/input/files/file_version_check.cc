#include "input/files/file_version_check.h"

#include "base/error.h"
#include "base/hash.h"
#include "input/files/input_file.h"

namespace roundtrip {

void FileVersionCheck::check_file(InputFileSystem& file_system, const ListedFile& file) {
  const std::optional<ListedFile> current = file_system.find_version(file.path());
  if (!current) throw Error(ErrorCode::kUnavailable, "{}: the input file is missing", file.path());
  const uint64_t token = current->change_token() + mix_bits(current->inode());
  const auto [entry, is_first_check] = change_tokens_.emplace(file.path(), token);
  const bool is_unlisted = is_first_check && !file_system.has_listed_token(file, *current);
  has_unlisted_token_ |= is_unlisted;
  // The machine or the file may have been restored. The coordinator compares the content.
  if (is_node_local_ && is_first_check && current->size() <= file.size() &&
      (current->size() < file.size() || current->modified_ns() != file.modified_ns() ||
       (file.change_token() != 0 && is_unlisted))) {
    throw Error(ErrorCode::kUnavailable, "{}: the file was replaced after it was listed", file.path());
  }
  check_same_version(file, *current);
  // chmod and link change the token too, so this repeats the read and does not fail the job.
  if (entry->second == token) return;
  if (is_node_local_) {
    throw Error(ErrorCode::kUnavailable, "{}: the file or its attributes changed while it was read",
                file.path());
  }
  changed_path_ = file.path();
}

uint64_t FileVersionCheck::hash_change_tokens() const {
  uint64_t hash = 0;
  for (const auto& [path, token] : change_tokens_) hash = mix_bits(hash + token);
  return hash;
}

}  // namespace roundtrip
