#include "cluster/witness/job_log.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "cluster/node/identity/job_log_file.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

std::string format_job_id(int index) { return fmt::format("{:016x}", index); }

JobLogEntry make_completion(int job_index, uint64_t result_sequence = 1) {
  JobLogEntry entry;
  entry.set_job_id(format_job_id(job_index));
  entry.set_name("job");
  entry.set_result_sequence(result_sequence);
  return entry;
}

JobLogWrite make_write(int job_count, uint64_t version) {
  JobLogWrite write;
  for (int index = 0; index < job_count; ++index)
    *write.mutable_page()->add_entries() = make_completion(index);
  write.mutable_configuration()->set_version(version);
  return write;
}

TEST(JobLogTest, OrderOfEntriesChangesNeitherContentsNorDigest) {
  const std::vector entries = {make_completion(1), make_completion(1, 2),
                               make_deletion_entry(format_job_id(1)), make_completion(2, 0)};
  JobLog expected;
  expected.add_entry(entries[2]);
  expected.add_entry(entries[3]);
  std::vector<size_t> order = {0, 1, 2, 3};
  do {
    JobLog log;
    for (const size_t index : order) log.add_entry(entries[index]);
    EXPECT_EQ(log.get_digest(), expected.get_digest());
    EXPECT_EQ(log.read_page("").SerializeAsString(), expected.read_page("").SerializeAsString());
  } while (std::ranges::next_permutation(order).found);
  const uint64_t digest = expected.get_digest();
  EXPECT_TRUE(expected.add_entry(make_completion(2, 1)));
  EXPECT_NE(expected.get_digest(), digest);
}

TEST(JobLogTest, PageDoesNotEndWithinAJob) {
  JobLog log;
  for (const JobLogEntry& entry : {make_completion(1), make_completion(1, 2), make_completion(2)})
    log.add_entry(entry);
  EXPECT_EQ(log.read_page("", 1).entries_size(), 2);
  EXPECT_EQ(log.read_page(format_job_id(1), 1).entries(0).job_id(), format_job_id(2));
}

class JobLogFileTest : public testing::Test {
 protected:
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path();
};

TEST_F(JobLogFileTest, KeepsEveryEntryAndTheLatestConfigurationAcrossARestart) {
  JobLogFile(path).apply_write(make_write(kJobLogPageEntryCountMax + 1, 5));
  JobLogFile(path).apply_write(make_write(1, 4));
  const JobLogFile file(path);
  EXPECT_EQ(file.get_summary().configuration().version(), 5);
  EXPECT_EQ(file.read_page("").entries_size(), kJobLogPageEntryCountMax);
  EXPECT_EQ(file.read_page(format_job_id(kJobLogPageEntryCountMax - 1)).entries_size(), 1);
}

TEST_F(JobLogFileTest, DamagedFileHasNoConfiguration) {
  JobLogFile(path).apply_write(make_write(2, 5));
  std::fstream(path / "job-log", std::ios::in | std::ios::out).seekp(-1, std::ios::end).put('c');
  const JobLogSummary summary = JobLogFile(path).get_summary();
  EXPECT_EQ(summary.configuration().version(), 0);
  EXPECT_EQ(summary.digest(), 0);
}

TEST_F(JobLogFileTest, FailedWriteIsNotReported) {
  JobLogFile file(path);
  std::filesystem::create_directory(path / "job-log.new");
  EXPECT_THROW(file.apply_write(make_write(1, 5)), Error);
  EXPECT_EQ(file.get_summary().configuration().version(), 0);
  EXPECT_EQ(file.read_page("").entries_size(), 0);
}

TEST_F(JobLogFileTest, MigratesTheFilesOfEarlierReleases) {
  // A CompletedJobList with the ID, the name "job" and the result sequence 7.
  const std::string body = "\x0a\x19\x0a\x10" + format_job_id(1) + "\x12\x03job\x18\x07";
  std::ofstream(path / "complete-jobs")
      << fmt::format("roundtrip complete jobs, version 1, checksum {:016x}\n",
                     compute_checksum(as_bytes(body)))
      << body;
  std::ofstream(path / "deleted-jobs") << "roundtrip deleted jobs, version 1\n"
                                       << format_job_id(2) << "\nxyz\n";
  JobLogPage expected;
  *expected.add_entries() = make_completion(1, 7);
  *expected.add_entries() = make_deletion_entry(format_job_id(2));
  JobLogFile(path).apply_write({});
  EXPECT_FALSE(std::filesystem::exists(path / "complete-jobs"));
  EXPECT_FALSE(std::filesystem::exists(path / "deleted-jobs"));
  EXPECT_EQ(JobLogFile(path).read_page("").SerializeAsString(), expected.SerializeAsString());
}

}  // namespace
}  // namespace roundtrip
