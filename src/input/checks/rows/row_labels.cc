#include "input/checks/rows/row_labels.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <vector>

#include "input/values/column_names.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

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

}  // namespace

const PrefixFilter& get_label_prefixes() {
  static const PrefixFilter prefixes = [] {
    PrefixFilter filter;
    for (const auto& [word, kind] : make_kinds_by_word()) filter.add_word(word);
    return filter;
  }();
  return prefixes;
}

LabelKind classify_label(std::string_view text) {
  static const auto kinds_by_word = make_kinds_by_word();
  // Spares most IDs the normalization and the lookup, which would double the time to read a file of names.
  if (!get_label_prefixes().may_contain(text)) return LabelKind::kNone;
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

bool could_label_transfer(std::string_view text) {
  return !text.empty() && !has_digit(text) && !is_detail_record_code(text) &&
         !is_equal_ignoring_case(text, "H");
}

bool is_reference_placeholder(std::string_view text) {
  static const std::vector<std::string> words{"notprovided", "not provided", "nonref"};
  return contains_name(words, text);
}

bool is_numeric_trailer_code(std::string_view text) {
  return text.size() <= kRecordCodeBytesMax && (text.starts_with('8') || text.starts_with('9')) &&
         try_parse_unsigned(text);
}

}  // namespace roundtrip
