#include "api/bulk/export_run.h"

#include <gmock/gmock.h>

#include "unit/support/memory_blobs.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

// The node "private" resolves every directory to one of its own, as a machine without the shared mount would.
// The mount of the node "remounted" becomes read-only after the probe.
class TwoMachineExecutor : public PartExecutor {
 public:
  explicit TwoMachineExecutor(std::string private_directory)
      : private_directory_(std::move(private_directory)) {}

  void start_part(const std::string& node, const PartRequest& request, std::stop_token stop_token,
                  PartCallback on_result) override {
    if (node == "remounted" && request.kind() != PART_PROBE) {
      on_result(Error(ErrorCode::kInvalidInput, "Read-only file system"), {});
      return;
    }
    last_request = request;
    if (node == "private") last_request.set_directory(private_directory_);
    local_.start_part(node, last_request, std::move(stop_token), std::move(on_result));
  }

  PartRequest last_request;

 private:
  std::string private_directory_;
  MemoryBlobs blobs_;
  LocalPartExecutor local_{blobs_, 1};
};

class ExportRunTest : public testing::Test {
 protected:
  Json export_from(std::vector<PartNode> nodes) {
    snapshot.mutable_status()->mutable_spec()->set_max_length(2);
    snapshot.mutable_status()->set_state(JOB_COMPLETE);
    return Json::parse(
        export_results({executor, std::move(nodes)}, snapshot, directory, {.format = ExportFormat::kCsv}));
  }

  ResultSnapshot snapshot;
  TemporaryDirectory shared_root;
  TemporaryDirectory private_root;
  TwoMachineExecutor executor{private_root.get_path()};
  ExportDirectory directory = ExportDirectory::claim_directory(shared_root.get_path(), false);
};

TEST_F(ExportRunTest, OnlyNodesThatSeeTheDirectoryWrite) {
  EXPECT_THROW(export_from({{"private"}}), Error);
  EXPECT_EQ(export_from({{"private"}, {"shared"}})["files"].size(), 1);
  EXPECT_TRUE(exists(shared_root.get_path() / "_SUCCESS"));
  EXPECT_TRUE(is_empty(private_root.get_path()));
}

TEST_F(ExportRunTest, AManifestWithoutTheExcludedAccountsIsPartial) {
  snapshot.mutable_excluded_accounts()->set_id("unreachable");
  const Json manifest = export_from({{"shared"}});
  EXPECT_EQ(manifest["partial"], true);
  EXPECT_THAT(manifest["warnings"].dump(), testing::HasSubstr("excluded accounts"));
  EXPECT_FALSE(exists(shared_root.get_path() / "_SUCCESS"));
}

TEST_F(ExportRunTest, APartThatOneNodeCannotWriteIsRepeatedOnAnother) {
  EXPECT_THROW(export_from({{"remounted"}}), Error);
  EXPECT_EQ(export_from({{"remounted"}, {"shared"}})["files"].size(), 1);
}

TEST_F(ExportRunTest, APartThatArrivesAfterTheExportWritesNothing) {
  export_from({{"shared"}});
  directory.release_claim();
  const std::vector<Part> late_parts = {{executor.last_request}};
  const std::filesystem::path path = shared_root.get_path() / executor.last_request.file_name();
  ASSERT_TRUE(remove(path));
  EXPECT_THROW(run_parts({executor, {{"shared"}}}, late_parts,
                         [](const PartRequest&, const PartResult&) { return true; }),
               Error);
  EXPECT_FALSE(exists(path));
}

}  // namespace
}  // namespace roundtrip
