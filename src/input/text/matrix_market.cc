#include "input/text/matrix_market.h"

#include <boost/algorithm/string/predicate.hpp>

#include "base/error.h"
#include "input/schema/columns.h"
#include "input/text/text_rows.h"
#include "input/values/field_text.h"

namespace roundtrip {

std::optional<InputSpec> make_matrix_market_spec(const InputSpec& spec, std::string_view sample) {
  std::string_view rest = remove_byte_order_mark(sample);
  const std::string_view banner = get_first_line(rest);
  if (!banner.starts_with('%') || !boost::icontains(banner, "%MatrixMarket")) return std::nullopt;
  if (!boost::icontains(banner, "coordinate") || !boost::icontains(banner, "general")) {
    throw Error(
        ErrorCode::kInvalidInput,
        "the Matrix Market type {} does not list every edge as a row; write the matrix as \"coordinate "
        "general\", with both directions of a symmetric entry",
        quote_excerpt(banner));
  }
  uint32_t size_line_number = 1;
  for (; !rest.empty() && (rest.starts_with('%') || is_blank_line(get_first_line(rest), ""));
       ++size_line_number)
    rest.remove_prefix(find_next_line(rest));
  InputSpec entry_spec = spec;
  entry_spec.set_skip_lines(std::max(spec.skip_lines(), size_line_number));
  entry_spec.set_header(false);
  if (!has_endpoint_options(spec)) {
    entry_spec.add_source_column("1");
    entry_spec.add_target_column("2");
  }
  return entry_spec;
}

}  // namespace roundtrip
