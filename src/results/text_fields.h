// The buffer and the fields of text output.
#pragma once

#include "base/compute_pool.h"
#include "graph/account.h"
#include "results/text_output.h"

namespace roundtrip {

using Text = Array<char>;

inline std::string_view get_view(const Text& text) { return {text.data(), text.size()}; }
inline void append_text(Text& text, std::string_view suffix) { text.append(suffix); }

void append_decimal(Text& text, uint64_t value);
// Quoted only if `field` has a comma, a quote or a line break.
void append_csv_text(Text& text, std::string_view field);
void append_csv_field(Text& text, AccountView account);
// Bytes above 0x7F pass through.
void append_json_text(Text& text, std::string_view field);
void append_json_string(Text& text, AccountView account);

inline constexpr size_t kTextFlushBytes = 256 << 10;

// Passes `text` to `sink` and clears it, if it has at least `size_min` bytes.
inline void flush_text(Text& text, const TextSink& sink, size_t size_min = 1) {
  if (text.size() < size_min) return;
  sink(get_view(text));
  text.clear();
  ComputePool::run_pending_jobs();
}

}  // namespace roundtrip
