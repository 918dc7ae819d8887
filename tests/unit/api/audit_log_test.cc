#include "api/audit/audit_log.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;

// The value of `key` in each record that has it.
std::vector<int> read_values(AuditLog& log, const char* key) {
  std::stringstream text;
  log.read_lines([&](std::string_view lines) { text << lines; });
  std::vector<int> values;
  for (std::string line; std::getline(text, line);) {
    if (const Json record = Json::parse(line); record.contains(key)) values.push_back(record.at(key));
  }
  return values;
}

TEST(AuditLogTest, KeepsTheNewestFilesInOrder) {
  const TemporaryDirectory directory;
  AuditLog log(directory.get_path() / "audit", "node", /*file_bytes_max=*/1);
  for (int index = 0; index < 6; ++index) {
    log.add_record({{"index", index}});
    EXPECT_EQ(read_values(log, "index").back(), index);
  }
  EXPECT_THAT(read_values(log, "index"), ElementsAre(2, 3, 4, 5));
}

TEST(AuditLogTest, ContinuesAfterACutLine) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "audit") << "{\"index\":1}\n{\"ind";
  AuditLog log(directory.get_path() / "audit", "node");
  log.add_record({{"index", 2}});
  EXPECT_THAT(read_values(log, "index"), ElementsAre(1, 2));
}

TEST(AuditLogTest, CountsTheRecordsThatItCouldNotWrite) {
  const TemporaryDirectory directory;
  AuditLog log(directory.get_path() / "absent" / "audit", "node");
  for (int index = 0; index < 2; ++index) {
    log.add_record({{"index", index}});
    EXPECT_THAT(read_values(log, "index"), ElementsAre());
  }
  create_directory(directory.get_path() / "absent");
  for (int index = 2; index < 4; ++index) {
    log.add_record({{"index", index}});
    EXPECT_THAT(read_values(log, "lost_record_count"), ElementsAre(2));
  }
  EXPECT_THAT(read_values(log, "index"), ElementsAre(2, 3));
}

}  // namespace
}  // namespace roundtrip
