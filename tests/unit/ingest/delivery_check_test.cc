// Deliveries whose files show that they are unfinished, superseded or incomplete.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <parquet/file_reader.h>
#include <parquet/file_writer.h>

#include <boost/crc.hpp>
#include <boost/endian/buffers.hpp>

#include "input/checks/delivery/empty_files.h"
#include "input/checks/delivery/marker_names.h"
#include "input/input_spec.h"
#include "input/listing/path_expansion.h"
#include "unit/ingest/table_fixture.h"
#include "unit/ingest/text_fixture.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

constexpr const char* kFirstPart = "src,dst\n1,2\n";
constexpr const char* kSecondPart = "src,dst\n2,1\n";

// The content of Hadoop's .NAME.crc.
std::string encode_checksums(std::string_view content, uint32_t chunk_bytes = 512) {
  std::string bytes("crc\0", 4);
  const auto append_field = [&](uint32_t value) {
    const boost::endian::big_uint32_buf_t field(value);
    bytes.append(field.data(), field.data() + sizeof(value));
  };
  append_field(chunk_bytes);
  for (size_t offset = 0; offset < content.size(); offset += chunk_bytes) {
    const std::string_view chunk = content.substr(offset, chunk_bytes);
    boost::crc_32_type checksum;
    checksum.process_bytes(chunk.data(), chunk.size());
    append_field(checksum.checksum());
  }
  return bytes;
}

// 1,208 bytes. Each row has four.
std::string make_long_part() {
  std::string content = "src,dst\n";
  for (int index = 0; index < 300; ++index) content += "2,1\n";
  return content;
}

class DeliveryCheckTest : public TableFixture {
 protected:
  // Writes the parts, which are keyed by name, and their _metadata, whose path it returns.
  std::string write_table(const std::map<std::string, std::string>& parts) {
    std::shared_ptr<parquet::FileMetaData> summary;
    for (const auto& [name, text] : parts) {
      const auto footer =
          parquet::ParquetFileReader::OpenFile(write_file("in/" + name, convert_to_parquet(text)))
              ->metadata();
      footer->set_file_path(name);
      summary ? summary->AppendRowGroups(*footer) : void(summary = footer);
    }
    const auto stream = arrow::io::BufferOutputStream::Create().ValueOrDie();
    parquet::WriteMetaDataFile(*summary, stream.get());
    return write_file("in/_metadata", stream->Finish().ValueOrDie()->ToString());
  }

  FreezeOutcome freeze_nodes(const std::string& manifest) {
    spec.Clear();
    spec.set_node_local(true);
    parse_manifest(manifest, spec);
    std::map<std::string, InputListing> listings;
    for (const char* node : {"a", "b", "c"}) listings[node] = list_path("in", node);
    return freeze_input(spec, listings);
  }
};

TEST_F(DeliveryCheckTest, RefusesAStagingDirectoryByAnyPath) {
  write_file("in/date=1/a.csv", kFirstPart);
  write_file("in/plain/a.csv", kFirstPart);
  for (const std::string name :
       {".spark-staging-7", ".hive-staging_hive_7", "__magic_job-7", ".~tmp~", "_temporary", ".temp-beam-7",
        ".emrfs_staging_0", ".rsync-partial", "beam-temp-out-aeb80d5a2a9911f18d85a196c2c621d4"}) {
    write_file("in/" + name + "/date=2/a.csv", kSecondPart);
    for (const char* path : {"in", "in/*/*.csv", "in/p*/a.csv", "in/date=1", "in/date=1/a.csv"})
      expect_refusal(name, path);
    remove_path("in/" + name);
  }
  EXPECT_EQ(ingest_files("in/*/*.csv").edges.size(), 1);
}

TEST_F(DeliveryCheckTest, RefusesAFileInTransit) {
  write_file("in/day1.csv", kFirstPart);
  for (const std::string name :
       {"day2.csv.part", "day2.csv.crdownload", "day2.csv.TMP", "day2.csv.6eF5b5dA",
        "day2.csv.5f3a9c1e.partial", ".day2.csv.Xk3b9Q", ".day2.csv.inprogress.7f",
        ".azDownload-72597339-e003-ee47-4c61-9a5b191dce38-day2.csv", ".syncthing.day2.csv.tmp",
        "~syncthing~day2.csv.tmp", ".in.day2.csv.", ".day2.csv.~5f3a9c1e", "day2.csv.part.minio",
        "day2.csv.98fbd841d0a28cb0d9dfa6340c890273-1.part.minio", "day2.csv.!sync"}) {
    write_file("in/" + name, kSecondPart);
    for (const char* path : {"in", "in/*.csv", "*/day?.csv"})
      expect_refusal("day2.csv is still being written", path);
    for (const char* path : {"in/day1.csv", "in/day1*"}) EXPECT_EQ(ingest_files(path).edges.size(), 1);
    remove_path("in/" + name);
  }
  for (const char* name : {"in/day2.part.csv", "in/part-2", "in/.env.sample", "in/.day1.csv.crc"})
    write_file(name, kSecondPart);
  EXPECT_EQ(ingest_files().summary.rows().read(), 3);
}

TEST_F(DeliveryCheckTest, RefusesTablesThatOnlyTheirNamesShow) {
  for (const std::string name :
       {"base_0000002/a.csv", "dt=1/base_0000002_v0000031/000000_0", "delta_0000003_0000003_0000/union/a.csv",
        "delete_delta_0000004_0000004/a.csv", "base_12345678/000000_0",
        "delta_1_1/bc4e15747fc7d788-f632b3b300000000_944410164_data.0.txt",
        "main/ducklake-019b8d2e-4c10-7a3f-9b6d-5e0c7f1a2b30.csv"}) {
    write_file("in/" + name, kFirstPart);
    for (const std::string& path : {std::string("in"), std::string("in/**"), "in/" + name})
      expect_refusal("--skip-check table-format", path);
    spec.set_files_from(true);
    EXPECT_EQ(list_path("in/" + name).files_size(), 1);
    spec.Clear();
    remove_path("in");
  }
  for (const char* name : {"base_20260105/a.csv", "delta_20260105_20260106/a.csv", "base_1/a.csv",
                           "base_0000001", "ducklake-export.csv", "beam-temp-readings/a.csv"})
    write_file(std::string("in/") + name, kFirstPart);
  EXPECT_EQ(list_path("in").files_size(), 6);
}

TEST_F(DeliveryCheckTest, RefusesOnlySelectedFilesOfKafkaConnectsStagingDirectory) {
  write_file("in/transfers/partition=0/a.csv", kFirstPart);
  write_file("in/+tmp/transfers/partition=0/b_tmp.csv", kSecondPart);
  for (const char* path : {"in", "in/**/*.csv"}) expect_refusal("+tmp shows that a writer", path);
  for (const char* path : {"in/transfers", "in/t*"}) EXPECT_EQ(list_path(path).files_size(), 1);
}

