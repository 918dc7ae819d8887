#pragma once

#include "search/layered_graph.h"

namespace roundtrip {

// A Bloom filter with one hash function over the candidate meeting vertices of one side. It discards most of
// the other side's edges before they are sorted; the merge of the sorted matches is exact.
class MeetingFilter {
 public:
  // A copy of the filter's fields that a loop can keep in registers.
  struct View {
    uint32_t get_bit(Vertex vertex) const { return vertex * multiplier >> shift; }
    void insert(Vertex vertex) const { words[get_bit(vertex) / 32] |= 1U << get_bit(vertex) % 32; }
    bool contains(Vertex vertex) const {
      return (words[get_bit(vertex) / 32] >> get_bit(vertex) % 32 & 1) != 0;
    }

    uint32_t* words;
    uint32_t multiplier;
    unsigned shift;
  };

  View get_view() const { return view_; }

  // Empties the filter, and changes its hash function so that successive filters err independently.
  void reset(size_t vertex_count) {
    // A small filter is sparser, because it stays in the first-level cache anyway.
    constexpr size_t kSmallBitCount = size_t{1} << 16;
    const size_t bit_count_min = std::max(16 * vertex_count, std::min(64 * vertex_count, kSmallBitCount));
    const size_t bit_count = std::bit_ceil(std::clamp<size_t>(bit_count_min, 256, size_t{1} << 31));
    words_.resize(bit_count / 32);
    std::memset(words_.data(), 0, words_.size_bytes());
    view_ = {words_.data(), view_.multiplier == 0x9E3779B1 ? 0x85EBCA6B : 0x9E3779B1,
             32U - std::countr_zero(bit_count)};
  }

  void assign(std::span<const Match> matches) {
    reset(matches.size());
    for (const View view = view_; const Match match : matches) view.insert(get_meeting_vertex(match));
  }

  // Removes most matches whose vertex the other list lacks. Returns false if that empties a list.
  bool try_intersect(Array<Match>& filtered, Array<Match>& unfiltered) {
    return try_filter(filtered, unfiltered) && try_filter(unfiltered, filtered);
  }

 private:
  bool try_filter(std::span<const Match> source, Array<Match>& matches) {
    if (source.empty()) return false;
    assign(source);
    Match* end = matches.data();
    for (const View view = view_; const Match match : matches) {
      *end = match;
      end += view.contains(get_meeting_vertex(match)) ? 1 : 0;
    }
    matches.resize(end - matches.data());
    return !matches.empty();
  }

  Array<uint32_t> words_;
  View view_{};
};

}  // namespace roundtrip
