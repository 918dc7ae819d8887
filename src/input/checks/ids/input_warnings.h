// Describes input that is valid but probably unintended. Account IDs are opaque, so "1,000" is an account of
// its own; a warning tells the user that an export may have produced it.
#pragma once

#include <string>
#include <vector>

#include "graph/account.h"
#include "ingest/ingest.pb.h"

namespace roundtrip {

// Call it once for each distinct account.
void count_account_form(AccountView account, InputAnomalies& anomalies);
void count_empty_file(std::string_view path, InputAnomalies& anomalies);
void add_anomalies(InputAnomalies& sum, const InputAnomalies& part);

std::vector<std::string> list_input_warnings(const InputSpec& spec, const IngestSummary& summary);

}  // namespace roundtrip
