// Formats results as text. CSV follows RFC 4180 with "\n" line ends. IDs are quoted or escaped where the
// format requires it, and otherwise unchanged.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "storage/blob_access.h"

namespace roundtrip {

// Receives whole lines, about 256 KiB at a time. To stop the output, throw: the exception reaches the caller.
using TextSink = std::function<void(std::string_view lines)>;

enum class CycleTextFormat : uint8_t {
  kCsv,    // length,account_1,...,account_K, padded with empty fields
  kJsonl,  // {"length":2,"accounts":["a","b"]}
};

struct CycleTextOptions {
  CycleTextFormat format = CycleTextFormat::kCsv;
  unsigned max_length = 6;  // K
  uint64_t cycle_count_max = UINT64_MAX;
  // For witness blocks: a line for each transfer, in place of one for each cycle. See transfer_rows.h.
  bool lists_transfers = false;
  bool has_currency = false;
};

// The CSV header line; empty for JSONL.
std::string format_cycle_header(const CycleTextOptions& options);

// Turns blocks into lines, without the header. Every method throws kCorrupt for a malformed block, or what
// `sink` threw.
class CycleFormatter {
 public:
  // With `thread_count` 0, add_block formats on the calling thread. Otherwise that many threads format one
  // block each, and the lines of different blocks interleave. Calls of `sink` never overlap.
  CycleFormatter(CycleTextOptions options, TextSink sink, unsigned thread_count = 0);
  ~CycleFormatter();

  // Blocks while all threads are busy. Returns false once `cycle_count_max` cycles are written.
  bool add_block(ByteSpan block);
  // Waits for the remaining output. Returns the number of cycles written.
  uint64_t finish();
  // The number of cycles or transfers written, after finish.
  uint64_t get_row_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

inline constexpr std::string_view kComponentCsvHeader = "account,component,component_size\n";
inline constexpr std::string_view kRankCsvHeader = "account,rank\n";

// Each writes the lines of one blob, without the header, and returns their number.
uint64_t format_component_csv(BlobSource& blobs, const BlobRef& shard, const TextSink& sink);
uint64_t format_rank_csv(BlobSource& blobs, const BlobRef& piece, uint32_t piece_index, uint32_t piece_count,
                         const TextSink& sink);

}  // namespace roundtrip
