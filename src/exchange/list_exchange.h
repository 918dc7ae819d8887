// Rounds whose records need not be handled on arrival. Every worker has the same numbered lists, and appends
// runs of ascending keys to those of any worker. Lists stay encoded until they are read, and the largest
// spill.
//
//   record = list:varint run     see exchange/key_run.h
//
// A list is named by its zigzag-coded difference from that of the sender's previous record.
#pragma once

#include "exchange/spill_queue.h"

namespace roundtrip {

// Decoded runs. A key may occur more than once.
struct DecodedRuns {
  struct Run {
    uint32_t sender;
    uint32_t end;  // in `keys`
  };

  void clear() {
    keys.clear();
    sources.clear();
    runs.clear();
  }
  // For decoded_runs without sources. All keys so far must be in runs. Empty runs are left out.
  void append(const DecodedRuns& other) {
    for (uint32_t first = 0; const auto& [sender, end] : other.runs) {
      if (std::exchange(first, end) < end) runs.push_back({sender, static_cast<uint32_t>(keys.size() + end)});
    }
    keys.append(other.keys);
  }

  Array<uint32_t> keys;
  Array<uint32_t> sources;
  Array<Run> runs;
};

using ListId = uint64_t;

class ListExchange {
 public:
  ListExchange(WorkerContext& context, size_t memory_bytes, size_t chunk_size)
      : context_(context), memory_bytes_(memory_bytes), chunk_size_(chunk_size) {}

  // All workers open the same lists, between two rounds. Returns the first.
  ListId open_lists(size_t count);
  // Also discards what arrives later.
  void close_lists(ListId first, size_t count);

  void start_round();
  // `keys` ascend and are padded. `sources` is empty or has one value for each.
  void send_keys(uint32_t destination, ListId id, std::span<const uint32_t> keys,
                 std::span<const uint32_t> sources = {});
  // Receives what has arrived, so that its senders regain their credit.
  void poll_round() { round_->poll(); }
  // See Round::finish.
  uint64_t finish_round(uint64_t contribution, bool is_dense) {
    return round_->finish(contribution, is_dense);
  }

  // In the latest round.
  size_t get_sent_bytes() const { return sent_bytes_; }

  size_t get_key_count(ListId id) const { return lists_[id - first_id_].key_count; }
  // Decodes the list, and passes it to `visit` in chunks. Empties the list unless `is_kept`, in which case it
  // must be complete. Throws kCorrupt.
  void visit_list(ListId id, bool is_kept, const std::function<void(DecodedRuns&)>& visit) {
    read_list(id, chunk_, is_kept, visit);
    if (!chunk_.keys.empty()) visit(chunk_);
  }
  // Without `visit`, `decoded_runs` gets the whole list.
  void read_list(ListId id, DecodedRuns& decoded_runs, bool is_kept = false,
                 const std::function<void(DecodedRuns&)>& visit = {});

 private:
  struct List {
    Buffer runs;  // each after its sender, as a u16
    std::unique_ptr<SpillQueue> spilled_runs;
    size_t key_count = 0;
    bool is_open = true;
  };

  void receive_records(uint32_t sender, ByteSpan records);
  void spill_runs(List& list, ByteSpan runs);

  WorkerContext& context_;
  const size_t memory_bytes_;
  const size_t chunk_size_;  // in keys
  size_t used_bytes_ = 0;
  size_t sent_bytes_ = 0;
  std::deque<List> lists_;
  ListId first_id_ = 0;
  std::optional<Round> round_;
  // The lists of the latest records, by worker.
  std::vector<ListId> sent_ids_ = std::vector<ListId>(context_.exchange.get_worker_count());
  std::vector<ListId> received_ids_ = sent_ids_;
  Buffer record_;
  DecodedRuns chunk_;
};

}  // namespace roundtrip
