#include "results/legacy_records.h"

#include "results/bit_stream.h"
#include "results/block_format.h"

namespace roundtrip {
namespace {

// Builds the graph and checks what both format versions have in common. The predecessors of an entry, and the
// heads and tails of a pairing, are pushed on a stack before it is added.
class CycleGraphBuilder {
 public:
  explicit CycleGraphBuilder(size_t account_count) : account_count_(account_count) {}

  CycleGraph take_graph() { return std::move(graph_); }
  uint32_t get_used_account_count() const { return used_account_count_; }
  size_t get_stack_size() const { return stack_.size(); }

  uint32_t take_next_account() {
    check_block_format(used_account_count_ < account_count_, "the account list is too short");
    return used_account_count_++;
  }
  uint32_t check_used_account(uint64_t account) const {
    check_block_format(account < used_account_count_, "an account reference is out of range");
    return static_cast<uint32_t>(account);
  }

  void select_start(uint32_t account) { graph_.add_start(account); }

  void push_entry(uint32_t index) { stack_.push_back(index); }
  void push_root() { push_entry(get_start_index()); }
  // Replaces the predecessors, which are the stack from `first_predecessor` on, with the new entry.
  uint32_t push_new_entry(uint32_t account, unsigned depth, Direction direction, size_t first_predecessor) {
    const uint32_t index =
        graph_.add_entry(account, direction, depth, std::span(stack_).subspan(first_predecessor));
    stack_.resize(first_predecessor + 1);
    return stack_.back() = index;
  }

  void add_self_loop() { graph_.self_loops.push_back(get_start_index()); }
  // Calls `push_entries(depth, direction)` for the heads and then for the tails.
  void add_pairing(unsigned head_length, unsigned tail_length, uint32_t meeting, auto push_entries) {
    check_block_format(head_length > 0 && tail_length > 0 && head_length + tail_length <= kCycleLengthMax,
                       "a cycle length is out of range");
    stack_.clear();
    head_length == 1 ? push_root() : push_entries(head_length - 1, kForward);
    const size_t head_count = stack_.size();
    tail_length == 1 ? push_root() : push_entries(tail_length - 1, kBackward);
    graph_.add_pairing(get_start_index(), meeting, {head_length - 1, tail_length - 1},
                       std::span(stack_).first(head_count), std::span(stack_).subspan(head_count));
  }

 private:
  uint32_t get_start_index() const {
    check_block_format(!graph_.starts.empty(), "a pairing precedes the first start vertex");
    return static_cast<uint32_t>(graph_.starts.size() - 1);
  }

  size_t account_count_;
  uint32_t used_account_count_ = 0;
  Array<uint32_t> stack_;
  CycleGraph graph_;
};

// Version 1.
class ByteRecordDecoder {
 public:
  ByteRecordDecoder(ByteReader reader, CycleGraphBuilder& builder) : reader_(reader), builder_(builder) {}

  void decode_records() {
    while (!reader_.is_at_end()) {
      const auto tag = reader_.read_value<uint8_t>();
      if (tag == kStartRecord) {
        builder_.select_start(resolve_account(reader_.read_varint()));
        entries_.clear();
      } else if (tag == kSelfLoopRecord) {
        builder_.add_self_loop();
      } else {
        builder_.add_pairing(tag >> 4, tag & 0xF, resolve_account(reader_.read_varint()),
                             [this](unsigned depth, Direction direction) {
                               decode_entries(reader_.read_varint(), depth, direction);
                             });
      }
    }
  }

 private:
  static constexpr uint8_t kStartRecord = 0;
  static constexpr uint8_t kSelfLoopRecord = 1;

  struct DefinedEntry {
    uint32_t index;  // in its layer
    uint8_t depth;
    Direction direction;
  };

  uint32_t resolve_account(uint64_t distance) {
    return distance == 0 ? builder_.take_next_account()
                         : builder_.check_used_account(builder_.get_used_account_count() - distance);
  }

