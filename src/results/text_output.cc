#include "results/text_output.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/blocking_pool.h"
#include "results/block_stream.h"
#include "results/line_renderer.h"
#include "results/segment_reader.h"
#include "results/witness/transfer_rows.h"

namespace roundtrip {
namespace {

// Ends the enumeration of a block early.
struct FormattingStopped {};

}  // namespace

std::string format_cycle_header(const CycleTextOptions& options) {
  if (options.format != CycleTextFormat::kCsv) return "";
  if (options.lists_transfers)
    return fmt::format("{}\n", fmt::join(list_transfer_columns(options.has_currency), ","));
  std::string header = "length";
  for (unsigned position = 1; position <= options.max_length; ++position)
    header += fmt::format(",account_{}", position);
  return header + "\n";
}

class CycleFormatter::Implementation {
 public:
  Implementation(CycleTextOptions options, TextSink sink, unsigned thread_count)
      : options_(options), sink_(std::move(sink)), block_count_max_(2 * thread_count), pool_(thread_count) {}
  ~Implementation() { is_stopped_ = true; }

  bool add_block(ByteSpan block) {
    if (is_limit_reached()) return false;
    if (block_count_max_ == 0) {
      format_block(block);
    } else {
      std::unique_lock lock(queue_mutex_);
      block_finished_.wait(lock, [this] { return block_count_ < block_count_max_; });
      ++block_count_;
      pool_.submit_job([this, copy = std::make_shared<const Buffer>(block)] {
        format_block(*copy);
        const std::lock_guard job_lock(queue_mutex_);
        --block_count_;
        block_finished_.notify_one();
      });
    }
    rethrow_failure();
    return !is_limit_reached();
  }

  uint64_t finish() {
    std::unique_lock lock(queue_mutex_);
    block_finished_.wait(lock, [this] { return block_count_ == 0; });
    rethrow_failure();
    return get_cycle_count();
  }

  uint64_t get_row_count() const {
    return options_.lists_transfers ? transfer_count_.load() : get_cycle_count();
  }

 private:
  uint64_t get_cycle_count() const { return std::min(cycle_count_.load(), options_.cycle_count_max); }

  // Counts `count` more cycles. Returns how many cycles the limit allowed before.
  uint64_t reserve_cycles(uint64_t count) {
    return options_.cycle_count_max - std::min(options_.cycle_count_max, cycle_count_.fetch_add(count));
  }

  bool is_limit_reached() const { return cycle_count_ >= options_.cycle_count_max; }

  void rethrow_failure() {
    if (!is_stopped_) return;
    const std::lock_guard lock(sink_mutex_);
    std::rethrow_exception(failure_);
  }

  void format_block(ByteSpan block) {
    Text text;
    const TextSink locked_sink = [this](std::string_view lines) { write_text(lines); };
    try {
      try {
        append_block(block, text, locked_sink);
      } catch (const FormattingStopped&) {
        // `text` has lines that are already counted.
      }
      flush_text(text, locked_sink);
    } catch (...) {
      const std::lock_guard lock(sink_mutex_);
      record_failure();
    }
  }

  void append_block(ByteSpan block, Text& text, const TextSink& sink) {
    if (options_.lists_transfers) return append_transfers(block, text, sink);
    BlockReader reader(block);
    const LineRenderer renderer(options_, reader.get_accounts());
    const auto append_batch = [&](unsigned length, std::span<const uint32_t> indexes) {
      const uint64_t count = indexes.size() / length;
      const uint64_t allowed_count = reserve_cycles(count);
      renderer.append_lines(length, indexes.first(std::min(count, allowed_count) * length), text, sink);
      if (allowed_count <= count || is_stopped_) throw FormattingStopped();
    };
    reader.visit_cycles(append_batch);
  }

  void append_transfers(ByteSpan block, Text& text, const TextSink& sink) {
    WitnessBatch batch = decode_witness_block(block);
    const uint64_t allowed_count = reserve_cycles(batch.lengths.size());
    batch.keep_witnesses(
        [&, index = uint64_t{0}](std::span<const WitnessHop>) mutable { return index++ < allowed_count; });
    transfer_count_ += batch.hops.size();
    append_transfer_lines(batch, options_, text, sink);
  }

  // The sink is never called again after it has thrown.
  void write_text(std::string_view lines) {
    const std::lock_guard lock(sink_mutex_);
    try {
      if (!is_stopped_) sink_(lines);
    } catch (...) {
      record_failure();
    }
  }

  // Requires `sink_mutex_`.
  void record_failure() {
    if (!failure_) failure_ = std::current_exception();
    is_stopped_ = true;
  }

  const CycleTextOptions options_;
  const TextSink sink_;
  const unsigned block_count_max_;
  std::mutex queue_mutex_;
  std::condition_variable block_finished_;
  unsigned block_count_ = 0;               // queued or being formatted
  std::atomic<uint64_t> cycle_count_ = 0;  // may pass the limit
  std::atomic<uint64_t> transfer_count_ = 0;
  std::atomic<bool> is_stopped_ = false;
  std::mutex sink_mutex_;
  std::exception_ptr failure_;
  BlockingPool pool_;
};

CycleFormatter::CycleFormatter(CycleTextOptions options, TextSink sink, unsigned thread_count)
    : implementation_(std::make_unique<Implementation>(options, std::move(sink), thread_count)) {}
CycleFormatter::~CycleFormatter() = default;
bool CycleFormatter::add_block(ByteSpan block) { return implementation_->add_block(block); }
uint64_t CycleFormatter::finish() { return implementation_->finish(); }
uint64_t CycleFormatter::get_row_count() const { return implementation_->get_row_count(); }

}  // namespace roundtrip
