// Writes seeded graphs and payments as part files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "generator/graph_model.h"

namespace roundtrip {

enum class GeneratedIdFormat : uint8_t { kInteger, kIban };
enum class GeneratedFileFormat : uint8_t { kCsv, kParquet };

struct PartFileOptions {
  GeneratedIdFormat id_format = GeneratedIdFormat::kInteger;
  GeneratedFileFormat file_format = GeneratedFileFormat::kCsv;
  // One machine's share: only the parts first_part, first_part + part_stride, ... are written.
  uint32_t first_part = 0;
  uint32_t part_stride = 1;
  // Zero selects one thread per core. The files do not depend on it.
  unsigned thread_count = 0;
};

struct GraphGeneratorOptions {
  GraphModelOptions graph;
  uint32_t part_count = 8;
  PartFileOptions files;
};

// See payment_model.h.
struct PaymentGeneratorOptions {
  uint64_t seed = 1;
  uint64_t payment_count = 1'000'000;  // rounded up to whole parts, and approximate
  PartFileOptions files;
};

struct GeneratorSummary {
  uint64_t file_count = 0;
  uint64_t row_count = 0;
  uint64_t file_bytes = 0;
  // The account IDs of the ring in each written part of payments.
  std::vector<std::vector<std::string>> planted_rings;
};

// Writes part-NNNNN.csv or part-NNNNN.parquet into `output_directory`, which it creates if needed. A file
// has its final name only once it is whole. Throws Error(kInvalidInput) for an option out of range, and when
// `output_directory` holds a part file that this graph does not have, because a job would read it too.
GeneratorSummary generate_graph(const GraphGeneratorOptions& options,
                                const std::filesystem::path& output_directory);
// Likewise.
GeneratorSummary generate_payments(const PaymentGeneratorOptions& options,
                                   const std::filesystem::path& output_directory);

}  // namespace roundtrip
