// What the first rows of a text file show about its transfers. Every split of a file has the same sample, so
// a verdict that depends on the profile does not depend on the splits. Pure.
#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string_view>
#include <vector>

#include "input/checks/rows/random_code_format.h"
#include "input/text/text_layout.h"
#include "input/values/field_text.h"

namespace roundtrip {

enum class IdForm : uint8_t {
  kEmpty,
  kInteger,
  kPunctuatedNumber,  // "9.50", "2026-01-05"
  kCode,              // "DE89 3704", "user7"
  kPhrase,            // "Page 2"
  kWord,              // no digit
};
IdForm classify_id(std::string_view id);

// A number with two decimal places.
bool is_amount(std::string_view field);

// A set of shapes. The shape of an integer is its digit count, and that of any other ID is its form.
using ShapeSet = uint64_t;
ShapeSet get_id_shape(std::string_view id, IdForm form);
inline ShapeSet get_id_shape(std::string_view id) { return get_id_shape(id, classify_id(id)); }
// Whether a count or a sum is unlikely to have one of `shapes`.
bool are_distinctive_shapes(ShapeSet shapes);

// The transfer counts that a subtotal or a trailer may state.
struct TransferCounts {
  enum Scope : uint8_t { kSinceSubtotal, kSinceHeader, kSinceFileStart };

  void add_transfers(uint64_t count) {
    for (uint64_t& value : values) value += count;
  }
  // Also resets the narrower scopes.
  void reset_scope(Scope scope) {
    std::fill_n(values.begin(), scope + 1, 0);
    exact_scope_count = std::max<size_t>(exact_scope_count, scope + 1);
  }
  bool contains_count(std::string_view field) const {
    const auto count = try_parse_unsigned(field);
    return count > 0 && std::ranges::count(values, *count) > 0;
  }

  std::array<uint64_t, 3> values{};  // by scope
  size_t exact_scope_count = 3;      // the other values omit the transfers of earlier splits
};

class SampleProfile {
 public:
  using Endpoints = std::array<std::string_view, 2>;

  // A batch trailer and a file trailer, or a row of units and a row of types.
  static constexpr size_t kBorderRowCountMax = 2;

  // `layout` outlives the profile.
  explicit SampleProfile(const TextLayout& layout);

  // Of a composite ID, these are the part with the most distinct values.
  uint32_t get_id_column(size_t role) const { return id_columns_[role]; }
  Endpoints get_ids(const TextFields& row) const;
  // Whether `ids` are the header's names, in any letter case.
  bool are_header_names(const Endpoints& ids) const;

  // The sample rows that are least likely to be anything but transfers.
  const std::vector<const TextFields*>& get_typical_rows() const { return typical_rows_; }
  // Whether `predicate` holds for `column` of all typical rows. False if there are fewer than two.
  template <class Predicate>
  bool holds_for_column(size_t column, Predicate predicate) const {
    return typical_rows_.size() >= 2 && std::ranges::all_of(typical_rows_, [&](const TextFields* row) {
             return predicate(trim_spaces((*row)[column]));
           });
  }

  // A column that is no endpoint, and whose typical values are numbers or times, apart from at most half
  // that are missing. One without missing values is preferred.
  std::optional<uint32_t> get_number_column() const { return number_column_; }
  // Whether the number column of `row` has no digit, and no missing value like those of the typical rows.
  bool lacks_number(const TextFields& row) const;
  // The columns of numbers whose values can be added.
  const std::vector<uint32_t>& get_summable_columns() const { return summable_columns_; }
  // The numbers of `row` by summable column and reading, with 0 for each that the sample shows to be no long
  // sum.
  std::vector<double> list_possible_sums(const TextFields& row) const;
  // Whether an ID has the form of a label, and the other one has too or is no typical ID.
  bool lacks_account_id(const Endpoints& ids) const;
  // Whether the first column is no endpoint, and mostly holds consecutive integers.
  bool has_row_numbers() const;
  // Whether the first column is no endpoint, and has the codes of detail and control records.
  bool has_record_codes() const { return has_record_codes_; }
  // Whether both IDs of most rows have digits.
  bool has_digit_ids() const { return has_digit_ids_; }
  // Like classify_id, but a random code like those of the typical rows is a kCode, whatever its characters.
  IdForm get_id_form(std::string_view id) const;
  ShapeSet get_shape(std::string_view id) const { return get_id_shape(id, get_id_form(id)); }
  // Whether `field` is a random code like the typical values of `column`.
  bool is_random_code(std::string_view field, size_t column) const {
    return code_formats_[column].matches_code(field);
  }
  // Whether an ID of `form` stands out as a possible label.
  bool is_label_form(IdForm form) const {
    return has_digit_ids_ && (form == IdForm::kWord || (form == IdForm::kPhrase && !has_phrase_ids_));
  }
  bool has_spaces_in_ids() const { return has_spaces_in_ids_; }
  // Whether there are several rows, and nearly all their IDs have one form.
  bool has_uniform_ids() const { return has_uniform_ids_; }
  // Whether the IDs are uniform, or there are many rows and at most one has a label.
  bool are_labels_unusual() const { return are_labels_unusual_; }
  // The shapes that an account may have: all of them, unless the IDs are uniform.
  ShapeSet get_account_shapes() const { return has_uniform_ids_ ? shapes_ : ~ShapeSet{0}; }
  // Of the typical rows.
  ShapeSet get_shapes() const { return shapes_; }
  bool has_integer_ids() const;
  // Whether a count or a sum is unlikely to have the shape of an ID.
  bool are_shapes_distinctive() const;
  // Whether `id` has the shape of the typical IDs, and a size within their range.
  bool is_typical_id(std::string_view id) const;
  // Whether the typical IDs have digits, and all differ in size or all in their letters from the name `id`.
  bool is_foreign_name(std::string_view id) const;
  // Whether `id` is an endpoint of a sample row that differs from `row` and is no possible trailer.
  bool is_known_id(std::string_view id, const TextFields& row) const;

 private:
  void select_id_columns();
  void select_number_column();
  void add_summable_column(uint32_t column);
  std::vector<std::vector<const TextFields*>> list_sections();
  void add_section(std::span<const TextFields* const> rows, bool is_first);
  bool has_label(const TextFields& row) const;
  // Whether the IDs of `row` are like "node1" and "node2", unlike those of the other sample rows.
  bool has_unique_numbered_names(const TextFields& row) const;

  const TextLayout& layout_;
  std::array<uint32_t, 2> id_columns_;
  std::vector<const TextFields*> typical_rows_;
  // The row that has the ID, or null if different rows do.
  boost::unordered_flat_map<std::string_view, const TextFields*> row_by_id_;
  RandomCodeFormat id_code_format_;
  std::vector<RandomCodeFormat> code_formats_;  // by column
  std::optional<uint32_t> number_column_;
  std::vector<uint32_t> summable_columns_;
  std::vector<double> long_sum_thresholds_;  // by summable column and reading
  bool has_missing_numbers_ = false;
  bool has_record_codes_ = false;
  bool has_digit_ids_ = false;
  bool has_uniform_ids_ = false;
  bool are_labels_unusual_ = false;
  bool has_phrase_ids_ = false;
  bool has_spaces_in_ids_ = false;
  ShapeSet shapes_ = 0;
  size_t id_bytes_min_ = SIZE_MAX;
  size_t id_bytes_max_ = 0;
};

}  // namespace roundtrip
