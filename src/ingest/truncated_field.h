// A file that was cut inside its last field has no final line end, and that field is unlike the rest of its
// column. `values` are those of other rows. Pure.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <string>
#include <string_view>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// Whether `spec` states the size of every file, so that none can be cut.
bool has_manifest_with_sizes(const InputSpec& spec);

// The other IDs have digits and one size, and `id` is shorter; or they vary, and it is much shorter than all.
// Among IBANs, `id` is compared with the size that its country prescribes.
bool is_truncated_id(std::string_view id, std::span<const std::string_view> values);

// The other values have one format, such as that of a date or of two decimal places, and `value` has only the
// start of it.
bool is_truncated_value(std::string_view value, std::span<const std::string_view> values);

// Whether `id` could be the start of a longer IBAN.
bool could_start_iban(std::string_view id);

// What the IDs of a whole file show about a last ID that could_start_iban, however rare IBANs are in it. A
// code is an ID of ASCII letters, digits and spaces that is no integer, no longer word and no IBAN.
class IbanEvidence {
 public:
  void add_id(std::string_view id);

  // Whether the file has codes of which `id` could be another. Further IDs do not revoke that.
  bool has_similar_codes(std::string_view id) const;
  // Only after the whole file, which ends with `id`.
  bool is_truncated_iban(std::string_view id) const;

 private:
  struct CodeUsage {
    uint64_t code_count = 0;
    uint64_t code_sizes = 0;           // bit N is set if a code has N bytes
    uint64_t repeated_code_sizes = 0;  // likewise, if several have
  };
  struct PrefixUsage {
    uint64_t iban_count = 0;  // of the IDs with the size of that country
    bool has_valid_iban = false;
    CodeUsage all_codes;
    CodeUsage codes_without_bics;

    // The codes that are compared with the last ID `id`.
    const CodeUsage& select_codes(std::string_view id) const;
  };

  boost::unordered_flat_map<std::string, PrefixUsage> usage_by_prefix_;  // the first two bytes
};

}  // namespace roundtrip
