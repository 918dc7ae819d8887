// Small files and paths that the commands read and write.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "api/protocol/json.h"

namespace roundtrip {

std::optional<std::string> try_read_text_file(const std::filesystem::path& path);
// "-" is the rest of stdin, which can be read once. Throws kInvalidInput.
std::string read_text_file(const std::filesystem::path& path);

// A settings file is a JSON object with the keys `format` and `version`. It is replaced atomically and
// durably.
void write_settings_file(const std::filesystem::path& path, std::string_view format, Json settings);
// Returns nothing if the file is absent. Throws kInvalidInput if it has another format or version.
std::optional<Json> read_settings_file(const std::filesystem::path& path, std::string_view format);

// Nodes have another working directory than their client. Leaves a URI unchanged.
std::string make_absolute_location(const std::string& location);
// The same for an input, which may be a glob: no character of the working directory acts as a wildcard.
std::string make_absolute_pattern(const std::string& pattern);

// An exclusive advisory lock on a directory, which the constructor waits for.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::filesystem::path& directory);
  DirectoryLock(const DirectoryLock&) = delete;
  ~DirectoryLock();

 private:
  int descriptor_;
};

}  // namespace roundtrip
