// What the name of a column says about its content. Pure.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "input/schema/columns.h"

namespace roundtrip {

// In lower case, without ASCII spaces and punctuation.
std::string normalize_column_name(std::string_view name);

// Whether one of `names` is `name`, apart from letter case and the spaces around it.
bool contains_name(std::span<const std::string> names, std::string_view name);

// The keys are normalized.
const boost::unordered_flat_map<std::string, ColumnRole>& get_roles_by_usual_name();
// The role for which `name` is a usual name.
std::optional<ColumnRole> find_usual_role(std::string_view name);
// Likewise for a usual stem with a noun, a currency or a time zone, as in "from_wallet" and "amount_usd".
std::optional<ColumnRole> find_qualified_role(std::string_view name);

struct BankColumnName {
  ColumnRole role;
  uint8_t scheme;  // differs between kinds of identifier, such as a bank's name and its BIC
};
// Set if the column `name` holds the bank of an endpoint, as "from_bank" and "Payee Sort Code" do.
std::optional<BankColumnName> parse_bank_column_name(std::string_view name);

// Whether a word of `name` suggests a time, as in "event_time" and "bookedAt".
bool is_possible_time_name(std::string_view name);
// Whether `name` as a whole denotes a time, as "business_date", "ds" and "date_key" do, but not "created_by".
bool is_time_key_name(std::string_view name);
// The time of a party, an account or a later copy of the row, which is not that of the transfer.
bool is_other_time_name(std::string_view name);
// Whether `name` suggests an amount, a weight, a time or another property of a transfer.
bool is_transfer_property_name(std::string_view name);

// Whether the column `other_name` could hold the account instead of `usual_name`, a usual endpoint name, as
// "sender_acct_no" could instead of "sender_name".
bool is_competing_account_name(std::string_view usual_name, std::string_view other_name);

// Whether the names differ only in a word for the source and one for the target, in this order, as "src_host"
// and "dst_host" do.
bool are_source_and_target_names(std::string_view name, std::string_view other_name);
// Whether the names differ only in a word that states this order, as "node1" and "node2" or "u" and "v" do.
bool are_ordered_names(std::string_view name, std::string_view other_name);

// Both are usual names of one endpoint. Whether `name` only describes the holder of the account in the column
// `account_name`, as "payee_name" does beside "payee_account".
bool is_holder_of_account(std::string_view name, std::string_view account_name);

// As "contra_account", "counterparty" and "customer_id" are, without saying of which endpoint.
bool is_account_name(std::string_view name);
// As "sender_info" and "customer" do.
bool starts_with_party_name(std::string_view name);

}  // namespace roundtrip
