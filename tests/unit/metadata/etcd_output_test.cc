#include "metadata/supervisor/etcd_output.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

void write_text(const EtcdOutput& output, const std::string& text) {
  ASSERT_EQ(write(output.get_descriptor(), text.data(), text.size()), std::ssize(text));
}

TEST(EtcdOutput, KeepsTheTailIfTheLogFileCannotBeWritten) {
  const TemporaryDirectory directory;
  EtcdOutput output(directory.get_path() / "absent" / "etcd.log");
  write_text(output, "first\n");
  output.flush_output();
  write_text(output, "second\n");
  output.flush_output();
  EXPECT_EQ(output.get_tail(), "first\nsecond\n");
}

TEST(EtcdOutput, BoundsItsMemoryAndRotatesTheLogFile) {
  constexpr size_t kMebibyte = size_t{1} << 20;
  const TemporaryDirectory directory;
  const std::filesystem::path log_path = directory.get_path() / "etcd.log";
  {
    EtcdOutput output(log_path);
    write_text(output, std::string(17 * kMebibyte, 'x'));
    output.flush_output();
    struct stat status{};
    ASSERT_EQ(fstat(output.get_descriptor(), &status), 0);
    EXPECT_LT(static_cast<size_t>(status.st_blocks) * S_BLKSIZE, 4 * kMebibyte);
    EXPECT_LT(output.get_tail().size(), kMebibyte);
    write_text(output, "end");
  }
  EXPECT_EQ(std::filesystem::file_size(log_path.string() + ".1"), 16 * kMebibyte);
  EXPECT_EQ(file_size(log_path), kMebibyte + 3);
}

}  // namespace
}  // namespace roundtrip
