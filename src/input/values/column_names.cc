#include "input/values/column_names.h"

#include <algorithm>
#include <cctype>
#include <vector>

#include "input/values/field_text.h"

namespace roundtrip {
namespace {

using WordList = std::vector<std::string_view>;

// A usual name is a stem, alone or with an affix on either side. A qualified name is a stem and a qualifier.
struct NamePattern {
  WordList stems;
  WordList affixes;
  WordList qualifiers;
};

const NamePattern& get_name_pattern(ColumnRole role) {
  static const WordList account_affixes{"id",      "account", "accountid", "accountnumber", "accountno",
                                        "acct",    "acctid",  "node",      "nodeid",        "vertex",
                                        "address", "iban",    "name"};
  static const WordList account_nouns{"wallet",  "user", "customer", "client", "member", "party", "entity",
                                      "company", "card", "acc",      "acct",   "addr",   "ip"};
  static const std::array<NamePattern, kColumnRoles.size()> patterns{{
      {{"src", "source", "from", "sender", "payer", "origin", "orig", "originator", "debtor"},
       account_affixes,
       account_nouns},
      {{"dst", "target", "to", "dest", "destination", "receiver", "recipient", "payee", "beneficiary", "bene",
        "creditor"},
       account_affixes,
       account_nouns},
      {{"amount", "amt", "value"},
       {"transaction", "transfer", "tx", "base"},
       {"paid", "sent", "received", "transferred", "gross", "net", "local", "cents", "usd", "eur", "gbp",
        "chf",  "jpy",  "cny",      "cad",         "aud",   "nzd", "hkd",   "sgd",   "sek", "nok", "dkk",
        "pln",  "czk",  "inr",      "brl",         "mxn",   "zar", "btc",   "eth",   "wei"}},
      {{"time", "timestamp", "date", "datetime", "ts", "createdat"},
       {"transaction", "transfer", "tx", "tran", "block", "booking", "create"},
       {"utc",  "gmt",   "local", "cet", "est", "et", "pst",    "ist",    "jst",  "iso",
        "unix", "epoch", "s",     "ms",  "us",  "ns", "booked", "posted", "sent", "executed"}},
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

// The normalized words of "event_time" and "eventTime".
std::vector<std::string> split_name_words(std::string_view name) {
  std::vector<std::string> words;
  while (!name.empty()) {
    size_t size = 1;
    while (size < name.size() && !starts_with_word(name, name.substr(0, size))) ++size;
    words.push_back(normalize_column_name(name.substr(0, size)));
    name.remove_prefix(size);
  }
  return words;
}

// Absent unless the names have the same words but one.
std::optional<std::pair<std::string, std::string>> find_only_differing_words(std::string_view name,
                                                                             std::string_view other_name) {
  const std::vector<std::string> words = split_name_words(name);
  const std::vector<std::string> other_words = split_name_words(other_name);
  const auto [word, other_word] = std::ranges::mismatch(words, other_words);
  if (word == words.end() || other_word == other_words.end() ||
      !std::equal(word + 1, words.end(), other_word + 1, other_words.end()))
    return std::nullopt;
  return std::pair(*word, *other_word);
}

bool is_party_name(std::string_view name) {
  constexpr std::string_view kStems[] = {"counterparty", "party",  "partner", "peer",    "merchant",
                                         "customer",     "client", "vendor",  "supplier"};
  constexpr std::string_view kSuffixes[] = {"", "id", "no", "number", "name", "account", "accountid", "iban"};
  const std::string word = normalize_column_name(name);
  return std::ranges::any_of(kStems, [&](std::string_view stem) {
    return word.starts_with(stem) && std::ranges::count(kSuffixes, word.substr(stem.size())) > 0;
  });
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

std::optional<ColumnRole> find_qualified_role(std::string_view name) {
  static const auto roles_by_name = [] {
    boost::unordered_flat_map<std::string, ColumnRole> roles;
    for (const auto& [usual_name, role] : get_roles_by_usual_name()) {
      const NamePattern& pattern = get_name_pattern(role);
      // "transaction_amount_usd" is an amount, but "sender_account_user" is no account.
      if (role <= kTargetColumn && std::ranges::count(pattern.stems, usual_name) == 0) continue;
      for (const std::string_view qualifier : pattern.qualifiers) {
        roles.emplace(std::string(usual_name).append(qualifier), role);
        if (role > kTargetColumn) continue;
        roles.emplace(std::string(qualifier).append(usual_name), role);
        for (const std::string_view suffix : {"id", "no", "number", "address"})
          roles.emplace(std::string(usual_name).append(qualifier).append(suffix), role);
      }
    }
    return roles;
  }();
  const auto entry = roles_by_name.find(normalize_column_name(name));
  return entry == roles_by_name.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<BankColumnName> parse_bank_column_name(std::string_view name) {
  // The first word that a name has is its scheme.
  constexpr std::string_view kBankWords[] = {"bic",  "swift",       "routing", "aba",    "sort",
                                             "blz",  "bsb",         "ifsc",    "branch", "bankname",
                                             "bank", "institution", "agent"};
  constexpr std::string_view kSourceWords[] = {"sending", "originating", "ordering",
                                               "paying",  "remitter",    "debit"};
  constexpr std::string_view kTargetWords[] = {"receiving", "credit"};
  std::string word = normalize_column_name(name);
  std::optional<uint8_t> scheme;
  for (size_t index = 0; index < std::size(kBankWords); ++index) {
    const size_t offset = word.find(kBankWords[index]);
    if (offset == word.npos) continue;
    word.erase(offset, kBankWords[index].size());
    if (!scheme) scheme = index;
  }
  if (!scheme) return std::nullopt;
  std::string_view stem = word;
  try_remove_suffix(stem, kIdSuffixes);
  // As in "bank_code_from".
  for (const std::string_view prefix : kIdSuffixes) {
    if (stem.starts_with(prefix) && find_usual_role(stem.substr(prefix.size())))
      stem.remove_prefix(prefix.size());
  }
  const auto role = std::ranges::count(kSourceWords, stem) > 0 ? kSourceColumn
                    : std::ranges::count(kTargetWords, stem) > 0
                        ? kTargetColumn
                        : find_usual_role(stem).value_or(kTimeColumn);
  // An agent may be a person, and the "receiving branch" the office that handled the transfer.
  if (kBankWords[*scheme] == "agent" && stem != "debtor" && stem != "creditor") return std::nullopt;
  if (kBankWords[*scheme] == "branch" && !find_usual_role(stem)) return std::nullopt;
  // "from_bank_account" is an account.
  if (role > kTargetColumn || contains_word(stem, kAccountWords) || stem.ends_with("address"))
    return std::nullopt;
  return BankColumnName{role, *scheme};
}

bool is_possible_time_name(std::string_view name) {
  constexpr std::string_view kWords[] = {"ts",   "dt",    "at",      "on",     "day",
                                         "when", "epoch", "created", "booked", "posted"};
  constexpr std::string_view kOtherWords[] = {"update", "candidate", "mandate", "validate"};
  constexpr std::string_view kSuffixes[] = {"time", "date", "stamp", "datum"};
  return std::ranges::any_of(split_name_words(name), [&](std::string_view word) {
    return std::ranges::count(kWords, word) > 0 ||
           (std::ranges::count(kOtherWords, word) == 0 && try_remove_suffix(word, kSuffixes));
  });
}

bool is_time_key_name(std::string_view name) {
  std::vector<std::string> words = split_name_words(name);
  std::erase(words, "");
  // The time of a processing step, or a date that stands for a longer period.
  constexpr std::string_view kOtherWords[] = {"run",   "job",     "batch", "snapshot", "week",
                                              "month", "quarter", "year",  "period"};
  if (std::ranges::find_first_of(words, kOtherWords) != words.end()) return false;
  if (words.size() > 1 && (words.back() == "key" || words.back() == "id")) words.pop_back();
  return !words.empty() &&
         (words.front() == "date" || words.front() == "dt" || words.back() == "ds" || words.back() == "ymd" ||
          words.back() == "yyyymmdd" || is_possible_time_name(words.back()));
}

bool is_other_time_name(std::string_view name) {
  constexpr std::string_view kWords[] = {"birth",    "opened", "opening", "opendate", "expir",
                                         "maturity", "signup", "loaded",  "loaddate", "loadtime",
                                         "ingest",   "export", "extract", "modified"};
  const std::string word = normalize_column_name(name);
  return word.ends_with("dob") || word.starts_with("etl") ||
         std::ranges::any_of(kWords, [&](std::string_view entry) { return word.find(entry) != word.npos; });
}

bool is_transfer_property_name(std::string_view name) {
  constexpr std::string_view kWords[] = {
      "amount",   "amt", "value",   "cents",    "sum",  "total", "count",     "weight", "fee", "price",
      "quantity", "qty", "balance", "currency", "memo", "time",  "timestamp", "date",   "ts",  "betrag"};
  const auto role = find_usual_role(name);
  if (role) return *role > kTargetColumn;
  return !contains_word(normalize_column_name(name), kAccountWords) &&
         std::ranges::any_of(split_name_words(name),
                             [&](std::string_view word) { return std::ranges::count(kWords, word) > 0; });
}

bool are_source_and_target_names(std::string_view name, std::string_view other_name) {
  const auto are_usual_words = [](std::string_view word, std::string_view other_word) {
    return find_usual_role(word) == kSourceColumn && find_usual_role(other_word) == kTargetColumn;
  };
  // No separator follows the word in "srcaddr".
  for (size_t size = 1; size < name.size() && other_name.ends_with(name.substr(name.size() - size)); ++size) {
    if (are_usual_words(name.substr(0, name.size() - size), other_name.substr(0, other_name.size() - size)))
      return true;
  }
  const auto words = find_only_differing_words(name, other_name);
  return words && are_usual_words(words->first, words->second);
}

bool are_ordered_names(std::string_view name, std::string_view other_name) {
  constexpr std::pair<std::string_view, std::string_view> kOrderedWords[] = {
      {"0", "1"}, {"1", "2"}, {"a", "b"}, {"i", "j"}, {"s", "t"}, {"u", "v"}, {"x", "y"}};
  const auto words = find_only_differing_words(name, other_name);
  return words && std::ranges::any_of(kOrderedWords, [&](const auto& entry) {
           return entry.first == words->first && entry.second == words->second;
         });
}

bool is_holder_of_account(std::string_view name, std::string_view account_name) {
  const std::string word = normalize_column_name(name);
  const std::string account_word = normalize_column_name(account_name);
  if (contains_word(account_word, kAccountWords))
    return word.starts_with("name") || word.ends_with("name") || word.ends_with("address");
  return account_word.ends_with("id") && word == account_word.substr(0, account_word.size() - 2) + "name";
}

bool is_account_name(std::string_view name) {
  const std::string word = normalize_column_name(name);
  return is_party_name(name) || (contains_word(word, kAccountWords) && !contains_word(word, kAttributeWords));
}

bool starts_with_party_name(std::string_view name) {
  const std::string_view word = name.substr(0, name.find_first_of("_- "));
  return is_party_name(word) || find_usual_role(word).value_or(kTimeColumn) <= kTargetColumn;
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
