// Reads a column of strings as views of its pages and dictionaries. Arrow's arrays would copy every value,
// and reserve the rest of the page for each batch.
#pragma once

#include <arrow/buffer.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/array.h"

namespace roundtrip {

class ParquetTextColumn {
 public:
  // `column_index` is a BYTE_ARRAY leaf that is not repeated. `file` and `pool` outlive this object.
  ParquetTextColumn(parquet::ParquetFileReader& file, std::vector<int> row_groups, int column_index,
                    arrow::MemoryPool& pool)
      : file_(file), row_groups_(std::move(row_groups)), column_index_(column_index), pool_(pool) {}

  // Fills `texts` with the next values, which are valid until the next call. A null is empty text. Fails if a
  // row group has fewer values than the footer states.
  arrow::Status read_texts(std::span<std::string_view> texts);

 private:
  void open_next_row_group();
  // Returns the number of values, which are of one page.
  size_t read_page_texts(std::span<std::string_view> texts);
  void copy_texts(std::span<std::string_view> texts);

  parquet::ParquetFileReader& file_;
  std::vector<int> row_groups_;
  int column_index_;
  arrow::MemoryPool& pool_;
  size_t opened_group_count_ = 0;
  std::shared_ptr<parquet::ColumnReader> reader_;
  int64_t unread_count_ = 0;  // of the open row group
  Array<int16_t> definition_levels_;
  Array<parquet::ByteArray> values_;
  std::vector<std::unique_ptr<arrow::Buffer>> copies_;  // of the current values from earlier pages
};

}  // namespace roundtrip
