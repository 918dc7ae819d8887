// Recognizes the rows of a text file that have the field count of a transfer but are none. The evidence is a
// label in place of an ID, or a break with the first rows of the file where headers and trailers occur: below
// a header, above one, and at the end. Only a repetition of the header is certain; with --ids exact the
// others are transfers.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "ingest/prefix_filter.h"
#include "ingest/row_reader.h"
#include "ingest/text_layout.h"

namespace roundtrip {

enum class RowKind : uint8_t { kTransfer, kRepeatedHeader, kDifferentHeader, kRule, kSubheader, kTrailer };

struct RowFinding {
  uint32_t index;  // in the batch
  RowKind kind;
};

// Sees the batches of one split in order.
class RowClassifier {
 public:
  using FieldGetter = std::function<std::string_view(uint32_t index, uint32_t column)>;

  // `spec` and `layout` outlive the classifier. `get_field` refers to the current batch.
  RowClassifier(const InputSpec& spec, const TextLayout& layout, bool is_first_split, FieldGetter get_field);

  // The rows of `batch` that are neither transfers nor already ignored, in no particular order.
  std::vector<RowFinding> classify_batch(const RowBatch& batch, bool is_end_of_file);

  // By the content of the row alone.
  RowKind classify_row(const TextFields& row) const;

 private:
  void select_transfers();
  // Whether `predicate` holds for `column` of all `transfers_`. False if there are too few to tell.
  template <class Predicate>
  bool holds_for_column(size_t column, Predicate predicate) const;
  // The endpoints that occur in another sample row, apart from the last `skipped_row_count`.
  size_t count_known_endpoints(const TextFields& row, size_t skipped_row_count = 0) const;
  bool is_header_name(std::string_view text) const;
  TextFields get_row(uint32_t index) const;

  // If either is false, classify_row returns kTransfer. The first is fast enough for every row.
  bool may_have_label(const RowBatch& batch, uint32_t index) const;
  bool needs_classification(const RowBatch& batch, uint32_t index) const;
  RowKind match_header(const TextFields& row) const;
  bool is_subheader(const TextFields& row) const;
  // Moves the trailers at the end of `transfer_indices_` to `findings`.
  void find_trailers(std::vector<RowFinding>& findings);
  bool is_trailer(const TextFields& row, const TextFields& earlier_row) const;

  const InputSpec& spec_;
  const TextLayout& layout_;
  FieldGetter get_field_;
  bool is_exact_;
  bool header_has_digits_;
  bool are_names_distinctive_;
  bool has_record_codes_ = false;
  PrefixFilter prefixes_;              // of the labels and the header's names
  std::vector<TextFields> transfers_;  // those of the first rows that are least likely to be anything else

  bool is_below_header_;
  std::optional<uint64_t> row_count_;       // of the transfers so far; unknown after the first split
  std::vector<uint32_t> transfer_indices_;  // of the last few transfers in the batch
};

}  // namespace roundtrip
