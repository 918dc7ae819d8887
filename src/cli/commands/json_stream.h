// Turn streamed lines into the elements of one JSON array, for `--json`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace roundtrip {

// Each method takes the next part of the stream, and returns its elements, each preceded by its separator.
class JsonElementWriter {
 public:
  // `lines` has whole lines.
  std::string convert_json_lines(std::string_view lines);
  // The first row has the keys. The last column is a number, and the others are strings.
  std::string convert_csv(std::string_view text);

 private:
  std::string finish_csv_row();
  const char* take_separator();

  bool has_elements_ = false;
  std::vector<std::string> keys_;
  std::vector<std::string> fields_ = {""};
  bool is_quoted_ = false;
  bool follows_quote_ = false;
};

}  // namespace roundtrip
