// Which files and partitions a job reads, and how it recognizes them again.
#include <mutex>

#include "input/listing/input_comparison.h"
#include "unit/ingest/ingest_fixture.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class InputSelectionTest : public IngestFixture {
 protected:
  InputListing list_path(const std::string& path, uint64_t hashed_bytes_max = 0) {
    ListInputRequest request;
    *request.mutable_spec() = spec;
    request.mutable_spec()->add_paths(path);
    request.set_hashed_bytes_max(hashed_bytes_max);
    return list_input(request, directory.get_path());
  }

  FreezeOutcome freeze_directory(uint64_t hashed_bytes_max = 0) {
    return freeze_input(spec, {{"a", list_path("in", hashed_bytes_max)}});
  }

  // Repeats the write until the file system's clock has advanced.
  void rewrite_with_same_time(const std::string& name, std::string_view content) {
    const ListedFile listed = list_path(name).files(0);
    const auto time = fs::last_write_time(listed.path());
    do {
      fs::last_write_time(write_file(name, content), time);
    } while (list_path(name).files(0).change_token() == listed.change_token());
  }
};

TEST_F(InputSelectionTest, HashesALargeNodeLocalInputLikeEachOfItsFilesAlone) {
  constexpr int kFileCount = 12;
  spec.set_node_local(true);
  // The files are sparse, and only their middles differ.
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path =
        write_file(fmt::format("in/{:02}.csv", index), std::string((64 << 10) + index, '1'));
    fs::resize_file(path, 8 << 20);
  }
  const InputListing listing = list_path("in", UINT64_MAX);
  std::set<std::string> hashes;
  for (const ListedFile& file : listing.files()) {
    EXPECT_EQ(file.content_hash(), list_path(file.path(), UINT64_MAX).files(0).content_hash());
    hashes.insert(file.content_hash());
  }
  EXPECT_EQ(hashes.size(), kFileCount);
}

TEST_F(InputSelectionTest, RecursiveGlobMatchesEveryDepth) {
  for (const char* name : {"in/a.csv", "in/x/b.csv", "in/x/y/c.csv", "in/x/y/d.txt", "in/.hidden/e.csv"})
    write_file(name, "");
  EXPECT_EQ(list_path("in/**/*.csv").files_size(), 3);
  EXPECT_EQ(list_path("in/**").files_size(), 4);
  EXPECT_EQ(list_path("**/y/**/c.csv").files_size(), 1);
  EXPECT_THAT([&] { list_path("in/**.csv"); }, throws_bad_input("** must be a whole path component"));
  fs::create_directory_symlink(".", directory.get_path() / "in/loop");
  EXPECT_THAT([&] { list_path("in/**/*.csv"); }, throws_bad_input("nested"));
}

TEST_F(InputSelectionTest, RefusesTheFilesOfATableByAnyPath) {
  const std::map<std::string, std::string> markers{{"Delta", "/t/_delta_log/0.json"},
                                                   {"Hudi", "/t/.hoodie/hoodie.properties"},
                                                   {"Iceberg", "/t/metadata/00001-ab.metadata.json"},
                                                   {"Spark", "/t/_spark_metadata/0"}};
  for (const auto& [format, marker] : markers) {
    write_file(format + marker, "");
    write_file(format + "/t/data/day=1/a.parquet", "");
    fs::create_directory_symlink("t/data", directory.get_path() / format / "link");
    for (const char* path : {"", "/t", "/t/data", "/t/**/*.parquet", "/t/data/day=1/a.parquet", "/link"}) {
      EXPECT_THAT([&] { list_path(format + path); }, throws_bad_input("a table in " + format)) << path;
    }
  }
  write_file("plain/metadata/accounts.csv", "");
  EXPECT_EQ(list_path("plain").files_size(), 1);
}

TEST_F(InputSelectionTest, RefusesUncommittedOutput) {
  write_file("in/day=1/part-0.csv", "");
  for (const std::string marker : {"in/_temporary", "in/day=2/_temporary", "in/day=1/_started_7"}) {
    fs::create_directories(directory.get_path() / marker);
    for (const char* path : {"in", "in/*/part-*"}) {
      EXPECT_THAT([&] { list_path(path); }, throws_bad_input(fs::path(marker).filename()));
    }
    fs::remove(directory.get_path() / marker);
  }
  for (const char* name : {"in/_started_7", "in/_committed_7", "_temporary/unrelated"}) write_file(name, "");
  EXPECT_EQ(list_path("in").files_size(), 1);
}

