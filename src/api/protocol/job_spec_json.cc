#include "api/protocol/job_spec_json.h"

#include <google/protobuf/util/json_util.h>

#include <array>
#include <set>

#include "base/error.h"
#include "cluster/job_spec.h"
#include "input/values/transfer_options.h"

namespace roundtrip {
namespace {

// The value of each is a string, or an array of strings for a composite ID.
constexpr std::array kEndpointColumnKeys{"source_column", "target_column"};

// Removes `key` from `object`, and returns its value.
Json take_value(Json& object, const char* key, Json default_value) {
  Json value = object.contains(key) ? std::move(object[key]) : Json();
  object.erase(key);
  return value.is_null() ? std::move(default_value) : std::move(value);
}

// In `spec`, an empty value of one of these fields means that the filter or the check is absent.
void check_no_empty_value(const Json& document, const InputSpec& spec) {
  const google::protobuf::Reflection& reflection = *InputSpec::GetReflection();
  for (const char* name : {"min_amount", "since", "until", "expect_files", "manifest"}) {
    const google::protobuf::FieldDescriptor* field = InputSpec::descriptor()->FindFieldByName(name);
    if (field->is_repeated() ? reflection.FieldSize(spec, field) > 0 : reflection.HasField(spec, field))
      continue;
    for (const std::string& key : {std::string(name), std::string(field->json_name())}) {
      if (!document.contains(key) || document.at(key).is_null()) continue;
      throw Error(ErrorCode::kInvalidInput, "{} is {}, which would turn it off; give a value or omit it", key,
                  document.at(key).dump());
    }
  }
}

// Moves `time_ordered` and the keys of its conditions into one object, as InputSpec has them.
void nest_time_order(Json& input) {
  const Json is_time_ordered = take_value(input, "time_ordered", false);
  if (!is_time_ordered.is_boolean() || input.contains("time_order") || input.contains("timeOrder"))
    throw Error(ErrorCode::kInvalidInput, "a job is time-ordered if the key time_ordered is true");
  Json options = Json::object();
  for (const char* key : {"allow_equal_times", "max_span", "max_hop_gap", "min_hop_ratio", "max_hop_ratio"}) {
    const Json value = take_value(input, key, nullptr);
    if (value.is_null() || (value == false && is_time_ordered == false)) continue;
    std::string option = key;
    std::ranges::replace(option, '_', '-');
    if (is_time_ordered == false)
      throw Error(ErrorCode::kInvalidInput, "--{} requires --time-ordered", option);
    if (value.is_string() && value.get<std::string>().empty())
      throw Error(ErrorCode::kInvalidInput, "{} is empty; give a value or omit it", key);
    options[key] = value.is_number() ? Json(value.dump()) : value;
  }
  if (is_time_ordered == true) input["time_order"] = std::move(options);
}

// Replaces the object of rates by currency with the list of InputSpec.
void list_exchange_rates(Json& input) {
  const Json rates = take_value(input, "exchange_rates", nullptr);
  if (rates.is_null()) return;
  if (!rates.is_object() || rates.empty())
    throw Error(ErrorCode::kInvalidInput,
                R"(exchange_rates must be an object such as {{"EUR": 1, "SEK": 0.087}})");
  for (const auto& [currency, rate] : rates.items())
    input["exchange_rates"].push_back({{"currency", currency}, {"rate", rate}});
}

}  // namespace

JobSpec parse_job_spec(const std::string& name, const Json& document) {
  if (!document.is_object() || document.contains("paths")) {
    throw Error(ErrorCode::kInvalidInput, "a job specification is a JSON object with its files in `inputs`");
  }
  // What remains after the job's own keys are taken out are the fields of InputSpec.
  Json input = document;
  const Json strategy = take_value(input, "strategy", "auto");
  const auto* const strategy_name =
      std::ranges::find_if(kStrategyNames, [&](const char* text) { return strategy == text; });
  if (strategy_name == kStrategyNames.end()) {
    throw Error(ErrorCode::kInvalidInput, "strategy must be auto, dfs or join, not {}", strategy.dump());
  }
  for (const auto& [key, empty_value] :
       {std::pair("series", Json("")), std::pair("through_accounts", Json::array())}) {
    if (input.contains(key) && input[key] == empty_value)
      throw Error(ErrorCode::kInvalidInput, "{} is empty; give a value or omit it", key);
  }
  Json fields = {{"name", name},
                 {"series", take_value(input, "series", "")},
                 {"priority", take_value(input, "priority", 0)},
                 {"through_accounts", take_value(input, "through_accounts", Json::array())},
                 {"min_length", take_value(input, "min_length", 1)},
                 {"max_length", take_value(input, "max_length", kDefaultMaxLength)},
                 {"partition_count", take_value(input, "partitions", 0)},
                 {"range_count", take_value(input, "ranges", 0)},
                 {"strategy", strategy_name - kStrategyNames.begin()},
                 {"count_only", take_value(input, "count_only", false)},
                 {"search_memory_limit", take_value(input, "search_memory_limit", 0)},
                 {"scc_gather_limit", take_value(input, "scc_gather_limit", nullptr)}};
  for (const char* key : kEndpointColumnKeys) {
    Json columns = take_value(input, key, "");
    if (!columns.is_array()) columns = Json::array({columns});
    if (columns != Json::array({""})) input[key] = std::move(columns);
  }
  nest_time_order(input);
  list_exchange_rates(input);
  Json paths = take_value(input, "inputs", Json::array());
  fields["input"] = std::move(input);
  fields["input"]["paths"] = std::move(paths);

  JobSpec spec;
  if (const auto status = google::protobuf::util::JsonStringToMessage(format_json(fields), &spec);
      !status.ok()) {
    throw Error(ErrorCode::kInvalidInput, "malformed job specification: {}", std::string(status.message()));
  }
  sort_exchange_rates(*spec.mutable_input());
  check_no_empty_value(document, spec.input());
  // The order of a set does not make another job.
  for (auto* values : {spec.mutable_input()->mutable_skip_check(),
                       spec.mutable_input()->mutable_closed_dates(), spec.mutable_through_accounts()}) {
    const std::set<std::string> distinct_values(values->begin(), values->end());
    values->Assign(distinct_values.begin(), distinct_values.end());
  }
  validate_job_spec(spec);
  return spec;
}

Json describe_job_spec(const JobSpec& spec) {
  std::string text;
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.unquote_int64_if_possible = true;
  check_invariant(google::protobuf::util::MessageToJsonString(spec.input(), &text, options).ok(),
                  "an InputSpec has a JSON form");
  Json input = Json::parse(text);
  for (const char* key : kEndpointColumnKeys) {
    if (input.contains(key) && input[key].size() == 1) input[key] = Json(input[key][0]);
  }
  if (spec.input().has_time_order()) {
    input["time_ordered"] = true;
    input.update(take_value(input, "time_order", nullptr));
  }
  input.erase("exchange_rates");
  for (const ExchangeRate& entry : spec.input().exchange_rates())
    input["exchange_rates"][entry.currency()] = entry.rate();
  Json document = {{"inputs", take_value(input, "paths", Json::array())},
                   {"min_length", spec.min_length()},
                   {"max_length", spec.max_length()},
                   {"strategy", kStrategyNames.at(spec.strategy())},
                   {"count_only", spec.count_only()}};
  if (!spec.series().empty()) document["series"] = spec.series();
  if (spec.priority() != 0) document["priority"] = spec.priority();
  if (!spec.through_accounts().empty()) document["through_accounts"] = spec.through_accounts();
  if (spec.partition_count() != 0) document["partitions"] = spec.partition_count();
  if (spec.range_count() != 0) document["ranges"] = spec.range_count();
  if (spec.has_scc_gather_limit()) document["scc_gather_limit"] = spec.scc_gather_limit();
  if (spec.search_memory_limit() != 0) document["search_memory_limit"] = spec.search_memory_limit();
  document.update(input);
  return document;
}

}  // namespace roundtrip
