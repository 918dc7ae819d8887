#pragma once

#include "search/query/vertex_filter.h"

namespace roundtrip {

// The keys that have reached their owner, each with its sender. A key may occur more than once.
class ArrivalList {
 public:
  std::span<const uint32_t> get_keys() const { return keys_; }
  size_t get_memory_bytes() const { return keys_.size_bytes() + runs_.size_bytes(); }

  void reserve(size_t key_count, size_t sender_count) {
    keys_.reserve(key_count);
    runs_.reserve(std::min(key_count, sender_count));
  }
  // `append(keys)` appends the keys to an Array.
  void add_keys(uint32_t sender, auto append) {
    const size_t size = keys_.size();
    append(keys_);
    if (keys_.size() == size) return;
    if (runs_.empty() || runs_.back().sender != sender) runs_.push_back({sender, 0});
    runs_.back().end = static_cast<uint32_t>(keys_.size());
  }
  void add_list(const ArrivalList& other) {
    for (const Run& run : other.runs_)
      runs_.push_back({run.sender, static_cast<uint32_t>(keys_.size() + run.end)});
    keys_.append(other.keys_);
  }

  // Removes the keys that do not pass `filter`.
  void retain_keys(const VertexFilter& filter) {
    if (keys_.empty()) return;
    Array<uint64_t> bits(keys_.size() / 64 + 1);
    bits.back() = 0;
    keys_.resize(select_vertices({.filter = filter}, keys_.data(), keys_.size(), bits.data()));
    uint32_t word = 0;
    uint32_t count = 0;
    for (Run& run : runs_) {
      for (; word < run.end / 64; ++word) count += std::popcount(bits[word]);
      run.end = count + std::popcount(bits[word] & ((uint64_t{1} << run.end % 64) - 1));
    }
  }

  // Calls `visit(sender, keys)` for each non-empty run of one sender's keys.
  void visit_runs(auto visit) const {
    for (uint32_t first = 0; const Run& run : runs_) {
      if (run.end > first) visit(run.sender, get_keys().subspan(first, run.end - first));
      first = run.end;
    }
  }

 private:
  struct Run {
    uint32_t sender;
    uint32_t end;
  };

  Array<uint32_t> keys_;
  Array<Run> runs_;
};

}  // namespace roundtrip