TEST_F(DeliveryCheckTest, RefusesAHiddenFileThatIsNoMarker) {
  write_file("in/x/day1.csv", kFirstPart);
  const std::pair<std::string, std::vector<std::string>> cases[] = {
      {"x/.day1.csv", {"in/x/day1.csv", "in/*/day1.csv"}},
      {"x/.day2.csv", {"in/x/day*", "in/x/*.csv"}},
      {"x/.upload-7-day2.csv.7", {"in/x/day?.csv"}},
      {"x/.goutputstream-KLMNOP", {}},
      {"x/_tmp.000000_0", {}},
      {".staging_1767571200/day2.csv", {"in/*/*.csv", "in/**/*.csv"}},
      {".late/y/day2.csv", {"in/**/*.csv"}},
      {".incoming/day2.csv.part", {"in/*/*.csv"}},
      {"_impala_insert_staging/7/.7_dir/data.0.txt", {}}};
  for (const auto& [name, paths] : cases) {
    SCOPED_TRACE(name);
    write_file("in/" + name, kSecondPart);
    expect_refusal("--skip-check hidden-file");
    for (const std::string& path : paths) expect_refusal("--skip-check hidden-file", path);
    remove_path("in/" + name);
    EXPECT_EQ(list_path("in").files_size(), 1);
  }
  write_file("in/.day2.csv", kSecondPart);
  spec.set_expect_files(2);
  EXPECT_THAT([&] { list_path("in"); }, throws_error(ErrorCode::kUnavailable, "let its writer finish"));
}

TEST_F(DeliveryCheckTest, AcceptsTheHiddenEntriesOfOrdinaryDirectories) {
  write_file("in/day.csv", kFirstPart);
  for (const char* name : {".DS_Store",
                           "._day.csv",
                           ".gitkeep",
                           ".gitignore",
                           ".directory",
                           ".Rhistory",
                           ".python-version",
                           ".env.local",
                           ".day.csv.sha512",
                           ".day.csv.cksum",
                           ".day.csv.done",
                           ".s3keep",
                           ".VolumeIcon.icns",
                           ".amlignore.amltmp",
                           ".gnupg/pubring.kbx",
                           ".duckdb/extensions/httpfs.duckdb_extension",
                           "._SUCCESS.crc",
                           ".day.csv.swp",
                           ".~lock.day.csv#",
                           ".day.csv.bak",
                           ".nfs000000000a1b2c3d00000001",
                           ".fuse_hidden0000001a00000001",
                           ".git/objects/ab/12cd",
                           ".Trash-1000/files/a.csv",
                           ".ipynb_checkpoints/day-checkpoint.csv",
                           ".snapshot/hourly.0/day.csv",
                           ".stversions/day~20260105.csv",
                           "..2026_01_05_09_30_00.123/day.csv",
                           ".unknown-tool/settings.json",
                           ".unknown-tool/state/HEAD"})
    write_file(std::string("in/") + name, kSecondPart);
  write_file("in/.late.csv", "");
  for (const char* path : {"in", "in/*", "in/*.csv", "in/**/*.csv", "in/day.csv"})
    EXPECT_EQ(list_path(path).files_size(), 1) << path;
  write_file("in/.unknown-tool/index.0", kSecondPart);
  EXPECT_EQ(list_path("in/**/*.csv").files_size(), 1);
}

TEST_F(DeliveryCheckTest, ReadsPartsThatAreNamedByTheirIndex) {
  write_file("in/0.part", kFirstPart);
  write_file("in/1.part", kSecondPart);
  EXPECT_EQ(ingest_files().edges.size(), 2);
  for (const char* path : {"in/2", "in/2.csv", "in/20260105.part"}) {
    write_file(path, kSecondPart);
    expect_refusal("0 is still being written", "in");
    remove_path(path);
  }
  remove_path("in/0.part");
  expect_refusal("1 is still being written", "in");
}

TEST_F(DeliveryCheckTest, WaitsForAStatedFileInTransit) {
  write_file("in/day1.csv", kFirstPart);
  const std::filesystem::path path = write_file("in/day2.csv.part", kSecondPart);
  spec.set_expect_files(2);
  write_file("in/day2.csv.done", "");
  EXPECT_THAT([&] { list_path("in"); }, throws_error(ErrorCode::kUnavailable, "still being written"));
  remove_path("in/day2.csv.done");
  std::filesystem::rename(path, path.parent_path() / path.stem());
  EXPECT_EQ(ingest_files().edges.size(), 2);
}

TEST_F(DeliveryCheckTest, ManifestWaitsForTheReplacementOfAFile) {
  parse_manifest("12 day.csv\n", spec);
  write_file("in/day.csv.part", kSecondPart);
  EXPECT_THAT(try_freeze_path("in").wait_reason, HasSubstr("found 0 of 1"));
  write_file("in/day.csv", kFirstPart);
  EXPECT_THAT([&] { list_path("in"); }, throws_error(ErrorCode::kUnavailable, "still being written"));
}

TEST_F(DeliveryCheckTest, AcceptsFilesThatAccompanyADelivery) {
  for (const char* name : {"day.csv", "day.csv.20260105", "day.2026.5f3a9c1e"})
    write_file(std::string("in/") + name, kFirstPart);
  for (const char* name :
       {".day.csv.sha256", ".day.csv.MD5SUM", ".day.csv.digest", "SUCCESS.txt", "errors.log"})
    write_file(std::string("in/") + name, "");
  EXPECT_EQ(ingest_files().summary.rows().read(), 3);
  write_file("in/region/empty.csv", "");
  write_file("in/_SUCCESS", "");
  EXPECT_EQ(ingest_files().summary.rows().read(), 3);
}

TEST_F(DeliveryCheckTest, IgnoresDirectoriesThatTheFilterExcludes) {
  write_table({{"date=2026-01-01/a.parquet", kFirstPart}, {"date=2026-01-02/a.parquet", kSecondPart}});
  remove_path("in/date=2026-01-01/a.parquet");
  write_file("in/date=2026-01-01/b.parquet.tmp", "PAR1");
  spec.set_since("2026-01-02");
  EXPECT_EQ(ingest_files().edges, (EdgeSet{{"2", "1"}}));
}

