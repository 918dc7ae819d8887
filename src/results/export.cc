#include "results/export.h"

#include <arrow/memory_pool.h>
#include <parquet/api/writer.h>

#include "base/compute_pool.h"
#include "results/block_stream.h"
#include "results/component_table.h"
#include "results/export_file.h"
#include "results/segment_reader.h"
#include "results/text_fields.h"
#include "results/text_output.h"

namespace roundtrip {
namespace {

constexpr int64_t kRowGroupRowCountMax = 1 << 20;
constexpr int64_t kRowGroupBytesMax = 8 << 20;
constexpr int64_t kDictionaryBytesMax = 512 << 10;

// Writes rows to all columns in turn, and starts a new row group whenever the buffered one is large.
class ParquetTable {
 public:
  ParquetTable(ExportFile& file, const parquet::schema::NodeVector& columns, bool use_dictionary) {
    parquet::WriterProperties::Builder properties;
    properties.memory_pool(arrow::system_memory_pool())
        ->compression(parquet::Compression::ZSTD)
        ->compression_level(1);
    properties.dictionary_pagesize_limit(kDictionaryBytesMax)
        ->disable_statistics()
        ->disable_write_page_index();
    properties.set_size_statistics_level(parquet::SizeStatisticsLevel::None);
    if (!use_dictionary) properties.disable_dictionary();
    const auto schema = parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, columns);
    writer_ = parquet::ParquetFileWriter::Open(
        file.get_stream(), std::static_pointer_cast<parquet::schema::GroupNode>(schema), properties.build());
  }

  // With `is_present`, one flag per row, `values` omits the nulls.
  template <class Type>
  void write_column(int column, size_t row_count, const typename Type::c_type* values,
                    const int16_t* is_present = nullptr) {
    if (row_group_ == nullptr) row_group_ = writer_->AppendBufferedRowGroup();
    static_cast<parquet::TypedColumnWriter<Type>*>(row_group_->column(column))
        ->WriteBatch(row_count, is_present, nullptr, values);
  }

  void end_rows(size_t row_count) {
    row_count_ += row_count;
    if (row_group_->num_rows() >= kRowGroupRowCountMax ||
        row_group_->total_compressed_bytes() + row_group_->total_compressed_bytes_written() >=
            kRowGroupBytesMax) {
      std::exchange(row_group_, nullptr)->Close();
    }
    ComputePool::run_pending_jobs();
  }

  // Returns the number of rows.
  uint64_t finish() {
    writer_->Close();
    return row_count_;
  }

 private:
  std::unique_ptr<parquet::ParquetFileWriter> writer_;
  parquet::RowGroupWriter* row_group_ = nullptr;
  uint64_t row_count_ = 0;
};

// Accounts as Parquet values.
class AccountStrings {
 public:
  // `get_account(index)` returns an AccountView, whose text must outlive the values.
  const parquet::ByteArray* assign(size_t count, auto get_account) {
    digits_.resize(count);
    values_.resize(count);
    for (size_t index = 0; index < count; ++index)
      values_[index] = get_account(index).get_text(digits_[index]);
    return values_.data();
  }

 private:
  Array<AccountView::DigitBuffer> digits_;
  Array<parquet::ByteArray> values_;
};

parquet::schema::NodePtr make_string_column(const std::string& name, parquet::Repetition::type repetition) {
  return parquet::schema::PrimitiveNode::Make(name, repetition, parquet::LogicalType::String(),
                                              parquet::Type::BYTE_ARRAY);
}

uint64_t write_cycle_parquet(BlobSource& blobs, std::span<const BlobRef> segments, unsigned max_length,
                             ExportFile& file) {
  parquet::schema::NodeVector columns{parquet::schema::Int32("length", parquet::Repetition::REQUIRED)};
  for (unsigned position = 1; position <= max_length; ++position) {
    columns.push_back(make_string_column(fmt::format("account_{}", position), parquet::Repetition::OPTIONAL));
  }
  ParquetTable table(file, columns, true);
  AccountStrings strings;
  Array<int32_t> lengths;
  Array<int16_t> is_present;
  Array<parquet::ByteArray> values;
  const auto write_block = [&](ByteSpan block) {
    BlockReader reader(block);
    const AccountList& accounts = reader.get_accounts();
    const parquet::ByteArray* const ids =
        strings.assign(accounts.size(), [&](size_t index) { return accounts[index]; });
    reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
      check_cycle_length(length, max_length);
      const size_t row_count = indexes.size() / length;
      lengths.assign(row_count, length);
      table.write_column<parquet::Int32Type>(0, row_count, lengths.data());
      values.resize(row_count);
      for (unsigned position = 0; position < max_length; ++position) {
        is_present.assign(row_count, position < length);
        for (size_t row = 0; position < length && row < row_count; ++row)
          values[row] = ids[indexes[row * length + position]];
        table.write_column<parquet::ByteArrayType>(position + 1, row_count, values.data(), is_present.data());
      }
      table.end_rows(row_count);
    });
    return true;
  };
  for (const BlobRef& segment : segments) visit_blocks(blobs, segment, write_block);
  return table.finish();
}

uint64_t write_component_parquet(BlobSource& blobs, std::span<const BlobRef> shards, ExportFile& file) {
  ParquetTable table(file,
                     {make_string_column("account", parquet::Repetition::REQUIRED),
                      make_string_column("component", parquet::Repetition::REQUIRED),
                      parquet::schema::Int64("component_size", parquet::Repetition::REQUIRED)},
                     false);
  AccountStrings strings;
  Array<int64_t> sizes;
  const auto write_rows = [&](std::span<const ComponentRow> rows) {
    table.write_column<parquet::ByteArrayType>(
        0, rows.size(), strings.assign(rows.size(), [&](size_t row) { return rows[row].account; }));
    table.write_column<parquet::ByteArrayType>(
        1, rows.size(), strings.assign(rows.size(), [&](size_t row) { return rows[row].label; }));
    sizes.clear();
    for (const ComponentRow& row : rows) sizes.push_back(row.component_size);
    table.write_column<parquet::Int64Type>(2, rows.size(), sizes.data());
    table.end_rows(rows.size());
  };
  for (const BlobRef& shard : shards) visit_component_rows(blobs, shard, write_rows);
  return table.finish();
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
