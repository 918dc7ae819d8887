// Lists the cycles of archives (`cycles --format segment`), without a cluster.
#pragma once

#include <span>
#include <string>

#include "index/query.pb.h"
#include "results/segment_files.h"
#include "results/text_output.h"

namespace roundtrip {

class ArchiveReader {
 public:
  // Decodes the files once, so that a damaged one is found before any output. An archive does not record its
  // job's options, so this also sets `max_length` of `query` to that of the longest cycle, and
  // `has_currency`. Throws kInvalidInput for an account of which the files have only the normalized form.
  ArchiveReader(std::span<const std::string> paths, CycleQuery query);

  // Passes the header and the rows. The cycles of named accounts are sorted.
  void write_cycles(uint64_t cycle_count_max, unsigned thread_count, const TextSink& sink);

 private:
  SegmentFiles files_;
  std::vector<BlobRef> segments_;
  CycleQuery query_;
};

}  // namespace roundtrip
