// A member's timeline on its disk: the files `timeline` and `timeline.copy` in etcd's data directory, which
// is discarded, restored and rolled back as a whole.
//
// Each is a checked block (checked_block.h) of 4,096 bytes with a Timeline message. They are overwritten in
// place one after the other, so that a member starts on a full disk and a torn write leaves one of them
// valid.
#pragma once

#include <filesystem>

#include "metadata/supervisor/supervisor.pb.h"

namespace roundtrip {

// Without the files, as in data of an earlier release, the timeline has the ID 0 and no fork. Throws kCorrupt
// if neither is valid.
Timeline read_timeline(const std::filesystem::path& data_directory);

// Durable when it returns. Creates `data_directory` if needed. Throws Error or filesystem_error.
void write_timeline(const std::filesystem::path& data_directory, const Timeline& timeline);

}  // namespace roundtrip
