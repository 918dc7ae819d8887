// Most pairings have a few cycles, so loops over a pairing are short and their ends are mispredicted. Each
// pairing therefore only appends its cycles unrotated, and one long loop without branches rotates a full
// batch.
#include "results/cycle_lister.h"

#include <numeric>

namespace roundtrip {
namespace {

constexpr size_t kBatchCycleCount = 1024;

using Cycle = std::array<uint32_t, kCycleLengthMax>;
// A whole Cycle is copied to the last row of a batch.
static_assert(sizeof(Cycle) <= kArrayPaddingBytes);

// Keys that differ are in the order of their accounts: the values if all accounts are integers, and otherwise
// the length and the first bytes of each ID.
Array<uint64_t> compute_order_keys(const AccountList& accounts) {
  constexpr size_t kPrefixBytes = 6;
  Array<uint64_t> keys(accounts.size());
  size_t index = 0;
  for (; index < accounts.size() && accounts[index].is_integer(); ++index) {
    keys[index] = accounts[index].get_integer();
  }
  if (index == accounts.size()) return keys;
  for (index = 0; index < accounts.size(); ++index) {
    AccountView::DigitBuffer digits;
    const ByteSpan id = as_bytes(accounts[index].get_text(digits));
    keys[index] = id.size();
    for (size_t i = 0; i < kPrefixBytes; ++i) keys[index] = keys[index] << 8 | (i < id.size() ? id[i] : 0);
  }
  return keys;
}

class CycleLister {
 public:
  CycleLister(const AccountList& accounts, const PathCodec& codec, const CycleBatchVisitor& visit,
              uint64_t* checkpoint)
      : accounts_(accounts),
        codec_(codec),
        visit_(visit),
        order_keys_(compute_order_keys(accounts)),
        checkpoint_(checkpoint),
        first_step_(checkpoint != nullptr ? *checkpoint : 0) {}

  bool lists_self_loops() const { return first_step_ == 0; }

  void add_self_loop(uint32_t account) {
    reserve_batch(1)[batch_counts_[1]] = account;
    if (++batch_counts_[1] == kBatchCycleCount) flush_batch(1);
  }

  // `is_marked` is empty, or marks neither the start nor the meeting vertex.
  void add_pairing(uint32_t start, uint32_t meeting, const HalfPaths& heads, const HalfPaths& tails,
                   std::span<const uint8_t> is_marked) {
    const Direction inner_side = heads.count > tails.count ? kForward : kBackward;
    const HalfPaths& inner = inner_side == kForward ? heads : tails;
    const HalfPaths& outer = inner_side == kForward ? tails : heads;
    const uint64_t pairing_step = std::exchange(step_end_, step_end_ + outer.count);
    if (step_end_ <= first_step_) return;
    const std::span<const uint64_t> inner_words(inner.words, inner.count * inner.word_count);
    if (!is_marked.empty()) select_paths(inner, is_marked);

    // Rows start at the start vertex; the inner path runs forward from it, or backward from the row's end.
    OuterPath outer_path{
        .length = inner.depth + outer.depth + 2, .inner_depth = inner.depth, .outer_depth = outer.depth};
    outer_path.inner_origin = inner_side == kForward ? 0 : static_cast<int>(outer_path.length);
    outer_path.inner_step = inner_side == kForward ? 1 : -1;
    outer_path.cycle[0] = start;
    outer_path.cycle[heads.depth + 1] = meeting;
    for (size_t index = std::max(first_step_, pairing_step) - pairing_step; index < outer.count; ++index) {
      if (needs_checkpoint_) [[unlikely]]
        set_checkpoint(pairing_step + index);
      const std::span path = outer.get_path(index);
      int position = static_cast<int>(outer_path.length) - outer_path.inner_origin;
      for (unsigned depth = 1; depth <= outer.depth; ++depth) {
        const uint32_t account = codec_.get_account(path.data(), depth);
        outer_path.cycle[position -= outer_path.inner_step] = account;
        outer_path.patterns[depth - 1] = codec_.make_pattern(account);
      }
      const bool needs_inner_account = !is_marked.empty() && !has_marked_account(outer, index, is_marked);
      const std::span<const uint64_t> words = needs_inner_account ? selected_words_ : inner_words;
      inner.word_count == 1 ? add_cycles(outer_path, words, 1)
                            : add_cycles(outer_path, words, inner.word_count);
    }
  }

