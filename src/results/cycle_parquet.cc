// The pages follow the "Encodings" document of the Parquet format. Levels and dictionary indexes use its
// hybrid encoding, a sequence of runs:
//
//   repeated run   = varint(2 * count), the value in whole bytes
//   bit-packed run = varint(2 * group_count + 1), groups of eight values, least significant bit first
#include "results/cycle_parquet.h"

#include <arrow/buffer.h>
#include <arrow/memory_pool.h>
#include <parquet/column_page.h>
#include <parquet/column_writer.h>
#include <parquet/file_writer.h>

#include "base/compute_pool.h"
#include "results/segment_reader.h"
#include "results/text_fields.h"

namespace roundtrip {
namespace {

constexpr parquet::Compression::type kCodec = parquet::Compression::ZSTD;
constexpr uint32_t kAbsent = UINT32_MAX;
constexpr size_t kRowCountMax = 1 << 18;
constexpr size_t kEntryBytesMax = 6 << 20;
constexpr size_t kHashSlotCount = 1 << 19;
constexpr size_t kEntryCountMax = kHashSlotCount / 2;
// The limits are checked once per step.
constexpr size_t kStepRowCount = 256;

void append_repeated_run(Buffer& page, uint32_t count, uint8_t value) {
  append_varint(page, uint64_t{count} * 2);
  page.push_back(value);
}

void append_packed_run(Buffer& page, std::span<const uint32_t> values, unsigned bit_width) {
  const size_t group_count = (values.size() + 7) / 8;
  append_varint(page, group_count * 2 + 1);
  uint8_t* target = page.extend(group_count * bit_width);
  uint64_t bits = 0;
  unsigned bit_count = 0;
  for (const uint32_t value : values) {
    bits |= uint64_t{value} << bit_count;
    bit_count += bit_width;
    store_unaligned(target, bits);  // may reach into the array's padding
    target += bit_count / 8;
    bits >>= bit_count / 8 * 8;
    bit_count %= 8;
  }
  std::fill(target + (bit_count > 0), page.end(), 0);
}

std::shared_ptr<arrow::Buffer> wrap_buffer(const Buffer& bytes) {
  return arrow::Buffer::Wrap(bytes.data(), bytes.size());
}

}  // namespace

CycleParquetWriter::CycleParquetWriter(std::shared_ptr<arrow::io::OutputStream> stream, unsigned max_length)
    : stream_(std::move(stream)),
      columns_(max_length),
      entry_offsets_(1, 0),
      hash_slots_(kHashSlotCount, kAbsent) {
  parquet::schema::NodeVector fields{parquet::schema::Int32("length", parquet::Repetition::REQUIRED)};
  for (unsigned position = 1; position <= max_length; ++position) {
    fields.push_back(parquet::schema::PrimitiveNode::Make(
        fmt::format("account_{}", position), parquet::Repetition::OPTIONAL, parquet::LogicalType::String(),
        parquet::Type::BYTE_ARRAY));
  }
  schema_.Init(parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, fields));
  metadata_ = parquet::FileMetaDataBuilder::Make(
      &schema_, parquet::WriterProperties::Builder().compression(kCodec)->build());
  PARQUET_THROW_NOT_OK(stream_->Write(parquet::kParquetMagic, sizeof(parquet::kParquetMagic)));
}

void CycleParquetWriter::add_block(ByteSpan block) {
  BlockReader reader(block);
  block_entries_.assign(reader.get_accounts().size(), kAbsent);
  reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
    check_cycle_length(length, columns_.size());
    while (!indexes.empty()) {
      const auto step = indexes.first(std::min(indexes.size(), kStepRowCount * length));
      indexes = indexes.subspan(step.size());
      add_rows(length, step, reader.get_accounts());
      if (row_count_ >= kRowCountMax || entries_.size() >= kEntryBytesMax ||
          entry_offsets_.size() >= kEntryCountMax) {
        write_row_group();
      }
    }
    ComputePool::run_pending_jobs();
  });
}

void CycleParquetWriter::add_rows(unsigned length, std::span<const uint32_t> block_indexes,
                                  const AccountList& block_accounts) {
  const uint32_t row_count = block_indexes.size() / length;
  row_count_ += row_count;
  if (runs_.empty() || runs_.back().length != length) runs_.push_back({length, 0});
  runs_.back().row_count += row_count;
  for (unsigned position = 0; position < length; ++position) {
    uint32_t* const target = columns_[position].extend(row_count);
    for (uint32_t row = 0; row < row_count; ++row) {
      const uint32_t block_index = block_indexes[row * length + position];
      uint32_t& entry = block_entries_[block_index];
      if (entry == kAbsent) entry = insert_account(block_accounts[block_index]);
      target[row] = entry;
    }
  }
}

