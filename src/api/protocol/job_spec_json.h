// The JobSpecification of docs/openapi.yaml. Its keys are the options of `submit`, with underscores.
#pragma once

#include <array>

#include "api/protocol/json.h"
#include "cluster/status.pb.h"

namespace roundtrip {

// By SearchStrategy.
inline constexpr std::array kStrategyNames = {"join", "dfs", "auto"};

inline constexpr uint32_t kDefaultMaxLength = 6;

// Applies the defaults and validates. Throws kInvalidInput, also for an unknown key: a misspelled filter must
// not pass unnoticed.
JobSpec parse_job_spec(const std::string& name, const Json& document);

// Omits the input options that have their default value.
Json describe_job_spec(const JobSpec& spec);

}  // namespace roundtrip
