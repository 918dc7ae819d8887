#include "graph/shard.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "graph/component_ids.h"
#include "graph/edge_frame.h"
#include "unit/support/error_code.h"
#include "unit/support/instruction_sets.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/read_in_edges.h"

namespace roundtrip {
namespace {

// Several frames of both kinds, with empty rows, a row that spans frames, and sources up to 2^32 - 2.
class ShardTest : public testing::Test {
 protected:
  void SetUp() override {
    std::mt19937_64 random(1);
    ShardWriter writer(blobs, 0);
    for (uint32_t index = 0; index < 40000; ++index) {
      accounts.push_back(index < 20000 ? std::to_string(index * 7) : fmt::format("IBAN{}", index));
      writer.append_account(AccountView::parse_text(accounts.back()));
      rows.emplace_back(index == 100 ? 400000 : random() % 4);
      for (Vertex& source : rows.back()) {
        source = index > 39990 ? kNoVertex - 1 : random() % (index < 20000 ? 70000 : kNoVertex);
        writer.append_in_edges({{make_in_edge_key(index, source)}});
      }
    }
    shard = writer.finish();
  }

  MemoryBlobs blobs;
  std::vector<std::string> accounts;
  std::vector<std::vector<Vertex>> rows;
  GraphShard shard;
};

TEST_F(ShardTest, ReadsBackAccountsAndEdges) {
  std::vector<std::string> scanned;
  scan_accounts(blobs, shard, [&](uint32_t first_index, const AccountList& run) {
    EXPECT_EQ(first_index, scanned.size());
    for (size_t i = 0; i < run.size(); ++i) scanned.push_back(run[i].to_string());
  });
  EXPECT_TRUE(scanned == accounts);
  run_with_each_instruction_set([&] { EXPECT_TRUE(read_in_edges(blobs, shard) == rows); });
}

TEST_F(ShardTest, ReadsTheEdgesOfVersion1) {
  using namespace std::string_view_literals;
  *shard.mutable_in_edges() =
      blobs.write_blob("old", as_bytes("RTSHEDG1\x09\0\0\0\x03\x09\x07\x09\x08\x01\x02\x02\x01"sv));
  shard.set_edge_count(3);
  rows = read_in_edges(blobs, shard);
  EXPECT_EQ(rows[1], (std::vector<Vertex>{7, 9}));
  EXPECT_EQ(rows[3], std::vector<Vertex>{8});
}

TEST_F(ShardTest, StoresOrderedSourcesAsDifferences) {
  ShardWriter writer(blobs, 1);
  writer.append_account(AccountView::from_integer(1));
  for (uint32_t edge = 0; edge < 100'000; ++edge) {
    writer.append_in_edges({{make_in_edge_key(0, edge * 100)}});
  }
  EXPECT_LT(writer.finish().in_edges().size(), 100'000);
}

TEST_F(ShardTest, RejectsATruncatedBlob) {
  shard.mutable_in_edges()->set_size(shard.in_edges().size() - 1);
  EXPECT_EQ(catch_error_code([&] { read_in_edges(blobs, shard); }), ErrorCode::kCorrupt);
}

TEST_F(ShardTest, RejectsTheWrongKindOfBlob) {
  *shard.mutable_in_edges() = shard.accounts();
  EXPECT_EQ(catch_error_code([&] { read_in_edges(blobs, shard); }), ErrorCode::kCorrupt);
}

TEST_F(ShardTest, RejectsATargetWithoutAnAccount) {
  shard.set_account_count(50);
  EXPECT_EQ(catch_error_code([&] { read_in_edges(blobs, shard); }), ErrorCode::kCorrupt);
}

TEST(EdgeFrameTest, EncodesEveryWidthEquallyWithEachInstructionSet) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> runs;
  std::vector<uint32_t> ordinals;
  for (uint32_t target = 0; target < 2000; ++target) {
    runs.push_back(pack_key(target, ordinals.size()));
    for (uint32_t count = 1 + random() % 40, source = 0; count > 0; --count)
      ordinals.push_back(source += random() >> (32 + target % 32));
  }
  runs.push_back(ordinals.size());
  for (const OrdinalLayout layout :
       {OrdinalLayout{96, kNoVertex / 96}, OrdinalLayout{5000, 3}, OrdinalLayout{7, 1}}) {
    std::vector<Vertex> expected_sources;
    for (const uint32_t ordinal : ordinals)
      expected_sources.push_back(ordinal % layout.stride * layout.shard_count + ordinal / layout.stride);
    std::set<uint64_t> checksums;
    run_with_each_instruction_set([&] {
      Array<Vertex> sources;
      Array<uint32_t> targets;
      Buffer frame;
      encode_edge_frame(runs, ordinals, layout, frame);
      checksums.insert(compute_checksum(frame));
      decode_edge_frame(frame, /*version=*/2, runs.size(), targets, sources);
      EXPECT_TRUE(std::ranges::equal(sources, expected_sources));
    });
    EXPECT_EQ(checksums.size(), 1);
  }
}

TEST(ComponentIdsTest, ReadsBackLongRunsAndSeveralFrames) {
  Array<ComponentId> ids(1'000'000, kAcyclicComponent);
  for (uint32_t index = 0; index < 100'000; ++index) ids[index] = index % 3;
  MemoryBlobs blobs;
  const auto writer = blobs.create_blob("ids");
  write_component_ids(ids, *writer);
  const BlobRef blob = writer->finish();
  EXPECT_LT(blob.size(), ids.size());
  EXPECT_TRUE(std::ranges::equal(read_component_ids(blobs, blob, ids.size()), ids));
  for (const size_t count : {ids.size() - 1, ids.size() + 1})
    EXPECT_EQ(catch_error_code([&] { read_component_ids(blobs, blob, count); }), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace roundtrip