// Some readers misread a dictionary with duplicates, so an account of several blocks must get one entry.
uint32_t CycleParquetWriter::insert_account(AccountView account) {
  size_t slot = account.compute_hash() % kHashSlotCount;
  __builtin_prefetch(&hash_slots_[slot]);
  AccountView::DigitBuffer digits;
  const std::string_view id = account.get_text(digits);
  for (; hash_slots_[slot] != kAbsent; slot = (slot + 1) % kHashSlotCount) {
    const uint32_t entry = hash_slots_[slot];
    const size_t start = entry_offsets_[entry] + sizeof(uint32_t);
    if (as_text(ByteSpan(entries_).subspan(start, entry_offsets_[entry + 1] - start)) == id) return entry;
  }
  append_value(entries_, static_cast<uint32_t>(id.size()));
  entries_.append(as_bytes(id));
  entry_offsets_.push_back(entries_.size());
  return hash_slots_[slot] = entry_offsets_.size() - 2;
}

uint32_t CycleParquetWriter::encode_length_column() {
  for (uint32_t length = 1; length <= columns_.size(); ++length) append_value(dictionary_page_, length);
  data_page_.push_back(8);  // the bit width
  for (const LengthRun& run : runs_) append_repeated_run(data_page_, run.row_count, run.length - 1);
  return columns_.size();
}

uint32_t CycleParquetWriter::encode_account_column(unsigned position) {
  append_value(data_page_,
               uint32_t{0});  // the size of the definition levels, which mark the rows that are not null
  for (const LengthRun& run : runs_) append_repeated_run(data_page_, run.row_count, position < run.length);
  store_unaligned<uint32_t>(data_page_.data(), data_page_.size() - sizeof(uint32_t));

  Array<uint32_t>& values = columns_[position];
  dictionary_indexes_.assign(entry_offsets_.size() - 1, kAbsent);
  for (const uint32_t entry : values) dictionary_indexes_[entry] = 0;
  uint32_t dictionary_size = 0;
  for (size_t entry = 0; entry < dictionary_indexes_.size(); ++entry) {
    if (dictionary_indexes_[entry] == kAbsent) continue;
    dictionary_indexes_[entry] = dictionary_size++;
    dictionary_page_.append(
        {&entries_[entry_offsets_[entry]], entry_offsets_[entry + 1] - entry_offsets_[entry]});
  }
  for (uint32_t& value : values) value = dictionary_indexes_[value];

  const unsigned bit_width = std::bit_width(dictionary_size | 1);
  data_page_.push_back(bit_width);
  if (!values.empty()) append_packed_run(data_page_, values, bit_width);
  values.clear();
  return dictionary_size;
}

int64_t CycleParquetWriter::write_column_chunk(parquet::ColumnChunkMetaDataBuilder* metadata,
                                               uint32_t dictionary_size) {
  arrow::MemoryPool* const pool = arrow::system_memory_pool();
  const auto pages = parquet::PageWriter::Open(stream_, kCodec, metadata, -1, -1, pool);
  int64_t size = pages->WriteDictionaryPage(
      {wrap_buffer(dictionary_page_), static_cast<int32_t>(dictionary_size), parquet::Encoding::PLAIN});
  const std::shared_ptr<arrow::ResizableBuffer> compressed = parquet::AllocateBuffer(pool);
  pages->Compress(*wrap_buffer(data_page_), compressed.get());
  size += pages->WriteDataPage(parquet::DataPageV1(compressed, row_count_, parquet::Encoding::RLE_DICTIONARY,
                                                   parquet::Encoding::RLE, parquet::Encoding::RLE,
                                                   data_page_.size()));
  pages->Close(/*has_dictionary=*/true, /*fallback=*/false);
  dictionary_page_.clear();
  data_page_.clear();
  ComputePool::run_pending_jobs();
  return size;
}

void CycleParquetWriter::write_row_group() {
  parquet::RowGroupMetaDataBuilder* const row_group = metadata_->AppendRowGroup();
  row_group->set_num_rows(row_count_);
  int64_t size = write_column_chunk(row_group->NextColumnChunk(), encode_length_column());
  for (unsigned position = 0; position < columns_.size(); ++position) {
    size += write_column_chunk(row_group->NextColumnChunk(), encode_account_column(position));
  }
  row_group->Finish(size);

  written_row_count_ += std::exchange(row_count_, 0);
  runs_.clear();
  entries_.clear();
  entry_offsets_.resize(1);
  std::ranges::fill(hash_slots_, kAbsent);
  std::ranges::fill(block_entries_, kAbsent);
}

uint64_t CycleParquetWriter::finish() {
  if (row_count_ > 0) write_row_group();
  parquet::WriteFileMetaData(*metadata_->Finish(), stream_.get());
  return written_row_count_;
}

}  // namespace roundtrip
