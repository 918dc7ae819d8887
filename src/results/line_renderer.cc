#include "results/line_renderer.h"

#include <algorithm>

#include "results/cycle_graph.h"

namespace roundtrip {
namespace {

// Reads and writes past the end of `source` and `target`, into the padding of their arrays.
template <size_t kCopyBytes>
char* copy_padded(char* target, std::string_view source) {
  static_assert(kCopyBytes <= kArrayPaddingBytes);
  std::memcpy(target, source.data(), kCopyBytes);
  if (source.size() > kCopyBytes) [[unlikely]] {
    std::memcpy(target, source.data(), source.size());
  }
  return target + source.size();
}

}  // namespace

LineRenderer::LineRenderer(const CycleTextOptions& options, const AccountList& accounts) : options_(options) {
  const auto append_field = options.format == CycleTextFormat::kCsv ? append_csv_field : append_json_string;
  offsets_.push_back(0);
  for (size_t index = 0; index < accounts.size(); ++index) {
    append_field(fields_, accounts[index]);
    fields_.push_back(',');
    field_bytes_max_ = std::max<size_t>(field_bytes_max_, fields_.size() - offsets_.back());
    if (fields_.size() > UINT32_MAX)
      throw Error(ErrorCode::kCorrupt, "a block has over 4 GiB of account IDs");
    offsets_.push_back(fields_.size());
  }
}

template <size_t kCopyBytes>
char* LineRenderer::write_lines(char* target, unsigned length, std::span<const uint32_t> indexes,
                                std::string_view prefix, std::string_view suffix) const {
  const char* const fields = fields_.data();
  const uint32_t* const offsets = offsets_.data();
  for (size_t start = 0; start < indexes.size(); start += length) {
    target = copy_padded<32>(target, prefix);
    for (const uint32_t index : indexes.subspan(start, length)) {
      target = copy_padded<kCopyBytes>(target, {fields + offsets[index], fields + offsets[index + 1]});
    }
    target = copy_padded<16>(target - 1, suffix);  // replaces the last comma
  }
  return target;
}

void LineRenderer::append_lines(unsigned length, std::span<const uint32_t> account_indexes, Text& text,
                                const TextSink& sink) const {
  check_cycle_length(length, options_.max_length);
  const bool is_csv = options_.format == CycleTextFormat::kCsv;
  Text prefix;
  append_text(prefix,
              is_csv ? fmt::format("{},", length) : fmt::format(R"({{"length":{},"accounts":[)", length));
  Text suffix;
  append_text(suffix, is_csv ? std::string(options_.max_length - length, ',') + "\n" : "]}\n");

  const size_t line_bytes_max = prefix.size() + length * field_bytes_max_ + suffix.size();
  const size_t step = (kTextFlushBytes / line_bytes_max + 1) * length;
  for (size_t start = 0; start < account_indexes.size(); start += step) {
    const auto indexes = account_indexes.subspan(start, std::min(step, account_indexes.size() - start));
    char* const target = text.extend(indexes.size() / length * line_bytes_max);
    const char* const end =
        field_bytes_max_ <= 16 ? write_lines<16>(target, length, indexes, get_view(prefix), get_view(suffix))
                               : write_lines<48>(target, length, indexes, get_view(prefix), get_view(suffix));
    text.resize(end - text.data());
    flush_text(text, sink, kTextFlushBytes);
  }
}

}  // namespace roundtrip
