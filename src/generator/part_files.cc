#include "generator/part_files.h"

#include <arrow/api.h>
#include <arrow/io/file.h>
#include <fmt/compile.h>
#include <parquet/arrow/writer.h>
#include <parquet/exception.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/hash.h"

namespace roundtrip {
namespace {

std::string get_part_name(const PartFileOptions& options, uint64_t part) {
  return fmt::format("part-{:05}.{}", part,
                     options.file_format == GeneratedFileFormat::kCsv ? "csv" : "parquet");
}

// Returns the row count.
uint64_t write_part_file(const PartWriter& write_part, uint32_t part, const std::filesystem::path& path) {
  const std::filesystem::path temporary_path = path.parent_path() / ("." + path.filename().string());
  uint64_t row_count = 0;
  try {
    PARQUET_ASSIGN_OR_THROW(auto file, arrow::io::FileOutputStream::Open(temporary_path));
    row_count = write_part(part, file);
    PARQUET_THROW_NOT_OK(file->Close());
  } catch (const parquet::ParquetException& exception) {
    throw Error(ErrorCode::kInternal, "cannot write {}: {}", path.string(), exception.what());
  }
  std::filesystem::rename(temporary_path, path);
  return row_count;
}

void check_part_options(const PartFileOptions& options, uint32_t part_count) {
  if (part_count == 0 || part_count > kPartCountMax) {
    throw Error(ErrorCode::kInvalidInput, "part count must be between 1 and {}, got {}", kPartCountMax,
                part_count);
  }
  if (options.first_part >= part_count) {
    throw Error(ErrorCode::kInvalidInput, "first part must be less than the part count {}, got {}",
                part_count, options.first_part);
  }
  if (options.part_stride == 0)
    throw Error(ErrorCode::kInvalidInput, "part stride must be at least 1, got 0");
}

void prepare_output_directory(const PartFileOptions& options, uint32_t part_count,
                              const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error)
    throw Error(ErrorCode::kInvalidInput, "cannot create {}: {}", directory.string(), error.message());
  std::set<std::string> part_names;
  for (uint32_t part = 0; part < part_count; ++part) part_names.insert(get_part_name(options, part));
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (name.starts_with("part-") && !part_names.contains(name)) {
      throw Error(ErrorCode::kInvalidInput,
                  "{} is a part of another graph; remove it or use another directory", entry.path().string());
    }
  }
}

}  // namespace

char* write_account_id(char* target, uint64_t account, GeneratedIdFormat format) {
  if (format == GeneratedIdFormat::kInteger) return fmt::format_to(target, FMT_COMPILE("{}"), account);
  constexpr uint64_t kCountrySuffix = 131400;  // "DE00" as digits (ISO 7064)
  const uint64_t bank_code = 10'000'000 + select_bucket(mix_bits(account), 1000) * 89'989;
  const uint64_t bban = bank_code * 10'000'000'000 + account;
  const uint64_t check_digits = 98 - (bban % 97 * 1'000'000 + kCountrySuffix) % 97;
  return fmt::format_to(target, FMT_COMPILE("DE{:02}{}"), check_digits, bban);
}

std::shared_ptr<arrow::DataType> get_account_id_type(GeneratedIdFormat format) {
  return format == GeneratedIdFormat::kInteger ? arrow::int64() : arrow::utf8();
}

void append_account_id(arrow::ArrayBuilder& column, uint64_t account, GeneratedIdFormat format) {
  if (format == GeneratedIdFormat::kInteger) {
    PARQUET_THROW_NOT_OK(static_cast<arrow::Int64Builder&>(column).Append(static_cast<int64_t>(account)));
    return;
  }
  char text[kIdBytesMax];
  const std::string_view id(text, write_account_id(text, account, format));
  PARQUET_THROW_NOT_OK(static_cast<arrow::StringBuilder&>(column).Append(id));
}

std::unique_ptr<parquet::arrow::FileWriter> open_parquet_writer(
    const arrow::Schema& schema, const std::shared_ptr<arrow::io::OutputStream>& file) {
  const auto properties = parquet::WriterProperties::Builder()
                              .compression(arrow::Compression::ZSTD)
                              ->disable_dictionary()
                              ->build();
  PARQUET_ASSIGN_OR_THROW(
      auto writer, parquet::arrow::FileWriter::Open(schema, arrow::default_memory_pool(), file, properties));
  return writer;
}

GeneratorSummary write_part_files(const PartFileOptions& options, uint32_t part_count,
                                  const std::filesystem::path& output_directory,
                                  const PartWriter& write_part) {
  check_part_options(options, part_count);
  prepare_output_directory(options, part_count, output_directory);

  const uint64_t file_count = (part_count - options.first_part - 1) / options.part_stride + 1;
  std::atomic<uint64_t> next_file = 0;
  std::atomic<uint64_t> row_count = 0;
  std::atomic<uint64_t> file_bytes = 0;
  const auto write_parts = [&] {
    for (uint64_t file = next_file++; file < file_count; file = next_file++) {
      const auto part = static_cast<uint32_t>(options.first_part + file * options.part_stride);
      const std::filesystem::path path = output_directory / get_part_name(options, part);
      row_count += write_part_file(write_part, part, path);
      file_bytes += std::filesystem::file_size(path);
    }
  };

  const unsigned thread_count =
      options.thread_count ? options.thread_count : std::thread::hardware_concurrency();
  std::vector<std::future<void>> writers(std::clamp<uint64_t>(thread_count, 1, file_count));
  for (auto& writer : writers) writer = std::async(std::launch::async, write_parts);
  for (auto& writer : writers) writer.get();
  return {file_count, row_count, file_bytes};
}

}  // namespace roundtrip
