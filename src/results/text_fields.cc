#include "results/text_fields.h"

#include <fmt/format.h>

#include <algorithm>

namespace roundtrip {

void append_decimal(Text& text, uint64_t value) {
  const fmt::format_int digits(value);
  text.append({digits.data(), digits.size()});
}

void append_csv_field(Text& text, AccountView account) {
  if (account.is_integer()) return append_decimal(text, account.get_integer());
  append_csv_text(text, account.get_non_integer());
}

void append_csv_text(Text& text, std::string_view field) {
  const auto needs_quotes = [](char character) {
    return character == ',' || character == '"' || character == '\n' || character == '\r';
  };
  if (std::ranges::none_of(field, needs_quotes)) return append_text(text, field);
  text.push_back('"');
  for (const char character : field) {
    if (character == '"') text.push_back('"');
    text.push_back(character);
  }
  text.push_back('"');
}

void append_json_string(Text& text, AccountView account) {
  AccountView::DigitBuffer digits;
  append_json_text(text, account.get_text(digits));
}

void append_json_text(Text& text, std::string_view field) {
  const auto needs_escape = [](uint8_t byte) { return byte < 0x20 || byte == '"' || byte == '\\'; };
  text.push_back('"');
  for (auto start = field.begin(); start != field.end();) {
    const auto special = std::find_if(start, field.end(), needs_escape);
    append_text(text, {start, special});
    if (special == field.end()) break;
    append_text(text,
                *special < 0x20 ? fmt::format("\\u{:04x}", int{*special}) : std::string{'\\', *special});
    start = special + 1;
  }
  text.push_back('"');
}

}  // namespace roundtrip
