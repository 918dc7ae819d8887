#include "cluster/node/partitions/answer_backlog.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <future>

namespace roundtrip {
namespace {

using namespace std::chrono_literals;

TEST(AnswerBacklogTest, ResumesAQueryOnceTheAnswersAreSent) {
  std::promise<bool> resumption;
  std::future<bool> was_forced = resumption.get_future();
  AnswerBacklog backlog(100, 1h);
  const auto first = backlog.add_answer(Buffer(60));
  EXPECT_FALSE(backlog.is_full());
  auto second = backlog.add_answer(Buffer(60));
  ASSERT_TRUE(backlog.is_full());
  backlog.postpone_query([&](bool is_forced) { resumption.set_value(is_forced); });
  EXPECT_EQ(was_forced.wait_for(20ms), std::future_status::timeout);
  second.reset();
  EXPECT_FALSE(was_forced.get());
}

TEST(AnswerBacklogTest, ForcesAQueryPastAnAnswerThatIsNeverSent) {
  std::shared_ptr<const Buffer> answer;
  std::promise<bool> resumption;
  std::future<bool> was_forced = resumption.get_future();
  AnswerBacklog backlog(100, 1ms);
  answer = backlog.add_answer(Buffer(200));
  backlog.postpone_query([&](bool is_forced) { resumption.set_value(is_forced); });
  EXPECT_TRUE(was_forced.get());
}

// Known issue: a query is forced in every interval, whatever the bytes of the unsent answers.
TEST(AnswerBacklogTest, KnownIssueForcedAnswersAreBounded) {
  constexpr size_t kBytesMax = 100;
  constexpr size_t kQueryCount = 20;
  std::vector<std::shared_ptr<const Buffer>> unsent_answers;
  std::promise<void> all_answered;
  const std::future<void> completion = all_answered.get_future();
  AnswerBacklog backlog(kBytesMax, 1ms);
  const auto first_answer = backlog.add_answer(Buffer(kBytesMax + 1));
  for (size_t index = 0; index < kQueryCount; ++index) {
    backlog.postpone_query([&](bool) {
      unsent_answers.push_back(backlog.add_answer(Buffer(kBytesMax)));
      if (unsent_answers.size() == kQueryCount) all_answered.set_value();
    });
  }
  completion.wait_for(1min);
  backlog.stop();
  const size_t forced_bytes = unsent_answers.size() * kBytesMax;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(forced_bytes, 10 * kBytesMax), "forced_bytes");
}

}  // namespace
}  // namespace roundtrip
