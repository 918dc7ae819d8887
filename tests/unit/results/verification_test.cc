#include "results/verification.h"

#include <gmock/gmock.h>

#include <fstream>
#include "storage/blob_file.h"
#include "unit/results/result_fixtures.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

class VerificationTest : public testing::Test {
 protected:
  VerificationTest() {
    segment.add_block({{"1"}});
    segment.add_block({{"1"}, {"2", "3"}, {"4", "5", "x"}});
  }

  MemoryBlobs blobs;
  SegmentBuilder segment;
};

TEST_F(VerificationTest, ComparesCountsAndDigest) {
  const CycleTotals computed = compute_segment_totals(blobs, blobs.write_blob("whole", segment.get_bytes()));
  CycleTotals recorded = segment.get_totals();
  recorded.add_count_by_length(0);
  check_totals("whole", computed, recorded);
  EXPECT_EQ(computed.count_by_length(2), 6);

  recorded.set_digest(recorded.digest() + 1);
  EXPECT_THAT([&] { check_totals("whole", computed, recorded); }, throws_error(ErrorCode::kCorrupt, "whole"));
  recorded = computed;
  recorded.add_count_by_length(1);
  EXPECT_THAT([&] { check_totals("whole", computed, recorded); }, throws_error(ErrorCode::kCorrupt));
}

TEST_F(VerificationTest, NamesATruncatedSegment) {
  const BlobRef blob = blobs.write_blob("short", segment.get_bytes().first(segment.get_bytes().size() - 1));
  EXPECT_THAT([&] { compute_segment_totals(blobs, blob); }, throws_error(ErrorCode::kCorrupt, blob.id()));
}

TEST_F(VerificationTest, VerifiesRawAndStoredFilesOffline) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "segment";
  const std::string raw(as_text(segment.get_bytes()));
  BlobChecksummer checksummer("job/attempt/segment");
  checksummer.append(segment.get_bytes());
  const std::string stored = raw + std::string(as_text(checksummer.encode_trailer(checksummer.finish())));
  for (const std::string& original : {raw, stored}) {
    std::ofstream(path, std::ios::binary) << original;
    check_totals(path, compute_segment_file_totals(path), segment.get_totals());
    for (size_t offset = 0; offset < original.size(); offset += 7) {
      std::string corrupt = original;
      corrupt[offset] ^= 4;
      std::ofstream(path, std::ios::binary) << corrupt;
      EXPECT_THAT([&] { compute_segment_file_totals(path); }, throws_error(ErrorCode::kCorrupt, path));
    }
  }
}

}  // namespace
}  // namespace roundtrip
