// Text IDs: the dictionaries of lookup spans, and their packing.
#include <random>

#include "input/values/account_spelling.h"
#include "unit/ingest/ingest_fixture.h"

namespace roundtrip {
namespace {

std::string make_uuid(uint64_t number) {
  const uint64_t bits = mix_bits(number + 1);
  return fmt::format("{:08x}-{:04x}-4abc-8def-{:012x}", bits >> 32, bits % (1 << 16), number);
}

using LookupSpansTest = IngestFixture;

TEST_F(LookupSpansTest, SendsEachDistinctIdAndEdgeOnce) {
  constexpr uint64_t kAccountCount = 1000;
  constexpr uint64_t kEdgeCount = 5000;
  std::string text = "src,dst\n";
  for (uint64_t row = 0; row < 10 * kEdgeCount; ++row) {
    const uint64_t bits = mix_bits(row % kEdgeCount);
    text += fmt::format("{},{}\n", make_uuid(bits % kAccountCount),
                        make_uuid(bits / kAccountCount % kAccountCount));
  }
  const IngestOutcome outcome = ingest_text(text);
  EXPECT_EQ(outcome.summary.account_count(), kAccountCount);
  EXPECT_LT(outcome.shuffled_bytes, 19 * kAccountCount + 3 * kEdgeCount);
}

// A task writes keyed spans while few of its IDs are text. An account may be a source, a target or a sink in
// either kind of span, or in both.
TEST_F(LookupSpansTest, BuildsTheShardsOfKeyedSpans) {
  std::mt19937_64 random(1);
  const auto draw_integer = [&](uint64_t count) { return std::to_string(100'000 + random() % count); };
  std::vector<std::pair<std::string, std::string>> rows;
  for (int row = 0; row < 90'000; ++row) rows.emplace_back(draw_integer(20'000), draw_integer(40'000));
  for (int row = 0; row < 10'000; ++row) {
    rows.emplace_back(row % 2 == 0 ? draw_integer(30'000) : make_uuid(random() % 3000),
                      row % 4 == 1 ? draw_integer(50'000) : make_uuid(random() % 6000));
  }
  // Returns the outcome, and whether any span had lookups.
  const auto ingest_rows = [&](uint64_t split_count) {
    std::string text = "src,dst\n";
    for (const auto& [source, target] : rows) text += fmt::format("{},{}\n", source, target);
    IngestOutcome outcome = ingest_splits(split_evenly(write_file("input.csv", text), split_count));
    const auto parameters = parse_task_message<IngestParameters>(outcome.stages.back().parameters);
    return std::pair(std::move(outcome), parameters.transfers().lookup_row_count() > 0);
  };
  const auto [mixed, is_mixed] = ingest_rows(9);
  EXPECT_TRUE(is_mixed);
  EXPECT_TRUE(mixed.edges == EdgeSet(rows.begin(), rows.end()));
  std::ranges::shuffle(rows, random);
  const auto [keyed, has_lookups] = ingest_rows(1);
  EXPECT_FALSE(has_lookups);
  EXPECT_EQ(mixed.accounts, keyed.accounts);
  EXPECT_EQ(mixed.vertex_digest, keyed.vertex_digest);
}

TEST_F(LookupSpansTest, StartsAnotherSpanWhenDistinctIdsFillTheMemory) {
  EdgeSet expected;
  std::string text = "src,dst\n";
  for (uint64_t row = 0; row < 150'000; ++row) {
    const auto& [source, target] =
        *expected.emplace(make_uuid(row), make_uuid(mix_bits(row) % 2'000'000)).first;
    text += fmt::format("{},{}\n", source, target);
  }
  memory_bytes = 3 << 20;
  shard_count = 80;
  const IngestOutcome outcome = ingest_text(text);
  EXPECT_TRUE(outcome.edges == expected);
  const auto translate = std::ranges::find(outcome.stages, "ingest.translate", &StagePlan::program);
  EXPECT_GT(
      parse_task_message<TranslateArguments>(translate->tasks.at(0).arguments).lookup_round_counts_size(), 1);
}

// The kinds differ in their packing, their length and their token width. Neighboring numbers give IDs that
// differ in one character, in their case, or only in their length.
std::string make_id(uint64_t kind, uint64_t number) {
  switch (kind) {
    case 0:
      return fmt::format("DE{:020}", number);
    case 1:
      return make_uuid(number);
    case 2:
      return number % 2 == 0 ? fmt::format("{:0>63x}a", number / 2) : fmt::format("{:0>63X}A", number / 2);
    case 3:
      return fmt::format("k{}{}", number / 24, std::string(number % 24, '0'));
    case 4:
      return fmt::format("\u00e9{}", number);
    case 5:
      return std::to_string(number << number % 5 * 10);
    case 6:
      return fmt::format("0{}", number);
    default:
      return fmt::format("{:z>{}}", number, number % 64 == 0 ? kAccountIdBytesMax : 40);
  }
}

class RandomLookupSpansTest : public IngestFixture, public testing::WithParamInterface<int> {};

TEST_P(RandomLookupSpansTest, KeepsExactlyTheDistinctEdges) {
  constexpr uint64_t kKindCount = 8;
  std::mt19937_64 random(GetParam());
  const uint64_t number_count = std::array{40, 1500, 5000, 1'000'000}[GetParam() % 4];
  const uint64_t main_kind = GetParam() / 2 % 5;
  const uint64_t ids_per_other_kind = std::array{UINT64_MAX, 500UL, 2UL}[GetParam() % 3];
  const auto draw_id = [&](uint64_t count) {
    const uint64_t kind = random() % ids_per_other_kind == 0 ? random() % kKindCount : main_kind;
    return make_id(kind, random() % 5 == 0 ? 0 : random() % count);
  };
  EdgeSet expected;
  std::string text = "src,dst\n";
  for (int row = 0; row < 50'000; ++row) {
    // Half of the targets are sinks.
    const auto& [source, target] = *expected.emplace(draw_id(number_count / 2), draw_id(number_count)).first;
    text += fmt::format("{},{}\n", source, target);
  }
  spec.set_ids(std::string(kExactIds));
  memory_bytes = 1 << 20;
  shard_count = 30 + random() % 70;
  const std::string path = write_file("input.csv", text);
  const IngestOutcome outcome = ingest_splits(split_evenly(path, 1 + GetParam() % 2));
  EXPECT_TRUE(outcome.edges == expected);
  std::set<std::string> expected_accounts;
  for (const auto& [source, target] : expected) expected_accounts.insert({source, target});
  EXPECT_EQ(outcome.summary.account_count(), expected_accounts.size());

  memory_bytes = 64 << 20;
  const IngestOutcome with_more_memory = ingest_splits(split_evenly(path, 3));
  EXPECT_TRUE(outcome.accounts == with_more_memory.accounts);
  EXPECT_EQ(outcome.vertex_digest, with_more_memory.vertex_digest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLookupSpansTest, testing::Range(0, 12));

TEST_F(LookupSpansTest, SendsEachIdOnceInASpanOfSeveralRounds) {
  constexpr uint64_t kAccountCount = 10'000;
  EdgeSet expected;
  std::string text = "src,dst\n";
  for (uint64_t row = 0; row < 150'000; ++row) {
    const uint64_t bits = mix_bits(row);
    const auto& [source, target] =
        *expected.emplace(make_uuid(bits % kAccountCount), make_uuid((bits >> 32) % kAccountCount)).first;
    text += fmt::format("{},{}\n", source, target);
  }
  memory_bytes = 4 << 20;
  shard_count = 4;
  const IngestOutcome outcome = ingest_text(text);
  EXPECT_TRUE(outcome.edges == expected);
  const auto translate = std::ranges::find(outcome.stages, "ingest.translate", &StagePlan::program);
  EXPECT_THAT(parse_task_message<TranslateArguments>(translate->tasks.at(0).arguments).lookup_round_counts(),
              testing::ElementsAre(testing::Gt(2)));
  EXPECT_EQ(parse_task_message<IngestParameters>(translate->parameters).transfers().lookup_key_count(),
            kAccountCount);
}

TEST_F(LookupSpansTest, SendsOnlyTheBitsInWhichIdsDiffer) {
  constexpr uint64_t kRowCount = 20'000;
  const auto make_iban = [](uint64_t number) {
    return fmt::format("DE{:010}{:010}", mix_bits(number) % 10'000'000'000,
                       mix_bits(~number) % 10'000'000'000);
  };
  std::string text = "src,dst\n";
  for (uint64_t row = 0; row < kRowCount; ++row)
    text += fmt::format("{},{}\n", make_iban(row), make_iban(row + 1));
  // A row has one new ID of 70 bits, its number, and an edge of two numbers.
  EXPECT_LT(ingest_text(text).shuffled_bytes, 13 * kRowCount);
}

// The ranks of a stored job depend on this order. The first digest is that of the release 7a19867.
TEST_F(LookupSpansTest, KeepsTheVerticesOfStoredJobsWithUuids) {
  std::string text = "src,dst\n";
  for (uint64_t row = 0; row < 5000; ++row)
    text += fmt::format("{},{}\n", make_uuid(row % 999), make_uuid(mix_bits(row) % 1500));
  for (const auto& [format, expected_digest] : {std::pair(KEY_FORMAT_DIGIT_PAIRS, 9117036158071697066U),
                                                {KEY_FORMAT_HEX_DIGITS, 15223072953539102689U}}) {
    key_format = format;
    const IngestOutcome outcome = ingest_text(text);
    EXPECT_EQ(outcome.summary.key_format(), format);
    EXPECT_EQ(outcome.vertex_digest, expected_digest);
  }
}

}  // namespace
}  // namespace roundtrip
