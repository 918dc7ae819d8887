// A Parquet footer describes only the last of several concatenated files, at the offsets of the first.
#pragma once

#include <arrow/io/interfaces.h>

#include "ingest/ingest.pb.h"
#include "input/parquet/parquet_footer.h"

namespace roundtrip {

// Throws kInvalidInput if the bytes of `file` that `footer` does not account for hold another Parquet file.
void check_single_parquet_file(arrow::io::RandomAccessFile& input, const ListedFile& file,
                               const ParquetFooter& footer);

}  // namespace roundtrip
