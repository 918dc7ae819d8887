// Formatting a stream needs a share of the reader memory, but the client decides how long the stream takes,
// and one block can expand to gigabytes of text. So the producer of the text is preempted when a job or
// another reader needs the share: it is unwound, which frees its memory, and runs again from its last
// checkpoint once the client has accepted the pending chunk. The bytes that it repeats are discarded.
#pragma once

#include <chrono>
#include <future>
#include <optional>
#include <string>

#include "api/bulk/reader_memory.h"
#include "base/blocking_pool.h"
#include "base/error.h"
#include "results/text_output.h"

namespace roundtrip {

class PreemptibleWriter {
 public:
  // `client_sink` runs on another thread and may block. Another reader preempts this one after `time_slice`.
  PreemptibleWriter(ReaderMemory& memory, TextSink client_sink,
                    std::chrono::milliseconds time_slice = std::chrono::milliseconds(250))
      : memory_(memory), client_sink_(std::move(client_sink)), time_slice_(time_slice) {}
  // Waits for the pending chunk.
  ~PreemptibleWriter();

  // Calls `produce` with a share held, until a call returns. Every call must write the same bytes from the
  // last checkpoint on, and let the exceptions of `sink` pass. Throws what `produce` or `client_sink` threw.
  void run_producer(const std::function<void(const TextSink& sink)>& produce);
  // For `produce`: its next call will continue after the bytes written so far.
  void mark_checkpoint() { produced_bytes_ = sent_bytes_ = 0; }

  // Runs `write_unit` for each index, with a checkpoint after each. Returns false if `write_unit` did.
  bool write_units(int unit_count, const std::function<bool(int index, const TextSink& sink)>& write_unit);

  // For `produce`: how much it may allocate for rows that it has not written yet.
  size_t get_buffer_bytes() const { return share_.is_work_memory ? size_t{32} << 20 : size_t{4} << 20; }

  // For text that was produced without a share. Waits until the client has accepted the previous chunk.
  void write_chunk(std::string_view text) {
    finish();
    start_write(text);
  }

  // Waits until the client has accepted everything. Throws to_api_error of what `client_sink` threw.
  void finish();

 private:
  using Clock = std::chrono::steady_clock;

  void write_text(std::string_view text);
  void throw_if_preempted() const;
  void start_write(std::string_view text);

  ReaderMemory& memory_;
  const TextSink client_sink_;
  const std::chrono::milliseconds time_slice_;
  ReaderMemory::Share share_;
  Clock::time_point slice_begin_;
  std::optional<Clock::time_point> slice_end_;  // set by the first chunk that is not a repetition
  uint64_t produced_bytes_ = 0;                 // since the checkpoint, by the current call of the producer
  uint64_t sent_bytes_ = 0;                     // since the checkpoint, by all calls
  std::string pending_chunk_;
  std::future<std::optional<Error>> pending_write_;
  BlockingPool write_thread_{1};
};

}  // namespace roundtrip
