// Recognizes the rows of a text file that have the field count of a transfer but are none. Only a repetition
// of the header is certain; without InputCheck::kControlRow the others are transfers.
//
// A verdict depends on the file's sample, the row, its neighbors, the number of transfers above it and the
// AccountEvidence of the file, and never on where a batch or a split ends. A split that lacks one of these
// for a suspect row gives no verdict: it asks for the file to be read unsplit.
#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "input/checks/rows/account_evidence.h"
#include "input/checks/rows/sample_profile.h"
#include "input/schema/row_reader.h"
#include "input/text/text_layout.h"

namespace roundtrip {

enum class RowKind : uint8_t {
  kTransfer,
  kRepeatedHeader,
  kDifferentHeader,
  kPossibleHeader,  // of unknown names
  kRule,
  kSubheader,
  kTrailer,
  kAmbiguous,       // a transfer of a named account, or else a trailer or a subheader
  kStrayDelimiter,  // a transfer with a second delimiter at the edge of an ID
};

// What the "#" or "%" at the start of a row is.
enum class MarkerKind : uint8_t {
  kData,
  kComment,    // probably; the row is a bad row
  kAmbiguous,  // skipping the row could drop a transfer
};

struct RowFinding {
  uint32_t index;  // in the batch
  RowKind kind;
};

// What a RowClassifier reads.
class RowSource {
 public:
  using EvidencePredicate = std::function<bool(const AccountEvidence& evidence)>;

  virtual ~RowSource() = default;

  // Of the current batch.
  virtual std::string_view get_field(uint32_t index, uint32_t column) = 0;
  virtual TextFields get_row(uint32_t index) = 0;
  // Passes the well-formed rows after the current batch, also those of later splits, until `visit` returns
  // false. Returns whether the end of the file was reached.
  virtual bool visit_following_rows(const std::function<bool(TextFields row)>& visit) = 0;
  // Passes both IDs of every row of the file. Only the last split may call it, and only once.
  virtual void visit_file_ids(const std::function<void(std::string_view id)>& visit) = 0;
  // Whether `predicate` holds for the evidence of the whole file. Nothing if this split may not read that
  // far.
  virtual std::optional<bool> query_evidence(const EvidencePredicate& predicate) = 0;
};

// Sees the batches of one split in order.
class RowClassifier {
 public:
  // The references outlive the classifier. `earlier_row_count_max` bounds the rows above the split, and
  // `file_row_count_max` those of the file.
  RowClassifier(const InputSpec& spec, const TextLayout& layout, const SampleProfile& profile,
                RowSource& source, uint64_t earlier_row_count_max, uint64_t file_row_count_max);

  // The rows of `batch` that are neither transfers nor already ignored, in no particular order.
  std::vector<RowFinding> classify_batch(const RowBatch& batch);
  // Whether row `index`, the last of the file and of the last batch, is a transfer whose last field is only
  // the start of a value.
  bool is_last_field_truncated(uint32_t index);

  // By the names in the row alone.
  RowKind match_header(const TextFields& row) const;
  // Whether the unquoted "#" or "%" that starts `row` could have been added to disable it.
  bool is_commented_out(const TextFields& row);
  // For an unquoted marker that no space follows.
  MarkerKind classify_marker(const TextFields& row);
  // For a comment line that has the fields of a transfer.
  MarkerKind classify_comment(const TextFields& row) const;

  // Whether the verdicts are void, because the split lacks the context of a row.
  bool needs_whole_file() const { return needs_whole_file_; }
  // Whether the next row could be a second line of the header.
  bool is_below_header() const { return state_.is_below_header; }

 private:
  // Two possible trailers, and the rows that the first is compared with.
  static constexpr size_t kRecentRowCount = 6;

  struct RecentRow {
    std::optional<uint32_t> index;  // if it is in the current batch
    TextFields fields;              // empty until load_recent_rows
    TransferCounts counts;          // above the row
  };
  struct State {
    TransferCounts counts;
    boost::circular_buffer<RecentRow> recent_rows{kRecentRowCount};  // the last transfers since the header
    bool is_below_header = false;
    uint64_t trailer_count = 0;  // since the header; `counts` includes them
  };
  using Rows = std::vector<const TextFields*>;

  bool is_header_name(std::string_view text) const;
  bool contains_header_name(uint32_t index) const;
  // If false, the row is a transfer unless it is next to a header or the end of the file.
  bool is_suspect_row(const RowBatch& batch, uint32_t index) const;
  bool has_suspect_first_field(uint32_t index) const;

