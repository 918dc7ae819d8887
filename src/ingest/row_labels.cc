#include "ingest/row_labels.h"

#include <algorithm>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string>
#include <vector>

#include "ingest/column_names.h"

namespace roundtrip {
namespace {

constexpr size_t kPrefixBytes = 3;
constexpr size_t kLetterBits = 5;

boost::unordered_flat_map<std::string, LabelKind> make_kinds_by_word() {
  boost::unordered_flat_map<std::string, LabelKind> kinds;
  const auto add_words = [&](LabelKind kind, std::initializer_list<const char*> words) {
    for (const char* word : words) kinds.emplace(word, kind);
  };
  for (const auto& [name, role] : get_roles_by_usual_name()) kinds.emplace(name, LabelKind::kColumnName);
  add_words(LabelKind::kColumnName, {"debit", "credit", "debitaccount", "creditaccount", "remitter",
                                     "account", "counterparty", "id", "iban", "name"});
  add_words(LabelKind::kType, {"str", "string", "text", "char", "varchar", "nvarchar", "object", "int",
                               "int32", "int64", "integer", "bigint", "number", "numeric", "uuid"});
  add_words(LabelKind::kTotal, {"total", "totals", "subtotal", "grandtotal", "trailer", "footer"});
  add_words(LabelKind::kPossibleTotal, {"all", "end", "eof", "sum", "summary", "summe", "gesamt", "count",
                                        "rows", "records", "rowcount", "recordcount", "checksum", "control"});
  return kinds;
}

// Nothing unless `text` starts with kPrefixBytes ASCII letters.
std::optional<size_t> encode_prefix(std::string_view text) {
  if (text.size() < kPrefixBytes) return std::nullopt;
  size_t code = 0;
  for (const unsigned char character : text.substr(0, kPrefixBytes)) {
    const unsigned letter_index = (character | 0x20U) - 'a';
    if (letter_index > 'z' - 'a') return std::nullopt;
    code = code << kLetterBits | letter_index;
  }
  return code;
}

}  // namespace

LabelKind classify_label(std::string_view text) {
  static const auto kinds_by_word = make_kinds_by_word();
  // Spares most IDs the normalization and the lookup, which would double the time to read a file of names.
  static const auto known_prefixes = [] {
    std::bitset<size_t{1} << (kPrefixBytes * kLetterBits)> prefixes;
    for (const auto& [word, kind] : kinds_by_word) {
      if (const auto code = encode_prefix(word)) prefixes.set(*code);
    }
    return prefixes;
  }();
  if (const auto code = encode_prefix(text); code && !known_prefixes[*code]) return LabelKind::kNone;
  if (!text.empty() && text.find_first_not_of("-=_+:*~.") == std::string_view::npos) return LabelKind::kRule;
  // A size or a value may follow, as in "char(8)" and "Rows: 6".
  const auto* word_end =
      std::ranges::find_if(text, [](char character) { return character == '(' || character == ':'; });
  const auto entry = kinds_by_word.find(
      normalize_column_name(word_end == text.begin() ? text : std::string_view(text.begin(), word_end)));
  return entry == kinds_by_word.end() ? LabelKind::kNone : entry->second;
}

bool is_detail_record_code(std::string_view text) {
  static const std::vector<std::string> codes{"d", "dtl", "det", "detail", "data"};
  return contains_name(codes, text);
}

bool is_control_record_code(std::string_view text) {
  static const std::vector<std::string> codes{"h",     "hdr", "header", "t",      "trl", "tlr", "trailer",
                                              "total", "f",   "ftr",    "footer", "z",   "eof"};
  return contains_name(codes, text);
}

}  // namespace roundtrip
