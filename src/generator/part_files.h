// Writes the part files of a generated input in parallel.
#pragma once

#include <arrow/io/type_fwd.h>
#include <arrow/type_fwd.h>
#include <parquet/type_fwd.h>

#include <functional>
#include <memory>

#include "generator/generator.h"

namespace roundtrip {

inline constexpr uint32_t kPartCountMax = 100'000;
inline constexpr size_t kIdBytesMax = 22;

// Writes at most kIdBytesMax bytes and returns their end. An IBAN has the German layout, valid check digits,
// one of 1,000 bank codes, and `account`, which is below 10^10, as its account number.
char* write_account_id(char* target, uint64_t account, GeneratedIdFormat format);
std::shared_ptr<arrow::DataType> get_account_id_type(GeneratedIdFormat format);
// `column` has the type of get_account_id_type.
void append_account_id(arrow::ArrayBuilder& column, uint64_t account, GeneratedIdFormat format);

std::unique_ptr<parquet::arrow::FileWriter> open_parquet_writer(
    const arrow::Schema& schema, const std::shared_ptr<arrow::io::OutputStream>& file);

// Writes one part and returns its row count. It is called on several threads.
using PartWriter =
    std::function<uint64_t(uint32_t part, const std::shared_ptr<arrow::io::OutputStream>& file)>;

// Writes the parts that `options` selects from `part_count` parts. See generate_graph.
GeneratorSummary write_part_files(const PartFileOptions& options, uint32_t part_count,
                                  const std::filesystem::path& output_directory,
                                  const PartWriter& write_part);

}  // namespace roundtrip
