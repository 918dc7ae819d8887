#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <streambuf>
#include <string>
#include <utility>

namespace roundtrip {

// Presents a file of `file_size` bytes as a stream, and holds one chunk of it at a time.
class ChunkedStreamBuffer : public std::streambuf {
 public:
  static constexpr uint64_t kChunkBytes = 1 << 20;
  // Returns at most `size` bytes from `offset`. An empty result ends the stream.
  using ReadFunction = std::function<std::string(uint64_t offset, uint64_t size)>;

  ChunkedStreamBuffer(uint64_t file_size, ReadFunction read_chunk)
      : file_size_(file_size), read_chunk_(std::move(read_chunk)) {}

 protected:
  int_type underflow() override {
    if (offset_ == file_size_) return traits_type::eof();
    chunk_ = read_chunk_(offset_, std::min(kChunkBytes, file_size_ - offset_));
    offset_ += chunk_.size();
    setg(chunk_.data(), chunk_.data(), chunk_.data() + chunk_.size());
    return chunk_.empty() ? traits_type::eof() : traits_type::to_int_type(chunk_[0]);
  }

 private:
  uint64_t file_size_;
  ReadFunction read_chunk_;
  std::string chunk_;
  uint64_t offset_ = 0;  // of the end of `chunk_`
};

}  // namespace roundtrip
