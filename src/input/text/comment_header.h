// Edge lists often name their columns in a comment: "# FromNodeId<tab>ToNodeId". A comment may also be prose
// that happens to contain such names, as "# from node to node" is. Pure.
#pragma once

#include <optional>
#include <string_view>

#include "input/text/text_layout.h"

namespace roundtrip {

struct CommentNames {
  TextFields names;
  // Whether there is one name per column, and they are separated by a delimiter other than a space or are all
  // usual column names.
  bool is_certain_header = false;
  // Whether the comment is about the order of the endpoints, and if so whether the target comes first.
  std::optional<bool> is_target_first;
};

// Returns nothing unless the comment `line` names both endpoint columns. `row` is the first of the file.
std::optional<CommentNames> parse_comment_names(const InputSpec& spec, std::string_view line,
                                                TextDialect dialect, const TextFields& row);

// The source and the target column, if exactly one of `names` is a usual name of each.
std::optional<std::array<uint32_t, 2>> find_usual_endpoints(const TextFields& names);

// Whether the comment `line`, below the first row, puts the endpoints in other columns than `layout` does.
bool contradicts_layout(const InputSpec& spec, std::string_view line, const TextLayout& layout);

}  // namespace roundtrip
