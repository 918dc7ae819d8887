#include "api/server/preemptible_writer.h"

#include <algorithm>

#include "api/protocol/api_error.h"
#include "base/scope_exit.h"
#include "cluster/node/process.h"

namespace roundtrip {
namespace {

constexpr std::chrono::milliseconds kPreemptionPollInterval{10};

struct Preemption {};

}  // namespace

PreemptibleWriter::~PreemptibleWriter() {
  if (pending_write_.valid()) pending_write_.wait();
}

void PreemptibleWriter::run_producer(const std::function<void(const TextSink& sink)>& produce) {
  mark_checkpoint();
  while (true) {
    finish();
    share_ = memory_.acquire_share();
    const ScopeExit release_share([this] { share_ = {}; });
    slice_begin_ = Clock::now();
    slice_end_.reset();
    try {
      return produce([this](std::string_view text) { write_text(text); });
    } catch (const Preemption&) {
      produced_bytes_ = 0;
      // The next holder may allocate elsewhere in the heap, which would make both regions resident.
      release_free_memory();
    }
  }
}

bool PreemptibleWriter::write_units(int unit_count,
                                    const std::function<bool(int index, const TextSink& sink)>& write_unit) {
  int index = 0;
  run_producer([&](const TextSink& sink) {
    for (; index < unit_count && write_unit(index, sink); ++index) mark_checkpoint();
  });
  return index == unit_count;
}

void PreemptibleWriter::finish() {
  if (!pending_write_.valid()) return;
  if (const std::optional<Error> error = pending_write_.get()) throw Error(*error);
}

void PreemptibleWriter::write_text(std::string_view text) {
  const uint64_t repeated_bytes = std::min<uint64_t>(text.size(), sent_bytes_ - produced_bytes_);
  throw_if_preempted();
  if (repeated_bytes < text.size()) {
    // A slice is at least as long as the repetition before it, which so takes at most half of the time.
    if (!slice_end_) {
      const Clock::time_point now = Clock::now();
      slice_end_ = now + std::max<Clock::duration>(time_slice_, now - slice_begin_);
    }
    while (pending_write_.valid() &&
           pending_write_.wait_for(kPreemptionPollInterval) != std::future_status::ready) {
      throw_if_preempted();
    }
    finish();
    start_write(text.substr(repeated_bytes));
    sent_bytes_ += text.size() - repeated_bytes;
  }
  produced_bytes_ += text.size();
}

void PreemptibleWriter::throw_if_preempted() const {
  const bool has_slice_ended = slice_end_ && Clock::now() >= *slice_end_;
  if (memory_.is_needed_by_job(share_) || (has_slice_ended && memory_.get_waiter_count() > 0))
    throw Preemption();
}

// The error travels by value, because ThreadSanitizer reports a race for an exception that two threads share.
void PreemptibleWriter::start_write(std::string_view text) {
  pending_chunk_ = text;
  const auto result = std::make_shared<std::promise<std::optional<Error>>>();
  pending_write_ = result->get_future();
  write_thread_.submit_job([this, result] {
    std::optional<Error> error;
    try {
      client_sink_(pending_chunk_);
    } catch (const std::exception& exception) {
      error = to_api_error(exception);
    }
    result->set_value(std::move(error));
  });
}

}  // namespace roundtrip
