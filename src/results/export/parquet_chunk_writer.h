// Writes a Parquet column chunk of one dictionary page and one data page, compressed with zstd.
//
// The library's page writer uses one zstd level for both pages, and a new context for each.
#pragma once

#include <arrow/io/interfaces.h>
#include <parquet/metadata.h>

#include <memory>

#include "base/array.h"

struct ZSTD_CCtx_s;

namespace roundtrip {

struct ParquetPage {
  Buffer bytes;
  uint32_t value_count = 0;
};

class ParquetChunkWriter {
 public:
  ParquetChunkWriter();

  // `dictionary` is in the PLAIN encoding, and `data` is a version 1 data page in RLE_DICTIONARY. Returns the
  // chunk's uncompressed size. Throws parquet::ParquetException if `stream` fails.
  int64_t write_chunk(const ParquetPage& dictionary, const ParquetPage& data, arrow::io::OutputStream& stream,
                      parquet::ColumnChunkMetaDataBuilder& metadata);

 private:
  int64_t write_page(const ParquetPage& page, bool is_dictionary, arrow::io::OutputStream& stream);

  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> context_;
  Buffer compressed_;
};

}  // namespace roundtrip
