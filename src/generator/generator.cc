#include "generator/generator.h"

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
#include <vector>

#include "base/error.h"
#include "base/hash.h"

namespace roundtrip {
namespace {

constexpr uint32_t kPartCountMax = 100'000;
// Also the size of a Parquet row group.
constexpr uint64_t kBatchRowsMax = 1 << 19;
constexpr size_t kIdBytesMax = 22;

// The rows [begin, end) of the graph.
struct RowRange {
  uint64_t begin;
  uint64_t end;
};

// Writes at most kIdBytesMax bytes and returns their end. An IBAN has the German layout, valid check digits,
// one of 1,000 bank codes, and the vertex as its account number.
char* write_id(char* target, uint64_t vertex, GeneratedIdFormat format) {
  if (format == GeneratedIdFormat::kInteger) return fmt::format_to(target, FMT_COMPILE("{}"), vertex);
  constexpr uint64_t kCountrySuffix = 131400;  // "DE00" as digits (ISO 7064)
  const uint64_t bank_code = 10'000'000 + select_bucket(mix_bits(vertex), 1000) * 89'989;
  const uint64_t account = bank_code * 10'000'000'000 + vertex;
  const uint64_t check_digits = 98 - (account % 97 * 1'000'000 + kCountrySuffix) % 97;
  return fmt::format_to(target, FMT_COMPILE("DE{:02}{}"), check_digits, account);
}

void write_csv(const GraphModel& model, GeneratedIdFormat format, RowRange rows,
               arrow::io::OutputStream& file) {
  PARQUET_THROW_NOT_OK(file.Write("source,target\n"));
  Array<char> text(kBatchRowsMax * 2 * (kIdBytesMax + 1));
  for (uint64_t begin = rows.begin; begin < rows.end; begin += kBatchRowsMax) {
    char* position = text.data();
    for (uint64_t index = begin; index < std::min(begin + kBatchRowsMax, rows.end); ++index) {
      const GeneratedEdge edge = model.draw_edge(index);
      position = write_id(position, edge.source, format);
      *position++ = ',';
      position = write_id(position, edge.target, format);
      *position++ = '\n';
    }
    PARQUET_THROW_NOT_OK(file.Write(text.data(), position - text.data()));
  }
}

void append_id(arrow::ArrayBuilder& column, uint64_t vertex, GeneratedIdFormat format) {
  if (format == GeneratedIdFormat::kInteger) {
    PARQUET_THROW_NOT_OK(static_cast<arrow::Int64Builder&>(column).Append(static_cast<int64_t>(vertex)));
    return;
  }
  char text[kIdBytesMax];
  const std::string_view id(text, write_id(text, vertex, format));
  PARQUET_THROW_NOT_OK(static_cast<arrow::StringBuilder&>(column).Append(id));
}

void write_parquet(const GraphModel& model, GeneratedIdFormat format, RowRange rows,
                   const std::shared_ptr<arrow::io::OutputStream>& file) {
  const auto type = format == GeneratedIdFormat::kInteger ? arrow::int64() : arrow::utf8();
  const auto schema =
      arrow::schema({arrow::field("source", type, false), arrow::field("target", type, false)});
  const auto properties = parquet::WriterProperties::Builder()
                              .compression(arrow::Compression::ZSTD)
                              ->disable_dictionary()
                              ->build();
  arrow::MemoryPool* pool = arrow::default_memory_pool();
  PARQUET_ASSIGN_OR_THROW(auto writer, parquet::arrow::FileWriter::Open(*schema, pool, file, properties));
  PARQUET_ASSIGN_OR_THROW(auto builder, arrow::RecordBatchBuilder::Make(schema, pool));
  for (uint64_t begin = rows.begin; begin < rows.end; begin += kBatchRowsMax) {
    for (uint64_t index = begin; index < std::min(begin + kBatchRowsMax, rows.end); ++index) {
      const GeneratedEdge edge = model.draw_edge(index);
      append_id(*builder->GetField(0), edge.source, format);
      append_id(*builder->GetField(1), edge.target, format);
    }
    PARQUET_ASSIGN_OR_THROW(auto batch, builder->Flush());
    PARQUET_THROW_NOT_OK(writer->WriteTable(*arrow::Table::Make(schema, batch->columns()), kBatchRowsMax));
  }
  PARQUET_THROW_NOT_OK(writer->Close());
}

std::string get_part_name(const GeneratorOptions& options, uint64_t part) {
  return fmt::format("part-{:05}.{}", part,
                     options.file_format == GeneratedFileFormat::kCsv ? "csv" : "parquet");
}

RowRange get_part_rows(uint64_t row_count, uint64_t part, uint32_t part_count) {
  const auto get_begin = [&](__uint128_t index) {
    return static_cast<uint64_t>(index * row_count / part_count);
  };
  return {get_begin(part), get_begin(part + 1)};
}

void write_part(const GraphModel& model, const GeneratorOptions& options, RowRange rows,
                const std::filesystem::path& path) {
  const std::filesystem::path temporary_path = path.parent_path() / ("." + path.filename().string());
  try {
    PARQUET_ASSIGN_OR_THROW(auto file, arrow::io::FileOutputStream::Open(temporary_path));
    if (options.file_format == GeneratedFileFormat::kCsv) {
      write_csv(model, options.id_format, rows, *file);
    } else {
      write_parquet(model, options.id_format, rows, file);
    }
    PARQUET_THROW_NOT_OK(file->Close());
  } catch (const parquet::ParquetException& exception) {
    throw Error(ErrorCode::kInternal, "cannot write {}: {}", path.string(), exception.what());
  }
  std::filesystem::rename(temporary_path, path);
}

void check_part_options(const GeneratorOptions& options) {
  if (options.part_count == 0 || options.part_count > kPartCountMax) {
    throw Error(ErrorCode::kInvalidInput, "part count must be between 1 and {}, got {}", kPartCountMax,
                options.part_count);
  }
  if (options.first_part >= options.part_count) {
    throw Error(ErrorCode::kInvalidInput, "first part must be less than the part count {}, got {}",
                options.part_count, options.first_part);
  }
  if (options.part_stride == 0)
    throw Error(ErrorCode::kInvalidInput, "part stride must be at least 1, got 0");
}

void prepare_output_directory(const GeneratorOptions& options, const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error)
    throw Error(ErrorCode::kInvalidInput, "cannot create {}: {}", directory.string(), error.message());
  std::set<std::string> part_names;
  for (uint32_t part = 0; part < options.part_count; ++part) part_names.insert(get_part_name(options, part));
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (name.starts_with("part-") && !part_names.contains(name)) {
      throw Error(ErrorCode::kInvalidInput,
                  "{} is a part of another graph; remove it or use another directory", entry.path().string());
    }
  }
}

}  // namespace

GeneratorSummary generate_graph(const GeneratorOptions& options,
                                const std::filesystem::path& output_directory) {
  check_part_options(options);
  const GraphModel model(options.graph);
  prepare_output_directory(options, output_directory);

  const uint64_t file_count = (options.part_count - options.first_part - 1) / options.part_stride + 1;
  std::atomic<uint64_t> next_file = 0;
  std::atomic<uint64_t> row_count = 0;
  std::atomic<uint64_t> file_bytes = 0;
  const auto write_parts = [&] {
    for (uint64_t file = next_file++; file < file_count; file = next_file++) {
      const uint64_t part = options.first_part + file * options.part_stride;
      const RowRange rows = get_part_rows(model.get_edge_count(), part, options.part_count);
      const std::filesystem::path path = output_directory / get_part_name(options, part);
      write_part(model, options, rows, path);
      row_count += rows.end - rows.begin;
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
