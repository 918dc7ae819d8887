// A file without rows is valid if it has a header. One without any content is what a failed export leaves, so
// among files with headers it is valid only if _SUCCESS or --manifest confirms it.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <string>

#include "ingest/stages/tasks.pb.h"

namespace roundtrip {

class DeliveryCheck;
class InputFileSystem;

// The extensions of the files with content. Empty unless one of `files` has zero bytes.
std::set<std::string> list_data_extensions(const std::map<std::string, ListedFile>& files);

// False for "day.csv.done", "SUCCESS.txt" and "errors.log", which accompany a delivery and may be empty.
bool is_data_file_name(const std::filesystem::path& name, const std::set<std::string>& data_extensions);

// Keeps only the entries of the manifest that a listing needs, and at least one, since every node gets it.
void reduce_manifest(InputSpec& spec);

// Sets ListedFile::is_unconfirmed_empty, whatever the manifest. Sets ListedFile::has_no_rows only if several
// entries of the manifest have the file's size, since only then can identical files be needed more than once.
void mark_empty_files(InputFileSystem& file_system, const InputSpec& spec, DeliveryCheck& delivery,
                      std::map<std::string, ListedFile>& files);

// The least path of a file with FrozenFile::is_unconfirmed_empty; empty if there is none.
std::string find_unconfirmed_empty_file(std::span<const ReadArguments> read_tasks);

// Throws kInvalidInput if `path`, from find_unconfirmed_empty_file, is set and another file names its
// columns.
void check_no_empty_file_among_headers(const std::string& path, const ColumnChoices& choices);

}  // namespace roundtrip
