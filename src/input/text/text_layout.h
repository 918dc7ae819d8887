// Selects the delimiter, header and columns of a text file from its first lines. Pure.
//
// The header is the first row that names both endpoint columns; the lines above it are a title. A file
// without such a row is read as headerless only if its first row resembles data. Anything else is refused.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "input/schema/columns.h"
#include "input/schema/size_line.pb.h"
#include "input/text/text_rows.h"

namespace roundtrip {

// A line that --skip-lines drops, and that is a transfer if one of its `names` is an account.
struct SkippedRow {
  std::string line;
  TextFields ids;
  TextFields names;  // those `ids` that are no numbers or usual column names
  bool has_transfer_form = false;
};

struct TextLayout {
  TextDialect dialect;
  size_t column_count;
  ColumnIndices columns;
  TextFields header;                           // empty if the file has none
  size_t data_offset;                          // of the line after the header, or of the first row
  std::vector<TextFields> sample_rows;         // the first few with `column_count` fields
  std::vector<std::string> leading_comments;   // above the data; only those that name both endpoints
  std::optional<SizeLine> possible_size_line;  // the first row
  std::vector<SkippedRow> skipped_rows;        // those with names
  std::optional<SkippedRow> last_skipped_row;
};

// The error for a skipped `line`. `evidence` is a phrase that follows "which".
std::string describe_skipped_transfer(const InputSpec& spec, std::string_view line,
                                      std::string_view evidence);

// The source and the target column of each part of an ID.
std::vector<std::array<uint32_t, 2>> list_part_columns(const TextLayout& layout);

// Whether `column` holds an ID or a part of one.
bool is_endpoint_column(size_t column, const TextLayout& layout);

// The source and the target field, or their first parts, without surrounding spaces.
std::array<std::string_view, 2> get_endpoints(const TextFields& row, const TextLayout& layout);

// Applies --escape. Throws kInvalidInput if the option is malformed.
TextDialect make_text_dialect(const InputSpec& spec, char delimiter);

// The delimiter that `spec` states, or all the usual ones. Throws kInvalidInput if the option is malformed.
std::string get_delimiter_candidates(const InputSpec& spec);

// `sample` is the start of the file at `path`, or all of it, with a final line end, if `is_whole_file`.
// Returns nothing for a file without rows. Throws kInvalidInput, naming the line, the cause and the resolving
// option.
std::optional<TextLayout> select_text_layout(const InputSpec& spec, std::string_view path,
                                             std::string_view sample, bool is_whole_file);

}  // namespace roundtrip
