// Layout selection either refuses a sample or returns a layout that lies within it. The first byte selects
// options.
#include "base/bytes.h"
#include "input/text/text_layout.h"

namespace roundtrip {
namespace {

InputSpec make_spec(uint8_t option_bits) {
  InputSpec spec;
  if ((option_bits & 1) != 0) spec.set_header((option_bits & 2) != 0);
  if ((option_bits & 4) != 0) spec.add_source_column("a");
  if ((option_bits & 8) != 0) spec.add_target_column("3");
  if ((option_bits & 16) != 0) spec.set_delimiter("space");
  if ((option_bits & 32) != 0) spec.set_skip_lines(1);
  if ((option_bits & 64) != 0) spec.set_min_amount("1");
  return spec;
}

void check_layout(const TextLayout& layout, std::string_view sample) {
  check_invariant(layout.data_offset <= sample.size(), "the rows start within the sample");
  check_invariant(layout.header.empty() || layout.header.size() == layout.column_count,
                  "the header names each column");
  check_invariant(layout.columns[kSourceColumn] && layout.columns[kTargetColumn] &&
                      layout.columns[kSourceColumn] != layout.columns[kTargetColumn],
                  "the endpoints are two columns");
  for (const auto& column : layout.columns) {
    check_invariant(column.value_or(0) < layout.column_count, "each selected column exists");
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view sample = as_text({data + 1, size - 1});
  try {
    const auto layout =
        select_text_layout(make_spec(data[0]), "sample", sample, /*is_whole_file=*/data[0] >= 128);
    if (layout) check_layout(*layout, sample);
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidInput, "a refusal is bad input");
  }
  return 0;
}

}  // namespace roundtrip
