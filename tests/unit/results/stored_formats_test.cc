// Blobs that the first release (ac74320) stored for one job must stay readable. The graph is complete on the
// five accounts below, and "42" also has a self-loop. The expected values are from that job's status.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <fstream>

#include "graph/component_ids.h"
#include "graph/graph_piece.h"
#include "results/component_table.h"
#include "results/verification.h"
#include "unit/support/graph_pieces.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/read_in_edges.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;

const std::vector<std::string> kAccountsByRank{"42", "1", "DE89370400440532013000", "a,b", "007"};

std::vector<std::string> list_ids(const AccountList& accounts) {
  std::vector<std::string> ids;
  for (size_t i = 0; i < accounts.size(); ++i) ids.push_back(accounts[i].to_string());
  return ids;
}

class StoredFormatsTest : public testing::Test {
 protected:
  BlobRef write_hex_blob(const std::string& name, const std::string& hex) {
    return blobs.write_blob(name, as_bytes(boost::algorithm::unhex(hex)));
  }

  MemoryBlobs blobs;
};

// The whole file of a node's data directory: blocks of version 1, then the blob trailer.
TEST_F(StoredFormatsTest, ReadsASegmentFile) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "segment-0.blob";
  const std::string hex =
      "52544301e100000077584606096836a5050054020730303707612c622d444538393337303430303434303533323031333030"
      "3000000111002101030505053104030f02070402060f010206080f0304060832040304020003070307020701110121010312"
      "100c3101030a0f040e1012083201030c0008030604070411022102031612103102030c020a3202030c020a03080400110321"
      "03031412103103030e0c023203030e0c020306040000041101210102070307023101020b020701040b030204110221020208"
      "043102020b01060802110321030208063103020400000111022102010703110321030107020002110324c040ed5821903934"
      "6635663332656465656233396237322f65312d342d393465376136303464363631396337372f7365676d656e742d30f10000"
      "00000000007be1ede8d741f16030000000010000001fb130a3507795875254424c4f420d0a";
  std::ofstream(path, std::ios::binary) << boost::algorithm::unhex(hex);
  const CycleTotals totals = compute_segment_file_totals(path);
  EXPECT_THAT(totals.count_by_length(), ElementsAre(1, 10, 20, 30, 24));
  EXPECT_EQ(totals.digest(), 0x971c974ee8fa8ae8);
}

TEST_F(StoredFormatsTest, ReadsAComponentTable) {
  const BlobRef shard = write_hex_blob(
      "components",
      "525443540100000001000000020000000502050502022d4445383933373034303034343035333230313330303007612c6207"
      "3030375412000000000000003600000000000000");
  EXPECT_EQ(compute_component_totals(blobs, shard).digest, 0xbc97bbcf56fb4c17);
  EXPECT_EQ(ComponentTable(blobs, {shard}).find_component("a,b"), (Component{"1", 5}));
}

TEST_F(StoredFormatsTest, ReadsAShardAndItsComponentIds) {
  GraphShard shard;
  shard.set_account_count(5);
  shard.set_edge_count(21);
  *shard.mutable_accounts() = write_hex_blob(
      "accounts",
      "5254534841434331230000000500022d4445383933373034303034343035333230313330303007612c620730303754");
  *shard.mutable_in_edges() = write_hex_blob(
      "in-edges",
      "525453484544473121000000150401020304000203040001030400010204000102030400040104010401040105");
  const std::vector<std::string> ids = list_ids(load_accounts(blobs, shard));
  ASSERT_THAT(ids, testing::UnorderedElementsAreArray(kAccountsByRank));
  const auto in_edges = read_in_edges(blobs, shard);
  for (uint32_t index = 0; index < ids.size(); ++index)
    EXPECT_EQ(in_edges[index].size(), ids[index] == "42" ? 5 : 4);
  const Array<ComponentId> components = read_component_ids(
      blobs,
      write_hex_blob("component-ids",
                     "5254434f4d4944310100000005140000000000000000000000000000000000000000000000"),
      ids.size());
  EXPECT_THAT(components, testing::Each(components[0]));
}

TEST_F(StoredFormatsTest, ReadsAPiece) {
  const GraphPiece piece =
      read_graph_piece(blobs, VertexCodec(5),
                       write_hex_blob("piece",
                                      "52545049454345310300000005151523000000050054022d444538393337303"
                                      "4303034343035333230313330303007612c62"
                                      "073030370100000006180000000000000005000000090000000d00000011000"
                                      "0001500000001000000151500000004030201"
                                      "000403020004030100040201000302010001000000061800000000000000050"
                                      "00000090000000d0000001100000015000000"
                                      "010000001515000000040302010004030200040301000402010003020100"));
  EXPECT_EQ(list_ids(piece.accounts), kAccountsByRank);
  for (const PackedRows& rows : piece.rows) {
    ASSERT_THAT(rows.offsets, ElementsAre(0, 5, 9, 13, 17, 21));
    EXPECT_THAT(ByteSpan(rows.neighbors).first(9), ElementsAre(4, 3, 2, 1, 0, 4, 3, 2, 0));
  }
}

}  // namespace
}  // namespace roundtrip
