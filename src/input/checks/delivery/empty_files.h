// A file without rows is valid if it has a header. One without any content is what a failed export leaves, so
// among other files it is valid only if _SUCCESS or --manifest confirms it.
#pragma once

#include <map>
#include <span>
#include <string>

#include "ingest/stages/tasks.pb.h"

namespace roundtrip {

class DeliveryCheck;
class InputFileSystem;

// Athena describes the columns of its result NAME.csv in the binary file NAME.csv.metadata.
inline constexpr std::string_view kQueryMetadataSuffix = ".csv.metadata";

// Keeps only the entries of the manifest that a listing needs, and at least one, since every node gets it.
// Sets InputSpec::expect_files to the number of all entries.
void reduce_manifest(InputSpec& spec);

// Sets ListedFile::is_unconfirmed_empty, whatever the manifest. Sets ListedFile::has_no_rows only if several
// entries of the manifest have the file's size, since only then can identical files be needed more than once.
void mark_empty_files(InputFileSystem& file_system, const InputSpec& spec, DeliveryCheck& delivery,
                      std::map<std::string, ListedFile>& files);

// The least path of a file with FrozenFile::is_unconfirmed_empty; empty if there is none.
std::string find_unconfirmed_empty_file(std::span<const ReadArguments> read_tasks);

// Throws kInvalidInput if `path`, from find_unconfirmed_empty_file, is set and another file has columns.
void check_no_empty_file(const std::string& path, const ColumnChoices& choices, const InputSpec& spec);

}  // namespace roundtrip
