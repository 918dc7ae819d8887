// Finds the input files that one node can read.
#pragma once

#include <filesystem>
#include <functional>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// Ends the message of a refusal of a listing that waiting for a delivery does not resolve.
inline constexpr std::string_view kChangingAttributesCause =
    "the file or its attributes keep changing while it is listed, with the same size and modification time";

// Ends the message of the fault of a listing whose two passes differed in each attempt.
inline constexpr std::string_view kChangingFilesCause = "the input files keep changing while they are listed";

// Lists the result of expand_input_paths in path order, each file once, and throws what that throws. Throws
// kUnavailable if the input keeps changing. Blocks for as long as it takes to read the files to hash, so it
// must not run on a network thread. `on_access` is that of InputFileSystem, and must be thread-safe.
InputListing list_input(const ListInputRequest& request, const std::filesystem::path& base_directory,
                        std::function<void(const std::string&)> on_access = {});

// Throws kInvalidInput if one of the files exists and differs from its listing, and kUnavailable if one
// cannot be examined. Otherwise it throws kNotFound if one is missing. A node-local file differs only if it
// has grown, because an operator may be restoring it on a replaced machine.
void check_listed_files(const CheckInputRequest& request);

}  // namespace roundtrip
