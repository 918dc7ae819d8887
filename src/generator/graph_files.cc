// Writes a GraphModel with the columns `source` and `target`.
#include <arrow/api.h>
#include <arrow/io/interfaces.h>
#include <parquet/arrow/writer.h>
#include <parquet/exception.h>

#include <algorithm>

#include "base/array.h"
#include "generator/part_files.h"

namespace roundtrip {
namespace {

// Also the size of a Parquet row group.
constexpr uint64_t kBatchRowsMax = 1 << 19;

// The rows [begin, end) of the graph.
struct RowRange {
  uint64_t begin;
  uint64_t end;
};

void write_csv(const GraphModel& model, GeneratedIdFormat format, RowRange rows,
               arrow::io::OutputStream& file) {
  PARQUET_THROW_NOT_OK(file.Write("source,target\n"));
  Array<char> text(kBatchRowsMax * 2 * (kIdBytesMax + 1));
  for (uint64_t begin = rows.begin; begin < rows.end; begin += kBatchRowsMax) {
    char* position = text.data();
    for (uint64_t index = begin; index < std::min(begin + kBatchRowsMax, rows.end); ++index) {
      const GeneratedEdge edge = model.draw_edge(index);
      position = write_account_id(position, edge.source, format);
      *position++ = ',';
      position = write_account_id(position, edge.target, format);
      *position++ = '\n';
    }
    PARQUET_THROW_NOT_OK(file.Write(text.data(), position - text.data()));
  }
}

void write_parquet(const GraphModel& model, GeneratedIdFormat format, RowRange rows,
                   const std::shared_ptr<arrow::io::OutputStream>& file) {
  const auto type = get_account_id_type(format);
  const auto schema =
      arrow::schema({arrow::field("source", type, false), arrow::field("target", type, false)});
  const auto writer = open_parquet_writer(*schema, file);
  PARQUET_ASSIGN_OR_THROW(auto builder,
                          arrow::RecordBatchBuilder::Make(schema, arrow::default_memory_pool()));
  for (uint64_t begin = rows.begin; begin < rows.end; begin += kBatchRowsMax) {
    for (uint64_t index = begin; index < std::min(begin + kBatchRowsMax, rows.end); ++index) {
      const GeneratedEdge edge = model.draw_edge(index);
      append_account_id(*builder->GetField(0), edge.source, format);
      append_account_id(*builder->GetField(1), edge.target, format);
    }
    PARQUET_ASSIGN_OR_THROW(auto batch, builder->Flush());
    PARQUET_THROW_NOT_OK(writer->WriteTable(*arrow::Table::Make(schema, batch->columns()), kBatchRowsMax));
  }
  PARQUET_THROW_NOT_OK(writer->Close());
}

RowRange get_part_rows(uint64_t row_count, uint64_t part, uint32_t part_count) {
  const auto get_begin = [&](__uint128_t index) {
    return static_cast<uint64_t>(index * row_count / part_count);
  };
  return {get_begin(part), get_begin(part + 1)};
}

}  // namespace

GeneratorSummary generate_graph(const GraphGeneratorOptions& options,
                                const std::filesystem::path& output_directory) {
  const GraphModel model(options.graph);
  const PartFileOptions& files = options.files;
  return write_part_files(files, options.part_count, output_directory, [&](uint32_t part, const auto& file) {
    const RowRange rows = get_part_rows(model.get_edge_count(), part, options.part_count);
    if (files.file_format == GeneratedFileFormat::kCsv) {
      write_csv(model, files.id_format, rows, *file);
    } else {
      write_parquet(model, files.id_format, rows, file);
    }
    return rows.end - rows.begin;
  });
}

}  // namespace roundtrip
