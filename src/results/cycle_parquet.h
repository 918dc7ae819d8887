// Writes cycles as a Parquet file with dictionary-encoded columns.
//
// Parquet's own column writers hash every value, although a block already names its accounts by index. This
// writer builds the pages from those indexes, and leaves page headers, compression and file metadata to the
// library.
#pragma once

#include <arrow/io/interfaces.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <memory>
#include <vector>

#include "graph/account.h"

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

  void add_rows(unsigned length, std::span<const uint32_t> block_indexes, const AccountList& block_accounts);
  uint32_t insert_account(AccountView account);
  void write_row_group();
  // Each fills `dictionary_page_` and `data_page_`, and returns the number of dictionary entries.
  uint32_t encode_length_column();
  uint32_t encode_account_column(unsigned position);
  // Returns the uncompressed size.
  int64_t write_column_chunk(parquet::ColumnChunkMetaDataBuilder* metadata, uint32_t dictionary_size);

  const std::shared_ptr<arrow::io::OutputStream> stream_;
  parquet::SchemaDescriptor schema_;
  std::unique_ptr<parquet::FileMetaDataBuilder> metadata_;
  uint64_t written_row_count_ = 0;

  // The buffered row group. An entry is one of its distinct accounts.
  uint32_t row_count_ = 0;
  std::vector<LengthRun> runs_;
  std::vector<Array<uint32_t>>
      columns_;     // by position in the cycle: the entries of the rows that are not null
  Buffer entries_;  // in Parquet's PLAIN encoding
  Array<uint32_t> entry_offsets_;
  Array<uint32_t> hash_slots_;          // open addressing over the entries
  Array<uint32_t> block_entries_;       // by index into the current block's accounts
  Array<uint32_t> dictionary_indexes_;  // by entry, for the column being encoded

  Buffer dictionary_page_;
  Buffer data_page_;
};

}  // namespace roundtrip
