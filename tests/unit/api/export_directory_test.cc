#include "api/bulk/export_directory.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/catch_error.h"
#include "results/export/export.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr std::string_view kManifest =
    R"({"manifest_version": 1, "job_id": "0f", "files": [{"path": "cycles/part-00000.csv"}]})";

class ExportDirectoryTest : public testing::Test {
 protected:
  void write_file(const std::string& name, std::string_view text = "1234") const {
    create_directories((location / name).parent_path());
    std::ofstream(location / name) << text;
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
    directory.commit_export(/*overwrite=*/true, parts, kManifest, is_complete);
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

TEST_F(ExportDirectoryTest, AnExportThatTurnsOutPartialKeepsACompleteOne) {
  const ExportDirectory first = start_export(false);
  publish_parts(first, {stage_part(first)});
  const ExportDirectory second = start_export(true);
  EXPECT_THAT([&] { publish_parts(second, {}, false); },
              throws_error(ErrorCode::kConflict, "complete export"));
  second.release_claim();
  EXPECT_THAT(list_entries(), ElementsAre("_SUCCESS", "cycles", "cycles/part-00000.csv", "manifest.json"));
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
  ExportStore& store = first.get_store();
  EXPECT_THROW(store.publish_files(first.get_claim(), store.list_files(), {}, kManifest, true), Error);
  first.release_claim();
  EXPECT_THAT(list_entries(), ElementsAre("cycles", "cycles/part-00000.csv", "manifest.json"));
  EXPECT_EQ(file_size(location / "cycles/part-00000.csv"), 4);
}

TEST_F(ExportDirectoryTest, AnExportThatIsRevokedDuringItsConfirmationDoesNotRevokeItsSuccessor) {
  const ExportDirectory first = ExportDirectory::claim_directory(location, true);
  const ExportDirectory second = ExportDirectory::claim_directory(location, true);
  first.get_store().set_client_check([&] { second.take_ownership(true); });
  EXPECT_THAT([&] { first.take_ownership(true); }, throws_error(ErrorCode::kConflict));
  EXPECT_TRUE(second.get_store().has_claim(second.get_claim()));
}

TEST_F(ExportDirectoryTest, AnExportThatIsSupersededJustBeforeARenameRemovesNothingOfItsSuccessor) {
  // Four renames remove the earlier export, and three publish.
  for (int rename_index = 0; rename_index < 7; ++rename_index) {
    const ExportDirectory first = start_export(true);
    const StagedFile stale_part = stage_part(first, "stale");
    int check_count = 0;
    first.get_store().set_client_check([&] {
      if (check_count++ != rename_index) return;
      const ExportDirectory second = start_export(true);
      publish_parts(second, {stage_part(second)});
    });
    EXPECT_THROW(publish_parts(first, {stale_part}), Error) << rename_index;
    first.release_claim();
    EXPECT_THAT(list_entries(), ElementsAre("_SUCCESS", "cycles", "cycles/part-00000.csv", "manifest.json"));
    EXPECT_EQ(file_size(location / "cycles/part-00000.csv"), 4);
  }
}

TEST_F(ExportDirectoryTest, AnotherUserLeavesAClaimToItsClientIfTheExportCouldNotBeReplaced) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  constexpr uid_t kNodeUser = 2001;
  const auto is_adopted = [&] {
    const ExportDirectory client = ExportDirectory::claim_directory(location, true);
    EXPECT_EQ(seteuid(kNodeUser), 0);
    const std::optional<Error> error =
        catch_error([&] { ExportDirectory::adopt_claim(location, client.get_claim()); });
    EXPECT_EQ(seteuid(0), 0);
    EXPECT_EQ(client.get_store().try_consume_claim(client.get_claim()), error.has_value());
    client.release_claim();
    return !error;
  };
  permissions(parent.get_path(), fs::perms::all);
  write_file("manifest.json", kManifest);
  permissions(location, fs::perms::all);
  permissions(location / "manifest.json", fs::perms::all);
  EXPECT_TRUE(is_adopted());
  permissions(location, fs::perms::all | fs::perms::sticky_bit);
  EXPECT_FALSE(is_adopted());
  permissions(location, fs::perms::all);
  permissions(location / "manifest.json", fs::perms::owner_read);
  EXPECT_FALSE(is_adopted());
}

TEST_F(ExportDirectoryTest, OverwritesTheTemporaryFilesOfEarlierVersions) {
  for (const char* name : {".manifest.json.0123abcd.tmp", "._IN_PROGRESS-0f.0123abcd.tmp",
                           "._SUCCESS.0123abcd.tmp", "cycles/.part-00000.csv.0123abcd.tmp"}) {
    write_file(name);
  }
  write_file("_IN_PROGRESS-0f", "");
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
  write_file("_IN_PROGRESS-client", "");
  const ExportDirectory directory = ExportDirectory::adopt_claim(location, "_IN_PROGRESS-client");
  EXPECT_THROW(ExportDirectory::adopt_claim(location, "_IN_PROGRESS-client"), Error);
  directory.take_ownership(false);
  publish_parts(directory, {});
  EXPECT_THAT(list_entries(), ElementsAre("_SUCCESS", "manifest.json"));
}

TEST_F(ExportDirectoryTest, ASecondRequestCannotUseAClaim) {
  const std::string claim = ExportDirectory::claim_directory(location, true).get_claim();
  const ExportDirectory directory = ExportDirectory::adopt_claim(location, claim);
  EXPECT_THAT([&] { ExportDirectory::adopt_claim(location, claim); },
              throws_error(ErrorCode::kConflict, "has used the claim"));
  publish_parts(directory, {stage_part(directory)});
  EXPECT_TRUE(exists(location / "_SUCCESS"));
}

TEST_F(ExportDirectoryTest, RefusesFilesThatTheManifestDoesNotList) {
  const ExportDirectory first = start_export(false);
  publish_parts(first, {stage_part(first)});
  for (const char* name : {"cycles/part-00000.csv.sha256", "cycles/part-00000.csv.gz",
                           "cycles/part-00000.parquet", "cycles/part-00001.csv", "cycles/.notes.0123abcd.tmp",
                           "_IN_PROGRESS-notes.txt", "_IN_PROGRESS-mine/token"}) {
    write_file(name, "length,account_1\n");
    EXPECT_THAT([&] { start_export(true); }, throws_error(ErrorCode::kConflict, name));
    EXPECT_TRUE(remove(location / name));
  }
  create_directory(location / "cycles/archive");
  EXPECT_THAT([&] { start_export(true); }, throws_error(ErrorCode::kConflict, "cycles/archive"));
}

TEST_F(ExportDirectoryTest, RefusesAPopulatedDirectoryWithoutListingAllOfIt) {
  constexpr size_t kFileCount = 1100;
  for (size_t index = 0; index < kFileCount; ++index) write_file(fmt::format("data/{}", index), "");
  EXPECT_EQ(open_export_store(location)->list_files().size(), kFileCount);
  EXPECT_LT(open_export_store(location)->list_files_until_foreign().size(), kFileCount);
  EXPECT_THAT([&] { start_export(true); }, throws_error(ErrorCode::kConflict, "data/"));
}

TEST_F(ExportDirectoryTest, RefusesTheFilesOfAnotherProgram) {
  const std::vector<std::pair<std::string, std::string>> files = {
      {"manifest.json", R"({"owner": "another program", "files": []})"},
      {"manifest.json", R"({"manifest_version": 3, "name": "a browser extension"})"},
      {"manifest.json", "not JSON"},
      {"_SUCCESS", ""},
      {"cycles/part-00000.csv", "length,width\n"},
      {"components/part-00000.csv", ""},
      {"components/part-00000.parquet", std::string("PAR1abcd\4\0\0\0PAR1", 16)},
      {"components/part-00000.parquet", "account,component,component_size\n"}};
  for (const auto& [name, text] : files) {
    write_file(name, text);
    EXPECT_THAT([&] { start_export(true); }, throws_error(ErrorCode::kConflict, name)) << text;
    remove_all(location);
  }
}

TEST_F(ExportDirectoryTest, OverwritesThePartsOfAnExportThatDiedBeforeItsManifest) {
  const ExportDirectory first = start_export(false);
  MemoryBlobs blobs;
  std::vector<StagedFile> parts;
  for (const auto& [format, extension] :
       {std::pair(ExportFormat::kCsv, "csv"), {ExportFormat::kParquet, "parquet"}}) {
    const auto open_part = [&, extension = extension](std::string_view table) {
      return first.get_store().stage_part(first.get_claim(),
                                          fmt::format("{}/part-00000.{}", table, extension));
    };
    parts.push_back(export_cycles(blobs, {}, 16, format, *open_part("cycles")).staged);
    parts.push_back(export_components(blobs, {}, format, *open_part("components")).staged);
  }
  publish_parts(first, parts, false);
  ASSERT_TRUE(remove(location / "manifest.json"));
  publish_parts(start_export(true), {});
  EXPECT_THAT(list_entries(), ElementsAre("_SUCCESS", "manifest.json"));
}

TEST_F(ExportDirectoryTest, AFailedOverwriteLeavesTheEarlierExport) {
  const ExportDirectory first = start_export(false);
  publish_parts(first, {stage_part(first)});
  const std::vector<VisibleFile> expected_files = first.get_store().list_files();
  // The client check precedes every rename, so it can fail the commit at each of them.
  for (int failing_call = 1;; ++failing_call) {
    const ExportDirectory directory = start_export(true);
    ASSERT_EQ(directory.get_store().list_files(), expected_files) << failing_call;
    int call_count = 0;
    directory.get_store().set_client_check([&] {
      if (++call_count == failing_call) throw Error(ErrorCode::kDiskFull, "injected");
    });
    const auto error = catch_error([&] { publish_parts(directory, {stage_part(directory, "new")}); });
    directory.release_claim();
    if (error) continue;
    EXPECT_EQ(call_count, 7) << "four removals, the table, the manifest and _SUCCESS";
    break;
  }
  EXPECT_EQ(file_size(location / "cycles/part-00000.csv"), 3);
}

class InterruptedOverwriteTest : public ExportDirectoryTest {
 protected:
  // Four renames remove the earlier export, and three publish.
  static constexpr int kRenameCount = 7;

