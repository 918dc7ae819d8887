// Finds the input files that one node can read.
#pragma once

#include <filesystem>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// Lists the result of expand_input_paths in path order, each file once, and throws what that throws. Blocks
// for as long as it takes to read the files to hash, so it must not run on a network thread.
InputListing list_input(const ListInputRequest& request, const std::filesystem::path& base_directory);

// Throws kInvalidInput if one of the files exists and differs from its listing. A node-local file differs
// only if it has grown, because an operator may be restoring it on a replaced machine.
void check_listed_files(const CheckInputRequest& request);

}  // namespace roundtrip
