#include "results/export.h"

#include <arrow/memory_pool.h>
#include <parquet/api/writer.h>

#include "base/compute_pool.h"
#include "results/block_stream.h"
#include "results/component_table.h"
#include "results/cycle_parquet.h"
#include "results/export_file.h"
#include "results/text_output.h"

namespace roundtrip {
namespace {

constexpr int64_t kComponentRowGroupBytesMax = 2 << 20;

uint64_t write_cycle_parquet(BlobSource& blobs, std::span<const BlobRef> segments, unsigned max_length,
                             ExportFile& file) {
  CycleParquetWriter writer(file.get_stream(), max_length);
  for (const BlobRef& segment : segments) {
    visit_blocks(blobs, segment, [&](ByteSpan block) {
      writer.add_block(block);
      return true;
    });
  }
  return writer.finish();
}

std::unique_ptr<parquet::ParquetFileWriter> open_component_parquet(ExportFile& file) {
  using parquet::schema::GroupNode;
  constexpr parquet::Repetition::type kRequired = parquet::Repetition::REQUIRED;
  parquet::schema::NodeVector fields;
  for (const char* name : {"account", "component"}) {
    fields.push_back(parquet::schema::PrimitiveNode::Make(name, kRequired, parquet::LogicalType::String(),
                                                          parquet::Type::BYTE_ARRAY));
  }
  fields.push_back(parquet::schema::Int64("component_size", kRequired));
  parquet::WriterProperties::Builder properties;
  properties.memory_pool(arrow::system_memory_pool())->disable_dictionary()->disable_statistics();
  properties.compression(parquet::Compression::ZSTD)->compression_level(1);
  return parquet::ParquetFileWriter::Open(
      file.get_stream(), std::static_pointer_cast<GroupNode>(GroupNode::Make("schema", kRequired, fields)),
      properties.build());
}

void write_account_column(parquet::ColumnWriter* column, std::span<const ComponentRow> rows,
                          AccountView ComponentRow::* field) {
  Array<AccountView::DigitBuffer> digits(rows.size());
  Array<parquet::ByteArray> values(rows.size());
  for (size_t row = 0; row < rows.size(); ++row) values[row] = (rows[row].*field).get_text(digits[row]);
  static_cast<parquet::ByteArrayWriter*>(column)->WriteBatch(rows.size(), nullptr, nullptr, values.data());
}

uint64_t write_component_parquet(BlobSource& blobs, std::span<const BlobRef> shards, ExportFile& file) {
  const std::unique_ptr<parquet::ParquetFileWriter> writer = open_component_parquet(file);
  parquet::RowGroupWriter* group = nullptr;
  uint64_t row_count = 0;
  const auto write_rows = [&](std::span<const ComponentRow> rows) {
    if (group == nullptr || group->total_compressed_bytes_written() >= kComponentRowGroupBytesMax) {
      group = writer->AppendBufferedRowGroup();
    }
    write_account_column(group->column(0), rows, &ComponentRow::account);
    write_account_column(group->column(1), rows, &ComponentRow::label);
    Array<int64_t> sizes;
    for (const ComponentRow& row : rows) sizes.push_back(row.component_size);
    static_cast<parquet::Int64Writer*>(group->column(2))
        ->WriteBatch(rows.size(), nullptr, nullptr, sizes.data());
    row_count += rows.size();
    ComputePool::run_pending_jobs();
  };
  for (const BlobRef& shard : shards) visit_component_rows(blobs, shard, write_rows);
  writer->Close();
  return row_count;
}

uint64_t write_cycle_csv(BlobSource& blobs, std::span<const BlobRef> segments, unsigned max_length,
                         ExportFile& file) {
  const CycleTextOptions options{.max_length = max_length};
  file.append(format_cycle_header(options));
  CycleFormatter formatter(options, [&](std::string_view lines) { file.append(lines); });
  for (const BlobRef& segment : segments) {
    visit_blocks(blobs, segment, [&](ByteSpan block) { return formatter.add_block(block); });
  }
  return formatter.finish();
}

uint64_t write_component_csv(BlobSource& blobs, std::span<const BlobRef> shards, ExportFile& file) {
  file.append(kComponentCsvHeader);
  uint64_t row_count = 0;
  for (const BlobRef& shard : shards) {
    row_count += format_component_csv(blobs, shard, [&](std::string_view lines) { file.append(lines); });
  }
  return row_count;
}

// `write_rows(ExportFile&)` returns the number of rows.
ExportedFile write_file(const std::string& location, auto write_rows) {
  ExportFile file(location);
  try {
    const uint64_t row_count = write_rows(file);
    return {row_count, file.finish()};
  } catch (const parquet::ParquetException& error) {
    file.check_stream();
    throw Error(ErrorCode::kInternal, "cannot export to {}: {}", location, error.what());
  }
}

}  // namespace

ExportedFile export_cycles(BlobSource& blobs, std::span<const BlobRef> segments, unsigned max_length,
                           ExportFormat format, const std::string& location) {
  const auto write_rows = format == ExportFormat::kParquet ? write_cycle_parquet : write_cycle_csv;
  return write_file(location,
                    [&](ExportFile& file) { return write_rows(blobs, segments, max_length, file); });
}

ExportedFile export_components(BlobSource& blobs, std::span<const BlobRef> shards, ExportFormat format,
                               const std::string& location) {
  const auto write_rows = format == ExportFormat::kParquet ? write_component_parquet : write_component_csv;
  return write_file(location, [&](ExportFile& file) { return write_rows(blobs, shards, file); });
}

}  // namespace roundtrip
