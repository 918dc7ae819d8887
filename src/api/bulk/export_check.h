// Compares an export with its manifest. It needs no cluster.
#pragma once

#include <string>

#include "api/protocol/json.h"

namespace roundtrip {

// `location` is an absolute path or an s3:// URI. Returns a summary, with the keys of describe_coverage.
// Throws kCorrupt, naming the file, if one is missing, changed or added; and kInvalidInput if there is no
// manifest with hashes.
Json verify_export(const std::string& location, unsigned thread_count);

}  // namespace roundtrip