TEST_F(DeliveryCheckTest, ChecksAnExcludedDirectoryIfTheFilesHaveATimeColumn) {
  write_file("in/date=2026-01-01/b.csv.part", "src,dst,timestamp\n1,2,2026-01-01T23:30:00-05:00\n");
  write_file("in/date=2025-01-01/a.csv", kFirstPart);
  spec.set_since("2026-01-02");
  for (const char* name : {"timestamp", "booked_at"}) {
    write_file("in/date=2026-01-02/a.csv", fmt::format("src,dst,{}\n2,1,2026-01-02T10:00:00Z\n", name));
    expect_refusal("b.csv is still being written");
  }
  spec.set_time_column("date");
  EXPECT_EQ(ingest_files().edges, (EdgeSet{{"2", "1"}}));
}

TEST_F(DeliveryCheckTest, RefusesAnOutdatedFileBesideALowerCaseTemporaryName) {
  write_file("in/day.csv", kFirstPart);
  write_file("in/.day.csv.k3b9qz", kSecondPart);
  expect_refusal("day.csv is still being written");
}

TEST_F(DeliveryCheckTest, AcceptsCompletePartSets) {
  for (int number = 1; number <= 100; ++number)
    write_file(fmt::format("in/part-{}-of-100.csv", number), kFirstPart);
  for (const char* name :
       {"train-00000-of-00002-3f.csv", "train-00001-of-00002-a7.csv", "w0/out-000-of-002.csv",
        "w1/out-001-of-002.csv", "counterparty-week-03-of-2026.csv", "batch-1-of-20260105.csv"})
    write_file(std::string("in/") + name, kFirstPart);
  EXPECT_EQ(list_path("in").files_size(), 106);
  remove_path("in/part-100-of-100.csv");
  expect_refusal("part-100-of-100.csv: the file is missing");
}

TEST_F(DeliveryCheckTest, GlobHasOneReading) {
  for (const char* name : {"in/x[1]/a.csv", "in/x1/a.csv", "in/notes.csv"}) write_file(name, kFirstPart);
  EXPECT_EQ(list_path("in/x[1]/*.csv").files_size(), 1);
  EXPECT_EQ(list_path("in/*/").files_size(), 2);
}

TEST_F(DeliveryCheckTest, ComparesTheFilesWithTheCommitMarkers) {
  write_file("in/_committed_1", R"({"added": ["old.csv"], "removed": []})");
  write_file("in/_committed_2", R"({"added": ["a.csv", "b.csv"], "removed": ["old.csv"]})");
  write_file("in/old.csv", "src,dst\n3,3\n");
  write_file("in/a.csv", kFirstPart);
  for (const char* path : {"in", "in/*.csv", "in/old.csv"})
    expect_refusal("_committed_2 lists the file as removed", path);
  remove_path("in/old.csv");
  expect_refusal("b.csv: the file is missing");
  write_file("in/b.csv", kSecondPart);
  EXPECT_EQ(ingest_files().edges, (EdgeSet{{"1", "2"}, {"2", "1"}}));
}

TEST_F(DeliveryCheckTest, IgnoresOtherKeysAndTruncatedCommitMarkers) {
  write_file("in/a.csv", kFirstPart);
  write_file("in/_committed_1", R"({"added": ["b.csv"], "removed": ["a.csv", "c.csv"])");
  write_file("in/_committed_2",
             R"({"other": {"removed": ["a.csv"]}, "added": [["b.csv"], 7], "x": ["b.csv"]})");
  write_file("in/_committed_3", R"([{"removed": ["a.csv"]}])");
  EXPECT_EQ(list_path("in").files_size(), 1);
  write_file("in/_committed_4", R"({"other": {"x": [1]}, "added": [{"x": []}, null, "c.csv"]})");
  expect_refusal("c.csv: the file is missing, although _committed_4 lists it");
}

TEST_F(DeliveryCheckTest, IgnoresAParquetSummaryWithATruncatedFooter) {
  const std::string summary_path = write_table({{"a.parquet", kFirstPart}, {"b.parquet", kSecondPart}});
  remove_path("in/b.parquet");
  expect_refusal("b.parquet: the file is missing");
  const auto footer = parquet::ParquetFileReader::OpenFile(summary_path)->metadata()->SerializeToString();
  for (size_t size = 0; size < footer.size(); ++size) {
    const boost::endian::little_uint32_buf_t encoded_size(size);
    const std::string trailer(reinterpret_cast<const char*>(encoded_size.data()), sizeof(encoded_size));
    write_file("in/_metadata", "PAR1" + footer.substr(0, size) + trailer + "PAR1");
    EXPECT_EQ(list_path("in").files_size(), 1) << size;
  }
  for (const char* content : {"", "PAR1", "this is no Parquet file"}) {
    write_file("in/_metadata", content);
    EXPECT_EQ(list_path("in").files_size(), 1) << content;
  }
}

TEST_F(DeliveryCheckTest, ComparesTheFilesWithTheParquetSummary) {
  write_table({{"day=1/a.parquet", kFirstPart}, {"day=2/a.parquet", kSecondPart}});
  write_file("in/day=2/empty.parquet", convert_to_parquet("src,dst\n"));
  EXPECT_EQ(ingest_files().edges.size(), 2);
  write_file("in/day=1/stale.parquet", convert_to_parquet("src,dst\n3,3\n"));
  for (const char* path : {"in", "in/day=1", "in/*/*.parquet"})
    expect_refusal("_metadata does not list the file", path);
  remove_path("in/day=1/stale.parquet");
  remove_path("in/day=2");
  for (const char* path : {"in", "in/*/*.parquet", "in/**/a.parquet"})
    expect_refusal("day=2/a.parquet: the file is missing", path);
  EXPECT_EQ(ingest_files("in/day=1").edges.size(), 1);
}

TEST_F(DeliveryCheckTest, RefusesFewerPartsThanTheirNamesState) {
  write_file("in/week-03-of-2026.csv", kFirstPart);
  write_file("in/out-00000-of-00002.csv", kFirstPart);
  expect_refusal("out-00001-of-00002.csv: the file is missing");
  EXPECT_EQ(ingest_files("in/out-00000-of-00002.csv").edges.size(), 1);
  write_file("in/out-00001-of-00002.csv", kSecondPart);
  EXPECT_EQ(ingest_files().edges.size(), 2);
}

TEST_F(DeliveryCheckTest, RecognizesTheUsualWordsForAPart) {
  for (const std::string prefix : {"part-", "partition-", "shards-", "ordersPart"}) {
    write_file("in/" + prefix + "1-of-2.csv", kFirstPart);
    expect_refusal(prefix + "2-of-2.csv: the file is missing");
    remove_path("in");
  }
}

