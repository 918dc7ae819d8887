#include "ingest/column_names.h"

#include <algorithm>
#include <cctype>
#include <vector>

#include "ingest/field_text.h"

namespace roundtrip {
namespace {

using WordList = std::vector<std::string_view>;

// A usual name is a stem, alone or with an affix on either side.
struct NamePattern {
  WordList stems;
  WordList affixes;
};

const NamePattern& get_name_pattern(ColumnRole role) {
  static const WordList account_affixes{"id",      "account", "accountid", "accountnumber", "accountno",
                                        "acct",    "acctid",  "node",      "nodeid",        "vertex",
                                        "address", "iban",    "name"};
  static const std::array<NamePattern, kColumnRoles.size()> patterns{{
      {{"src", "source", "from", "sender", "payer", "origin", "orig", "originator", "debtor"},
       account_affixes},
      {{"dst", "target", "to", "dest", "destination", "receiver", "recipient", "payee", "beneficiary", "bene",
        "creditor"},
       account_affixes},
      {{"amount", "amt", "value"}, {"transaction", "transfer", "tx", "base"}},
      {{"time", "timestamp", "date", "datetime", "ts", "createdat"},
       {"transaction", "transfer", "tx", "tran", "block", "booking", "create"}},
  }};
  return patterns[role];
}

constexpr std::string_view kAccountWords[] = {"account", "acct", "iban", "wallet", "konto"};
// Too short to search for inside a name.
constexpr std::string_view kAccountSuffixes[] = {"acc", "card"};
constexpr std::string_view kIdSuffixes[] = {"uuid", "id", "no", "nr", "num", "number", "key", "ref", "code"};
constexpr std::string_view kAccountStems[] = {"debit", "credit", "dr", "cr", "drac", "crac", "remitter"};
// Usual affixes of a column that may describe the holder of an account.
constexpr std::string_view kHolderSuffixes[] = {"name", "address"};
// Of a column that describes an account and does not identify it.
constexpr std::string_view kAttributeWords[] = {"type",     "name",    "holder",     "owner",
                                                "currency", "balance", "country",    "status",
                                                "date",     "time",    "accounting", "accountage"};

// Removes the first of `words` that `text` ends with.
bool try_remove_suffix(std::string_view& text, std::span<const std::string_view> words) {
  const auto word =
      std::ranges::find_if(words, [&](std::string_view entry) { return text.ends_with(entry); });
  if (word != words.end()) text.remove_suffix(word->size());
  return word != words.end();
}

bool contains_word(std::string_view text, std::span<const std::string_view> words) {
  return std::ranges::any_of(
      words, [&](std::string_view word) { return text.find(word) != std::string_view::npos; });
}

bool starts_with_word(std::string_view name, std::string_view word) {
  if (name.size() <= word.size() || !is_equal_ignoring_case(name.substr(0, word.size()), word)) return false;
  const unsigned char last = name[word.size() - 1];
  const unsigned char next = name[word.size()];
  return !std::isalpha(next) || (std::islower(last) && std::isupper(next));
}

}  // namespace

std::string normalize_column_name(std::string_view name) {
  // The functions of <cctype> are too slow to call for every row.
  std::string word;
  for (const char character : name) {
    const auto lower_case = static_cast<char>(character | 0x20);
    if (lower_case >= 'a' && lower_case <= 'z') word += lower_case;
    if (is_digit(character) || static_cast<unsigned char>(character) >= 0x80) word += character;
  }
  return word;
}

bool contains_name(std::span<const std::string> names, std::string_view name) {
  return std::ranges::any_of(
      names, [&](std::string_view entry) { return is_equal_ignoring_case(trim_spaces(entry), name); });
}

const boost::unordered_flat_map<std::string, ColumnRole>& get_roles_by_usual_name() {
  static const auto roles_by_name = [] {
    boost::unordered_flat_map<std::string, ColumnRole> roles;
    for (const ColumnRole role : kColumnRoles) {
      for (const std::string_view stem : get_name_pattern(role).stems) {
        roles.emplace(stem, role);
        for (const std::string_view affix : get_name_pattern(role).affixes) {
          roles.emplace(std::string(stem).append(affix), role);
          roles.emplace(std::string(affix).append(stem), role);
        }
      }
    }
    return roles;
  }();
  return roles_by_name;
}

std::optional<ColumnRole> find_usual_role(std::string_view name) {
  const auto& roles_by_name = get_roles_by_usual_name();
  const auto entry = roles_by_name.find(normalize_column_name(name));
  return entry == roles_by_name.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<ColumnRole> find_bank_role(std::string_view name) {
  constexpr std::string_view kBankSuffixes[] = {"bank", "bankname", "bic", "branch", "routing", "sort"};
  const std::string word = normalize_column_name(name);
  std::string_view stem = word;
  try_remove_suffix(stem, kIdSuffixes);
  return try_remove_suffix(stem, kBankSuffixes) ? find_usual_role(stem) : std::nullopt;
}

bool is_competing_account_name(std::string_view usual_name, std::string_view other_name) {
  const std::string usual_word = normalize_column_name(usual_name);
  const std::string other_word = normalize_column_name(other_name);
  if (contains_word(usual_word, kAccountWords) || contains_word(other_word, kAttributeWords)) return false;
  std::string_view other_stem = other_word;
  const bool is_id = try_remove_suffix(other_stem, kIdSuffixes);
  if (contains_word(other_word, kAccountWords) || try_remove_suffix(other_stem, kAccountSuffixes))
    return true;
  if (std::ranges::count(kAccountStems, other_stem) > 0) return true;
  if (is_id && find_usual_role(other_stem) == find_usual_role(usual_name)) return true;
  // "sender_phone" competes with "sender_name"; "token_address" and "to_address_label" do not with
  // "to_address".
  std::string_view usual_stem = usual_word;
  return try_remove_suffix(usual_stem, kHolderSuffixes) && !other_word.starts_with(usual_word) &&
         starts_with_word(trim_spaces(other_name), usual_stem);
}

}  // namespace roundtrip
