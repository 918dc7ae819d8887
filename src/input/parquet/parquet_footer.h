// Arrow parses a whole footer at once, into about ten times its size. This divides a large footer into parts:
// footers that have the file's schema and only some consecutive row groups.
#pragma once

#include <arrow/io/interfaces.h>
#include <parquet/metadata.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "input/files/input_file.h"
#include "input/files/reader_budget.h"

namespace roundtrip {

// The methods throw what check_read_status throws, and InputMemoryError.
class ParquetFooter {
 public:
  ParquetFooter(std::shared_ptr<arrow::io::RandomAccessFile> input, std::string path, int64_t file_size,
                ReaderBudget& budget);

  int64_t get_size() const { return size_; }
  const ReaderBudget::Reservation& get_reservation() const { return reservation_; }
  // Of every row group of the file.
  std::span<const int64_t> get_row_counts() const { return row_counts_; }

  // There is at least one.
  size_t get_part_count() const { return parts_.size(); }
  // The index in the file of the first row group of a part. `part_index` may be the part count.
  int get_first_group(size_t part_index) const;
  // The budget covers two loaded parts.
  std::shared_ptr<parquet::FileMetaData> load_part(size_t part_index) const;
  void visit_row_groups(const std::function<void(const parquet::RowGroupMetaData&)>& visit) const;

 private:
  struct Part {
    int first_group = 0;
    // The byte range of its row groups in the file.
    int64_t begin = 0;
    int64_t end = 0;
    int64_t chunk_count = 0;
  };

  void divide_footer(int64_t begin, ReaderBudget& budget);
  std::string read_bytes(int64_t begin, int64_t end) const;

  std::shared_ptr<arrow::io::RandomAccessFile> input_;
  std::string path_;
  ReaderBudget::Reservation reservation_;
  int64_t size_ = 0;
  std::vector<int64_t> row_counts_;
  std::vector<Part> parts_;
  std::shared_ptr<parquet::FileMetaData> whole_;  // the only part of a small footer
  // The encoded fields before and after the list of row groups.
  std::string prefix_;
  std::string suffix_;
};

struct RowGroupEntry {
  int64_t row_count = 0;
  // Of the first column chunk, and absent without one. Only a _metadata file has nonempty paths.
  std::optional<std::string> file_path;
};

// Calls `visit` for each row group of `file`, in one pass and in constant memory. Returns false, possibly
// after some calls, if `file` has no valid unencrypted footer. Throws what check_read_status throws.
bool try_scan_row_groups(InputFileSystem& file_system, const ListedFile& file,
                         const std::function<void(const RowGroupEntry&)>& visit);

// Null for a column that is encrypted with a key of its own. The other columns of its file need no key.
std::unique_ptr<parquet::ColumnChunkMetaData> find_plaintext_chunk(const parquet::RowGroupMetaData& group,
                                                                   int column);

}  // namespace roundtrip