  void load_recent_rows();
  // Classifies the next row, and updates `state`.
  RowKind add_row(State& state, TextFields row, std::optional<uint32_t> index,
                  std::vector<RowFinding>& findings);
  RowKind classify_row(const TextFields& row, const State& state);
  RowKind classify_known_labels(const TextFields& row) const;
  // Whether the first field of `row` is unusual in its column, but could be a reference or a type of
  // transfer.
  bool has_ambiguous_label(const TextFields& row) const;
  // Whether the first column holds types or memos, and `row` has a trailer's word there and the row count as
  // an ID.
  bool is_trailer_among_words(const TextFields& row, const TransferCounts& counts);
  // A necessary condition for is_subtotal_among_words, by the sample alone. Fast enough for every row.
  bool could_be_subtotal(std::string_view label, const SampleProfile::Endpoints& ids) const;
  // Whether one of `ids` could be a row count, and has none of `shapes`.
  bool has_unusual_count(const SampleProfile::Endpoints& ids, ShapeSet shapes) const;
  // Whether the first column holds types or memos, and the file uses that of `row` only beside row counts.
  bool is_subtotal_among_words(const TextFields& row, const TransferCounts& counts);
  // Whether `row` follows a trailer, and has a code of a control record that no transfer of the file has.
  bool could_be_second_trailer(const TextFields& row, const TransferCounts& counts, bool is_at_section_end);
  // Whether an ID of `row` has the form of the other IDs, and not that of a count or a date.
  bool has_distinctive_id(const TextFields& row) const;
  // Whether the first column holds references, and `row` has the code of a control record there and the row
  // count or an amount as an ID.
  bool is_control_record_among_references(const TextFields& row, const TransferCounts& counts);
  // Whether an ID of `row` is the row count, and also continues the IDs of the previous row.
  bool has_count_in_sequence(const TextFields& row, const State& state);
  bool has_label_evidence(const TextFields& row);
  // For a row with the evidence of a trailer. It is ambiguous if it could also be a transfer, as "T,41,6017"
  // could.
  RowKind classify_trailer(const TextFields& row, const TransferCounts& counts);
  bool is_exempt_from_labels(const SampleProfile::Endpoints& ids) const;
  RowKind classify_unknown_labels(const TextFields& row, const State& state);
  // Whether an ID is a word among IDs with digits, and no row of the file shows that it is an account.
  bool has_unconfirmed_word(const TextFields& row, bool is_below_header);
  // For a row that passes for a transfer by its IDs, as in a file with many named accounts or mixed IDs. Such
  // a file may have millions of these rows, so only evidence that does not arise by chance counts.
  RowKind classify_plausible_names(const TextFields& row);
  // Whether `row` has a word as an ID, and neither ID is typical or known.
  bool lacks_account_id(const TextFields& row) const;
  // Whether the file confirms an ID of `row` as an account, or else satisfies `predicate`.
  bool is_confirmed_transfer(const TextFields& row, const RowSource::EvidencePredicate& predicate = nullptr);
  // For a row that has_unconfirmed_word.
  RowKind classify_unconfirmed_word(const TextFields& row, const State& state);
  // Whether a field of `row` outside the IDs has a value of its column, as no header does.
  bool has_column_value(const TextFields& row) const;
  // Whether `row` has a digit in each column outside the IDs in which all typical rows have one.
  bool has_all_numbers(const TextFields& row) const;
  // Whether it also has an amount or a time.
  bool has_transfer_values(const TextFields& row) const;
  // For a row that has_unconfirmed_word.
  bool has_total_evidence(const TextFields& row, TotalEvidence evidence_min);
  // Whether all fields are like "node1" or "_c0", and unlike the values of their columns.
  bool has_numbered_names(const TextFields& row);
  // Whether the first field of `row` is a value of its column once the comment marker is removed.
  bool has_marked_column_value(const TextFields& row) const;
  RowKind classify_row_of_words(const TextFields& row, const State& state);
  bool has_stray_delimiter(const TextFields& row) const;
  bool is_subheader(const TextFields& row) const;
  bool has_transfer_ids(const TextFields& row) const;

  // For the recent row of `state` at `position`, if only trailers follow it in its section.
  RowKind classify_last_row(const State& state, size_t position);
  // Adds the trailers among the last recent rows of `state`, which a header or the end of the file follows.
  void find_trailers(const State& state, std::vector<RowFinding>& findings);
  void find_trailers_at_batch_end(std::vector<RowFinding>& findings);
  // `position` is that of `row` among the recent rows of `state`, or their count if it follows them.
  bool is_trailer(const TextFields& row, const TransferCounts& counts, const State& state, size_t position,
                  bool is_at_section_end);
  bool has_trailer_evidence(const TextFields& row, const TransferCounts& counts, const Rows& earlier_rows,
                            bool is_at_section_end);
  // Whether a word among the IDs of `row` is a confirmed account, or else the IDs are integers, those of the
  // sample vary in size, and some are at least as long.
  bool has_possible_accounts(const TextFields& row);
  // Whether `id` is a code and the row count, as "TRL000300" is. It ends a section.
  bool is_coded_row_count(std::string_view id, bool is_other_id_unusual, const TransferCounts& counts,
                          const Rows& earlier_rows);
  bool is_row_count(std::string_view field, const TransferCounts& counts, bool is_at_section_end);
  // For the ID `id` that ends the file.
  bool is_truncated_iban(std::string_view id);
  bool query_evidence(const RowSource::EvidencePredicate& predicate);

  const InputSpec& spec_;
  const TextLayout& layout_;
  const SampleProfile& profile_;
  RowSource& source_;
  uint64_t earlier_row_count_max_;
  uint64_t file_row_count_max_;
  bool accepts_control_rows_;
  bool checks_punctuation_;
  bool are_names_distinctive_;
  std::vector<std::array<uint32_t, 2>> part_columns_;  // the source and target column of each part of an ID
  bool has_digits_in_first_column_ = false;            // which is no endpoint
  bool has_words_in_first_column_ = false;             // which is no endpoint, and has no record codes
  std::string_view numeric_record_code_;               // the constant of the first column, if it could be one
  bool has_marked_rows_ = false;                       // most start with a comment marker
  // The LabelEvidence of the sample, if the first column has words and the IDs are integers.
  ShapeSet sample_transfer_shapes_ = 0;
  std::optional<std::string_view> sample_subtotal_label_;

  State state_;
  std::optional<uint32_t> last_transfer_index_;  // in the last batch
  bool needs_whole_file_ = false;
};

}  // namespace roundtrip
