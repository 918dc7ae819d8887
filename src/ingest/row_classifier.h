// Recognizes the rows of a text file that have the field count of a transfer but are none: a later header, a
// rule, a row of units and a trailer. Only an exact repetition of the header is ignored; the others are
// reported, because each could also be a transfer. With --ids exact they are transfers. Pure.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "ingest/text_layout.h"

namespace roundtrip {

enum class HeaderMatch : uint8_t { kNone, kRepeated, kDifferent };

class RowClassifier {
 public:
  // Both arguments outlive the classifier.
  RowClassifier(const InputSpec& spec, const TextLayout& layout);

  // Fast enough for every row. If it is false, match_header returns kNone and is_rule false.
  bool needs_classification(std::string_view source, std::string_view target) const;

  HeaderMatch match_header(const TextFields& row) const;
  // Such as "-----,-----".
  bool is_rule(const TextFields& row) const;
  // For a row directly below a header: units, types or a second line of names.
  bool is_subheader(const TextFields& row) const;
  // For a row that ends the file or precedes a header. `row_count` rows precede it, if that is known.
  bool is_trailer(const TextFields& row, std::optional<uint64_t> row_count) const;

 private:
  bool is_header_name(std::string_view text) const;
  bool is_sampled_id(std::string_view id) const;
  bool repeats_header(const TextFields& row) const;
  // False if there are too few sample rows to tell.
  template <class Predicate>
  bool holds_for_column(size_t column, Predicate predicate) const;

  const InputSpec& spec_;
  const TextLayout& layout_;
  bool is_exact_;
  bool ids_have_digits_;  // in all sample rows
  bool header_has_digits_;
};

}  // namespace roundtrip
