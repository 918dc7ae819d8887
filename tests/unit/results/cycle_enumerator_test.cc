// Compares counting and listing with a direct enumeration, on random blocks of every path encoding.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "graph/digest.h"
#include "results/account_digests.h"
#include "results/block_stream.h"
#include "results/segment_reader.h"
#include "results/segment_writer.h"
#include "unit/support/instruction_sets.h"

namespace roundtrip {
namespace {

using Path = std::vector<Vertex>;
using Cycle = std::vector<std::string>;

TEST(AccountDigestsTest, EqualTheScalarDigestsForEveryDigitCount) {
  std::mt19937_64 random(1);
  std::vector<AccountList> lists;
  for (uint64_t power = 1; power <= 1'000'000'000'000'000'000; power *= 10) {
    AccountList& accounts = lists.emplace_back();
    for (int i = 0; i < 300; ++i) accounts.push_back(AccountView::from_integer(random() % power));
    for (const uint64_t value : {power - 1, power, power + 1})
      accounts.push_back(AccountView::from_integer(value));
  }
  for (const char* id : {"007", "9223372036854775807", "9223372036854775808", "0", "DE89"}) {
    lists.back().push_back(AccountView::parse_text(id));
  }
  lists.emplace_back().push_back(AccountView::parse_text("text"));
  run_with_each_instruction_set([&] {
    Array<uint64_t> digests;
    for (const AccountList& accounts : lists) {
      digest_accounts(accounts, digests);
      ASSERT_EQ(digests.size(), accounts.size());
      for (size_t i = 0; i < accounts.size(); ++i) {
        ASSERT_EQ(digests[i], digest_account(accounts[i])) << accounts[i].to_string();
      }
    }
  });
}

struct BlockShape {
  unsigned head_depth;
  unsigned tail_depth;
  unsigned vertex_count;     // per start; few vertices make many walks repeat one
  unsigned self_loop_count;  // their accounts widen the fields of a path
  const char* id_prefix;     // of every second account
};

class RandomBlock {
 public:
  explicit RandomBlock(const BlockShape& shape) : shape_(shape) {
    for (Vertex start = 0; start < kStartCount; ++start) add_start(start);
    for (Vertex vertex = 0; vertex < shape.self_loop_count; ++vertex) {
      graph_.add_self_loop(vertex);
      add_expected_cycle({vertex});
    }
    SegmentWriter writer(
        [this](std::span<const Vertex> vertices, AccountList& accounts) {
          accounts.clear();
          for (const Vertex vertex : vertices) accounts.push_back(AccountView::parse_text(get_id(vertex)));
        },
        [this](ByteSpan block) { bytes.append(block); });
    writer.write_block(graph_);
    written_totals = writer.get_totals();
  }

  std::string get_id(Vertex vertex) const {
    return fmt::format("{}{}", vertex % 2 != 0 ? shape_.id_prefix : "",
                       mix_bits(~uint64_t{vertex}) >> (20 + vertex % 4));
  }

  Buffer bytes;
  CycleTotals written_totals;
  CycleTotals expected_totals;
  std::multiset<Cycle> expected_cycles;

 private:
  static constexpr Vertex kStartCount = 3;
  static constexpr unsigned kLayerSize = 7;
  static constexpr unsigned kPairingsPerStart = 12;

  Vertex draw_vertex() { return kStartCount + random_() % shape_.vertex_count; }

  std::vector<uint32_t> draw_entries(std::vector<uint32_t> layer, size_t count_max) {
    std::ranges::shuffle(layer, random_);
    layer.resize(1 + random_() % std::min(layer.size(), count_max));
    return layer;
  }

  void add_start(Vertex start) {
    std::array<std::vector<std::vector<uint32_t>>, 2> layers;
    for (const Direction direction : kDirections) {
      layers[direction] = {{graph_.add_start(start)}};
      for (unsigned depth = 1; depth <= (direction == kForward ? shape_.head_depth : shape_.tail_depth);
           ++depth) {
        layers[direction].emplace_back();
        for (unsigned i = 0; i < kLayerSize; ++i) {
          const std::vector predecessors = draw_entries(layers[direction][depth - 1], depth < 5 ? 3 : 1);
          predecessors_[direction][depth].push_back(predecessors);
          layers[direction][depth].push_back(graph_.add_entry(draw_vertex(), direction, depth, predecessors));
        }
      }
    }
    for (unsigned pairing = 0; pairing < kPairingsPerStart; ++pairing) {
      CycleGraph::Depths depths = {shape_.head_depth, shape_.tail_depth};
      for (unsigned& depth : depths) depth = pairing % 2 == 0 ? depth : random_() % (depth + 1);
      add_pairing(start, draw_vertex(), depths, draw_entries(layers[kForward][depths[kForward]], kLayerSize),
                  draw_entries(layers[kBackward][depths[kBackward]], kLayerSize));
    }
  }