TEST_F(DeliveryCheckTest, RefusesPartSetsOfTwoCountsUnderOneName) {
  for (const char* name : {"out-00000-of-00002.csv", "out-00001-of-00002.csv",
                           "out-00000-of-00001-monday.csv", "day2/out-00000-of-00001.csv"})
    write_file(std::string("in/") + name, kFirstPart);
  EXPECT_EQ(list_path("in").files_size(), 4);
  write_file("in/out-00000-of-00001.csv", kSecondPart);
  expect_refusal("out-00000-of-00002.csv: the name states another part count");
  EXPECT_EQ(list_path("in/*-of-00002.csv").files_size(), 2);
  spec.set_expect_files(5);
  EXPECT_EQ(list_path("in").files_size(), 5);
}

TEST_F(DeliveryCheckTest, EmptyFileAmongHeadersNeedsAConfirmation) {
  const std::string empty_gzip("\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0", 20);
  for (const auto& [name, content] : {std::pair("b.csv", std::string()), std::pair("b.csv.gz", empty_gzip)}) {
    remove_path("in");
    spec.Clear();
    write_file("in/day=1/a.csv", kFirstPart);
    write_file(std::string("in/day=2/") + name, content);
    expect_refusal(name + std::string(": the file is empty"));
    parse_manifest(fmt::format("12 a.csv\n{} {}\n", content.size(), name), spec);
    EXPECT_EQ(ingest_files().edges.size(), 1);
    spec.Clear();
    write_file("in/_SUCCESS", "");
    EXPECT_EQ(ingest_files().edges.size(), 1);
  }
}

TEST_F(DeliveryCheckTest, AcceptsOtherFilesWithoutRows) {
  write_file("in/a.csv", kFirstPart);
  write_file("in/b.csv", "src,dst\n");
  write_file("in/a.csv.done", "");
  EXPECT_EQ(ingest_files().edges.size(), 1);
  write_file("headerless/a.csv", "1,2\n");
  write_file("headerless/b.csv", "");
  expect_refusal("b.csv: the file is empty", "headerless");
  write_file("headerless/_SUCCESS", "");
  EXPECT_EQ(ingest_files("headerless").edges.size(), 1);
}

TEST_F(DeliveryCheckTest, ManifestCountsIdenticalFilesWithoutRows) {
  for (const std::string& content :
       {std::string(), std::string("src,dst\n"), convert_to_parquet("src,dst\n")}) {
    for (const std::string last_name : {"part-1", "part-2"}) {
      for (const char* node : {"b", "c"}) remove_path(node);
      const std::string manifest = fmt::format("12 part-0\n{0} part-1\n{0} {1}\n", content.size(), last_name);
      write_file("a/in/part-0", kFirstPart);
      write_file("b/in/part-1", content);
      EXPECT_THAT(freeze_nodes(manifest).wait_reason, HasSubstr("is missing"));
      write_file("c/in/" + last_name, content);
      EXPECT_TRUE(freeze_nodes(manifest).input);
      write_file("c/in/surplus", kSecondPart);
      EXPECT_THAT([&] { freeze_nodes(manifest); }, throws_bad_input("distinct files"));
    }
  }
}

TEST_F(DeliveryCheckTest, CopyNeverStandsInForAMissingFile) {
  write_file("a/in/part-0", kFirstPart);
  write_file("b/in/part-1", kFirstPart);
  EXPECT_THAT(freeze_nodes("12 part-0\n12 part-1\n").wait_reason, HasSubstr("is missing"));
  write_file("a/in/part-0", "src,dst\n");
  write_file("b/in/part-1", "src,dst\n");
  EXPECT_THAT(freeze_nodes("part-0\npart-1\n").wait_reason, HasSubstr("is missing"));
  EXPECT_THAT(freeze_nodes("8 part-0\n12 part-1\n").wait_reason, HasSubstr("is missing"));
}

TEST_F(DeliveryCheckTest, TellsAHashSuffixFromATemporaryName) {
  write_file("in/b.csv.6ef5b5da", kSecondPart);
  expect_refusal("if the suffix is a hash");
  EXPECT_EQ(ingest_files("in/b.csv.6ef5b5da").edges.size(), 1);
  write_file("in/a.csv.0c1d22f7", kFirstPart);
  EXPECT_EQ(ingest_files().edges.size(), 2);
  write_file("in/c.csv", "src,dst\n3,1\n");
  for (const char* path : {"in", "in/*.csv"}) expect_refusal("a.csv is still being written", path);
  parse_manifest("a.csv.0c1d22f7\nb.csv.6ef5b5da\nc.csv\n", spec);
  EXPECT_EQ(ingest_files().edges.size(), 3);
}

TEST_F(DeliveryCheckTest, ChecksumFileAnnouncesItsPart) {
  const auto write_part = [&](const std::string& name, std::string_view content) {
    write_file("in/." + name + ".crc", encode_checksums(content));
    return std::filesystem::path(write_file("in/" + name, content));
  };
  write_part("a.csv", kFirstPart);
  const std::filesystem::path path = write_part("b.csv", kSecondPart);
  write_file("in/._SUCCESS.crc", std::string("crc\0\0\0\2\0", 8));
  std::filesystem::rename(path, path.parent_path() / "transfers.csv");
  EXPECT_EQ(ingest_files().edges.size(), 2);
  std::filesystem::rename(path.parent_path() / "transfers.csv", write_file("moved.csv", ""));
  EXPECT_EQ(list_path(".").files_size(), 2);
  write_file("in/transfers.csv.gz", compress_text(arrow::Compression::GZIP, kSecondPart));
  EXPECT_EQ(ingest_files().edges.size(), 2);
  write_file("in/transfers.csv.gz", compress_text(arrow::Compression::GZIP, "src,dst\n3,1\n"));
  expect_refusal("b.csv: the file is missing");
  remove_path("in/transfers.csv.gz");
  write_file("in/transfers.csv", "src,dst\n3,1\n");
  for (const char* pattern : {"in", "in/*.csv"}) expect_refusal("b.csv: the file is missing", pattern);
  EXPECT_EQ(ingest_files("in/a.csv").edges.size(), 1);
  write_file("in/b.csv.gz", "only listed");
  write_file("in/.transfers.crc", "1c291ca3\n");
  EXPECT_EQ(list_path("in").files_size(), 3);
  write_file("in/.c.csv.crc", "1c291ca3\n");
  expect_refusal("c.csv: the file is missing");
}

TEST_F(DeliveryCheckTest, RefusesAPartThatDoesNotMatchItsChecksumFile) {
  const std::string content = make_long_part();
  write_file("in/a.csv", kFirstPart);
  write_file("in/_SUCCESS", "");
  for (const uint32_t chunk_bytes : {512, 100, 4096}) {
    write_file("in/.b.csv.crc", encode_checksums(content, chunk_bytes));
    for (const char* path : {"in", "in/*.csv", "in/b.csv", "*/b.csv", "**/b*"}) {
      SCOPED_TRACE(fmt::format("{} with chunks of {} bytes", path, chunk_bytes));
      write_file("in/b.csv", content);
      EXPECT_NO_THROW(list_path(path));
      for (const size_t size : {0, 512, 1204, 1212, 2416}) {
        write_file("in/b.csv", (content + content).substr(0, size));
        expect_refusal("does not match its checksum file .b.csv.crc", path);
      }
    }
    for (const char* path : {"in/a.csv", "in/a*"}) EXPECT_EQ(list_path(path).files_size(), 1);
  }
}

