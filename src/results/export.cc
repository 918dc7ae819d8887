#include "results/export.h"

#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>
#include <parquet/api/writer.h>

#include <exception>

#include "base/compute_pool.h"
#include "base/crash_point.h"
#include "results/component_table.h"
#include "results/cycle_parquet.h"
#include "results/text_output.h"

namespace roundtrip {
namespace {

constexpr int64_t kComponentRowGroupBytesMax = 2 << 20;

// Keeps the file's first error, because Parquet's writer would drop its code.
class ExportStream : public arrow::io::OutputStream {
 public:
  explicit ExportStream(ExportFile& file) : file_(file) {}

  arrow::Status Write(const void* data, int64_t size) override {
    try {
      if (!error_) file_.append({static_cast<const char*>(data), static_cast<size_t>(size)});
    } catch (const Error&) {
      error_ = std::current_exception();
    }
    position_ += size;
    return error_ ? arrow::Status::IOError("the export file is not writable") : arrow::Status::OK();
  }
  arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

  void rethrow_error() const {
    if (error_) std::rethrow_exception(error_);
  }

 private:
  ExportFile& file_;
  int64_t position_ = 0;
  std::exception_ptr error_;
};

using StreamPointer = std::shared_ptr<arrow::io::OutputStream>;

// `write_rows(const StreamPointer&)` returns the number of rows.
uint64_t write_parquet(ExportFile& file, auto write_rows) {
  const auto stream = std::make_shared<ExportStream>(file);
  try {
    const uint64_t row_count = write_rows(stream);
    stream->rethrow_error();
    return row_count;
  } catch (const parquet::ParquetException& error) {
    stream->rethrow_error();
    throw Error(ErrorCode::kInternal, "cannot write a Parquet file: {}", error.what());
  }
}

uint64_t write_cycle_parquet(BlobSource& blobs, std::span<const BlobRef> segments, BlockSubset subset,
                             unsigned max_length, const StreamPointer& stream) {
  CycleParquetWriter writer(stream, max_length);
  for (const BlobRef& segment : segments) {
    visit_block_subset(blobs, segment, subset, [&](ByteSpan block) {
      writer.add_block(block);
      return true;
    });
  }
  return writer.finish();
}

std::unique_ptr<parquet::ParquetFileWriter> open_component_parquet(const StreamPointer& stream) {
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
      stream, std::static_pointer_cast<GroupNode>(GroupNode::Make("schema", kRequired, fields)),
      properties.build());
}

void write_account_column(parquet::ColumnWriter* column, std::span<const ComponentRow> rows,
                          AccountView ComponentRow::* field) {
  Array<AccountView::DigitBuffer> digits(rows.size());
  Array<parquet::ByteArray> values(rows.size());
  for (size_t row = 0; row < rows.size(); ++row) values[row] = (rows[row].*field).get_text(digits[row]);
  static_cast<parquet::ByteArrayWriter*>(column)->WriteBatch(rows.size(), nullptr, nullptr, values.data());
}

uint64_t write_component_parquet(BlobSource& blobs, std::span<const BlobRef> shards,
                                 const StreamPointer& stream) {
  const std::unique_ptr<parquet::ParquetFileWriter> writer = open_component_parquet(stream);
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

uint64_t write_cycle_csv(BlobSource& blobs, std::span<const BlobRef> segments, BlockSubset subset,
                         unsigned max_length, ExportFile& file) {
  const CycleTextOptions options{.max_length = max_length};
  file.append(format_cycle_header(options));
  CycleFormatter formatter(options, [&](std::string_view lines) { file.append(lines); });
  for (const BlobRef& segment : segments) {
    visit_block_subset(blobs, segment, subset, [&](ByteSpan block) { return formatter.add_block(block); });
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

ExportedFile finish_file(ExportFile& file, uint64_t row_count) {
  hit_crash_point("export.before_part_finish");
  return {row_count, file.finish()};
}

}  // namespace

ExportedFile export_cycles(BlobSource& blobs, std::span<const BlobRef> segments, unsigned max_length,
                           ExportFormat format, ExportFile& file, BlockSubset subset) {
  if (format == ExportFormat::kCsv)
    return finish_file(file, write_cycle_csv(blobs, segments, subset, max_length, file));
  const auto write_rows = [&](const StreamPointer& stream) {
    return write_cycle_parquet(blobs, segments, subset, max_length, stream);
  };
  return finish_file(file, write_parquet(file, write_rows));
}

ExportedFile export_components(BlobSource& blobs, std::span<const BlobRef> shards, ExportFormat format,
                               ExportFile& file) {
  if (format == ExportFormat::kCsv) return finish_file(file, write_component_csv(blobs, shards, file));
  const auto write_rows = [&](const StreamPointer& stream) {
    return write_component_parquet(blobs, shards, stream);
  };
  return finish_file(file, write_parquet(file, write_rows));
}

}  // namespace roundtrip
