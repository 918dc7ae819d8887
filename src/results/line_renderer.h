#pragma once

#include "results/text_fields.h"
#include "results/text_output.h"

namespace roundtrip {

// Formats the cycles of one block. Each account is rendered once, with a trailing comma, so a line is a few
// copies of fixed size.
class LineRenderer {
 public:
  // `options` must outlive the renderer.
  LineRenderer(const CycleTextOptions& options, const AccountList& accounts);

  // Appends one line per `length` elements of `account_indexes` to `text`, which it flushes to `sink` when
  // full.
  void append_lines(unsigned length, std::span<const uint32_t> account_indexes, Text& text,
                    const TextSink& sink) const;

 private:
  template <size_t kCopyBytes>
  char* write_lines(char* target, unsigned length, std::span<const uint32_t> indexes, std::string_view prefix,
                    std::string_view suffix) const;

  const CycleTextOptions& options_;
  Text fields_;
  Array<uint32_t> offsets_;
  size_t field_bytes_max_ = 0;
};

}  // namespace roundtrip
