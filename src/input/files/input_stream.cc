#include "input/files/input_stream.h"

#include <arrow/io/buffered.h>
#include <arrow/io/compressed.h>

#include <optional>

#include "base/compute_pool.h"
#include "base/error.h"
#include "base/s3_uri.h"
#include "input/files/file_format.h"
#include "input/files/input_file.h"

namespace roundtrip {

InputStream::InputStream(const std::shared_ptr<arrow::io::RandomAccessFile>& file, std::string path,
                         uint64_t begin, uint64_t end, ReaderBudget* budget)
    : path_(std::move(path)), range_bytes_(end - begin) {
  arrow::MemoryPool* pool = arrow::system_memory_pool();
  stream_ = get_read_result(arrow::io::RandomAccessFile::GetStream(file, begin, range_bytes_), path_);
  if (is_s3_uri(path_)) {
    const int64_t buffer_bytes = std::clamp<int64_t>(range_bytes_, 1, kS3ReadBytes);
    stream_ = get_read_result(arrow::io::BufferedInputStream::Create(buffer_bytes, pool, stream_), path_);
  }
  const FileFormat format = get_file_format(path_);
  if (!is_compressed_text(format)) return;
  if (range_bytes_ == 0) throw Error(ErrorCode::kInvalidInput, "{}: the compressed file has 0 bytes", path_);
  const auto compression =
      format == FileFormat::kGzipText ? arrow::Compression::GZIP : arrow::Compression::ZSTD;
  decompressor_.emplace(compression, stream_, path_, budget != nullptr ? *budget : unlimited_budget_);
}

bool InputStream::try_append(Buffer& buffer, size_t size) {
  std::optional<ComputePool::BlockingScope> blocking;
  if (is_s3_uri(path_)) blocking.emplace();
  while (size > 0) {
    const size_t old_size = buffer.size();
    uint8_t* output = buffer.extend(size);
    const size_t read_size = decompressor_ ? decompressor_->read_bytes(size, output)
                                           : get_read_result(stream_->Read(size, output), path_);
    buffer.resize(old_size + read_size);
    if (read_size == 0) return false;
    size -= read_size;
  }
  return true;
}

double InputStream::get_fraction_read() const {
  return range_bytes_ == 0 ? 1 : static_cast<double>(stream_->Tell().ValueOr(0)) / range_bytes_;
}

}  // namespace roundtrip
