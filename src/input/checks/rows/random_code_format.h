// A hash or a random key has a letter or a digit at any position, so some values of its column have no digit
// and others no letter. They are neither labels nor counts. Pure.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "input/text/text_rows.h"

namespace roundtrip {

class RandomCodeFormat {
 public:
  // From the values of `columns` in `rows`.
  RandomCodeFormat(std::span<const TextFields* const> rows, std::initializer_list<size_t> columns);
  RandomCodeFormat() = default;

  // Whether the values are random codes.
  bool has_random_codes() const { return has_random_codes_; }
  // Whether the values are random codes, and `text` has their size and alphabet and is no known label.
  bool matches_code(std::string_view text) const;

 private:
  bool has_random_codes_ = false;
  uint32_t character_classes_ = 0;
  size_t bytes_min_ = SIZE_MAX;
  size_t bytes_max_ = 0;
};

}  // namespace roundtrip
