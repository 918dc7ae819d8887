#include "ingest/decompressor.h"

#include "base/bytes.h"
#include "base/error.h"
#include "ingest/file_signature.h"
#include "ingest/input_file.h"

namespace roundtrip {
namespace {

constexpr size_t kInputBufferBytes = 64 << 10;

}  // namespace

Decompressor::Decompressor(arrow::Compression::type type, std::shared_ptr<arrow::io::InputStream> source,
                           std::string path)
    : path_(std::move(path)),
      source_(std::move(source)),
      codec_(get_read_result(arrow::util::Codec::Create(type), path_)),
      decoder_(get_read_result(codec_->MakeDecompressor(), path_)),
      buffer_(kInputBufferBytes, '\0') {}

size_t Decompressor::read_bytes(size_t size, uint8_t* output) {
  while (true) {
    const bool has_input = try_fill_input();
    if (is_between_streams_) {
      if (!has_input || input_.front() == '\0') {
        skip_padding();
        return 0;
      }
      check_read_status(decoder_->Reset(), path_);
    }
    const auto result = decoder_->Decompress(input_.size(), as_bytes(input_).data(), size, output);
    if (!result.ok()) throw_decoding_error(result.status());
    input_.remove_prefix(result->bytes_read);
    is_between_streams_ = decoder_->IsFinished();
    has_finished_stream_ |= is_between_streams_;
    if (result->bytes_written > 0) return result->bytes_written;
    if (result->bytes_read == 0 && !is_between_streams_) {
      throw Error(ErrorCode::kInvalidInput, "{}: the {} file is truncated{}", path_, codec_->name(),
                  has_finished_stream_ ? ", or has trailing bytes after its last stream" : "");
    }
  }
}

bool Decompressor::try_fill_input() {
  if (input_.empty()) {
    const size_t size = get_read_result(source_->Read(buffer_.size(), buffer_.data()), path_);
    input_ = {buffer_.data(), size};
  }
  return !input_.empty();
}

void Decompressor::skip_padding() {
  for (; try_fill_input(); input_ = {}) {
    if (input_.find_first_not_of('\0') == std::string_view::npos) continue;
    throw Error(ErrorCode::kInvalidInput,
                "{}: the {} file is corrupt: trailing data follows its zero padding", path_, codec_->name());
  }
}

void Decompressor::throw_decoding_error(const arrow::Status& status) const {
  if (status.message().find("requires too much memory") != std::string::npos) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{}: the zstd window exceeds 128 MiB; decompress the file with zstd -d --long=31, or compress it "
        "without --long",
        path_);
  }
  if (is_between_streams_) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{0}: the trailing bytes after a complete {1} stream are corrupt or not {1} data; remove them "
        "if they hold no rows",
        path_, codec_->name());
  }
  const auto format = describe_binary_format(input_);
  if (format && format->find(codec_->name()) == std::string::npos)
    throw Error(ErrorCode::kInvalidInput, "{}: {}", path_, *format);
  throw Error(ErrorCode::kInvalidInput, "{}: the file is corrupt, or not {} data as its extension states: {}",
              path_, codec_->name(), status.message());
}

}  // namespace roundtrip
