#include "cluster/node/identity/term_guard.h"

#include <gmock/gmock.h>

#include <fstream>

#include "unit/support/error_code.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

CoordinatorTerm make_term(uint64_t cluster_id, uint64_t epoch) {
  CoordinatorTerm term;
  term.set_cluster_id(cluster_id);
  term.set_epoch(epoch);
  return term;
}

TEST(TermGuardTest, RefusesEarlierEpochsAndOtherClustersAfterARestart) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "term";
  TermGuard before(path);
  EXPECT_TRUE(before.accept_term(make_term(7, 3)));
  before.save_term();

  TermGuard after(path);
  EXPECT_EQ(catch_error_code([&] { after.accept_term(make_term(7, 2)); }), ErrorCode::kConflict);
  EXPECT_EQ(catch_error_code([&] { after.accept_term(make_term(8, 4)); }), ErrorCode::kConflict);
  EXPECT_FALSE(after.accept_term(make_term(7, 3)));

  std::fstream(path, std::ios::in | std::ios::out).seekp(20).put('x');
  EXPECT_EQ(TermGuard(path).get_highest_term().epoch(), 0) << "a damaged epoch must not lock the node out";
  EXPECT_TRUE(TermGuard(path).is_cluster_unknown());
}

TEST(TermGuardTest, DrawsADiskIdOnlyIfTheFileIsMissing) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "term";
  TermGuard guard(path);
  guard.accept_term(make_term(7, 3));
  guard.save_term();
  EXPECT_NE(guard.get_disk_id(), 0);
  EXPECT_EQ(TermGuard(path).get_disk_id(), guard.get_disk_id());

  std::fstream(path, std::ios::in | std::ios::out).seekp(40) << "damaged!";
  // The second size is that of the releases without the ID.
  for (const size_t file_bytes : {56, 32}) {
    resize_file(path, file_bytes);
    EXPECT_EQ(TermGuard(path).get_disk_id(), 0);
    EXPECT_EQ(TermGuard(path).get_highest_term().epoch(), 3);
  }
}

TEST(TermGuardTest, RepeatsAFailedWrite) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "term";
  TermGuard guard(path);
  EXPECT_FALSE(guard.is_cluster_unknown());
  guard.accept_term(make_term(7, 3));
  create_directory(path);
  guard.save_term();
  std::filesystem::remove(path);
  guard.save_term();
  EXPECT_EQ(TermGuard(path).get_highest_term().epoch(), 3);
}

TEST(TermGuardTest, RefusesAnEpochThatASecondElectionReuses) {
  const TemporaryDirectory directory;
  TermGuard guard(directory.get_path() / "term");
  CoordinatorTerm term = make_term(7, 3);
  term.set_election_id(1);
  guard.accept_term(term);
  term.set_election_id(2);
  EXPECT_EQ(catch_error_code([&] { guard.accept_term(term); }), ErrorCode::kConflict);
}

}  // namespace
}  // namespace roundtrip
