// The pages follow the "Encodings" document of the Parquet format. Levels and dictionary indexes use its
// hybrid encoding, a sequence of runs:
//
//   repeated run   = varint(2 * count), the value in whole bytes
//   bit-packed run = varint(2 * group_count + 1), groups of eight values, least significant bit first
#include "results/export/cycle_parquet.h"

#include <parquet/file_writer.h>

#include "base/compute_pool.h"
#include "results/segment_reader.h"

namespace roundtrip {
namespace {

constexpr uint16_t kAbsent = UINT16_MAX;
// Whole bytes: zstd finds few repetitions among values that are not aligned.
constexpr uint8_t kValueBitWidth = 16;
constexpr size_t kValueCountMax = size_t{3} << 18;
// The limits are checked once per step.
constexpr size_t kStepRowCount = 512;
constexpr size_t kDictionarySizeMax = kAbsent - kStepRowCount;
constexpr size_t kEntryCopyBytes = 32;

void append_repeated_run(Buffer& page, uint32_t count, uint8_t value) {
  append_varint(page, uint64_t{count} * 2);
  page.push_back(value);
}

void append_packed_run(Buffer& page, Array<uint16_t>& values) {
  while (values.size() % 8 != 0) values.push_back(0);
  append_varint(page, values.size() / 8 * 2 + 1);
  page.append(as_bytes(values));
}

}  // namespace

CycleParquetWriter::CycleParquetWriter(std::shared_ptr<arrow::io::OutputStream> stream, unsigned max_length)
    : stream_(std::move(stream)), columns_(max_length) {
  for (Column& column : columns_) {
    column.values.reserve(kValueCountMax / max_length + 2 * kStepRowCount);
    column.dictionary.reserve(kAbsent);
  }
  parquet::schema::NodeVector fields{parquet::schema::Int32("length", parquet::Repetition::REQUIRED)};
  for (unsigned position = 1; position <= max_length; ++position) {
    fields.push_back(parquet::schema::PrimitiveNode::Make(
        fmt::format("account_{}", position), parquet::Repetition::OPTIONAL, parquet::LogicalType::String(),
        parquet::Type::BYTE_ARRAY));
  }
  schema_.Init(parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, fields));
  metadata_ = parquet::FileMetaDataBuilder::Make(
      &schema_, parquet::WriterProperties::Builder().compression(parquet::Compression::ZSTD)->build());
  PARQUET_THROW_NOT_OK(stream_->Write(parquet::kParquetMagic, sizeof(parquet::kParquetMagic)));
}

void CycleParquetWriter::add_block(ByteSpan block) {
  BlockReader reader(block);
  while (!entries_.try_add_accounts(reader.get_accounts(), block_entries_)) {
    write_row_group();
    entries_.clear();
  }
  reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
    check_cycle_length(length, columns_.size());
    while (!indexes.empty()) {
      const auto step = indexes.first(std::min(indexes.size(), kStepRowCount * length));
      indexes = indexes.subspan(step.size());
      add_rows(length, step);
      if (is_row_group_full()) write_row_group();
    }
    ComputePool::run_pending_jobs();
  });
}

void CycleParquetWriter::add_rows(unsigned length, std::span<const uint32_t> block_indexes) {
  const size_t row_count = block_indexes.size() / length;
  row_count_ += row_count;
  if (runs_.empty() || runs_.back().length != length) runs_.push_back({length, 0});
  runs_.back().row_count += row_count;
  for (unsigned position = 0; position < length; ++position) {
    auto& [values, dictionary, dictionary_indexes] = columns_[position];
    if (const size_t size = dictionary_indexes.size(); size < entries_.get_count()) {
      std::fill_n(dictionary_indexes.extend(entries_.get_count() - size), entries_.get_count() - size,
                  kAbsent);
    }
    uint16_t* const target = values.extend(row_count);
    for (size_t row = 0; row < row_count; ++row) {
      const uint32_t entry = block_entries_[block_indexes[row * length + position]];
      if (dictionary_indexes[entry] == kAbsent) {
        dictionary_indexes[entry] = static_cast<uint16_t>(dictionary.size());
        dictionary.push_back(entry);
      }
      target[row] = dictionary_indexes[entry];
    }
  }
}

bool CycleParquetWriter::is_row_group_full() const {
  size_t value_count = 0;
  for (const Column& column : columns_) {
    if (column.dictionary.size() >= kDictionarySizeMax) return true;
    value_count += column.values.size();
  }
  return value_count >= kValueCountMax;
}

void CycleParquetWriter::encode_length_column() {
  for (uint32_t length = 1; length <= columns_.size(); ++length) append_value(dictionary_page_.bytes, length);
  dictionary_page_.value_count = columns_.size();
  data_page_.bytes.push_back(8);  // the bit width
  for (const LengthRun& run : runs_) append_repeated_run(data_page_.bytes, run.row_count, run.length - 1);
}

void CycleParquetWriter::encode_account_column(unsigned position) {
  // The definition levels mark the rows that are not null, and follow their size.
  Buffer& data = data_page_.bytes;
  data.resize(sizeof(uint32_t));
  for (const LengthRun& run : runs_) append_repeated_run(data, run.row_count, position < run.length);
  store_unaligned<uint32_t>(data.data(), data.size() - sizeof(uint32_t));

  auto& [values, dictionary, dictionary_indexes] = columns_[position];
  data.push_back(kValueBitWidth);
  if (!values.empty()) append_packed_run(data, values);
  for (const uint32_t entry : dictionary) {
    const ByteSpan encoded = entries_.get_encoded(entry);
    uint8_t* const target = dictionary_page_.bytes.extend(encoded.size());
    std::memcpy(target, encoded.data(), kEntryCopyBytes);  // may reach into the arrays' padding
    if (encoded.size() > kEntryCopyBytes) std::memcpy(target, encoded.data(), encoded.size());
    dictionary_indexes[entry] = kAbsent;
  }
  dictionary_page_.value_count = dictionary.size();
  values.clear();
  dictionary.clear();
}

int64_t CycleParquetWriter::write_column_chunk(parquet::RowGroupMetaDataBuilder& row_group) {
  data_page_.value_count = row_count_;
  const int64_t size =
      chunk_writer_.write_chunk(dictionary_page_, data_page_, *stream_, *row_group.NextColumnChunk());
  dictionary_page_.bytes.clear();
  data_page_.bytes.clear();
  ComputePool::run_pending_jobs();
  return size;
}

void CycleParquetWriter::write_row_group() {
  if (row_count_ == 0) return;
  parquet::RowGroupMetaDataBuilder* const row_group = metadata_->AppendRowGroup();
  row_group->set_num_rows(row_count_);
  encode_length_column();
  int64_t size = write_column_chunk(*row_group);
  for (unsigned position = 0; position < columns_.size(); ++position) {
    encode_account_column(position);
    size += write_column_chunk(*row_group);
  }
  row_group->Finish(size);

  written_row_count_ += std::exchange(row_count_, 0);
  runs_.clear();
}

uint64_t CycleParquetWriter::finish() {
  write_row_group();
  parquet::WriteFileMetaData(*metadata_->Finish(), stream_.get());
  return written_row_count_;
}

}  // namespace roundtrip
