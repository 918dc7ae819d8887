// The size of a file says little about its number of rows: a Parquet row takes from 2 to over 200 bytes. So a
// listing looks at the start of a few files, from which the planner estimates the rows of all.
#pragma once

#include "ingest/ingest.pb.h"
#include "input/files/input_file.h"

namespace roundtrip {

// Sets ListedFile::row_sample for some files of a large listing. A file that cannot be read gets none,
// because `read` reports its fault.
void add_row_samples(InputFileSystem& file_system, const InputSpec& spec, InputListing& listing);

}  // namespace roundtrip