  void flush_batches() {
    for (unsigned length = 1; length <= kCycleLengthMax; ++length) {
      if (batch_counts_[length] > 0) flush_batch(length);
    }
  }

 private:
  // What the cycles of one outer path have in common.
  struct OuterPath {
    unsigned length;
    unsigned inner_depth;
    unsigned outer_depth;
    int inner_origin;  // the account at depth d of an inner path has the position origin + d * step
    int inner_step;
    Cycle cycle;                                     // without the inner path
    std::array<uint64_t, kCycleLengthMax> patterns;  // of the outer path's accounts
  };

  void set_checkpoint(uint64_t step) {
    flush_batches();
    needs_checkpoint_ = false;
    *checkpoint_ = step;
  }

  bool has_marked_account(const HalfPaths& paths, size_t index, std::span<const uint8_t> is_marked) const {
    uint8_t marks = 0;
    for (unsigned depth = 1; depth <= paths.depth; ++depth)
      marks |= is_marked[codec_.get_account(paths.get_path(index).data(), depth)];
    return marks != 0;
  }

  void select_paths(const HalfPaths& paths, std::span<const uint8_t> is_marked) {
    selected_words_.clear();
    for (size_t index = 0; index < paths.count; ++index) {
      if (has_marked_account(paths, index, is_marked)) selected_words_.append(paths.get_path(index));
    }
  }

  uint32_t* reserve_batch(unsigned length) {
    batches_[length].resize(kBatchCycleCount * length);
    return batches_[length].data();
  }

  // Inlining makes `stride`, the number of words per inner path, a constant in the usual case.
  [[gnu::always_inline]] void add_cycles(const OuterPath& outer_path, std::span<const uint64_t> inner_words,
                                         size_t stride) {
    const unsigned length = outer_path.length;
    const unsigned inner_depth = outer_path.inner_depth;
    const int inner_step = outer_path.inner_step;
    uint32_t* const batch = reserve_batch(length);
    size_t count = batch_counts_[length];
    for (; !inner_words.empty(); inner_words = inner_words.subspan(stride)) {
      uint32_t* field = batch + count * length;
      std::memcpy(field, &outer_path.cycle, sizeof(Cycle));
      field += outer_path.inner_origin;
      for (unsigned depth = 1; depth <= inner_depth; ++depth) {
        *(field += inner_step) = codec_.get_account(inner_words.data(), depth);
      }
      uint64_t matches = 0;
      for (unsigned i = 0; i < outer_path.outer_depth; ++i) {
        for (size_t word = 0; word < stride; ++word) {
          matches |= codec_.match_pattern(inner_words[word], outer_path.patterns[i]);
        }
      }
      count += matches == 0;
      if (count == kBatchCycleCount) [[unlikely]] {
        batch_counts_[length] = std::exchange(count, 0);
        flush_batch(length);
      }
    }
    batch_counts_[length] = count;
  }

  // The position of the smallest account.
  unsigned find_rotation(const uint32_t* cycle, unsigned length) const {
    unsigned rotation = 0;
    uint64_t smallest_key = order_keys_[cycle[0]];
    bool has_equal_keys = false;
    for (unsigned position = 1; position < length; ++position) {
      const uint64_t key = order_keys_[cycle[position]];
      has_equal_keys |= key == smallest_key;
      rotation = std::max(rotation, position & -unsigned{key < smallest_key});
      smallest_key = std::min(key, smallest_key);
    }
    if (!has_equal_keys) [[likely]] {
      return rotation;
    }
    return std::ranges::min_element(cycle, cycle + length, {},
                                    [this](uint32_t index) { return accounts_[index]; }) -
           cycle;
  }

