// One worker's pass over its splits, and the group's agreement on the outcome.
//
// A worker cannot report a bad row by itself: it knows neither how many lines precede its split, nor whether
// the split starts on a row, nor how many rows the others rejected. The group
// decides once all have finished or stopped. Every worker then reports the same row, the first in file order.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "exchange/worker_context.h"
#include "ingest/file_version_check.h"
#include "ingest/partition_reader.h"
#include "ingest/row_filter.h"

namespace roundtrip {

class InputScan {
 public:
  // The edges are valid during the call. `fraction_read` covers all the worker's splits.
  using EdgeVisitor = std::function<void(std::span<const AccountEdge> edges, double fraction_read)>;

  // Unless `is_text_split`, a text file is read whole by the worker that has its first split.
  InputScan(WorkerContext& context, const IngestRequest& request, bool is_text_split);

  void read_splits(const EdgeVisitor& visit);
  // Whether the worker rejected a row, stopped early, or chose columns that the other files must confirm.
  bool has_problems() const;

  // Collective; required if any worker has problems. Returns false if a split boundary was inside a quoted
  // field, which makes the scan void. Throws kInvalidInput if the input is bad.
  bool try_resolve_problems();

  // Throws what FileVersionCheck throws.
  void check_files_unchanged();
  // The row counts, the examples of rejected rows and the empty files.
  void add_statistics(IngestResult& result) const;

 private:
  // What the other workers need to know of a split.
  struct SplitReport {
    uint32_t file_index;
    uint32_t is_misaligned;
    uint64_t begin;
    uint64_t line_count;
  };
  struct Problem {
    size_t split_index;
    BadRow row;
    bool is_fatal;  // false for a rejected row
  };

  uint64_t get_read_count() const { return kept_count_ + filtered_count_ + rejected_count_; }
  // Returns false if the worker must stop reading.
  bool try_read_split(InputFileSystem& file_system, size_t split_index, const EdgeVisitor& visit);
  // Collective. Throws kInvalidInput if the files disagree about their endpoint columns.
  void check_column_choices();
  void add_rejected_rows(size_t split_index, const RowReader& reader, const RowBatch& batch,
                         const FilteredBatch& filtered);
  std::string describe_problem(const Problem& problem, std::span<const SplitReport> all_reports) const;
  // Collective. Returns the description of the group's first problem among those passed.
  std::string share_first_problem(const Problem* problem, std::span<const SplitReport> all_reports);

  WorkerContext& context_;
  const InputSpec& spec_;
  std::vector<InputSplit> splits_;      // in file order
  std::vector<bool> is_parquet_split_;  // for the splits opened so far
  ExclusionSet exclusions_{spec_};
  RowFilter filter_;
  FileVersionCheck version_check_{spec_.node_local()};
  PartitionReaderFactory reader_factory_{spec_};
  uint64_t total_bytes_ = 0;
  uint64_t finished_bytes_ = 0;

  uint64_t kept_count_ = 0;
  uint64_t filtered_count_ = 0;
  uint64_t rejected_count_ = 0;
  std::vector<SplitReport> reports_;  // of the splits that end before their file does
  std::vector<Problem> problems_;     // the first rejected rows, then at most one fatal problem
  std::vector<std::string> rejected_examples_;
  InputAnomalies anomalies_;
  ColumnChoices column_choices_;
};

}  // namespace roundtrip
