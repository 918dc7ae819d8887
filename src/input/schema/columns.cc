#include "input/schema/columns.h"

#include <fmt/ranges.h>

#include <vector>

#include "base/error.h"
#include "input/checks/check_table.h"
#include "input/values/amount_parser.h"
#include "input/values/column_names.h"
#include "input/values/field_text.h"
#include "input/values/transfer_options.h"

namespace roundtrip {
namespace {

const std::string& get_column_option(const InputSpec& spec, ColumnRole role) {
  static const std::string no_option;
  if (role == kTransferIdColumn) return spec.id_column();
  if (role == kCurrencyColumn) return get_currency_option(spec);
  if (role > kTargetColumn) return role == kAmountColumn ? spec.amount_column() : spec.time_column();
  const auto& options = role == kSourceColumn ? spec.source_column() : spec.target_column();
  return options.empty() ? no_option : options[0];
}

bool has_usual_name(ColumnRole role, std::string_view name) {
  return role == kCurrencyColumn ? is_currency_name(name) : find_usual_role(name) == role;
}

// The indices of the columns called `name`, or with a usual name if `name` is empty. Letter case decides only
// between names that differ in nothing else.
std::vector<uint32_t> find_columns(ColumnRole role, std::string_view name,
                                   std::span<const std::string> names) {
  std::vector<uint32_t> matches;
  std::vector<uint32_t> exact_matches;
  for (uint32_t index = 0; index < names.size(); ++index) {
    const std::string_view candidate = trim_spaces(names[index]);
    if (name.empty() ? has_usual_name(role, candidate) : is_equal_ignoring_case(candidate, name))
      matches.push_back(index);
    if (!name.empty() && candidate == name) exact_matches.push_back(index);
  }
  return exact_matches.empty() ? matches : exact_matches;
}

// As find_columns. Without `name`, a qualified name counts if no column has a usual one, and the name of an
// account's holder does not count beside that account.
std::vector<uint32_t> find_candidate_columns(ColumnRole role, std::string_view name,
                                             std::span<const std::string> names) {
  const std::vector<uint32_t> matches = find_columns(role, name, names);
  if (!name.empty()) return matches;
  std::vector<uint32_t> candidates;
  for (uint32_t index = 0; matches.empty() && index < names.size(); ++index) {
    if (find_qualified_role(names[index]) == role) candidates.push_back(index);
  }
  for (const uint32_t index : matches) {
    const auto is_its_account = [&](uint32_t other) {
      return is_holder_of_account(names[index], names[other]);
    };
    if (std::ranges::none_of(matches, is_its_account)) candidates.push_back(index);
  }
  return candidates;
}

[[noreturn]] void throw_ambiguous_column(ColumnRole role, std::span<const std::string> names,
                                         uint32_t first_index, uint32_t second_index) {
  throw Error(
      ErrorCode::kInvalidInput,
      "ambiguous header: both {} and {} (positions {} and {}) could be the {} column; pass {} with {}",
      quote_excerpt(names[first_index]), quote_excerpt(names[second_index]), first_index + 1,
      second_index + 1, kColumnRoleNames[role],
      role <= kTargetColumn ? "--source-column and --target-column"
                            : fmt::format("--{}-column", kColumnRoleNames[role]),
      names[first_index] == names[second_index] ? "a position" : "a name or a position");
}

uint32_t select_named_column(ColumnRole role, std::string_view name, std::span<const std::string> names) {
  const std::vector<uint32_t> matches = find_candidate_columns(role, name, names);
  if (matches.size() == 1) return matches[0];
  if (matches.empty()) {
    throw Error(ErrorCode::kInvalidInput, "no {} column{} among {}; pass {} with a name or a position",
                kColumnRoleNames[role], name.empty() ? "" : " named " + quote_excerpt(name),
                quote_excerpt(fmt::to_string(fmt::join(names, ", "))),
                role == kSourceColumn && name.empty() ? "--source-column and --target-column"
                                                      : fmt::format("--{}-column", kColumnRoleNames[role]));
  }
  throw_ambiguous_column(role, names, matches[0], matches[1]);
}

// For an endpoint that neither an option nor a usual name selects. Only a file of two columns can show it: by
// a pair of names, or because the other column is the other endpoint.
std::optional<uint32_t> infer_endpoint_column(const InputSpec& spec, ColumnRole role,
                                              std::span<const std::string> names) {
  if (names.size() != 2) return std::nullopt;
  const ColumnRole other_role = role == kSourceColumn ? kTargetColumn : kSourceColumn;
  const std::string& other_option = get_column_option(spec, other_role);
  std::optional<uint32_t> index;
  if (const auto position = try_parse_unsigned(other_option)) {
    index = position == 1 ? 1 : 0;
  } else if (const auto others = find_candidate_columns(other_role, other_option, names);
             others.size() == 1) {
    index = 1 - others[0];
  } else if (are_source_and_target_names(names[0], names[1]) || are_ordered_names(names[0], names[1])) {
    index = role;
  } else if (are_source_and_target_names(names[1], names[0])) {
    index = other_role;
  }
  return index && !is_transfer_property_name(names[*index]) ? index : std::nullopt;
}

// A usual name such as "sender_name" or "source" may hold something else than the account.
void check_no_competing_column(ColumnRole role, const ColumnIndices& indices,
                               std::span<const std::string> names) {
  for (uint32_t index = 0; index < names.size(); ++index) {
    if (std::ranges::count(indices, std::optional(index)) == 0 &&
        is_competing_account_name(names[*indices[role]], names[index]))
      throw_ambiguous_column(role, names, *indices[role], index);
  }
}

// See partition_reader.h. The day of a directory orders transfers only if --time-column names it.
bool is_partition_column(const InputSpec& spec, ColumnRole role, std::span<const std::string> names) {
  return role == kTimeColumn && spec.has_partition_time() &&
         (!spec.time_column().empty() || (!spec.has_time_order() && find_columns(role, "", names).empty()));
}

// An amount that is only shown may be absent, and a currency may be that of a directory (see RowFilter).
bool is_optional_column_absent(const InputSpec& spec, ColumnRole role, std::span<const std::string> names) {
  const std::string& option = get_column_option(spec, role);
  const bool is_optional = role == kCurrencyColumn
                               ? !try_parse_unsigned(option)
                               : role == kAmountColumn && option.empty() && !has_compared_amounts(spec);
  return is_optional && find_candidate_columns(role, option, names).empty();
}

// Applies the options that are positions, and `select_column(role, option)` to the others.
template <class Selector>
ColumnIndices select_columns(const InputSpec& spec, size_t column_count, std::span<const std::string> names,
                             Selector select_column) {
  const auto select_index = [&](ColumnRole role, const std::string& option) -> uint32_t {
    const auto position = try_parse_unsigned(option);
    const uint64_t index = position ? *position - 1 : select_column(role, option);
    if (index >= column_count) {
      throw Error(ErrorCode::kInvalidInput,
                  "the {0} column is at position {1}, but the column count is {2}; check --delimiter and "
                  "--{0}-column",
                  kColumnRoleNames[role], index + 1, column_count);
    }
    return index;
  };
  ColumnIndices indices;
  for (const ColumnRole role : kColumnRoles) {
    if (is_column_read(spec, role) && !is_partition_column(spec, role, names) &&
        !is_optional_column_absent(spec, role, names))
      indices[role] = select_index(role, get_column_option(spec, role));
  }
  auto& [source_parts, target_parts] = indices.further_id_parts;
  for (int part = 1; part < spec.source_column_size(); ++part) {
    source_parts.push_back(select_index(kSourceColumn, spec.source_column(part)));
    target_parts.push_back(select_index(kTargetColumn, spec.target_column(part)));
  }
  if (indices[kSourceColumn] == indices[kTargetColumn] && source_parts == target_parts) {
    throw Error(
        ErrorCode::kInvalidInput,
        "column {} is both the source and the target; pass different --source-column and --target-column",
        *indices[kSourceColumn] + 1);
  }
  return indices;
}

}  // namespace

bool is_column_read(const InputSpec& spec, ColumnRole role) {
  const bool is_amount_read = spec.has_time_order() || has_compared_amounts(spec);
  if (role == kAmountColumn) return is_amount_read;
  if (role == kTimeColumn) return spec.has_time_order() || !spec.since().empty() || !spec.until().empty();
  if (role == kTransferIdColumn) return spec.has_time_order() && !spec.id_column().empty();
  if (role != kCurrencyColumn) return true;
  return has_currency_option(spec)
             ? is_amount_read
             : has_compared_amounts(spec) && is_check_enabled(spec, InputCheck::kMixedCurrency);
}

const std::string& get_currency_option(const InputSpec& spec) {
  static const std::string default_name = "currency";
  return spec.currency_column().empty() && !spec.exchange_rates().empty() ? default_name
                                                                          : spec.currency_column();
}

bool is_currency_column(const InputSpec& spec, std::string_view name) {
  return !find_columns(kCurrencyColumn, get_currency_option(spec), std::array{std::string(name)}).empty();
}

void validate_column_options(const InputSpec& spec) {
  for (const ColumnRole role : kColumnRoles) {
    if (try_parse_unsigned(get_column_option(spec, role)) == 0) {
      throw Error(ErrorCode::kInvalidInput, "--{}-column is 0, but positions start at 1",
                  kColumnRoleNames[role]);
    }
  }
}

bool has_endpoint_options(const InputSpec& spec) {
  return !get_column_option(spec, kSourceColumn).empty() || !get_column_option(spec, kTargetColumn).empty();
}

bool has_endpoint_names(const InputSpec& spec, std::span<const std::string> fields) {
  bool has_option_name = false;
  size_t found_count = 0;
  for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
    const std::string& option = get_column_option(spec, role);
    const std::string_view name = try_parse_unsigned(option) ? std::string_view() : option;
    if (find_candidate_columns(role, name, fields).empty()) continue;
    ++found_count;
    has_option_name |= !name.empty();
  }
  return found_count == 2 || (has_option_name && fields.size() > 1);
}

