#include "metadata/etcd_log.h"

#include <gmock/gmock.h>

#include <fstream>

#include "metadata/etcd_log.pb.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Writes the format independently of etcd_log.cc.
class LogFile {
 public:
  void append_entries(uint64_t first_index, const std::vector<uint64_t>& terms, size_t data_bytes = 1) {
    etcd::Entry entry;
    entry.set_data(std::string(data_bytes, 'x'));
    for (const uint64_t term : terms) {
      entry.set_term(term);
      entry.set_index(first_index++);
      append_record(etcd::Record::TYPE_ENTRY, entry.SerializeAsString());
    }
  }

  void append_hard_state(uint64_t term, uint64_t commit_index) {
    etcd::HardState state;
    state.set_term(term);
    state.set_commit_index(commit_index);
    append_record(etcd::Record::TYPE_HARD_STATE, state.SerializeAsString());
  }

  void append_snapshot(uint64_t term, uint64_t index) {
    etcd::Snapshot snapshot;
    snapshot.set_term(term);
    snapshot.set_index(index);
    append_record(etcd::Record::TYPE_SNAPSHOT, snapshot.SerializeAsString());
  }

  void append_frame(uint64_t record_size, const std::string& bytes) const {
    std::ofstream file(get_directory() / "0.wal", std::ios::binary | std::ios::app);
    file.write(reinterpret_cast<const char*>(&record_size), sizeof(record_size)) << bytes;
  }

  std::filesystem::path get_directory() const { return directory_.get_path(); }
  LogSummary read_summary() const { return read_log_summary(get_directory(), {}); }

  std::vector<uint64_t> read_terms(uint64_t first_index) const {
    const LogPage page = read_log_page(get_directory(), first_index);
    std::vector<uint64_t> terms;
    for (const std::string& bytes : page.entries()) {
      etcd::Entry entry;
      EXPECT_TRUE(entry.ParseFromString(bytes));
      terms.push_back(entry.term());
    }
    return terms;
  }

 private:
  void append_record(etcd::Record::Type type, const std::string& data) {
    constexpr uint32_t kCastagnoliPolynomial = 0x82f63b78;
    for (const char byte : data) {
      crc_state_ ^= static_cast<uint8_t>(byte);
      for (int bit = 0; bit < 8; ++bit)
        crc_state_ = (crc_state_ >> 1) ^ ((crc_state_ & 1) * kCastagnoliPolynomial);
    }
    etcd::Record record;
    record.set_type(type);
    record.set_checksum(~crc_state_);
    record.set_data(data);
    append_frame(record.ByteSizeLong(), record.SerializeAsString());
  }

  TemporaryDirectory directory_;
  uint32_t crc_state_ = UINT32_MAX;
};

class LogTransferTest : public testing::Test {
 protected:
  void SetUp() override {
    for (LogFile* log : {&source, &receiver}) {
      log->append_entries(1, {2, 2, 2, 2});
      log->append_hard_state(2, 2);
    }
  }

  bool try_copy_page(uint64_t first_index) {
    return try_append_log_page(receiver.get_directory(), read_log_page(source.get_directory(), first_index));
  }

  LogFile source;
  LogFile receiver;
};

TEST_F(LogTransferTest, ReplacesConflictingEntriesAndATornRecord) {
  source.append_entries(4, {3, 3});
  source.append_snapshot(2, 3);
  receiver.append_frame(5000, std::string(1000, 'x'));
  ASSERT_TRUE(try_copy_page(2));
  EXPECT_THAT(receiver.read_terms(1), ElementsAre(2, 2, 2, 3, 3));
  EXPECT_EQ(receiver.read_summary().last_index(), 5);
  EXPECT_EQ(receiver.read_summary().commit_index(), 2);
}

TEST_F(LogTransferTest, PageOfCommonEntriesKeepsTheLaterOnes) {
  receiver.append_entries(5, {2});
  ASSERT_TRUE(try_copy_page(2));
  EXPECT_EQ(receiver.read_summary().last_index(), 5);
}

TEST_F(LogTransferTest, RefusesAGapAndAConflictWithACommittedEntry) {
  source.append_entries(2, {3, 3, 3, 3, 3});
  for (uint64_t first_index = 1; first_index <= 7; ++first_index) EXPECT_FALSE(try_copy_page(first_index));
  EXPECT_THAT(receiver.read_terms(1), ElementsAre(2, 2, 2, 2));
}

TEST_F(LogTransferTest, ReceivedSnapshotInvalidatesTheEarlierEntries) {
  source.append_snapshot(3, 4);
  source.append_entries(5, {3});
  EXPECT_THAT(source.read_terms(2), IsEmpty());
  EXPECT_EQ(source.read_summary().first_index(), 5);
}

TEST_F(LogTransferTest, ContinuesAfterTheReceiversSnapshotOnceItIsCommitted) {
  source.append_entries(5, {3, 3, 3});
  receiver.append_snapshot(3, 6);
  EXPECT_FALSE(try_copy_page(2));
  receiver.append_hard_state(3, 6);
  ASSERT_TRUE(try_copy_page(6));
  EXPECT_EQ(receiver.read_summary().last_index(), 7);
}

TEST_F(LogTransferTest, EveryPageOfLargeEntriesAddsOne) {
  source.append_entries(5, {3, 3, 3}, size_t{3} << 20);
  for (uint64_t first_index = 4; first_index < 7; ++first_index) {
    ASSERT_TRUE(try_copy_page(first_index));
    EXPECT_EQ(receiver.read_summary().last_index(), first_index + 1);
  }
}

}  // namespace
}  // namespace roundtrip
