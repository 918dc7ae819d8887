// Listings of input that changes meanwhile, and their pages.
#include "input/listing/input_limits.h"
#include "input/listing/listing_service.h"
#include "unit/ingest/ingest_fixture.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

class ListingSnapshotTest : public IngestFixture {
 protected:
  ListingSnapshotTest() {
    request.mutable_spec()->add_paths("current");
    request.set_requires_snapshot(true);
  }

  void publish_version(const std::string& name) const {
    fs::create_directory_symlink(name, directory.get_path() / "next");
    fs::rename(directory.get_path() / "next", directory.get_path() / "current");
  }

  ListInputRequest request;
};

TEST_F(ListingSnapshotTest, SwapBeforeAnyAccessGivesOneVersion) {
  for (const char* name : {"v1/a.csv", "v1/b.csv"}) write_file(name, "1");
  for (const char* name : {"v2/a.csv", "v2/b.csv", "v2/c.csv"}) write_file(name, "22");
  bool is_swapped = true;
  for (int swap_index = 0; std::exchange(is_swapped, false); ++swap_index) {
    publish_version("v1");
    int access_count = 0;
    const InputListing listing = list_input(request, directory.get_path(), [&](const std::string&) {
      if (access_count++ != swap_index) return;
      publish_version("v2");
      is_swapped = true;
    });
    std::vector<uint64_t> sizes;
    for (const ListedFile& file : listing.files()) sizes.push_back(file.size());
    EXPECT_THAT(sizes, testing::AnyOf(testing::ElementsAre(1, 1), testing::ElementsAre(2, 2, 2)))
        << swap_index;
  }
}

TEST_F(ListingSnapshotTest, InputThatKeepsChangingIsUnavailable) {
  std::string content;
  const auto append_row = [&](const std::string&) { write_file("current/a.csv", content += "1,2\n"); };
  EXPECT_THAT([&] { list_input(request, directory.get_path(), append_row); },
              throws_error(ErrorCode::kUnavailable, "keep changing"));
}

TEST_F(ListingSnapshotTest, FileWhoseAttributesKeepChangingIsRefused) {
  const std::string path = write_file("current/a.csv", "1,2\n");
  const auto change_mode = [&](const std::string&) { fs::permissions(path, fs::perms::owner_all); };
  EXPECT_THAT([&] { list_input(request, directory.get_path(), change_mode); },
              throws_bad_input("attributes keep changing"));
}

TEST_F(ListingSnapshotTest, ListingOfFrozenFilesAcceptsALaterDelivery) {
  for (const char* name : {"a.csv", "b.csv.part", "_temporary/0/c.csv"})
    write_file(std::string("current/") + name, "1,2\n");
  request.set_accepts_unfinished_delivery(true);
  EXPECT_THAT(list_input(request, directory.get_path()).files(0).path(), testing::EndsWith("/a.csv"));
}

TEST_F(ListingSnapshotTest, SecondRequestWithTheSameIdContinuesTheListing) {
  write_file("current/a.csv", "1,2\n");
  ListingService service(directory.get_path());
  request.set_omits_files(true);
  while (!service.fetch_page(request).has_digest()) request.clear_spec();
  write_file("current/b.csv", "2,1\n");
  request.mutable_spec()->add_paths("current");
  request.set_omits_files(false);
  EXPECT_EQ(service.fetch_page(request).files_size(), 1);
}

TEST_F(ListingSnapshotTest, DataDirectoryIsNoPattern) {
  write_file("node[1]/a.csv", "");
  write_file("node1/b.csv", "");
  request.mutable_spec()->set_paths(0, "*.csv");
  EXPECT_EQ(list_input(request, directory.get_path() / "node[1]").files_size(), 1);
}

TEST_F(ListingSnapshotTest, PagesAndReadTasksHaveBoundedSizes) {
  std::string path = "current";
  for (int depth = 0; depth < 12; ++depth) path += "/" + std::string(250, 'd');
  for (int index = 0; index < 1000; ++index) write_file(fmt::format("{}/{}.csv", path, index), "");
  ListingService service(directory.get_path());
  InputListing listing;
  InputListing page;
  do {
    page = service.fetch_page(request);
    EXPECT_LT(page.ByteSizeLong(), kListingPageBytes * 11 / 10);
    listing.mutable_files()->MergeFrom(page.files());
    request.clear_spec();
    request.set_first_file_index(listing.files_size());
  } while (page.is_incomplete());
  ASSERT_EQ(listing.files_size(), 1000);
  EXPECT_EQ(std::ranges::adjacent_find(listing.files(), std::greater_equal(), &ListedFile::path),
            listing.files().end());

  int range_count = 0;
  for (const ReadArguments& task : plan_read_tasks(*freeze_input(spec, {{"a", listing}}).input, {})) {
    EXPECT_LT(task.ByteSizeLong(), kListingPageBytes * 11 / 10);
    range_count += task.ranges_size();
  }
  EXPECT_EQ(range_count, 1000);
}

TEST(InputLimitTest, RefusesTooManyFilesOrPathBytes) {
  for (const size_t path_size : {1, 4096}) {
    const std::string path(path_size, 'p');
    InputLimitCheck check;
    for (uint64_t index = 0; index < std::min(kInputFileCountMax, kInputPathBytesMax / path_size); ++index)
      check.add_path(path);
    EXPECT_THAT([&] { check.add_path(path); }, throws_bad_input("more than 4000000 files or 512 MiB"));
  }
}

}  // namespace
}  // namespace roundtrip
