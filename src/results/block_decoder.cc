#include "results/block_decoder.h"

#include "results/bit_stream.h"
#include "results/block_format.h"

namespace roundtrip {
namespace {

[[noreturn, gnu::noinline]] void throw_malformed(const char* violation) {
  throw Error(ErrorCode::kCorrupt, "malformed segment block: {}", violation);
}

void check_format(bool condition, const char* violation) {
  if (!condition) throw_malformed(violation);
}

// Builds the graph and checks what all format versions have in common. The predecessors of a node, and the
// heads and tails of a group, are pushed on a stack before it is added.
class CycleGraphBuilder {
 public:
  // Reserved memory is resident only once it is used, whereas growth leaves resident gaps in the heap.
  explicit CycleGraphBuilder(size_t account_count) : account_count_(account_count) {
    graph_.nodes.reserve(account_count * 5 / 4);
    graph_.groups.reserve(account_count / 2);
    graph_.references.reserve(account_count * 3);
  }

  const CycleGraph& get_graph() const { return graph_; }
  CycleGraph take_graph() { return std::move(graph_); }
  uint32_t get_used_account_count() const { return used_account_count_; }
  uint32_t get_forward_root() const { return forward_root_; }
  size_t get_stack_size() const { return stack_.size(); }

  uint32_t take_next_account() {
    check_format(used_account_count_ < account_count_, "the account list is too short");
    return used_account_count_++;
  }
  uint32_t check_used_account(uint64_t account) const {
    check_format(account < used_account_count_, "an account reference is out of range");
    return static_cast<uint32_t>(account);
  }

  void select_start(uint32_t account) {
    start_ = account;
    forward_root_ = graph_.add_node(start_, 0, kForward, {});
    graph_.add_node(start_, 0, kBackward, {});
  }

  void push_node(uint32_t index) { stack_.push_back(index); }
  void push_root(Direction direction) { push_node(forward_root_ + direction); }
  // Replaces the predecessors, which are the stack from `first_predecessor` on, with the new node.
  uint32_t push_new_node(uint32_t account, unsigned depth, Direction direction, size_t first_predecessor) {
    check_format(account != start_, "a node other than a root has the start vertex");
    const uint32_t index =
        graph_.add_node(account, depth, direction, std::span(stack_).subspan(first_predecessor));
    stack_.resize(first_predecessor + 1);
    return stack_.back() = index;
  }

  void add_self_loop() {
    check_format(start_ != kNoVertex, "a group precedes the first start vertex");
    graph_.add_group(start_, start_, {}, {});
  }
  // Calls `push_nodes(depth, direction)` for the heads and then for the tails.
  void add_group(unsigned head_length, unsigned tail_length, uint32_t meeting, auto push_nodes) {
    check_format(start_ != kNoVertex, "a group precedes the first start vertex");
    check_format(head_length > 0 && tail_length > 0 && head_length + tail_length <= kCycleLengthMax,
                 "a cycle length is out of range");
    check_format(meeting != start_, "a meeting vertex is the start vertex");
    stack_.clear();
    head_length == 1 ? push_root(kForward) : push_nodes(head_length - 1, kForward);
    const size_t head_count = stack_.size();
    tail_length == 1 ? push_root(kBackward) : push_nodes(tail_length - 1, kBackward);
    graph_.add_group(start_, meeting, std::span(stack_).first(head_count),
                     std::span(stack_).subspan(head_count));
  }

