#include "api/bulk/export_directory.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "results/export.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::Key;

class ExportDirectoryTest : public testing::Test {
 protected:
  void write_file(const std::string& name) const { export_text("1234", location + '/' + name); }

  TemporaryDirectory parent;
  std::string location = parent.get_path() / "export";
};

TEST_F(ExportDirectoryTest, PublishesOnlyTheListedFiles) {
  const ExportDirectory directory = ExportDirectory::claim_directory(location, false);
  write_file("cycles/part-00000.csv");
  write_file("cycles/.part-00000.csv.1.tmp");
  directory.publish_files({{"cycles/part-00000.csv", 4}}, "{}", true);
  directory.discard_files();
  EXPECT_THAT(list_export_files(location),
              ElementsAre(Key("_SUCCESS"), Key("cycles/part-00000.csv"), Key("manifest.json")));
}

TEST_F(ExportDirectoryTest, APartialExportHasNoSuccessFile) {
  ExportDirectory::claim_directory(location, false).publish_files({}, "{}", false);
  EXPECT_THAT(list_export_files(location), ElementsAre(Key("manifest.json")));
}

TEST_F(ExportDirectoryTest, AFileThatIsNotVisibleFailsTheExport) {
  const ExportDirectory directory = ExportDirectory::claim_directory(location, false);
  write_file("cycles/part-00000.csv");
  EXPECT_THROW(directory.publish_files({{"cycles/part-00001.csv", 4}}, "{}", true), Error);
  EXPECT_THROW(directory.publish_files({{"cycles/part-00000.csv", 5}}, "{}", true), Error);
  directory.discard_files();
  EXPECT_THAT(list_export_files(location), ElementsAre());
}

TEST_F(ExportDirectoryTest, OverwritesOnlyOnRequestAndOnlyAnExport) {
  const ExportDirectory first = ExportDirectory::claim_directory(location, false);
  write_file("components/part-00000.csv");
  EXPECT_THROW(ExportDirectory::claim_directory(location, false), Error);
  const ExportDirectory second = ExportDirectory::claim_directory(location, true);
  EXPECT_THROW(first.publish_files({}, "{}", true), Error);
  first.discard_files();
  EXPECT_THAT(list_export_files(location), ElementsAre(Key(second.get_marker_name())));
  write_file("cycles/notes.txt");
  EXPECT_THROW(ExportDirectory::claim_directory(location, true), Error);
  EXPECT_EQ(list_export_files(location).size(), 2);
}

TEST_F(ExportDirectoryTest, AClaimIsAdoptedOnlyWhereItsMarkerIsVisible) {
  const std::string marker_name = ExportDirectory::claim_directory(location, false).get_marker_name();
  write_file("other");
  EXPECT_NO_THROW(ExportDirectory::adopt_claim(location, marker_name));
  EXPECT_THROW(ExportDirectory::adopt_claim(location + "-2", marker_name), Error);
  EXPECT_THROW(ExportDirectory::adopt_claim(location, "other"), Error);
  EXPECT_THROW(ExportDirectory::claim_directory("relative", false), Error);
}

}  // namespace
}  // namespace roundtrip
