#include "api/protocol/job_spec_json.h"

#include <gmock/gmock.h>

#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

TEST(JobSpecJsonTest, AppliesTheDefaults) {
  EXPECT_EQ(describe_job_spec(parse_job_spec("job", {{"inputs", {"/a"}}})).dump(),
            R"({"inputs":["/a"],"min_length":1,"max_length":6,"strategy":"auto","count_only":false})");
}

TEST(JobSpecJsonTest, DescribesWhatItParsed) {
  const auto document = nlohmann::json::parse(R"({
      "inputs": ["a", "b"], "min_length": 2, "max_length": 9, "strategy": "dfs", "count_only": true, "ranges": 43,
      "partitions": 4, "scc_gather_limit": 0, "node_local": true, "manifest": [{"name": "a", "size": 7}],
      "header": false, "max_rejected_rows": 3, "min_amount": "0.5", "excluded_accounts": ["007"]})");
  EXPECT_EQ(nlohmann::json(describe_job_spec(parse_job_spec("job", document))), document);
}

TEST(JobSpecJsonTest, DescribesCompositeIdsAndFormatOptions) {
  const auto options =
      Json::parse(R"({"inputs": ["/a"], "source_column": ["a", "b"], "target_column": ["c", "d"],
      "ids": "normalized", "decimal_separator": ",", "escape": "\\"})");
  const Json description = describe_job_spec(parse_job_spec("job", options));
  for (const auto& [key, value] : options.items()) EXPECT_EQ(description[key], value);
}

// A resubmission is compared with the stored job by its serialized bytes.
TEST(JobSpecJsonTest, SingleColumnKeepsItsStoredEncoding) {
  const JobSpec spec =
      parse_job_spec("job", {{"inputs", {"/a"}}, {"source_column", "s"}, {"target_column", ""}});
  EXPECT_EQ(spec.input().SerializeAsString(), "\x0A\x02/a\x2A\x01s");
  EXPECT_EQ(describe_job_spec(spec)["source_column"], "s");
}

TEST(JobSpecJsonTest, RefusesUnknownKeysAndBadValues) {
  for (const char* change :
       {R"({"min_ammount": "5"})", R"({"max_length": -1})", R"({"max_length": 99})", R"({"max_length": 2.5})",
        R"({"strategy": "bfs"})", R"({"inputs": []})", R"({"paths": ["/b"]})", R"({"ranges": 65537})",
        R"({"max_span": "1d"})", R"({"time_ordered": true, "max_span": ""})", R"({"time_ordered": "yes"})",
        R"({"time_order": {}})", R"({"exchange_rates": {}})", R"({"exchange_rates": {"EUR": 0}})",
        R"({"ids": "fuzzy"})", R"({"decimal_separator": ";"})",
        R"({"source_column": ["a", "b"], "target_column": "c"})"}) {
    Json document = {{"inputs", {"/a"}}};
    document.update(Json::parse(change));
    EXPECT_EQ(catch_error_code([&] { parse_job_spec("job", document); }), ErrorCode::kInvalidInput) << change;
  }
}

}  // namespace
}  // namespace roundtrip
