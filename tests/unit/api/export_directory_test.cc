#include "api/bulk/export_directory.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/error.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class ExportDirectoryTest : public testing::Test {
 protected:
  void write_file(const std::string& name) const {
    create_directories((location / name).parent_path());
    std::ofstream(location / name) << "1234";
  }
  std::set<std::string> list_entries() const {
    std::set<std::string> names;
    for (const auto& entry : fs::recursive_directory_iterator(location)) {
      names.insert(entry.path().lexically_relative(location));
    }
    return names;
  }
  ExportDirectory start_export(bool overwrite) const {
    ExportDirectory directory = ExportDirectory::claim_directory(location, overwrite);
    directory.take_ownership(overwrite);
    return directory;
  }
  static StagedFile stage_part(const ExportDirectory& directory, std::string_view text = "1234") {
    const auto file = directory.get_store().stage_part(directory.get_claim(), "cycles/part-00000.csv");
    file->append(text);
    return file->finish();
  }
  static void publish_parts(const ExportDirectory& directory, const std::vector<StagedFile>& parts,
                            bool is_complete = true) {
    directory.get_store().publish_files(directory.get_claim(), parts, "{}", is_complete);
    directory.release_claim();
  }

  TemporaryDirectory parent;
  fs::path location = parent.get_path() / "export";
};

TEST_F(ExportDirectoryTest, PublishesOnlyTheAcceptedAttemptAtAPart) {
  const ExportDirectory directory = start_export(false);
  const StagedFile accepted_part = stage_part(directory);
  stage_part(directory, "a later attempt");
  EXPECT_THAT(directory.get_store().list_files(), ElementsAre());
  publish_parts(directory, {accepted_part});
  EXPECT_THAT(list_entries(), ElementsAre("_SUCCESS", "cycles", "cycles/part-00000.csv", "manifest.json"));
  EXPECT_EQ(file_size(location / "cycles/part-00000.csv"), 4);
}

TEST_F(ExportDirectoryTest, APartialExportHasNoSuccessFile) {
  publish_parts(start_export(false), {}, false);
  EXPECT_THAT(list_entries(), ElementsAre("manifest.json"));
}

TEST_F(ExportDirectoryTest, AMissingOrTruncatedPartFailsTheExport) {
  for (const bool is_missing : {false, true}) {
    const ExportDirectory directory = start_export(false);
    StagedFile part = stage_part(directory);
    if (is_missing) part.staging_id += "0";
    if (!is_missing) ++part.size;
    EXPECT_THAT([&] { publish_parts(directory, {part}); }, throws_error(ErrorCode::kUnavailable));
    directory.release_claim();
    EXPECT_THAT(list_entries(), ElementsAre());
  }
}

TEST_F(ExportDirectoryTest, OverwritesOnlyOnRequestAndOnlyAnExport) {
  const ExportDirectory first = start_export(false);
  EXPECT_THAT([&] { start_export(false); }, throws_error(ErrorCode::kConflict, "unfinished"));
  publish_parts(first, {stage_part(first)});
  EXPECT_THAT([&] { start_export(false); }, throws_error(ErrorCode::kConflict, "earlier"));
  write_file("cycles/counterpart-notes.txt");
  EXPECT_THAT([&] { start_export(true); }, throws_error(ErrorCode::kConflict, "counterpart-notes.txt"));
  EXPECT_EQ(list_entries().size(), 5);
}

TEST_F(ExportDirectoryTest, NoOperationOfASupersededExportHasAnEffect) {
  const ExportDirectory first = start_export(false);
  const StagedFile stale_part = stage_part(first, "stale");
  const ExportDirectory second = start_export(true);
  EXPECT_THAT([&] { first.take_ownership(true); }, throws_error(ErrorCode::kConflict));
  publish_parts(second, {stage_part(second)}, false);

  EXPECT_THROW(stage_part(first), Error);
  EXPECT_THROW(publish_parts(first, {stale_part}), Error);
  EXPECT_THROW(publish_parts(first, {}), Error);
  first.get_store().remove_earlier_exports(first.get_claim());
  first.release_claim();
  EXPECT_THAT(list_entries(), ElementsAre("cycles", "cycles/part-00000.csv", "manifest.json"));
  EXPECT_EQ(file_size(location / "cycles/part-00000.csv"), 4);
}

TEST_F(ExportDirectoryTest, OverwritesTheTemporaryFilesOfEarlierVersions) {
  for (const char* name : {".manifest.json.0123abcd.tmp", "._IN_PROGRESS-0f.0123abcd.tmp", "_IN_PROGRESS-0f",
                           "._SUCCESS.0123abcd.tmp", "cycles/.part-00000.csv.0123abcd.tmp"}) {
    write_file(name);
  }
  publish_parts(start_export(true), {});
  EXPECT_THAT(list_entries(), ElementsAre("_SUCCESS", "manifest.json"));
}

TEST_F(ExportDirectoryTest, AClaimIsAdoptedOnlyWhereItIsVisible) {
  const std::string claim = ExportDirectory::claim_directory(location, false).get_claim();
  write_file("other/token");
  EXPECT_EQ(ExportDirectory::adopt_claim(location, claim).get_claim(), claim);
  EXPECT_THAT([&] { ExportDirectory::adopt_claim(parent.get_path(), claim); },
              throws_error(ErrorCode::kNotFound));
  EXPECT_THAT([&] { ExportDirectory::adopt_claim(location, "other"); }, throws_error(ErrorCode::kNotFound));
}

TEST_F(ExportDirectoryTest, AMarkerFileIsAdoptedAsAClaimOnce) {
  write_file("_IN_PROGRESS-client");
  const ExportDirectory directory = ExportDirectory::adopt_claim(location, "_IN_PROGRESS-client");
  EXPECT_THROW(ExportDirectory::adopt_claim(location, "_IN_PROGRESS-client"), Error);
  directory.take_ownership(false);
  publish_parts(directory, {});
  EXPECT_THAT(list_entries(), ElementsAre("_SUCCESS", "manifest.json"));
}

TEST_F(ExportDirectoryTest, TheStagingDirectoryHasThePermissionsOfTheDestination) {
  create_directory(location);
  permissions(location, fs::perms::all);
  EXPECT_EQ(status(location / start_export(false).get_claim()).permissions(), fs::perms::all);
}

TEST_F(ExportDirectoryTest, RejectsInvalidLocations) {
  write_file("file");
  for (const std::string& invalid :
       {std::string("relative"), {"other://name"}, (location / "file/below").string()}) {
    EXPECT_THAT([&] { ExportDirectory::claim_directory(invalid, false); },
                throws_error(ErrorCode::kInvalidInput, invalid));
  }
}

}  // namespace
}  // namespace roundtrip