TEST_F(DeliveryCheckTest, RefusesATruncatedPartThatWasCompressed) {
  const std::string content = make_long_part();
  write_file("in/_SUCCESS", "");
  for (const auto& [type, name] : {std::pair(arrow::Compression::GZIP, "in/b.csv.gz"),
                                   std::pair(arrow::Compression::ZSTD, "in/b.csv.zst")}) {
    for (const uint32_t chunk_bytes : {512, 100, 302, 4096}) {
      write_file("in/.b.csv.crc", encode_checksums(content, chunk_bytes));
      for (const char* path : {"in", "in/*.csv.*", name}) {
        SCOPED_TRACE(fmt::format("{} as {} with chunks of {} bytes", name, path, chunk_bytes));
        for (const std::string& intact_bytes :
             {compress_text(type, content), compress_text(type, content) + std::string(16, '\0'),
              compress_text(type, content.substr(0, 700)) + compress_text(type, content.substr(700))}) {
          write_file(name, intact_bytes);
          EXPECT_NO_THROW(list_path(path));
        }
        for (const size_t size : {0, 512, 1204}) {
          write_file(name, compress_text(type, content.substr(0, size)));
          expect_refusal("does not match its checksum file .b.csv.crc", path);
        }
      }
    }
    spec.set_expect_files(1);
    EXPECT_THAT([&] { list_path("in"); }, throws_error(ErrorCode::kUnavailable, "does not match"));
    spec.Clear();
    remove_path(name);
  }
}

TEST_F(DeliveryCheckTest, RefusesATruncatedPartThatWasRenamed) {
  const std::string content = make_long_part();
  for (const std::string extension : {".csv", ".csv.gz", ".csv.zst"}) {
    SCOPED_TRACE(extension);
    const auto write_part = [&](const std::string& stem, const std::string& text) {
      const auto type = extension == ".csv.gz" ? arrow::Compression::GZIP : arrow::Compression::ZSTD;
      write_file(stem + extension, extension == ".csv" ? text : compress_text(type, text));
    };
    // All parts have the same first chunk, and two have the same chunk count.
    write_file("in/.a.csv.crc", encode_checksums(content));
    write_file("in/.b.csv.crc", encode_checksums(content + "3,1\n"));
    write_file("in/.c.csv.crc", encode_checksums(content.substr(0, 1024)));
    write_part("in/x", content.substr(0, 1024));
    write_part("in/y", content + "3,1\n");
    write_part("in/z", content);
    EXPECT_NO_THROW(list_path("in"));
    for (const size_t size : {512, 1024, 1204}) {
      write_part("in/z", content.substr(0, size));
      expect_refusal("a.csv: the file is missing");
    }
    for (const char* stem : {"in/x", "in/y", "in/z"}) remove_path(stem + extension);
  }
}

TEST_F(DeliveryCheckTest, RefusesALinkToATruncatedPart) {
  const std::string content = make_long_part();
  const auto root = std::filesystem::path(write_file("out/.b.csv.crc", encode_checksums(content)))
                        .parent_path()
                        .parent_path();
  std::filesystem::create_directory(root / "in");
  std::filesystem::create_symlink("../out/b.csv", root / "in/today.csv");
  std::filesystem::create_symlink(root / "in/today.csv", root / "latest.csv");
  for (const char* path : {"in", "in/today.csv", "latest.csv"}) {
    write_file("out/b.csv", content);
    EXPECT_NO_THROW(list_path(path));
    for (const size_t size : {512, 1204}) {
      write_file("out/b.csv", content.substr(0, size));
      expect_refusal("out/.b.csv.crc, so it is truncated", path);
    }
  }
  remove_path("out/b.csv");
  std::filesystem::create_symlink("out/b.csv.gz", root / "latest.csv.gz");
  write_file("out/b.csv.gz", compress_text(arrow::Compression::GZIP, content));
  EXPECT_NO_THROW(list_path("latest.csv.gz"));
  write_file("out/b.csv.gz", compress_text(arrow::Compression::GZIP, content.substr(0, 512)));
  expect_refusal("out/.b.csv.crc, so it is truncated", "latest.csv.gz");
}

TEST_F(DeliveryCheckTest, AcceptsAPartWhoseChecksumFileIsForOtherBytes) {
  const std::string content = make_long_part();
  const std::string compressed = compress_text(arrow::Compression::GZIP, content);
  for (const char* name : {"in/.a.csv.gz.crc", "in/.b.csv.gz.crc", "in/.c.crc"})
    write_file(name, encode_checksums(compressed));
  write_file("in/a.csv", content);
  write_file("in/b.csv.zst", compress_text(arrow::Compression::ZSTD, content));
  write_file("in/c.gz", compressed);
  write_file("in/.d.csv.crc", encode_checksums(kFirstPart));
  write_file("in/d.csv", kFirstPart);
  write_file("in/d.csv.gz", compressed);
  EXPECT_EQ(list_path("in").files_size(), 5);
  EXPECT_EQ(list_path("in/*.gz").files_size(), 2);
}

TEST_F(DeliveryCheckTest, RefusesATruncatedPartAfterLargeCompressedParts) {
  const std::string content(size_t{48} << 20, 'a');
  const std::string checksums = encode_checksums(content);
  for (const auto& [type, extension] :
       {std::pair(arrow::Compression::GZIP, "gz"), std::pair(arrow::Compression::ZSTD, "zst")}) {
    const std::string compressed = compress_text(type, content);
    for (int index = 0; index < 8; ++index) {
      write_file(fmt::format("{}/.{}.csv.crc", extension, index), checksums);
      write_file(fmt::format("{0}/{1}.csv.{0}", extension, index), compressed);
    }
    EXPECT_EQ(list_path(extension).files_size(), 8);
    write_file(fmt::format("{0}/7.csv.{0}", extension),
               compress_text(type, std::string_view(content).substr(0, content.size() - 512)));
    expect_refusal("does not match its checksum file .7.csv.crc", extension);
  }
}

