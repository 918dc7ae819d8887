// Checks of a job's input options that need no access to the input.
#pragma once

#include <string_view>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// Throws kInvalidInput, naming the option, if a value is malformed or a required option is missing.
void validate_input_spec(const InputSpec& spec);

// Throws kInvalidInput if `id`, an entry in the list of accounts of `option`, cannot match the account that
// it was meant for.
void validate_listed_account(std::string_view id, const InputSpec& spec, std::string_view option);

// Adds to `spec` the entries of a manifest file: one line per distinct file, either NAME or SIZE NAME.
void parse_manifest(std::string_view text, InputSpec& spec);

// Returns the IDs in the file of `option`, one per line. Throws kInvalidInput for a file in CSV form, unless
// `spec` turns that check off.
std::vector<std::string_view> parse_account_list(std::string_view text, const InputSpec& spec,
                                                 std::string_view option);

// Adds to `spec` the accounts in the file of --exclude-accounts.
void parse_excluded_accounts(std::string_view text, InputSpec& spec);

// The lines of `text` that are not blank, without surrounding spaces. Throws kInvalidInput, naming `option`,
// unless `text` is UTF-8.
std::vector<std::string_view> split_lines(std::string_view text, std::string_view option);

}  // namespace roundtrip
