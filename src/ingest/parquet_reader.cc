// Parquet, through Arrow's record batch reader. A split reads whole row groups.
#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/compute/exec.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>

#include <set>

#include "base/compute_pool.h"
#include "base/error.h"
#include "base/s3_uri.h"
#include "ingest/field_text.h"
#include "ingest/input_file.h"
#include "ingest/row_reader.h"

namespace roundtrip {
namespace {

constexpr int64_t kBatchRowCount = 4096;
// Column chunks are streamed, whatever the size of the row group. Pages larger than this buffer bypass it.
constexpr int64_t kColumnBufferBytes = 32 << 10;

// Floating-point IDs are refused because different accounts may have been rounded to one value.
bool is_id_type(const arrow::DataType& type) {
  if (type.id() == arrow::Type::DICTIONARY) {
    return is_id_type(*static_cast<const arrow::DictionaryType&>(type).value_type());
  }
  return arrow::is_integer(type.id()) || arrow::is_decimal(type.id()) ||
         arrow::is_base_binary_like(type.id()) || arrow::is_binary_view_like(type.id()) ||
         type.id() == arrow::Type::FIXED_SIZE_BINARY || type.id() == arrow::Type::NA;
}

class ParquetReader : public RowReader {
 public:
  ParquetReader(InputFileSystem& file_system, const InputSpec& spec, const InputSplit& split)
      : path_(split.file().path()) {
    parquet::ReaderProperties properties(arrow::system_memory_pool());
    properties.enable_buffered_stream();
    properties.set_buffer_size(is_s3_uri(path_) ? kS3ReadBytes : kColumnBufferBytes);
    properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties arrow_properties(/*use_threads=*/false);
    arrow_properties.set_pre_buffer(false);
    arrow_properties.set_batch_size(kBatchRowCount);
    // In the default unit, nanoseconds, an INT96 time outside the years 1677 to 2262 overflows silently.
    arrow_properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
    parquet::arrow::FileReaderBuilder builder;
    check_read_status(builder.Open(file_system.open_file(split.file()), properties), path_);
    file_ = get_read_result(
        builder.memory_pool(arrow::system_memory_pool())->properties(arrow_properties)->Build(), path_);

    std::vector<int> leaf_columns;
    try {
      leaf_columns = select_leaf_columns(spec);
    } catch (const Error& error) {
      throw Error(error.get_code(), "{}: {}", path_, error.what());
    }
    batches_ = get_read_result(file_->GetRecordBatchReader(select_row_groups(split), leaf_columns), path_);
  }

  const RowBatch* read_batch() override {
    row_index_ += batch_.size;
    batch_.size = 0;
    const auto records = read_records();
    if (records == nullptr) {
      if (row_index_ == row_count_) return nullptr;
      throw Error(ErrorCode::kInvalidInput, "{}: the row groups hold {} rows, but the footer states {}",
                  path_, row_index_, row_count_);
    }
    batch_.size = records->num_rows();
    for (const ColumnRole role : kColumnRoles) {
      if (batch_columns_[role]) convert_column(role, records->column(*batch_columns_[role]));
    }
    return &batch_;
  }

  uint64_t find_line_index(size_t index) const override { return row_index_ + index; }
  double get_fraction_read() const override {
    return static_cast<double>(row_index_) / std::max<uint64_t>(row_count_, 1);
  }
  uint64_t get_line_count() const override { return row_index_; }

 private:
  // Returns the Parquet column indices to read, in ascending order, and sets `batch_columns_`.
  std::vector<int> select_leaf_columns(const InputSpec& spec) {
    const auto& fields = file_->manifest().schema_fields;
    std::vector<std::string> names;
    for (const auto& field : fields) names.push_back(field.field->name());
    const ColumnIndices columns = select_named_columns(spec, names);
    std::set<int> leaves;
    for (const ColumnRole role : kColumnRoles) {
      if (!columns[role]) continue;
      const parquet::arrow::SchemaField& field = fields[*columns[role]];
      if (!field.is_leaf() || (role <= kTargetColumn && !is_id_type(*field.field->type()))) {
        throw Error(ErrorCode::kInvalidInput, "the {} column {} has the unsupported type {}",
                    kColumnRoleNames[role], quote_excerpt(field.field->name()), field.field->type()->name());
      }
      leaves.insert(field.column_index);
    }
    for (const ColumnRole role : kColumnRoles) {
      if (!columns[role]) continue;
      batch_columns_[role] = std::distance(leaves.begin(), leaves.find(fields[*columns[role]].column_index));
    }
    return {leaves.begin(), leaves.end()};
  }

