#include "results/export/parquet_chunk_writer.h"

#include <parquet/exception.h>

#define ZSTD_STATIC_LINKING_ONLY  // for ZSTD_c_literalCompressionMode
#include <zstd.h>

#include "base/bytes.h"

namespace roundtrip {
namespace {

constexpr int kDataLevel = 1;
// Distinct IDs have few long repetitions, so a dictionary page gains most from the entropy coding of its
// bytes. This level hardly searches: it is 3 times as fast as level 1, and the page is 16% larger.
constexpr int kDictionaryLevel = -30;

// A PageHeader of parquet.thrift in Thrift's compact protocol. A field is a byte, with the distance from the
// previous field's number and the type, and then its value; a 0 byte ends a struct.
Buffer encode_page_header(const ParquetPage& page, bool is_dictionary, size_t compressed_size) {
  constexpr uint8_t kNextInt32Field = 0x15;
  constexpr uint8_t kDataPageHeaderField = 0x2C;        // field 5
  constexpr uint8_t kDictionaryPageHeaderField = 0x4C;  // field 7
  Buffer header;
  const auto append_fields = [&](std::initializer_list<uint64_t> values) {
    for (const uint64_t value : values) {
      header.push_back(kNextInt32Field);
      append_varint(header, 2 * value);
    }
  };
  using parquet::Encoding;
  append_fields({is_dictionary ? parquet::PageType::DICTIONARY_PAGE : parquet::PageType::DATA_PAGE,
                 page.bytes.size(), compressed_size});
  if (is_dictionary) {
    header.push_back(kDictionaryPageHeaderField);
    append_fields({page.value_count, Encoding::PLAIN});
  } else {
    header.push_back(kDataPageHeaderField);
    append_fields({page.value_count, Encoding::RLE_DICTIONARY, /*definition levels*/ Encoding::RLE,
                   /*repetition levels*/ Encoding::RLE});
  }
  append_value(header, uint16_t{0});  // ends both structs
  return header;
}

size_t check_zstd_result(size_t result) {
  if (ZSTD_isError(result) != 0)
    throw Error(ErrorCode::kInternal, "zstd failed: {}", ZSTD_getErrorName(result));
  return result;
}

int64_t get_offset(const arrow::io::OutputStream& stream) {
  PARQUET_ASSIGN_OR_THROW(const int64_t offset, stream.Tell());
  return offset;
}

}  // namespace

ParquetChunkWriter::ParquetChunkWriter() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  if (!context_) throw std::bad_alloc();
  // Negative levels would otherwise store the literals as they are.
  check_zstd_result(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable));
}

// Returns the uncompressed size, with the header.
int64_t ParquetChunkWriter::write_page(const ParquetPage& page, bool is_dictionary,
                                       arrow::io::OutputStream& stream) {
  check_zstd_result(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel,
                                           is_dictionary ? kDictionaryLevel : kDataLevel));
  compressed_.resize(ZSTD_compressBound(page.bytes.size()));
  const size_t size = check_zstd_result(ZSTD_compress2(context_.get(), compressed_.data(), compressed_.size(),
                                                       page.bytes.data(), page.bytes.size()));
  const Buffer header = encode_page_header(page, is_dictionary, size);
  PARQUET_THROW_NOT_OK(stream.Write(header.data(), header.size()));
  PARQUET_THROW_NOT_OK(stream.Write(compressed_.data(), size));
  return header.size() + page.bytes.size();
}

int64_t ParquetChunkWriter::write_chunk(const ParquetPage& dictionary, const ParquetPage& data,
                                        arrow::io::OutputStream& stream,
                                        parquet::ColumnChunkMetaDataBuilder& metadata) {
  const int64_t dictionary_offset = get_offset(stream);
  int64_t uncompressed_size = write_page(dictionary, true, stream);
  const int64_t data_offset = get_offset(stream);
  uncompressed_size += write_page(data, false, stream);
  metadata.Finish(data.value_count, dictionary_offset, /*index_page_offset=*/-1, data_offset,
                  get_offset(stream) - dictionary_offset, uncompressed_size, /*has_dictionary=*/true,
                  /*dictionary_fallback=*/false, {{parquet::Encoding::PLAIN, 1}},
                  {{parquet::Encoding::RLE_DICTIONARY, 1}});
  return uncompressed_size;
}

}  // namespace roundtrip
