// Estimates the rows of files from their sizes, and from the samples of input/listing/row_sample.h. Pure.
#pragma once

#include <map>

#include "ingest/ingest.pb.h"
#include "input/files/file_format.h"

namespace roundtrip {

class RowEstimator {
 public:
  RowEstimator() = default;
  explicit RowEstimator(const InputSnapshot& input);

  // Uses the sample of `file`, if it has one.
  void add_sample(const FrozenFile& file);

  // For `size` bytes of `file`. If no file of its format has a sample, the rows are taken to be short, so the
  // true count may be several times smaller.
  double estimate_row_count(const FrozenFile& file, uint64_t size) const;
  uint64_t estimate_row_count(const InputSnapshot& input) const;
  // As RowSample::text_id_bytes; 0 without samples.
  double get_text_id_bytes() const { return sample_count_ == 0 ? 0 : text_id_byte_sum_ / sample_count_; }

 private:
  struct FormatSamples {
    int count = 0;
    double rows_per_byte_sum = 0;
  };

  std::map<FileFormat, FormatSamples> samples_;
  int sample_count_ = 0;
  double text_id_byte_sum_ = 0;
};

}  // namespace roundtrip