TEST_F(DeliveryCheckTest, IgnoresAChecksumFileOfAnotherFormat) {
  write_file("in/a.csv", make_long_part());
  for (const std::string& content : {std::string(), std::string("1c291ca3\n"),
                                     std::string("crc32 1c291ca3\n"), std::string("crc\0\0\0\0\0", 8)}) {
    write_file("in/.a.csv.crc", content);
    EXPECT_EQ(list_path("in").files_size(), 1);
  }
  write_file("in/b/c.csv", kFirstPart);
  write_file("in/.b.crc", encode_checksums(kFirstPart));
  EXPECT_EQ(list_path("in").files_size(), 2);
}

TEST_F(DeliveryCheckTest, OnlyStatedSizesOrAFilterOverrideAChecksumFile) {
  write_file("in/date=2026-01-02/a.csv", kFirstPart);
  write_file("in/date=2026-01-01/b.csv", kSecondPart);
  write_file("in/date=2026-01-01/.b.csv.crc", encode_checksums(make_long_part()));
  const auto expect_wait = [&] {
    EXPECT_THAT([&] { list_path("in"); }, throws_error(ErrorCode::kUnavailable, "does not match"));
    spec.Clear();
  };
  spec.set_expect_files(2);
  expect_wait();
  parse_manifest("12 a.csv\nb.csv\n", spec);
  reduce_manifest(spec);
  expect_wait();
  parse_manifest("12 a.csv\n12 b.csv\n", spec);
  EXPECT_EQ(ingest_files().edges.size(), 2);
  spec.Clear();
  spec.set_since("2026-01-02");
  EXPECT_NO_THROW(list_path("in"));
}

TEST_F(DeliveryCheckTest, KeepsTheMarkersOfALaterPattern) {
  write_file("in/a.csv", kFirstPart);
  write_file("in/b1.csv", kSecondPart);
  spec.add_paths("in/a*");
  for (const auto& [name, message] : {std::pair("in/.b2.csv.crc", "b2.csv: the file is missing"),
                                      std::pair("in/.b1.csv.crc", "does not match"),
                                      std::pair("in/b2.csv.part", "b2.csv is still being written")}) {
    write_file(name, encode_checksums(make_long_part()));
    EXPECT_THAT([&] { list_path("in/b*.csv"); }, throws_bad_input(message));
    remove_path(name);
  }
}

TEST_F(DeliveryCheckTest, EmptyPartOfAFinishedWriterMayBeDeleted) {
  write_file("in/a.csv", kFirstPart);
  write_file("in/.b.csv.crc", std::string("crc\0\0\0\2\0", 8));
  expect_refusal("b.csv: the file is missing");
  write_file("in/_SUCCESS", "");
  EXPECT_EQ(ingest_files().edges.size(), 1);
  write_file("in/.b.csv.crc", std::string("crc\0\0\0\2\0abcd", 12));
  expect_refusal("b.csv: the file is missing");
}

TEST_F(DeliveryCheckTest, RefusesATemporaryNameWithoutAnExtension) {
  write_file("in/000000_0", kFirstPart);
  write_file("in/part.6ef5b5da", kSecondPart);
  EXPECT_EQ(list_path("in").files_size(), 2);
  for (const char* name :
       {"in/000001_0.6eF5b5dA", "in/000001_0.6ef5b5da", "in/part-r-00001.6EF5B5DA", "in/day.6eF5b5dA"}) {
    write_file(name, kSecondPart);
    expect_refusal("is still being written");
    remove_path(name);
  }
  for (const char* name : {"hashed/part-0.6ef5b5da", "hashed/part-1.0c1d22f7"}) write_file(name, kFirstPart);
  EXPECT_EQ(list_path("hashed").files_size(), 2);
}

TEST_F(DeliveryCheckTest, RefusesALeftoverPartWithAnotherHash) {
  for (const char* name :
       {"train-00000-of-00002-cd34.csv", "train-00001-of-00002-ef56.csv", "test-00000-of-00001-ab12.csv",
        "run-0-of-2-77aa.csv", "run-1-of-2-77aa.csv", "run-0-of-1-88bb.csv",
        "out-00000-of-00001-20260105.csv", "out-00000-of-00001-20260106.csv"})
    write_file(std::string("in/") + name, kFirstPart);
  EXPECT_EQ(list_path("in").files_size(), 8);
  for (const auto& [name, message] : {std::pair("in/train-00000-of-00001-ab12.csv", "another part count"),
                                      std::pair("in/test-00000-of-00001-9f3c.csv", "the same part")}) {
    write_file(name, kSecondPart);
    expect_refusal(message);
    remove_path(name);
  }
}

TEST_F(DeliveryCheckTest, CountAnnouncesPartsUnderAnyName) {
  for (const char* format : {"transfers-{}-of-3.csv", "transfers_{}_of_3.csv", "transfers {} of 3.csv",
                             "part{}of3.csv", "day-20260105-{}-of-3.csv"}) {
    remove_path("in");
    for (const int number : {1, 3}) write_file("in/" + fmt::format(fmt::runtime(format), number), kFirstPart);
    expect_refusal(fmt::format(fmt::runtime(format), 2) + ": the file is missing");
  }
  for (const char* name : {"x1of3k.csv", "transfers-3-of-2026.csv", "proof-of-7.csv",
                           "run-1-of-05-01-2026.csv", "t_101500_1_of_2.csv", "t_101507_2_of_2.csv"})
    write_file(std::string("valid/") + name, kFirstPart);
  EXPECT_EQ(list_path("valid").files_size(), 6);
  write_file("valid/t_111500_1_of_2.csv", kFirstPart);
  expect_refusal("2_of_2.csv: the file is missing", "valid");
}

TEST_F(DeliveryCheckTest, AcceptsACompleteSetWhosePrefixesDiffer) {
  using Names = std::array<const char*, 3>;
  for (const Names& names :
       {Names{"t_20260105_101500_1_of_3", "t_20260105_101500_2_of_3", "t_20260105_101501_3_of_3"},
        Names{"t_20260105_235959_part1of3", "t_20260106_000000_part2of3", "t_20260106_000000_part3of3"},
        Names{"t_101501_001_of_003", "t_101502_002_of_003", "t_101503_003_of_003"},
        Names{"1767608100-00000-of-00003", "1767608101-00001-of-00003", "1767608107-00002-of-00003"},
        Names{"emea_1_of_3", "emea_2_of_3", "apac_3_of_3"}}) {
    for (size_t missing_index = 0; missing_index < names.size(); ++missing_index) {
      remove_path("in");
      for (const char* name : names) write_file(fmt::format("in/{}.csv", name), kFirstPart);
      EXPECT_EQ(list_path("in").files_size(), 3) << names[0];
      remove_path(fmt::format("in/{}.csv", names[missing_index]));
      expect_refusal("the file is missing");
    }
  }
}

