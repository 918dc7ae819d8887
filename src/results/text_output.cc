#include "results/text_output.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/blocking_pool.h"
#include "base/compute_pool.h"
#include "graph/graph_piece.h"
#include "results/block_stream.h"
#include "results/component_table.h"
#include "results/segment_reader.h"
#include "results/text_fields.h"

namespace roundtrip {
namespace {

constexpr size_t kFlushBytes = 256 << 10;

void flush_text(Text& text, const TextSink& sink, size_t size_min = 1) {
  if (text.size() < size_min) return;
  sink(get_view(text));
  text.clear();
  ComputePool::run_pending_jobs();
}

// Formats the cycles of one block. Each account is rendered once, with a trailing comma, so a line is a few
// copies of fixed size.
class LineRenderer {
 public:
  LineRenderer(const CycleTextOptions& options, const AccountList& accounts) : options_(options) {
    const auto append_field = options.format == CycleTextFormat::kCsv ? append_csv_field : append_json_string;
    offsets_.push_back(0);
    for (size_t index = 0; index < accounts.size(); ++index) {
      append_field(fields_, accounts[index]);
      fields_.push_back(',');
      field_bytes_max_ = std::max<size_t>(field_bytes_max_, fields_.size() - offsets_.back());
      if (fields_.size() > UINT32_MAX)
        throw Error(ErrorCode::kCorrupt, "a block has over 4 GiB of account IDs");
      offsets_.push_back(fields_.size());
    }
  }

  void append_lines(unsigned length, std::span<const uint32_t> account_indexes, Text& text,
                    const TextSink& sink) const {
    check_cycle_length(length, options_.max_length);
    const bool is_csv = options_.format == CycleTextFormat::kCsv;
    Text prefix;
    append_text(prefix,
                is_csv ? fmt::format("{},", length) : fmt::format(R"({{"length":{},"accounts":[)", length));
    Text suffix;
    append_text(suffix, is_csv ? std::string(options_.max_length - length, ',') + "\n" : "]}\n");

    const size_t line_bytes_max = prefix.size() + length * field_bytes_max_ + suffix.size();
    const size_t step = (kFlushBytes / line_bytes_max + 1) * length;
    for (size_t start = 0; start < account_indexes.size(); start += step) {
      const auto indexes = account_indexes.subspan(start, std::min(step, account_indexes.size() - start));
      char* const target = text.extend(indexes.size() / length * line_bytes_max);
      const char* const end =
          field_bytes_max_ <= 16
              ? write_lines<16>(target, length, indexes, get_view(prefix), get_view(suffix))
              : write_lines<48>(target, length, indexes, get_view(prefix), get_view(suffix));
      text.resize(end - text.data());
      flush_text(text, sink, kFlushBytes);
    }
  }

 private:
  // Reads and writes past the end of `source` and `target`, into the padding of their arrays.
  template <size_t kCopyBytes>
  static char* copy_padded(char* target, std::string_view source) {
    static_assert(kCopyBytes <= kArrayPaddingBytes);
    std::memcpy(target, source.data(), kCopyBytes);
    if (source.size() > kCopyBytes) [[unlikely]] {
      std::memcpy(target, source.data(), source.size());
    }
    return target + source.size();
  }

  template <size_t kCopyBytes>
  char* write_lines(char* target, unsigned length, std::span<const uint32_t> indexes, std::string_view prefix,
                    std::string_view suffix) const {
    const char* const fields = fields_.data();
    const uint32_t* const offsets = offsets_.data();
    for (size_t start = 0; start < indexes.size(); start += length) {
      target = copy_padded<32>(target, prefix);
      for (const uint32_t index : indexes.subspan(start, length)) {
        target = copy_padded<kCopyBytes>(target, {fields + offsets[index], fields + offsets[index + 1]});
      }
      target = copy_padded<16>(target - 1, suffix);  // replaces the last comma
    }
    return target;
  }

  const CycleTextOptions& options_;
  Text fields_;
  Array<uint32_t> offsets_;
  size_t field_bytes_max_ = 0;
};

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
    BlockReader reader(block);
    const LineRenderer renderer(options_, reader.get_accounts());
    const auto append_batch = [&](unsigned length, std::span<const uint32_t> indexes) {
      const uint64_t count = indexes.size() / length;
      const uint64_t allowed_count =
          options_.cycle_count_max - std::min(options_.cycle_count_max, cycle_count_.fetch_add(count));
      renderer.append_lines(length, indexes.first(std::min(count, allowed_count) * length), text, sink);
      if (allowed_count <= count || is_stopped_) throw FormattingStopped();
    };
    account_index ? reader.visit_cycles_through(*account_index, append_batch)
                  : reader.visit_cycles(append_batch);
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

uint64_t format_component_csv(BlobSource& blobs, const BlobRef& shard, const TextSink& sink) {
  Text text;
  uint64_t row_count = 0;
  visit_component_rows(blobs, shard, [&](std::span<const ComponentRow> rows) {
    for (const ComponentRow& row : rows) {
      append_csv_field(text, row.account);
      text.push_back(',');
      append_csv_field(text, row.label);
      text.push_back(',');
      append_decimal(text, row.component_size);
      text.push_back('\n');
      flush_text(text, sink, kFlushBytes);
    }
    row_count += rows.size();
  });
  flush_text(text, sink);
  return row_count;
}

uint64_t format_rank_csv(BlobSource& blobs, const BlobRef& piece, uint32_t piece_index, uint32_t piece_count,
                         const TextSink& sink) {
  const AccountList accounts = read_graph_piece_accounts(blobs, piece);
  Text text;
  for (uint64_t entry = 0; entry < accounts.size(); ++entry) {
    append_csv_field(text, accounts[entry]);
    text.push_back(',');
    append_decimal(text, entry * piece_count + piece_index);
    text.push_back('\n');
    flush_text(text, sink, kFlushBytes);
  }
  flush_text(text, sink);
  return accounts.size();
}

}  // namespace roundtrip