TEST_F(InputSelectionTest, ExpectedCountIgnoresSharedCopies) {
  std::string content(100'000, 'x');
  write_file("in/1.csv", content);
  write_file("in/1-resent.csv", content);
  content[50'000] = 'y';
  write_file("in/2.csv", content);
  spec.set_expect_files(2);
  EXPECT_EQ(freeze_directory().input.value().files_size(), 2);
  spec.set_expect_files(3);
  EXPECT_THAT(freeze_directory().wait_reason, HasSubstr("1 more are identical copies"));
}

TEST_F(InputSelectionTest, EqualFilesInTwoTimePartitionsAreDistinct) {
  write_file("in/date=2026-01-01/a.csv", "1,2\n");
  write_file("in/date=2026-01-02/a.csv", "1,2\n");
  spec.set_expect_files(2);
  spec.set_since("2026-01-02");
  EXPECT_EQ(freeze_directory().input.value().files_size(), 2);
}

TEST_F(InputSelectionTest, TimeFiltersSkipPartitions) {
  spec.set_since("2026-01-02");
  spec.set_until("2026-01-03");
  write_file("in/date=2026-01-01/a.csv", "src,dst\n1,2\n");
  write_file("in/date=2026-01-02/bank=x/a.csv", "src,dst\n2,3\n");
  write_file("in/dt=2026-01-02 10%3A30%3A00/a.csv", "src,dst\n3,4\n");
  write_file("in/year=2026/month=1/day=2/a.csv", "src,dst\n4,5\n");
  write_file("in/year=2026/month=1/day=3/a.csv", "src,dst\n5,6\n");
  const IngestOutcome outcome = ingest_path("in");
  EXPECT_EQ(outcome.edges, (EdgeSet{{"2", "3"}, {"3", "4"}, {"4", "5"}}));
  EXPECT_EQ(outcome.summary.rows().read(), 3);
  EXPECT_EQ(outcome.summary.anomalies().empty_files().count(), 0);
  write_file("in/date=__HIVE_DEFAULT_PARTITION__/a.csv", "src,dst\n6,7\n");
  EXPECT_THAT([&] { ingest_path("in"); }, throws_bad_input("__HIVE_DEFAULT_PARTITION__"));
}

TEST_F(InputSelectionTest, TimeColumnOfTheFilePrecedesAnUnnamedPartition) {
  spec.set_since("2026-01-02");
  write_file("in/date=2026-01-01/a.csv", "src,dst,time\n1,2,2026-01-02\n");
  write_file("in/date=2026-01-02/a.csv", "src,dst,time\n2,3,2026-01-01\n");
  EXPECT_EQ(ingest_path("in").edges, (EdgeSet{{"1", "2"}}));
  spec.set_time_column("date");
  write_file("in/date=2026-01-01/unopened.parquet", "not Parquet");
  EXPECT_EQ(ingest_path("in").edges, (EdgeSet{{"2", "3"}}));
}

TEST_F(InputSelectionTest, RewriteWithTheSameSizeAndTimeVoidsTheAttempt) {
  const std::string path = write_file("input.csv", "1,2\n");
  on_input_read = [&] { rewrite_with_same_time("input.csv", "1,3\n"); };
  EXPECT_THAT([&] { ingest_splits(split_evenly(path, 1)); },
              throws_error(ErrorCode::kUnavailable, "changed while it was read"));
}

TEST_F(InputSelectionTest, IdentifiesANodeLocalFileByItsContent) {
  spec.set_node_local(true);
  std::string content(100'000, 'x');
  const fs::path path = write_file("in/a.csv", content);
  const InputSnapshot hashed = freeze_directory(UINT64_MAX).input.value();
  const InputSnapshot unhashed = freeze_directory().input.value();
  const auto compare = [&](const InputSnapshot& input, uint64_t hashed_bytes_max) {
    return compare_node_local_input(
        spec, input, {{"a", list_path("in", hashed_bytes_max)}, {"b", list_path("other", hashed_bytes_max)}});
  };
  EXPECT_TRUE(compare(hashed, 0).hash_paths.empty());

  const fs::path restored_path = write_file("other/b.csv", content);
  fs::last_write_time(restored_path, fs::last_write_time(path) + std::chrono::hours(1));
  content[50'000] = 'y';
  rewrite_with_same_time("in/a.csv", content);
  EXPECT_EQ(compare(hashed, 0).hash_paths.size(), 2);
  const InputComparison comparison = compare(hashed, UINT64_MAX);
  EXPECT_THAT(comparison.difference, HasSubstr("a.csv on node a has changed"));
  ASSERT_EQ(comparison.located_input.files(0).copies_size(), 1);
  EXPECT_EQ(comparison.located_input.files(0).copies(0).node(), "b");

  const auto time = fs::last_write_time(path);
  fs::remove(path);
  EXPECT_NE(compare(unhashed, 0).missing_file, nullptr);
  fs::last_write_time(restored_path, time);
  EXPECT_EQ(compare(unhashed, 0).missing_file, nullptr);
}

}  // namespace
}  // namespace roundtrip