TEST_F(DeliveryCheckTest, PartOfAnotherDeliveryDoesNotReplaceAMissingOne) {
  for (const char* format : {"tx_{}_of_2_2026010{}.csv", "part-{}-of-2.2026-01-0{}.csv",
                             "tx_{}_of_2_as_of_0{}.01.2026.csv", "tx_2026010{1}_{0}_of_2.csv",
                             "date=2026-01-0{1}/part-{0}-of-2.csv", "month=1/day={1}/tx_{0}_of_2.csv"}) {
    SCOPED_TRACE(format);
    remove_path("in");
    const auto get_path = [&](int number, int day) {
      return "in/" + fmt::format(fmt::runtime(format), number, day);
    };
    for (const int day : {5, 6}) {
      for (const int number : {1, 2}) write_file(get_path(number, day), kFirstPart);
    }
    EXPECT_EQ(list_path("in").files_size(), 4);
    remove_path(get_path(2, 5));
    expect_refusal(get_path(2, 5) + ": the file is missing");
    remove_path(get_path(1, 6));
    expect_refusal(get_path(2, 5) + ": the file is missing");
  }
  remove_path("in");
  for (const char* name : {"in/tx_1_of_2_eur.csv", "in/tx_1_of_2_usd.csv", "in/tx_2_of_2_usd.csv"})
    write_file(name, kFirstPart);
  expect_refusal("tx_2_of_2_eur.csv: the file is missing");
}

TEST_F(DeliveryCheckTest, AcceptsACompleteSetWhoseSuffixesDiffer) {
  for (const auto& [first, second] : {std::pair("_20260105_235959.csv", "_20260106_000007.csv"),
                                      std::pair("_emea_20260105.csv", "_apac_20260105.csv"),
                                      std::pair("_1767608100.csv", "_1767608107.csv"),
                                      std::pair("-AB12.csv", "-3F07.csv"), std::pair(".csv", ".csv.gz")}) {
    for (const std::string prefix : {"in/tx_", "in/part_"}) {
      remove_path("in");
      write_file(prefix + "1_of_2" + first, kFirstPart);
      write_file(prefix + "2_of_2" + second, kSecondPart);
      EXPECT_EQ(list_path("in").files_size(), 2) << first;
    }
  }
}

TEST_F(DeliveryCheckTest, EmptyMarkerIsNoPart) {
  write_file("in/tx_1_of_2.csv", kFirstPart);
  write_file("in/tx_2_of_2.csv.done", "");
  expect_refusal("tx_2_of_2.csv: the file is missing");
  write_file("in/tx_2_of_2.csv", kSecondPart);
  EXPECT_EQ(ingest_files().edges.size(), 2);
}

TEST_F(DeliveryCheckTest, EmptyPartHidesNoMissingOne) {
  for (const char* format :
       {"in/out.csv-0000{}-of-00003", "in/v1.out-0000{}-of-00003_eur", "in/tx-0000{}-of-00003_complete"}) {
    SCOPED_TRACE(format);
    remove_path("in");
    const auto get_path = [&](int number) { return fmt::format(fmt::runtime(format), number); };
    write_file(get_path(0), "1,2\n");
    write_file(get_path(1), "");
    expect_refusal(get_path(2) + ": the file is missing");
    write_file(get_path(2), "2,1\n");
    expect_refusal(get_path(1) + ": the file is empty");
    write_file("in/_SUCCESS", "");
    EXPECT_EQ(ingest_files().edges.size(), 2);
  }
}

TEST_F(DeliveryCheckTest, PointBeforeThePartNumberStartsNoExtension) {
  write_file("in/out.csv-00001-of-00002", "1,2\n");
  write_file("in/out.csv-00002-of-00002", "");
  expect_refusal("the file is empty");
}

TEST_F(DeliveryCheckTest, RefusesAnEmptyFileWithANumberInItsExtension) {
  for (const char* format : {"in/tx.csv.2026010{}", "in/BANK.SEPA.D202600{}", "in/tx.2026-01-0{}",
                             "in/tx.csv000{}_part_00", "in/tx.csv_0_{}_0", "in/month_end.2026010{}"}) {
    SCOPED_TRACE(format);
    remove_path("in");
    write_file(fmt::format(fmt::runtime(format), 1), kFirstPart);
    write_file(fmt::format(fmt::runtime(format), 2), "");
    expect_refusal("the file is empty");
  }
}

TEST_F(DeliveryCheckTest, EmptyFileIsUnconfirmedWithoutTheFilesOfOtherNodes) {
  write_file("in/tx.csv.ab", "");
  spec.set_node_local(true);
  EXPECT_TRUE(list_path("in").files(0).is_unconfirmed_empty());
}

TEST_F(DeliveryCheckTest, OneOfSeveralPartsIsDataWithoutTheOthers) {
  EXPECT_FALSE(may_be_empty("tx.month_end-00001-of-00002"));
  EXPECT_FALSE(may_be_empty("transfers.log-00001-of-00002"));
}

TEST_F(DeliveryCheckTest, AcceptsEmptyLogsAndMarkersWithANumber) {
  write_file("in/out.csv-00000-of-00001", "src,dst\n1,2\n");
  write_file("in/tx.20260101", "src,dst\n2,1\n");
  write_file("in/tx.csv.1", "src,dst\n2,1\n1,2\n");
  for (const std::string name : {"errors.log-00000-of-00001", "out.done-00000-of-00001", "errors.log.1",
                                 "done.20260102", "done.txt.20260102", "tx_done.20260102", "stderr.4711"})
    write_file("in/" + name, "");
  EXPECT_EQ(ingest_files().edges.size(), 2);
}

TEST_F(DeliveryCheckTest, PartNamesHaveAnyLetterCase) {
  for (const char* format :
       {"TX_PART_{}_OF_3.CSV", "TX-{}-OF-3.CSV", "PART{}OF3.CSV", "Tx {} Of 3.csv", "BANK.TX.{}.OF.3"}) {
    remove_path("in");
    const auto get_path = [&](int number) { return "in/" + fmt::format(fmt::runtime(format), number); };
    for (const int number : {1, 3}) write_file(get_path(number), kFirstPart);
    expect_refusal(get_path(2) + ": the file is missing");
    write_file(get_path(2), kSecondPart);
    EXPECT_EQ(ingest_files().edges.size(), 2);
  }
  for (const char* name : {"TX_1_AS_OF_20260105.CSV", "X1OF3K.CSV", "PROOF_OF_7.CSV", "OF_3", "1_OF"})
    write_file(std::string("valid/") + name, kFirstPart);
  EXPECT_EQ(list_path("valid").files_size(), 5);
}

