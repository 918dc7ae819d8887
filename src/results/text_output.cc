#include "results/text_output.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/blocking_pool.h"
#include "results/block_stream.h"
#include "results/line_renderer.h"
#include "results/segment_reader.h"

namespace roundtrip {
namespace {

// Ends the enumeration of a block early.
struct FormattingStopped {};

}  // namespace

std::string format_cycle_header(const CycleTextOptions& options) {
  if (options.format != CycleTextFormat::kCsv) return "";
  std::string header = "length";
  for (unsigned position = 1; position <= options.max_length; ++position)
    header += fmt::format(",account_{}", position);
  return header + "\n";
}

class CycleFormatter::Implementation {
 public:
  Implementation(CycleTextOptions options, TextSink sink, unsigned thread_count)
      : options_(std::move(options)),
        sink_(std::move(sink)),
        block_count_max_(2 * thread_count),
        pool_(thread_count) {}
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
    return std::min(cycle_count_.load(), options_.cycle_count_max);
  }

 private:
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
    std::optional<uint32_t> account_index;
    if (options_.account && !(account_index = find_block_account(block, *options_.account))) return;
    BlockReader reader(block, account_index.value_or(kNoVertex));
    const LineRenderer renderer(options_, reader.get_accounts());
    const auto append_batch = [&](unsigned length, std::span<const uint32_t> indexes) {
      const uint64_t count = indexes.size() / length;
      const uint64_t allowed_count =
          options_.cycle_count_max - std::min(options_.cycle_count_max, cycle_count_.fetch_add(count));
      renderer.append_lines(length, indexes.first(std::min(count, allowed_count) * length), text, sink);
      if (allowed_count <= count || is_stopped_) throw FormattingStopped();
    };
    reader.visit_cycles(append_batch);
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
  std::atomic<bool> is_stopped_ = false;
  std::mutex sink_mutex_;
  std::exception_ptr failure_;
  BlockingPool pool_;
};

CycleFormatter::CycleFormatter(CycleTextOptions options, TextSink sink, unsigned thread_count)
    : implementation_(std::make_unique<Implementation>(std::move(options), std::move(sink), thread_count)) {}
CycleFormatter::~CycleFormatter() = default;
bool CycleFormatter::add_block(ByteSpan block) { return implementation_->add_block(block); }
uint64_t CycleFormatter::finish() { return implementation_->finish(); }

}  // namespace roundtrip
