#include "results/export/export.h"

#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>
#include <parquet/api/writer.h>

#include <exception>

#include "base/compute_pool.h"
#include "base/crash_point.h"
#include "results/component_table.h"
#include "results/export/cycle_parquet.h"
#include "results/text_output.h"
#include "results/witness/transfer_rows.h"

namespace roundtrip {
namespace {

constexpr int64_t kRowGroupBytesMax = 2 << 20;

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

// The blocks of one exported file.
struct BlockSource {
  BlobSource& blobs;
  std::span<const BlobRef> segments;
  BlockSubset subset;
  WitnessFilter filter;

  void visit_blocks(const std::function<void(ByteSpan block)>& visit) {
    const BlockVisitor visit_kept = [&](ByteSpan block) {
      visit(block);
      return true;
    };
    for (const BlobRef& segment : segments)
      visit_block_subset(blobs, segment, subset,
                         [&](ByteSpan block) { return filter.filter_block(block, visit_kept); });
  }
};

uint64_t write_cycle_parquet(BlockSource& source, unsigned max_length, const StreamPointer& stream) {
  CycleParquetWriter writer(stream, max_length);
  source.visit_blocks([&](ByteSpan block) { writer.add_block(block); });
  return writer.finish();
}

// The column at `integer_index` has `integer_type`, and the others are strings.
std::unique_ptr<parquet::ParquetFileWriter> open_parquet_table(const StreamPointer& stream,
                                                               std::span<const std::string_view> names,
                                                               size_t integer_index,
                                                               parquet::Type::type integer_type) {
  using parquet::schema::GroupNode;
  using parquet::schema::PrimitiveNode;
  constexpr parquet::Repetition::type kRequired = parquet::Repetition::REQUIRED;
  parquet::schema::NodeVector fields;
  for (const std::string_view name : names) {
    fields.push_back(fields.size() == integer_index
                         ? PrimitiveNode::Make(std::string(name), kRequired, integer_type)
                         : PrimitiveNode::Make(std::string(name), kRequired, parquet::LogicalType::String(),
                                               parquet::Type::BYTE_ARRAY));
  }
  parquet::WriterProperties::Builder properties;
  properties.memory_pool(arrow::system_memory_pool())->disable_dictionary()->disable_statistics();
  properties.compression(parquet::Compression::ZSTD)->compression_level(1);
  return parquet::ParquetFileWriter::Open(
      stream, std::static_pointer_cast<GroupNode>(GroupNode::Make("schema", kRequired, fields)),
      properties.build());
}

// `group` is the previous result, or null.
parquet::RowGroupWriter* select_row_group(parquet::ParquetFileWriter& writer,
                                          parquet::RowGroupWriter* group) {
  const bool is_full = group == nullptr || group->total_compressed_bytes_written() >= kRowGroupBytesMax;
  return is_full ? writer.AppendBufferedRowGroup() : group;
}

uint64_t write_transfer_parquet(BlockSource& source, bool has_currency, const StreamPointer& stream) {
  const std::span<const std::string_view> names = list_transfer_columns(has_currency);
  const auto writer = open_parquet_table(stream, names, kHopColumnIndex, parquet::Type::INT32);
  parquet::RowGroupWriter* group = nullptr;
  uint64_t row_count = 0;
  const TransferRowVisitor write_row = [&](unsigned hop, std::span<const std::string_view> fields) {
    if (hop == 1) group = select_row_group(*writer, group);
    for (size_t index = 0; index < names.size(); ++index) {
      parquet::ColumnWriter* column = group->column(static_cast<int>(index));
      if (index == kHopColumnIndex) {
        const auto value = static_cast<int32_t>(hop);
        static_cast<parquet::Int32Writer*>(column)->WriteBatch(1, nullptr, nullptr, &value);
      } else {
        const parquet::ByteArray value(fields[index]);
        static_cast<parquet::ByteArrayWriter*>(column)->WriteBatch(1, nullptr, nullptr, &value);
      }
    }
    ++row_count;
  };
  source.visit_blocks([&](ByteSpan block) {
    visit_transfer_rows(decode_witness_block(block), write_row);
    ComputePool::run_pending_jobs();
  });
  writer->Close();
  return row_count;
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
  constexpr auto kNames = std::to_array<std::string_view>({"account", "component", "component_size"});
  const auto writer = open_parquet_table(stream, kNames, /*integer_index=*/2, parquet::Type::INT64);
  parquet::RowGroupWriter* group = nullptr;
  uint64_t row_count = 0;
  const auto write_rows = [&](std::span<const ComponentRow> rows) {
    group = select_row_group(*writer, group);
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

uint64_t write_cycle_csv(BlockSource& source, const CycleTextOptions& options, ExportFile& file) {
  file.append(format_cycle_header(options));
  CycleFormatter formatter(options, [&](std::string_view lines) { file.append(lines); });
  source.visit_blocks([&](ByteSpan block) { formatter.add_block(block); });
  formatter.finish();
  return formatter.get_row_count();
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

ExportedFile export_blocks(BlockSource source, const CycleTextOptions& options, ExportFormat format,
                           ExportFile& file) {
  const auto write_rows = [&](const StreamPointer& stream) {
    return options.lists_transfers ? write_transfer_parquet(source, options.has_currency, stream)
                                   : write_cycle_parquet(source, options.max_length, stream);
  };
  ExportedFile exported =
      finish_file(file, format == ExportFormat::kCsv ? write_cycle_csv(source, options, file)
                                                     : write_parquet(file, write_rows));
  exported.skipped_totals = source.filter.get_skipped_totals();
  return exported;
}

}  // namespace

ExportedFile export_cycles(BlobSource& blobs, std::span<const BlobRef> segments, unsigned max_length,
                           ExportFormat format, ExportFile& file, BlockSubset subset,
                           std::optional<ClosedSince> closed_since) {
  return export_blocks({blobs, segments, subset, WitnessFilter(closed_since)}, {.max_length = max_length},
                       format, file);
}

ExportedFile export_transfers(BlobSource& blobs, std::span<const BlobRef> segments, bool has_currency,
                              ExportFormat format, ExportFile& file, BlockSubset subset,
                              std::optional<ClosedSince> closed_since) {
  return export_blocks({blobs, segments, subset, WitnessFilter(closed_since)},
                       {.lists_transfers = true, .has_currency = has_currency}, format, file);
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
