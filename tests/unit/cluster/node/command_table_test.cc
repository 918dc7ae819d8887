#include "cluster/node/command_table.h"

#include <gtest/gtest.h>

#include <future>

#include "unit/support/error_code.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

// The header is the sequence number.
constexpr Method kCommand{1, "test.command"};

class CommandTableTest : public testing::Test {
 protected:
  CommandTableTest() {
    transport.register_handler(kCommand, [this](const Message& request, const Responder& responder) {
      execution_count += table.try_start_command({1, std::stoul(request.header)}, responder) ? 1 : 0;
      ++accepted_count;
    });
  }

  std::string send_command(uint64_t sequence) {
    return transport.call(transport.get_address(), kCommand, {std::to_string(sequence)}).header;
  }

  std::future<std::string> start_command(uint64_t sequence) {
    const int expected_count = accepted_count + 1;
    auto reply = std::async(std::launch::async, [this, sequence] { return send_command(sequence); });
    wait_until([&] { return accepted_count == expected_count; });
    return reply;
  }

  std::atomic<int> execution_count = 0;
  std::atomic<int> accepted_count = 0;
  CommandTable table;
  Transport transport{{}};
};

TEST_F(CommandTableTest, ExecutesACommandOnceAndAnswersEveryCopy) {
  std::future<std::string> first = start_command(5), second = start_command(5);
  table.finish_command({1, 5}, {"reply"}, 0);
  EXPECT_EQ(first.get(), "reply");
  EXPECT_EQ(second.get(), "reply");
  EXPECT_EQ(send_command(5), "reply");
  EXPECT_EQ(execution_count, 1);
}

TEST_F(CommandTableTest, RefusesAForgottenCommandButNotAnEarlierOneThatStillRuns) {
  std::future<std::string> long_running = start_command(1);
  for (const uint64_t sequence : {2, 3}) {
    const std::future<std::string> reply = start_command(sequence);
    table.finish_command({1, sequence}, {},
                         2 * CommandTable::kReplyRetentionSeconds * static_cast<double>(sequence));
  }
  EXPECT_EQ(catch_error_code([&] { send_command(2); }), ErrorCode::kUnavailable);
  std::future<std::string> repeated = start_command(1);
  table.finish_command({1, 1}, {"late"}, 6 * CommandTable::kReplyRetentionSeconds);
  EXPECT_EQ(repeated.get(), "late");
  EXPECT_EQ(execution_count, 3);
}

}  // namespace
}  // namespace roundtrip