bool has_required_value_name(const InputSpec& spec, std::span<const std::string> fields) {
  return std::ranges::any_of(std::array{kAmountColumn, kTimeColumn, kTransferIdColumn}, [&](ColumnRole role) {
    const std::string& option = get_column_option(spec, role);
    return is_column_read(spec, role) && !try_parse_unsigned(option) &&
           !is_partition_column(spec, role, {}) && !is_optional_column_absent(spec, role, {}) &&
           !find_columns(role, option, fields).empty();
  });
}

ColumnIndices select_named_columns(const InputSpec& spec, std::span<const std::string> names) {
  const ColumnIndices indices =
      select_columns(spec, names.size(), names, [&](ColumnRole role, const std::string& name) -> uint32_t {
        if (name.empty() && role <= kTargetColumn && find_candidate_columns(role, "", names).empty()) {
          if (const auto index = infer_endpoint_column(spec, role, names)) return *index;
        }
        return select_named_column(role, name, names);
      });
  for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
    if (get_column_option(spec, role).empty()) check_no_competing_column(role, indices, names);
  }
  return indices;
}

ColumnIndices select_unnamed_columns(const InputSpec& spec, size_t column_count) {
  return select_columns(spec, column_count, {}, [](ColumnRole role, const std::string& name) -> uint32_t {
    if (name.empty() && role <= kTargetColumn) return role;
    throw Error(ErrorCode::kInvalidInput,
                "no header names the {0} column{1}; pass --{0}-column with a position",
                kColumnRoleNames[role], name.empty() ? "" : " " + quote_excerpt(name));
  });
}

}  // namespace roundtrip
