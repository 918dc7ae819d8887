// A subtotal may have any label, but it states the sum or the count of the rows above it. This compares each
// row with the running sums of a file's columns of numbers. Pure.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace roundtrip {

// A number with either decimal separator, and optionally with a currency before or after it.
std::optional<double> try_parse_summand(std::string_view field);

// In the order of increasing certainty.
enum class TotalEvidence : uint8_t {
  kNone,
  kMagnitude,  // a number is near the row count, or over twice as large as all above it
  kShortSum,   // a number is the sum of the one or two rows since the last subtotal
  kEquality,   // a number is the sum or the count since the last subtotal, the header or the file's start
};

class ColumnSums {
 public:
  // The rows arrive in file order, each with the same columns. Only one that `has_label` can be a subtotal,
  // which is not added to the sums.
  TotalEvidence add_row(std::span<const std::string_view> fields, bool has_label);
  void start_section();

 private:
  struct Sum {
    long double value = 0;
    uint64_t summand_count = 0;  // without zeros
    uint64_t row_count = 0;
  };
  struct Column {
    std::array<Sum, 3> sums;  // by TransferCounts::Scope
    double magnitude_max = 0;
    std::optional<double> previous;
    std::optional<double> current;
  };

  static TotalEvidence find_evidence(const Column& column, std::string_view field);

  std::vector<Column> columns_;
};

}  // namespace roundtrip
