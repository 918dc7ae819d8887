// A word in a first column that is no endpoint may be a type, a memo or a reference of a transfer, or the
// label of a control record. This collects how a file uses each such label. Pure.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <string_view>

#include "input/checks/rows/sample_profile.h"

namespace roundtrip {

class LabelEvidence {
 public:
  using Endpoints = SampleProfile::Endpoints;

  // `profile` outlives the evidence.
  explicit LabelEvidence(const SampleProfile& profile) : profile_(profile) {}

  // The rows, repeated headers included, arrive in file order.
  void add_row(std::string_view label, const Endpoints& ids);

  // Of the rows in which no ID is a row count. The set only grows.
  ShapeSet get_transfer_shapes() const { return transfer_shapes_; }
  // Whether a row with `label` has no row count as an ID, or the start of the file has too few rows with it.
  // Further rows do not revoke that. `is_incomplete` is as in marks_subtotals.
  bool excludes_subtotals(std::string_view label, bool is_incomplete) const;
  // Whether several rows have `label`, and each has a row count as an ID.
  bool has_repeated_counts(std::string_view label) const;
  // Only after the whole file: whether the rows with `label` state row counts, and not by chance, and one is
  // too far from the end of its section to be a trailer. `ids` are those of one of them, and `is_incomplete`
  // is whether that row lacks a field of a transfer.
  bool marks_subtotals(std::string_view label, const Endpoints& ids, bool is_incomplete) const;

  // Whether a row with `label` resembles a transfer and follows one. Further rows do not revoke that.
  bool marks_transfer(std::string_view label) const { return get_usage(label).marks_transfer; }
  // Whether a row with the code of a control record and `ids` follows no transfer, and does not end its
  // section.
  bool follows_inner_trailer(std::string_view code, const Endpoints& ids) const;

 private:
  struct Usage {
    uint64_t row_count = 0;
    uint64_t large_count_row_count = 0;
    uint64_t prefix_row_count = 0;  // among the first kPrefixRowCount rows
    double match_probability = 1;   // that transfers state all these row counts by chance
    uint64_t next_row_index = 0;    // after the last row with the label
    bool has_row_without_count = false;
    bool has_inner_row = false;
    bool marks_transfer = false;
  };

  struct PendingRow {
    size_t label_hash;
    std::optional<size_t> second_trailer_hash;
  };

  Usage get_usage(std::string_view label) const;
  // The ID of the next row that equals a count of the rows above it. `usage` is that of its label.
  std::optional<uint64_t> find_stated_count(const Endpoints& ids, const Usage& usage) const;
  void add_pending_row(PendingRow row);
  void record_second_trailer(const PendingRow& inner_row);

  const SampleProfile& profile_;
  boost::unordered_flat_map<size_t, Usage> usage_by_hash_;
  boost::unordered_flat_set<size_t> second_trailer_hashes_;  // of inner rows
  // The last rows, which may still turn out to end their section.
  std::array<std::optional<PendingRow>, SampleProfile::kBorderRowCountMax> pending_rows_;
  std::array<std::optional<uint64_t>, 2> previous_numbers_;  // by role
  TransferCounts counts_;                                    // of the rows without a row count
  uint64_t row_index_ = 0;
  uint64_t section_row_index_ = 0;  // of the first row below the last header
  ShapeSet transfer_shapes_ = 0;
  bool follows_transfer_ = true;
};

}  // namespace roundtrip
