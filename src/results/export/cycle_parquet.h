// Writes cycles as a Parquet file with dictionary-encoded columns.
//
// Parquet's own column writers hash every value, although a block already names its accounts by index. This
// writer builds the pages from those indexes, and leaves the file metadata to the library.
#pragma once

#include <arrow/io/interfaces.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <memory>
#include <vector>

#include "results/export/parquet_chunk_writer.h"
#include "results/export/parquet_entries.h"

namespace roundtrip {

// Methods throw parquet::ParquetException if the stream fails, and kCorrupt for a malformed block.
class CycleParquetWriter {
 public:
  CycleParquetWriter(std::shared_ptr<arrow::io::OutputStream> stream, unsigned max_length);

  void add_block(ByteSpan block);
  // Returns the number of rows.
  uint64_t finish();

 private:
  // Consecutive rows of one cycle length.
  struct LengthRun {
    uint32_t length;
    uint32_t row_count;
  };

  // The accounts at one position of the cycles.
  struct Column {
    Array<uint16_t> values;              // of the rows that are not null: indexes into `dictionary`
    Array<uint32_t> dictionary;          // entries, in order of first use
    Array<uint16_t> dictionary_indexes;  // by entry
  };

  void add_rows(unsigned length, std::span<const uint32_t> block_indexes);
  bool is_row_group_full() const;
  void write_row_group();
  // Each fills the two pages.
  void encode_length_column();
  void encode_account_column(unsigned position);
  // Returns the uncompressed size.
  int64_t write_column_chunk(parquet::RowGroupMetaDataBuilder& row_group);

  const std::shared_ptr<arrow::io::OutputStream> stream_;
  parquet::SchemaDescriptor schema_;
  std::unique_ptr<parquet::FileMetaDataBuilder> metadata_;
  uint64_t written_row_count_ = 0;

  // The buffered row group.
  uint32_t row_count_ = 0;
  std::vector<LengthRun> runs_;
  std::vector<Column> columns_;
  ParquetEntries entries_;
  Array<uint32_t> block_entries_;  // by index into the current block's accounts

  ParquetPage dictionary_page_;
  ParquetPage data_page_;
  ParquetChunkWriter chunk_writer_;
};

}  // namespace roundtrip
