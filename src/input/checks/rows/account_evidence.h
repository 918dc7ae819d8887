// Among IDs with digits, a word may be an account such as "cash" or the label of a subtotal. Only the other
// rows of the file can tell. This collects their evidence from the start of the file. The evidence only
// grows, so a scan may stop once it has a positive answer, and that is the answer for the whole file. Pure.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <string_view>

#include "input/checks/rows/column_sums.h"
#include "input/checks/rows/label_evidence.h"
#include "input/checks/rows/sample_profile.h"

namespace roundtrip {

class AccountEvidence {
 public:
  // `profile` outlives the evidence.
  explicit AccountEvidence(const SampleProfile& profile) : profile_(profile), labels_(profile) {}

  struct Row {
    SampleProfile::Endpoints ids;
    std::string_view first_field;
    std::string_view number;                     // in the profile's number column, if there is one
    std::string_view amount;                     // if the job reads it
    std::span<const std::string_view> summands;  // in the profile's summable columns
  };

  // The rows arrive in file order.
  void add_row(const Row& row);
  // Call it after add_row and before the queries.
  void count_named_accounts();

  // Whether `word` both sends and receives, or has a transfer with an ID that is shaped like those of other
  // rows and is no row count. True for every word in a file with many such accounts.
  bool is_account(std::string_view word) const;
  // Whether `word` itself both sends and receives, or has a transfer with a typical ID.
  bool is_confirmed_account(std::string_view word) const;
  // Only after the whole file: whether a row like `row` states a kLongSum, and not by chance.
  bool is_long_sum(const TextFields& row) const;
  // Whether `row` has stated no kLongSum, and cannot state one later. `values` are its possible sums.
  bool excludes_long_sum(const TextFields& row, std::span<const double> values) const;
  // Whether different rows have an ID that differs from the numbered name `id` at most in its number.
  bool is_numbered_account(std::string_view id) const;
  // For a row that has a word as an ID, and only after the whole file: if most rows with these IDs state no
  // total, the others do so by chance.
  TotalEvidence get_total_evidence(const TextFields& row) const;
  // Whether the label or record code `first_field` starts a row that is too far from a header and from the
  // end of the file to be a trailer.
  bool is_inner_value(std::string_view first_field) const;
  // Likewise for a row with `ids`, of which one is a word.
  bool has_inner_row(const SampleProfile::Endpoints& ids) const;
  // Only after the whole file: whether the word `first_field` could be a reference or a type of transfer,
  // because most of its rows have IDs of the usual shapes and state no count.
  bool could_mark_transfers(std::string_view first_field) const;
  // Whether `number` is within or next to the range of the integers in the first column.
  bool could_be_row_number(uint64_t number) const;
  // Whether several different rows have a word in the number column.
  bool has_words_as_numbers() const;
  // Whether a target starts with a comment marker, so that a source may too.
  bool has_marked_target() const { return has_marked_target_; }
  // Whether an amount shows that the point is decimal.
  bool has_decimal_point() const { return has_decimal_point_; }
  const LabelEvidence& get_labels() const { return labels_; }

 private:
  struct WordUsage {
    std::array<bool, 2> has_role{};
    ShapeSet counterparty_shapes = 0;
    bool has_word_counterparty = false;
    bool has_typical_counterparty = false;
  };

  struct LabelUsage {
    uint64_t row_count = 0;
    uint64_t total_count = 0;  // of the rows that state a sum or a count
  };

  struct FirstFieldUsage {
    uint64_t row_count = 0;
    uint64_t transfer_count = 0;  // of the rows with IDs of the usual shapes and without a count
    uint64_t last_row_number = 0;
  };

  // Of the rows that are too far from a header and from the end of the file to be trailers.
  struct InnerHashes {
    std::array<std::optional<size_t>, SampleProfile::kBorderRowCountMax> pending;
    boost::unordered_flat_set<size_t> hashes;

    void add_row(std::optional<size_t> hash);
  };

  bool is_total_by_chance(const TextFields& row) const;
  size_t hash_fields(const TextFields& row) const;
  void add_total_evidence(const Row& row, TotalEvidence evidence);
  void add_other_fields(const Row& row);
  void add_first_field(const Row& row);
  void add_numbered_names(const SampleProfile::Endpoints& ids);
  bool is_account(const WordUsage& usage) const;

  const SampleProfile& profile_;
  LabelEvidence labels_;
  TransferCounts counts_;
  ShapeSet shapes_ = 0;  // of the rows without a word
  boost::unordered_flat_map<size_t, WordUsage> usage_by_hash_;
  InnerHashes inner_first_fields_;
  InnerHashes inner_ids_;
  boost::unordered_flat_map<size_t, FirstFieldUsage> usage_by_first_field_hash_;
  uint64_t row_number_ = 0;
  ShapeSet unlabeled_shapes_ = 0;  // of the rows whose first field is no label
  boost::unordered_flat_set<size_t> numberless_source_hashes_;
  std::optional<std::array<uint64_t, 2>> first_number_range_;
  ColumnSums sums_;
  boost::unordered_flat_map<size_t, LabelUsage> label_usage_by_ids_hash_;
  boost::unordered_flat_map<size_t, TotalEvidence> total_evidence_by_row_hash_;
  boost::unordered_flat_set<size_t> long_sum_row_hashes_;
  // The hash of the IDs of the rows that have the digit pattern, or nothing if those differ.
  boost::unordered_flat_map<size_t, std::optional<size_t>> row_hash_by_pattern_hash_;
  bool has_many_named_accounts_ = false;
  bool has_marked_target_ = false;
  bool has_decimal_point_ = false;
};

}  // namespace roundtrip