  // Also sorts the cycles by rotation, which keeps the accounts that they share in the same columns and so
  // makes Parquet files 15% smaller. Inlining makes `length` a constant, which unrolls the loops over a
  // cycle.
  [[gnu::always_inline]] void rotate_cycles(const uint32_t* cycles, size_t count, unsigned length) {
    std::array<uint8_t, kBatchCycleCount> rotations;
    std::array<uint32_t, kCycleLengthMax + 1> offsets{};  // in `rotated_`, by rotation
    for (size_t i = 0; i < count; ++i) {
      rotations[i] = find_rotation(cycles + i * length, length);
      offsets[rotations[i] + 1] += length;
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    std::array<uint8_t, size_t{2} * kCycleLengthMax> positions{};
    for (unsigned i = 0; i < length; ++i) positions[i] = positions[length + i] = i;
    rotated_.resize(count * length);
    for (size_t i = 0; i < count; ++i, cycles += length) {
      const uint8_t* const position = &positions[rotations[i]];
      uint32_t* const target = &rotated_[offsets[rotations[i]]];
      offsets[rotations[i]] += length;
      for (unsigned j = 0; j < length; ++j) target[j] = cycles[position[j]];
    }
  }

  void flush_batch(unsigned length) {
    constexpr unsigned kDefaultMaxLength = 6;  // nearly all cycles have the greatest length
    const size_t count = std::exchange(batch_counts_[length], 0);
    length == kDefaultMaxLength ? rotate_cycles(batches_[length].data(), count, kDefaultMaxLength)
                                : rotate_cycles(batches_[length].data(), count, length);
    visit_(length, rotated_);
    needs_checkpoint_ = checkpoint_ != nullptr;
  }

  const AccountList& accounts_;
  const PathCodec codec_;
  const CycleBatchVisitor& visit_;
  const Array<uint64_t> order_keys_;
  // Step 0 lists the self-loops, and each further step lists the cycles of one outer path.
  uint64_t* const checkpoint_;
  const uint64_t first_step_;
  uint64_t step_end_ = 1;  // of the pairings that have been added
  bool needs_checkpoint_ = false;
  Array<uint64_t> selected_words_;                            // the inner paths that have a marked account
  std::array<Array<uint32_t>, kCycleLengthMax + 1> batches_;  // by length
  std::array<size_t, kCycleLengthMax + 1> batch_counts_{};
  Array<uint32_t> rotated_;
};

}  // namespace

void list_cycles(const CycleGraph& graph, const AccountList& accounts, CycleEnumerator& enumerator,
                 std::span<const uint8_t> is_marked, const CycleBatchVisitor& visit, uint64_t* checkpoint) {
  CycleLister lister(accounts, enumerator.get_codec(), visit, checkpoint);
  const auto is_selected = [&](uint32_t account) { return is_marked.empty() || is_marked[account] != 0; };
  for (const uint32_t start_index : graph.self_loops) {
    if (lister.lists_self_loops() && is_selected(graph.starts[start_index]))
      lister.add_self_loop(graph.starts[start_index]);
  }
  for (const CycleGraph::PairingSet& set : graph.pairing_sets) {
    enumerator.visit_pairings(set, [&](const PairingBatch& batch) {
      for (size_t i = 0; i < batch.count; ++i) {
        const uint32_t start = graph.starts[set.start_indexes[batch.first_index + i]];
        const uint32_t meeting = set.meetings[batch.first_index + i];
        lister.add_pairing(start, meeting, batch.get_paths(kForward, i), batch.get_paths(kBackward, i),
                           is_selected(start) || is_selected(meeting) ? is_marked.first(0) : is_marked);
      }
    });
  }
  lister.flush_batches();
}

}  // namespace roundtrip