 private:
  size_t account_count_;
  uint32_t used_account_count_ = 0;
  Vertex start_ = kNoVertex;
  uint32_t forward_root_ = 0;  // the backward root follows it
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
      } else if (tag == kSelfLoopRecord) {
        builder_.add_self_loop();
      } else {
        builder_.add_group(tag >> 4, tag & 0xF, resolve_account(reader_.read_varint()),
                           [this](unsigned depth, Direction direction) {
                             decode_nodes(reader_.read_varint(), depth, direction);
                           });
      }
    }
  }

 private:
  static constexpr uint8_t kStartRecord = 0;
  static constexpr uint8_t kSelfLoopRecord = 1;

  uint32_t resolve_account(uint64_t distance) {
    return distance == 0 ? builder_.take_next_account()
                         : builder_.check_used_account(builder_.get_used_account_count() - distance);
  }

  void decode_nodes(uint64_t count, unsigned depth, Direction direction) {
    check_format(count > 0, "a node list is empty");
    for (uint64_t i = 0; i < count; ++i) {
      const uint64_t tag = reader_.read_varint();
      if (tag % 2 == 0) {
        push_earlier_node(tag / 2, depth, direction);
        continue;
      }
      const uint32_t account = resolve_account((tag & 2) != 0 ? reader_.read_varint() : 0);
      const size_t first_predecessor = builder_.get_stack_size();
      depth == 1 ? builder_.push_root(direction) : decode_nodes(tag / 4, depth - 1, direction);
      builder_.push_new_node(account, depth, direction, first_predecessor);
    }
  }

  void push_earlier_node(uint64_t distance, unsigned depth, Direction direction) {
    const Array<CycleGraph::Node>& nodes = builder_.get_graph().nodes;
    check_format(distance < nodes.size() - builder_.get_forward_root(), "a node reference is out of range");
    const auto index = static_cast<uint32_t>(nodes.size() - 1 - distance);
    check_format(nodes[index].depth == depth && nodes[index].direction == direction,
                 "a node reference has the wrong depth or direction");
    builder_.push_node(index);
  }

  ByteReader reader_;
  CycleGraphBuilder& builder_;
};

// Version 2.
class BitRecordDecoder {
 public:
  BitRecordDecoder(ByteReader reader, CycleGraphBuilder& builder)
      : group_count_(reader.read_varint()),
        bits_(reader.read_bytes(reader.get_remaining_size())),
        builder_(builder) {}

  void decode_records() {
    unsigned lengths = 0;
    for (uint64_t group = 0; group < group_count_; ++group) {
      if (bits_.read_flag()) {
        builder_.select_start(decode_account());
        for (auto& side : layers_) std::ranges::for_each(side, &Array<uint32_t>::clear);
      }
      if (bits_.read_flag()) lengths = static_cast<unsigned>(bits_.read_bits(2 * kHalfLengthBits));
      if (lengths == 0) {
        builder_.add_self_loop();
        continue;
      }
      builder_.add_group(lengths % (1U << kHalfLengthBits), lengths >> kHalfLengthBits, decode_account(),
                         [this](unsigned depth, Direction direction) { decode_nodes(depth, direction); });
    }
    check_format(bits_.get_remaining_bit_count() < 8, "bytes follow the last group");
  }

 private:
  uint32_t decode_account() {
    if (!bits_.read_flag()) return builder_.take_next_account();
    return builder_.check_used_account(bits_.read_bits(std::bit_width(builder_.get_used_account_count())));
  }

  void decode_nodes(unsigned depth, Direction direction) {
    Array<uint32_t>& layer = layers_[direction][depth];
    for (uint64_t flags = 0; flags % 2 == 0;) {
      flags = bits_.read_bits(2);
      if (flags < 2) {
        const uint64_t number = bits_.read_bits(std::bit_width(layer.size()));
        check_format(number < layer.size(), "a node reference is out of range");
        builder_.push_node(layer[number]);
        continue;
      }
      const uint32_t account = decode_account();
      const size_t first_predecessor = builder_.get_stack_size();
      depth == 1 ? builder_.push_root(direction) : decode_nodes(depth - 1, direction);
      layer.push_back(builder_.push_new_node(account, depth, direction, first_predecessor));
    }
  }

  uint64_t group_count_;
  BitReader bits_;
  CycleGraphBuilder& builder_;
  std::array<std::array<Array<uint32_t>, kCycleLengthMax>, 2>
      layers_;  // the start's nodes by Direction and depth
};

}  // namespace

CycleGraph decode_block_records(uint8_t version, ByteReader records, size_t account_count) {
  CycleGraphBuilder builder(account_count);
  if (version == 1) {
    ByteRecordDecoder(records, builder).decode_records();
  } else {
    BitRecordDecoder(records, builder).decode_records();
  }
  return builder.take_graph();
}

}  // namespace roundtrip
