// The words and marks that reports write in the rows around their data. Pure.
#pragma once

#include <cstdint>
#include <string_view>

#include "input/values/prefix_filter.h"

namespace roundtrip {

enum class LabelKind : uint8_t {
  kNone,
  kRule,           // "-----"
  kColumnName,     // "debit"
  kType,           // "varchar(20)"
  kTotal,          // "Grand total"
  kPossibleTotal,  // "All", which could also be a name
};

LabelKind classify_label(std::string_view text);
// Contains every text whose kind is not kNone.
const PrefixFilter& get_label_prefixes();

inline constexpr size_t kRecordCodeBytesMax = 3;

// In the first column of a file that has several types of record.
bool is_detail_record_code(std::string_view text);
bool is_control_record_code(std::string_view text);
// Whether the word `text` could mark a trailer as well as a transfer, as "MANUAL" and "T" could.
bool could_label_transfer(std::string_view text);
// What ISO 20022 and SWIFT MT messages have in place of a missing reference.
bool is_reference_placeholder(std::string_view text);
// Where record types are numbers, those of trailers start with 8 or 9.
bool is_numeric_trailer_code(std::string_view text);

}  // namespace roundtrip