  InterruptedOverwriteTest() {
    const ExportDirectory first = start_export(false);
    publish_parts(first, {stage_part(first, "length,account_1\n1,a\n")});
    earlier_files = list_files();
  }
  std::vector<VisibleFile> list_files() const { return open_export_store(location)->list_files(); }
  static std::function<void()> make_client_check(int passing_call_count) {
    return [passing_call_count]() mutable {
      if (passing_call_count-- <= 0) throw Error(ErrorCode::kAborted, "the client has ended");
    };
  }
  // Returns the claim, which the node has released.
  std::string interrupt_overwrite(int rename_count, bool is_complete = true) const {
    const ExportDirectory directory = start_export(true);
    directory.get_store().set_client_check(make_client_check(rename_count));
    const std::vector parts{stage_part(directory, "length,account_1\n")};
    EXPECT_THROW(directory.get_store().publish_files(directory.get_claim(), list_files(), parts, kManifest,
                                                     is_complete),
                 Error);
    const std::vector<VisibleFile> files = list_files();
    directory.release_claim();
    EXPECT_EQ(list_files(), files);
    return directory.get_claim();
  }
  void check_restored() const {
    EXPECT_EQ(list_files(), earlier_files);
    EXPECT_THAT(open_export_store(location)->list_claims(), ElementsAre());
  }

