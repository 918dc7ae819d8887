// The fields of output rows.
#pragma once

#include "graph/account.h"

namespace roundtrip {

using Text = Array<char>;

inline std::string_view get_view(const Text& text) { return {text.data(), text.size()}; }
inline void append_text(Text& text, std::string_view suffix) { text.append(suffix); }

void append_decimal(Text& text, uint64_t value);
// Quoted only if the ID has a comma, a quote or a line break.
void append_csv_field(Text& text, AccountView account);
// Bytes above 0x7F pass through.
void append_json_string(Text& text, AccountView account);

// Throws kCorrupt if a cycle of `length` does not fit a row of `max_length` accounts.
void check_cycle_length(unsigned length, unsigned max_length);

}  // namespace roundtrip