TEST_F(DeliveryCheckTest, AcceptsADateOrASerialNumberAsTheLastQualifier) {
  write_file("in/day.csv", kFirstPart);
  for (const char* name : {"BANK.SEPA.D2026005", "bank.sepa.d2026005", "BANK.SEPA.F7310042",
                           "day.csv.D2026005", "tx.dat.DE260105", "BANK.TX.FEED0001"}) {
    write_file(std::string("in/") + name, kSecondPart);
    EXPECT_EQ(ingest_files().edges.size(), 2) << name;
    remove_path(std::string("in/") + name);
  }
  for (const char* name : {"in/BANK.SEPA.D2026005.6eF5b5dA", "in/BANK.SEPA.6EF5B5DA", "in/b.csv.dF260105",
                           "in/b.csv.F7310042"}) {
    write_file(name, kSecondPart);
    expect_refusal("is still being written");
    remove_path(name);
  }
}

TEST_F(DeliveryCheckTest, ChecksAMonthThatContainsTheBound) {
  for (const char* name : {"dt=2026-01-01/a.csv.part", "dt=2026-02-01/a.csv"})
    write_file(std::string("in/") + name, kFirstPart);
  spec.set_since("2026-01-15");
  expect_refusal("a.csv is still being written");
  spec.set_since("2026-02-01");
  EXPECT_EQ(ingest_files().edges.size(), 1);
}

TEST_F(DeliveryCheckTest, PartsOfTwoWritersDoNotCompleteEachOther) {
  for (const auto& [first, second] : {std::pair("train", "test"), std::pair("t_20260105", "t_20260106")}) {
    remove_path("in");
    write_file(fmt::format("in/{}-00000-of-00002.csv", first), kFirstPart);
    write_file(fmt::format("in/{}-00001-of-00002.csv", second), kSecondPart);
    expect_refusal("the file is missing");
  }
}

TEST_F(DeliveryCheckTest, RefusesAGapUnlessTheCountIsADate) {
  for (const char* name : {"t-0000-of-4096.csv", "t-1-of-2048.csv", "t-1-of-2000.csv", "t_24h_1_of_3.csv",
                           "t_end_of_day_1_of_3.csv", "2026Q1-of-4.csv", "2026_day_1_of_3.csv",
                           "t-05-of-31.csv", "sample-1-of-10.csv"}) {
    remove_path("in");
    write_file(std::string("in/") + name, kFirstPart);
    expect_refusal("the file is missing");
  }
  for (const char* name : {"t-1-of-202601.csv", "t-3-of-1999.csv"})
    write_file(std::string("valid/") + name, kFirstPart);
  EXPECT_EQ(list_path("valid").files_size(), 2);
}

TEST_F(DeliveryCheckTest, FindsEvidenceBesideInaccessibleHiddenEntries) {
  write_file("in/day.csv", kFirstPart);
  write_file("in/day.csv.part", kSecondPart);
  for (int index = 0; index < 100; ++index) {
    // The target's name is too long, which is an error for any user.
    std::filesystem::create_symlink(std::string(300, 'x'),
                                    directory.get_path() / fmt::format("in/.link{}", index));
  }
  expect_refusal("day.csv is still being written", "in/day.csv");
}

TEST_F(DeliveryCheckTest, NodeLocalManifestWithoutSizesAwaitsAFileInTransit) {
  write_file("in/.b.csv.Xk3b9Q", kSecondPart);
  spec.set_node_local(true);
  parse_manifest("b.csv", spec);
  EXPECT_THAT([&] { list_path("in"); }, throws_error(ErrorCode::kUnavailable, "still being written"));
  spec.mutable_manifest(0)->set_size(1);
  EXPECT_EQ(list_path("in").files_size(), 0);
}

TEST_F(DeliveryCheckTest, NodeLocalManifestWithoutSizesAwaitsATemporaryNameOfAnyForm) {
  spec.set_node_local(true);
  parse_manifest("12 sized.csv\nfirst.csv\na.csv\nlong-name.csv", spec);
  reduce_manifest(spec);
  for (const std::string name :
       {".a.csv.Xk3b9Q", "a.csv.4711.tmp", "new_a.csv.part", ".long-na.Xk3b9Q", "first.4711.tmp",
        "first.4711.csv.part", "tmpk3j2h1x_.csv.tmp", "Unconfirmed 4711.crdownload"}) {
    write_file("in/" + name, kSecondPart);
    EXPECT_THAT([&] { list_path("in"); }, throws_error(ErrorCode::kUnavailable, name));
    remove_path("in/" + name);
  }
}

// The last statement is an expected failure; see docs/known-issues.md.
TEST_F(DeliveryCheckTest, KnownIssueManifestWithoutSizesAwaitsAnyFileInTransit) {
  spec.set_node_local(true);
  parse_manifest("today.csv", spec);
  reduce_manifest(spec);
  write_file("in/.tomorrow.csv.Xk3b9Q", kSecondPart);
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(list_path("in")), "still being written");
}

TEST_F(DeliveryCheckTest, QueryMetadataIsSkippedOnlyIfTheJobDoesNotNameIt) {
  write_file("in/a.csv", kFirstPart);
  write_file("in/a.csv.metadata", kSecondPart);
  const auto count_files = [&](const std::vector<std::string>& paths) {
    spec.mutable_paths()->Assign(paths.begin(), paths.end());
    InputFileSystem file_system;
    return expand_input_paths(file_system, spec, directory.get_path(), false, 0).size();
  };
  EXPECT_EQ(count_files({"in"}), 1);
  EXPECT_EQ(count_files({"in/a*"}), 1);
  EXPECT_EQ(count_files({"in/a.csv", "in"}), 1);
  EXPECT_EQ(count_files({"in/a.csv", "in/a.csv.metadata"}), 2);
  EXPECT_EQ(count_files({"in/a.csv.metadata", "in"}), 2);
  EXPECT_EQ(count_files({"in", "in/*.metadata"}), 2);
  parse_manifest("a.csv\na.csv.metadata", spec);
  reduce_manifest(spec);
  EXPECT_EQ(count_files({"in"}), 2);
}

TEST_F(DeliveryCheckTest, NodeCannotRuleOutATimeColumnOnOtherNodes) {
  spec.set_node_local(true);
  spec.set_expect_files(2);
  spec.set_since("2026-01-02");
  write_file("in/date=2026-01-01/b.csv.part", kSecondPart);
  write_file("in/date=2025-12-31/a.csv", kFirstPart);
  EXPECT_EQ(list_path("in").files_size(), 1);
  write_file("in/date=2026-01-01/b.csv", kFirstPart);
  EXPECT_THAT([&] { list_path("in"); }, throws_error(ErrorCode::kUnavailable, "still being written"));
  spec.set_time_column("date");
  EXPECT_EQ(list_path("in").files_size(), 2);
}

}  // namespace
}  // namespace roundtrip
