#pragma once

#include <filesystem>

#include "input/files/input_file.h"

namespace roundtrip {

// The regular files, by path, that the files, directories (recursively), globs and s3:// URIs of `spec`
// denote. Skips names that start with "." or "_", unless the path or the glob's own name starts so. Relative
// paths start at `base_directory`.
//
// Throws kInvalidInput if a path is unreadable or fails a DirectoryCheck, a DeliveryCheck or an
// InputLimitCheck. Unless the input is node-local, throws kNotFound if no path matches a file, and
// kInvalidInput if only some do. The last two parameters are as in ListInputRequest.
std::map<std::string, ListedFile> expand_input_paths(InputFileSystem& file_system, const InputSpec& spec,
                                                     const std::filesystem::path& base_directory,
                                                     bool accepts_unfinished_delivery,
                                                     uint64_t coordinator_memory_bytes);

}  // namespace roundtrip
