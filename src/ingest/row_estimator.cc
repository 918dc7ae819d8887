#include "ingest/row_estimator.h"

namespace roundtrip {
namespace {

// For rows of two 12-digit IDs and little else.
constexpr double kTextBytesPerRow = 24;
constexpr double kCompressedBytesPerRow = 10;

FileFormat get_format(const FrozenFile& file) { return get_file_format(file.copies(0).path()); }

}  // namespace

RowEstimator::RowEstimator(const InputSnapshot& input) {
  for (const FrozenFile& file : input.files()) add_sample(file);
}

// A file is sampled with a probability that is proportional to its size, so the samples have equal weights.
void RowEstimator::add_sample(const FrozenFile& file) {
  if (!file.has_row_sample()) return;
  FormatSamples& samples = samples_[get_format(file)];
  ++samples.count;
  samples.rows_per_byte_sum += static_cast<double>(file.row_sample().row_count()) / file.size();
  ++sample_count_;
  text_id_byte_sum_ += file.row_sample().text_id_bytes();
}

double RowEstimator::estimate_row_count(const FrozenFile& file, uint64_t size) const {
  const FileFormat format = get_format(file);
  if (const auto entry = samples_.find(format); entry != samples_.end())
    return size * entry->second.rows_per_byte_sum / entry->second.count;
  return size / (format == FileFormat::kText ? kTextBytesPerRow : kCompressedBytesPerRow);
}

uint64_t RowEstimator::estimate_row_count(const InputSnapshot& input) const {
  uint64_t row_count = 0;
  for (const FrozenFile& file : input.files())
    row_count += static_cast<uint64_t>(estimate_row_count(file, file.size()));
  return row_count;
}

}  // namespace roundtrip
