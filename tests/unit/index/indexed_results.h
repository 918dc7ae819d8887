// Segments of overlapping blocks, with the plain list of their cycles, and their account index.
#pragma once

#include <map>
#include <random>

#include "index/index_format.h"
#include "index/index_stages.h"
#include "unit/results/result_fixtures.h"
#include "unit/support/pipeline_runner.h"

namespace roundtrip {

inline bool is_smaller_id(const std::string& left, const std::string& right) {
  return std::pair(left.size(), left) < std::pair(right.size(), right);
}

inline bool is_earlier_cycle(const AccountNames& left, const AccountNames& right) {
  if (left.size() != right.size()) return left.size() < right.size();
  return std::ranges::lexicographical_compare(left, right, is_smaller_id);
}

struct IndexedResults {
  static constexpr unsigned kMaxLength = 4;
  static constexpr size_t kSegmentCount = 12;
  static constexpr size_t kBlocksPerSegment = 25;

  // Each block has a start of its own, so no cycle repeats. The IDs are integers, short texts and a few long
  // texts, and the first few are in most blocks.
  IndexedResults() {
    for (size_t number = 0; number < 400; ++number) {
      const size_t value = number * 7919 % 10007;
      accounts.push_back(number % 3 == 0    ? std::to_string(value)
                         : number % 50 == 1 ? fmt::format("{:x>{}}", value, 250 + number / 50)
                                            : fmt::format("a,{}", value));
    }
    for (size_t segment_index = 0; segment_index < kSegmentCount; ++segment_index) {
      SegmentBuilder builder;
      for (size_t index = 0; index < kBlocksPerSegment; ++index) {
        const size_t block_index = segment_index * kBlocksPerSegment + index;
        if (block_index % 19 == 0) add_long_cycles(block_index, builder);
        const std::vector<AccountNames> layers = draw_layers(block_index);
        builder.add_block(layers);
        add_expected_cycles(layers, {});
      }
      const auto writer = blobs.create_blob(fmt::format("segment-{:02}", segment_index));
      writer->append(builder.get_bytes());
      segments.push_back({writer->finish()});
      totals.push_back(builder.get_totals());
      segment_digest = digest_segments(segment_digest, segments.back().blob);
    }
    std::ranges::sort(cycles, is_earlier_cycle);
  }

  std::vector<BlobRef> build_index(const PipelineShape& shape) {
    PipelineRunner runner(list_index_programs(), blobs, shape);
    return list_index_blobs(
        runner.run_stages(make_index_planner(segments, {shape, kMaxLength, accounts.size()})));
  }

  // In the order of index/cycle_key.h.
  std::vector<AccountNames> list_cycles(const AccountNames& listed, bool needs_all = false) const {
    std::vector<AccountNames> matches;
    std::ranges::copy_if(cycles, std::back_inserter(matches), [&](const AccountNames& cycle) {
      const auto is_on_cycle = [&](const std::string& id) { return std::ranges::count(cycle, id) > 0; };
      return needs_all ? std::ranges::all_of(listed, is_on_cycle) : std::ranges::any_of(listed, is_on_cycle);
    });
    return matches;
  }

  // Element 0 of a value counts length 1.
  std::map<std::string, std::vector<uint64_t>> count_cycles_by_account() const {
    std::map<std::string, std::vector<uint64_t>> counts;
    for (const AccountNames& cycle : cycles) {
      for (const std::string& id : cycle)
        ++counts.try_emplace(id, kMaxLength).first->second[cycle.size() - 1];
    }
    return counts;
  }

  MemoryBlobs blobs;
  AccountNames accounts;  // without the starts
  std::vector<IndexedSegmentInput> segments;
  std::vector<CycleTotals> totals;  // by segment
  uint64_t segment_digest = 0;
  std::vector<AccountNames> cycles;

 private:
  std::vector<AccountNames> draw_layers(size_t block_index) {
    std::vector<AccountNames> layers = {{std::to_string(20'000 + block_index)}};
    layers.resize(1 + block_index % kMaxLength);
    std::set<size_t> used_indexes;
    for (AccountNames& layer : std::span(layers).subspan(1)) {
      while (layer.size() < 4) {
        const size_t index = random_() % (random_() % 2 == 0 ? 6 : accounts.size());
        if (used_indexes.insert(index).second) layer.push_back(accounts[index]);
      }
    }
    return layers;
  }

  // Gives the block so many cycles of the greatest length that its shorter ones get an excerpt.
  void add_long_cycles(size_t block_index, SegmentBuilder& builder) {
    std::vector<AccountNames> layers = {{std::to_string(30'000 + block_index)}, {"second"}, {"third"}, {}};
    for (char letter = 'g'; letter <= 'z'; ++letter) {
      for (size_t size = 100; size < 105; ++size) layers.back().emplace_back(size, letter);
    }
    builder.add_start(layers);
    add_expected_cycles(layers, {});
  }

  void add_expected_cycles(std::span<const AccountNames> layers, AccountNames path) {
    if (layers.empty()) {
      std::ranges::rotate(path, std::ranges::min_element(path, is_smaller_id));
      return cycles.push_back(path);
    }
    for (const std::string& id : layers[0]) {
      path.push_back(id);
      add_expected_cycles(layers.subspan(1), path);
      path.pop_back();
    }
  }

  std::mt19937 random_{1};
};

}  // namespace roundtrip
