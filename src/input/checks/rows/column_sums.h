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

// "13.094" may be a fraction or a whole number, so each column is added in both readings.
constexpr size_t kSummandReadingCount = 2;
std::array<std::optional<double>, kSummandReadingCount> list_summand_readings(std::string_view field);

// In the order of increasing certainty.
enum class TotalEvidence : uint8_t {
  kNone,
  kMagnitude,  // a number is near the row count, or over twice as large as all above it
  kShortSum,   // a number is the sum of one or two rows since the last subtotal, or of those since any label
  kEquality,   // a number is the sum or the count since the last subtotal, the header or the file's start
  kLongSum,    // a number is the sum of many rows, up to their rounding, and is larger than all above it
};

// A kLongSum is over this many times as large as every number above it. A file has few such records, so its
// size hardly raises the chance of a match.
constexpr double kLongSumRatioMin = 1.25;

class ColumnSums {
 public:
  // The rows arrive in file order, each with the same columns. Only one that `has_label` can be a subtotal,
  // which is not added to the sums.
  TotalEvidence add_row(std::span<const std::string_view> fields, bool has_label);
  void start_section();
  // Whether no later row with `values`, by column and reading, can be a kLongSum.
  bool excludes_long_sum(std::span<const double> values) const;

 private:
  struct Sum {
    long double value = 0;
    uint64_t summand_count = 0;  // without zeros
    uint64_t row_count = 0;

    void add_value(double summand);
  };
  struct Column {
    std::array<Sum, 3> sums;  // by TransferCounts::Scope
    Sum since_label;          // recovers from a subtotal that was inexact
    Sum of_all_rows;          // also of those that were a subtotal by chance
    double magnitude_max = 0;
    double magnitude_max_above_labels = 0;  // without the rows with labels that directly precede the next
    bool has_integers = false;              // so that a value may equal the row count by chance
    bool is_refuted = false;                // the column has a decimal point, against this reading
    std::optional<double> previous;
    std::optional<double> current;
  };

  static bool is_long_sum(const Column& column);
  static TotalEvidence find_evidence(const Column& column, std::string_view field);

  std::vector<Column> columns_;  // one for each reading
};

}  // namespace roundtrip