  void decode_entries(uint64_t count, unsigned depth, Direction direction) {
    check_block_format(count > 0, "an entry list is empty");
    for (uint64_t i = 0; i < count; ++i) {
      const uint64_t tag = reader_.read_varint();
      if (tag % 2 == 0) {
        push_earlier_entry(tag / 2, depth, direction);
        continue;
      }
      const uint32_t account = resolve_account((tag & 2) != 0 ? reader_.read_varint() : 0);
      const size_t first_predecessor = builder_.get_stack_size();
      depth == 1 ? builder_.push_root() : decode_entries(tag / 4, depth - 1, direction);
      entries_.push_back({builder_.push_new_entry(account, depth, direction, first_predecessor),
                          static_cast<uint8_t>(depth), direction});
    }
  }

  void push_earlier_entry(uint64_t distance, unsigned depth, Direction direction) {
    check_block_format(distance < entries_.size(), "an entry reference is out of range");
    const DefinedEntry entry = entries_[entries_.size() - 1 - distance];
    check_block_format(entry.depth == depth && entry.direction == direction,
                       "an entry reference has the wrong depth or direction");
    builder_.push_entry(entry.index);
  }

  ByteReader reader_;
  CycleGraphBuilder& builder_;
  Array<DefinedEntry> entries_;  // of the current start vertex
};

// Version 2.
class BitRecordDecoder {
 public:
  BitRecordDecoder(ByteReader reader, CycleGraphBuilder& builder)
      : pairing_count_(reader.read_varint()),
        bits_(reader.read_bytes(reader.get_remaining_size())),
        builder_(builder) {}

  void decode_records() {
    unsigned lengths = 0;
    for (uint64_t pairing = 0; pairing < pairing_count_; ++pairing) {
      if (bits_.read_flag()) {
        builder_.select_start(decode_account());
        for (auto& side : layers_) std::ranges::for_each(side, &Array<uint32_t>::clear);
      }
      if (bits_.read_flag()) lengths = static_cast<unsigned>(bits_.read_bits(2 * kHalfLengthBits));
      if (lengths == 0) {
        builder_.add_self_loop();
        continue;
      }
      builder_.add_pairing(lengths % (1U << kHalfLengthBits), lengths >> kHalfLengthBits, decode_account(),
                           [this](unsigned depth, Direction direction) { decode_entries(depth, direction); });
    }
    check_block_format(bits_.get_remaining_bit_count() < 8, "bytes follow the last pairing");
  }

 private:
  uint32_t decode_account() {
    if (!bits_.read_flag()) return builder_.take_next_account();
    return builder_.check_used_account(bits_.read_bits(std::bit_width(builder_.get_used_account_count())));
  }

  void decode_entries(unsigned depth, Direction direction) {
    Array<uint32_t>& layer = layers_[direction][depth];
    for (uint64_t flags = 0; flags % 2 == 0;) {
      flags = bits_.read_bits(2);
      if (flags < 2) {
        const uint64_t number = bits_.read_bits(std::bit_width(layer.size()));
        check_block_format(number < layer.size(), "an entry reference is out of range");
        builder_.push_entry(layer[number]);
        continue;
      }
      const uint32_t account = decode_account();
      const size_t first_predecessor = builder_.get_stack_size();
      depth == 1 ? builder_.push_root() : decode_entries(depth - 1, direction);
      layer.push_back(builder_.push_new_entry(account, depth, direction, first_predecessor));
    }
  }

  uint64_t pairing_count_;
  BitReader bits_;
  CycleGraphBuilder& builder_;
  std::array<std::array<Array<uint32_t>, kCycleLengthMax>, 2>
      layers_;  // the start's entries by Direction and depth
};

}  // namespace

CycleGraph decode_legacy_records(uint8_t version, ByteReader records, size_t account_count) {
  CycleGraphBuilder builder(account_count);
  if (version == 1) {
    ByteRecordDecoder(records, builder).decode_records();
  } else {
    BitRecordDecoder(records, builder).decode_records();
  }
  return builder.take_graph();
}

}  // namespace roundtrip