  std::vector<Path> list_walks(Direction side, unsigned depth, std::span<const uint32_t> entries) const {
    std::vector<Path> walks;
    for (const uint32_t index : entries) {
      for (Path walk : depth == 0 ? std::vector<Path>(1)
                                  : list_walks(side, depth - 1, predecessors_[side][depth][index])) {
        walk.push_back(graph_.get_vertices(side, depth)[index]);
        walks.push_back(walk);
      }
    }
    return walks;
  }

  void add_pairing(Vertex start, Vertex meeting, CycleGraph::Depths depths, std::span<const uint32_t> heads,
                   std::span<const uint32_t> tails) {
    graph_.add_pairing(graph_.add_start(start), meeting, depths, heads, tails);
    for (const Path& head : list_walks(kForward, depths[kForward], heads)) {
      for (const Path& tail : list_walks(kBackward, depths[kBackward], tails)) {
        Path cycle = head;
        cycle.push_back(meeting);
        cycle.insert(cycle.end(), tail.rbegin(), tail.rend() - 1);
        if (std::set(cycle.begin(), cycle.end()).size() == cycle.size()) add_expected_cycle(cycle);
      }
    }
  }

  void add_expected_cycle(const Path& vertices) {
    Cycle cycle;
    for (const Vertex vertex : vertices) cycle.push_back(get_id(vertex));
    uint64_t edge_sum = 0;
    for (size_t i = 0; i < cycle.size(); ++i) {
      edge_sum += digest_edge(digest_account(AccountView::parse_text(cycle[i])),
                              digest_account(AccountView::parse_text(cycle[(i + 1) % cycle.size()])));
    }
    add_cycles(expected_totals, cycle.size(), 1, mix_bits(edge_sum));
    const auto get_shortlex_key = [](const std::string& id) { return std::pair(id.size(), id); };
    std::ranges::rotate(cycle, std::ranges::min_element(cycle, {}, get_shortlex_key));
    expected_cycles.insert(cycle);
  }

  BlockShape shape_;
  std::mt19937 random_{1};
  CycleGraph graph_;
  // By Direction, depth and entry.
  std::array<std::array<std::vector<std::vector<uint32_t>>, kEntryDepthMax + 1>, 2> predecessors_;
};

// Without `required_id`, lists all cycles.
std::multiset<Cycle> list_block_cycles(ByteSpan block, const std::string& required_id = {}) {
  BlockReader reader(block, required_id.empty() ? kNoVertex : find_block_account(block, required_id).value());
  const AccountList& accounts = reader.get_accounts();
  std::multiset<Cycle> cycles;
  reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
    for (; !indexes.empty(); indexes = indexes.subspan(length)) {
      Cycle cycle;
      for (const uint32_t index : indexes.first(length)) cycle.push_back(accounts[index].to_string());
      cycles.insert(cycle);
    }
  });
  return cycles;
}

class RandomBlockTest : public testing::TestWithParam<BlockShape> {};

TEST_P(RandomBlockTest, CountsAndDigestsTheSimpleCycles) {
  const RandomBlock block(GetParam());
  ASSERT_EQ(block.expected_totals.count_by_length_size(), GetParam().head_depth + GetParam().tail_depth + 2);
  EXPECT_EQ(block.written_totals.ShortDebugString(), block.expected_totals.ShortDebugString());
  run_with_each_instruction_set([&] {
    EXPECT_EQ(BlockReader(block.bytes).compute_totals().ShortDebugString(),
              block.expected_totals.ShortDebugString());
  });
}

TEST_P(RandomBlockTest, ListsTheSimpleCyclesInCanonicalRotation) {
  const RandomBlock block(GetParam());
  EXPECT_TRUE(list_block_cycles(block.bytes) == block.expected_cycles);
  for (const std::string& id : *std::ranges::max_element(block.expected_cycles, {}, &Cycle::size)) {
    std::multiset<Cycle> expected;
    std::ranges::copy_if(block.expected_cycles, std::inserter(expected, expected.end()),
                         [&](const Cycle& cycle) { return std::ranges::count(cycle, id) > 0; });
    EXPECT_TRUE(list_block_cycles(block.bytes, id) == expected) << id;
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, RandomBlockTest,
                         testing::Values(BlockShape{0, 0, 5, 0, ""}, BlockShape{2, 2, 12, 2, ""},
                                         BlockShape{3, 1, 12, 0, "x"},
                                         BlockShape{1, 3, 12, 0, "common-prefix-"},
                                         BlockShape{4, 3, 40, 0, ""}, BlockShape{4, 0, 20, 66'000, ""},
                                         BlockShape{7, 7, 300, 600, ""}, BlockShape{0, 14, 200, 5000, "x"}),
                         [](const auto& info) { return std::to_string(info.index); });

}  // namespace
}  // namespace roundtrip
