#include "results/block_decoder.h"

#include "results/block_format.h"

namespace roundtrip {
namespace {

class RecordDecoder {
 public:
  RecordDecoder(ByteReader reader, size_t account_count) : reader_(reader), account_count_(account_count) {}

  CycleGraph decode_records() {
    while (!reader_.is_at_end()) {
      const auto tag = reader_.read_value<uint8_t>();
      if (tag == kStartRecord) {
        decode_start();
        continue;
      }
      require(start_ != kNoVertex, "a group precedes the first start vertex");
      if (tag == kSelfLoopRecord) {
        graph_.add_group(start_, start_, {}, {});
      } else {
        decode_group(tag >> 4, tag & 0xF);
      }
    }
    return std::move(graph_);
  }

 private:
  static void require(bool condition, const char* violation) {
    if (!condition) [[unlikely]] {
      throw Error(ErrorCode::kCorrupt, "malformed segment block: {}", violation);
    }
  }

  uint32_t resolve_account(uint64_t distance) {
    require(distance <= used_account_count_, "an account reference is out of range");
    if (distance != 0) return static_cast<uint32_t>(used_account_count_ - distance);
    require(used_account_count_ < account_count_, "the account list is too short");
    return used_account_count_++;
  }

  void decode_start() {
    start_ = resolve_account(reader_.read_varint());
    forward_root_ = graph_.add_node(start_, 0, kForward, {});
    graph_.add_node(start_, 0, kBackward, {});
  }

  // Pushes the indexes of `count` nodes of `depth` on `stack_`.
  void decode_nodes(uint64_t count, unsigned depth, Direction direction) {
    if (depth == 0) return stack_.push_back(forward_root_ + direction);
    require(count > 0, "a node list is empty");
    for (uint64_t i = 0; i < count; ++i) stack_.push_back(decode_node(depth, direction));
  }

  uint32_t decode_node(unsigned depth, Direction direction) {
    const uint64_t tag = reader_.read_varint();
    if (tag % 2 == 0) {
      require(tag / 2 < graph_.nodes.size() - forward_root_, "a node reference is out of range");
      const auto index = static_cast<uint32_t>(graph_.nodes.size() - 1 - tag / 2);
      require(graph_.nodes[index].depth == depth && graph_.nodes[index].direction == direction,
              "a node reference has the wrong depth or direction");
      return index;
    }
    const uint32_t account = resolve_account((tag & 2) != 0 ? reader_.read_varint() : 0);
    require(account != start_, "a node other than a root has the start vertex");
    const size_t first = stack_.size();
    decode_nodes(tag / 4, depth - 1, direction);
    const uint32_t index = graph_.add_node(account, depth, direction, std::span(stack_).subspan(first));
    stack_.resize(first);
    return index;
  }

  void decode_group(unsigned head_length, unsigned tail_length) {
    require(head_length > 0 && tail_length > 0 && head_length + tail_length <= kCycleLengthMax,
            "a cycle length is out of range");
    const uint32_t meeting = resolve_account(reader_.read_varint());
    require(meeting != start_, "a meeting vertex is the start vertex");
    stack_.clear();
    decode_nodes(head_length > 1 ? reader_.read_varint() : 1, head_length - 1, kForward);
    const size_t head_count = stack_.size();
    decode_nodes(tail_length > 1 ? reader_.read_varint() : 1, tail_length - 1, kBackward);
    graph_.add_group(start_, meeting, std::span(stack_).first(head_count),
                     std::span(stack_).subspan(head_count));
  }

  ByteReader reader_;
  size_t account_count_;
  uint32_t used_account_count_ = 0;
  Vertex start_ = kNoVertex;
  uint32_t forward_root_ = 0;  // the backward root follows it
  Array<uint32_t> stack_;
  CycleGraph graph_;
};

}  // namespace

CycleGraph decode_block_records(ByteReader records, size_t account_count) {
  return RecordDecoder(records, account_count).decode_records();
}

}  // namespace roundtrip