  // A row group belongs to the split that contains its middle row, with the rows spread evenly over the
  // bytes.
  std::vector<int> select_row_groups(const InputSplit& split) {
    const auto metadata = file_->parquet_reader()->metadata();
    uint64_t total_row_count = 0;
    for (int group = 0; group < metadata->num_row_groups(); ++group) {
      total_row_count += metadata->RowGroup(group)->num_rows();
    }
    std::vector<int> groups;
    uint64_t first_row = 0;
    for (int group = 0; group < metadata->num_row_groups(); ++group) {
      const uint64_t row_count = metadata->RowGroup(group)->num_rows();
      if (row_count == 0) continue;
      const auto offset =
          static_cast<__uint128_t>(first_row + row_count / 2) * split.file().size() / total_row_count;
      if (offset >= split.begin() && offset < split.end()) {
        groups.push_back(group);
        row_count_ += row_count;
      }
      first_row += row_count;
    }
    return groups;
  }

  std::shared_ptr<arrow::RecordBatch> read_records() {
    std::optional<ComputePool::BlockingScope> blocking;
    if (is_s3_uri(path_)) blocking.emplace();
    return get_read_result(batches_->Next(), path_);
  }

  std::shared_ptr<arrow::Array> cast_array(const arrow::Array& array,
                                           const std::shared_ptr<arrow::DataType>& type) {
    return get_read_result(
        arrow::compute::Cast(array, type, arrow::compute::CastOptions::Unsafe(), &cast_context_), path_);
  }

  void convert_column(ColumnRole role, std::shared_ptr<arrow::Array> array) {
    ColumnValues& values = batch_.columns[role];
    if (array->type_id() == arrow::Type::DICTIONARY) {
      array = cast_array(*array, static_cast<const arrow::DictionaryType&>(*array->type()).value_type());
    }
    if (role <= kTargetColumn && arrow::is_integer(array->type_id()) && array->null_count() == 0) {
      arrays_[role] = cast_array(*array, arrow::int64());
      values.integers = {arrays_[role]->data()->GetValues<int64_t>(1), batch_.size};
      int64_t sign_bits = 0;
      for (const int64_t value : values.integers) sign_bits |= value;
      if (sign_bits >= 0) return;
    }
    values.integers = {};
    if (array->type_id() == arrow::Type::TIMESTAMP) {
      // The values are in UTC. Dropping the zone spares the cast a time zone database.
      const auto unit = static_cast<const arrow::TimestampType&>(*array->type()).unit();
      array = get_read_result(array->View(arrow::timestamp(unit)), path_);
    }
    arrays_[role] = cast_array(*array, arrow::utf8());
    const auto& texts = static_cast<const arrow::StringArray&>(*arrays_[role]);
    values.texts.resize(batch_.size);
    for (size_t index = 0; index < batch_.size; ++index) {
      values.texts[index] = texts.IsNull(index) ? std::string_view() : texts.GetView(index);
    }
  }

  std::string path_;
  arrow::compute::ExecContext cast_context_{arrow::system_memory_pool()};
  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::unique_ptr<arrow::RecordBatchReader> batches_;
  ColumnIndices batch_columns_;
  std::array<std::shared_ptr<arrow::Array>, kColumnRoles.size()> arrays_;  // own the values of `batch_`
  RowBatch batch_;
  uint64_t row_index_ = 0;  // of the current batch, from the start of the split
  uint64_t row_count_ = 0;
};

}  // namespace

std::unique_ptr<RowReader> open_parquet_reader(InputFileSystem& file_system, const InputSpec& spec,
                                               const InputSplit& split) {
  return std::make_unique<ParquetReader>(file_system, spec, split);
}

}  // namespace roundtrip