  std::vector<VisibleFile> earlier_files;
};

TEST_F(InterruptedOverwriteTest, TheClientRestoresTheEarlierExport) {
  for (int rename_count = 0; rename_count < kRenameCount; ++rename_count) {
    EXPECT_TRUE(open_export_store(location)->try_undo_commit(interrupt_overwrite(rename_count)));
    check_restored();
  }
}

TEST_F(InterruptedOverwriteTest, TheClientRemovesTheFilesOfAFirstExport) {
  remove_all(location);
  for (const bool is_complete : {true, false}) {
    // The last rename of a complete export publishes `_SUCCESS`.
    for (int rename_count = 0; rename_count < kRenameCount - (is_complete ? 0 : 1); ++rename_count) {
      const std::string claim = interrupt_overwrite(rename_count, is_complete);
      EXPECT_TRUE(open_export_store(location)->try_undo_commit(claim));
      ASSERT_THAT(list_entries(), ElementsAre()) << rename_count;
    }
  }
}

TEST_F(InterruptedOverwriteTest, AnExportWithoutSuccessIsRestoredUnlessItsSuccessorCommitted) {
  remove(location / "_SUCCESS");
  earlier_files = list_files();
  EXPECT_TRUE(open_export_store(location)->try_undo_commit(interrupt_overwrite(5, /*is_complete=*/false)));
  check_restored();
  const ExportDirectory directory = start_export(true);
  directory.commit_export(/*overwrite=*/true, {}, kManifest, /*is_complete=*/false);
  directory.release_claim(/*undoes_commit=*/true);
  EXPECT_THAT(list_entries(), ElementsAre("manifest.json"));
}

TEST_F(InterruptedOverwriteTest, TheNextExportCompletesAnInterruptedRestoration) {
  for (int undo_count = 0; undo_count < 5; ++undo_count) {
    const std::string claim = interrupt_overwrite(kRenameCount - 1);
    const std::unique_ptr<ExportStore> store = open_export_store(location);
    store->set_client_check(make_client_check(undo_count));
    EXPECT_THAT([&] { store->try_undo_commit(claim); }, throws_error(ErrorCode::kAborted));
    EXPECT_FALSE(exists(location / "_SUCCESS"));
    start_export(true).release_claim();
    check_restored();
  }
}

TEST_F(InterruptedOverwriteTest, ASupersededRestorationHasNoEffect) {
  for (int undo_count = 0; undo_count < 5; ++undo_count) {
    const std::string claim = interrupt_overwrite(kRenameCount - 1);
    const std::unique_ptr<ExportStore> store = open_export_store(location);
    store->set_client_check([&, call_count = 0]() mutable {
      if (call_count++ != undo_count) return;
      const ExportDirectory successor = start_export(true);
      publish_parts(successor, {stage_part(successor, "length,account_1\n1,later\n")});
      earlier_files = list_files();
    });
    EXPECT_FALSE(store->try_undo_commit(claim));
    check_restored();
  }
}

TEST_F(InterruptedOverwriteTest, SuccessIsNotRestoredWithoutItsParts) {
  const std::string claim = interrupt_overwrite(1);
  remove(location / "cycles/part-00000.csv");
  EXPECT_TRUE(open_export_store(location)->try_undo_commit(claim));
  EXPECT_THAT(list_entries(), ElementsAre("cycles", "manifest.json"));
}

TEST_F(InterruptedOverwriteTest, ACommitIsNotUndoneAfterAUserHasRemovedSuccess) {
  const ExportDirectory directory = start_export(true);
  directory.get_store().set_client_check(make_client_check(kRenameCount - 1));
  const std::vector parts{stage_part(directory, "length,account_1\n")};
  EXPECT_THROW(directory.get_store().publish_files(directory.get_claim(), list_files(), parts, kManifest,
                                                   /*is_complete=*/true),
               Error);
  // The writer is killed after its last rename, and so leaves the undo log.
  rename(location / directory.get_claim() / "token", location / "_SUCCESS");
  remove(location / "_SUCCESS");
  earlier_files = list_files();
  start_export(true).release_claim();
  check_restored();
}

TEST_F(InterruptedOverwriteTest, ARestorationRemovesNoOtherFile) {
  const std::string claim = interrupt_overwrite(kRenameCount - 1);
  write_file("cycles/notes.txt");
  EXPECT_THAT([&] { open_export_store(location)->try_undo_commit(claim); },
              throws_error(ErrorCode::kConflict, "notes.txt"));
  EXPECT_TRUE(remove(location / "cycles/notes.txt"));
  EXPECT_TRUE(open_export_store(location)->try_undo_commit(claim));
  check_restored();
}

TEST_F(ExportDirectoryTest, KeepsAFileThatIsAddedDuringTheExport) {
  const ExportDirectory first = start_export(false);
  publish_parts(first, {stage_part(first)});
  for (const bool is_during_commit : {false, true}) {
    const ExportDirectory directory = start_export(true);
    const auto add_file = [&, is_added = false]() mutable {
      if (!std::exchange(is_added, true)) write_file("cycles/notes.txt");
    };
    is_during_commit ? directory.get_store().set_client_check(add_file) : write_file("cycles/notes.txt");
    EXPECT_THAT([&] { publish_parts(directory, {}); }, throws_error(ErrorCode::kConflict, "notes.txt"));
    directory.release_claim();
    EXPECT_TRUE(remove(location / "cycles/notes.txt"));
    EXPECT_THAT(list_entries(), ElementsAre("_SUCCESS", "cycles", "cycles/part-00000.csv", "manifest.json"));
  }
}

TEST_F(ExportDirectoryTest, ARevocationRemovesNothingButAClaim) {
  write_file("_IN_PROGRESS-mine/token");
  write_file("data/token");
  create_directory_symlink("data", location / "_IN_PROGRESS-0123456789abcdef");
  const std::set<std::string> expected_entries = list_entries();
  for (const char* claim : {"", ".", "data", "../export", "_IN_PROGRESS-mine", "_IN_PROGRESS-mine/../data",
                            "_IN_PROGRESS-0123456789abcdef"}) {
    open_export_store(location)->revoke_claim(claim);
    EXPECT_EQ(list_entries(), expected_entries) << claim;
  }
}

TEST_F(ExportDirectoryTest, ATableHasThePermissionsOfTheDestination) {
  create_directory(location);
  permissions(location, fs::perms::all | fs::perms::sticky_bit);
  const ExportDirectory directory = start_export(false);
  publish_parts(directory, {stage_part(directory)});
  EXPECT_EQ(status(location / "cycles").permissions(), status(location).permissions());
}

TEST_F(ExportDirectoryTest, ATableKeepsTheAccessThatTheUmaskGives) {
  create_directory(location);
  permissions(location, fs::perms::owner_all | fs::perms::group_read | fs::perms::group_exec);
  const mode_t previous_mask = umask(022);
  const ExportDirectory directory = start_export(false);
  publish_parts(directory, {stage_part(directory)});
  umask(previous_mask);
  EXPECT_EQ(status(location / "cycles").permissions(), static_cast<fs::perms>(0755));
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
