// Reads a text file with options in protobuf's text format.
#pragma once

#include <arrow/util/compression.h>
#include <google/protobuf/text_format.h>

#include "input/values/field_text.h"
#include "unit/ingest/ingest_fixture.h"

namespace roundtrip {

inline std::string compress_text(arrow::Compression::type type, std::string_view text) {
  const auto codec = arrow::util::Codec::Create(type).ValueOrDie();
  const uint8_t* input = as_bytes(text).data();
  Buffer output(codec->MaxCompressedLen(text.size(), input));
  output.resize(codec->Compress(text.size(), input, output.size(), output.data()).ValueOrDie());
  return std::string(as_text(output));
}

class TextFixture : public IngestFixture {
 protected:
  // Returns the edges as "SOURCE>TARGET ...". `options` is an InputSpec in text format.
  std::string read_edges(const std::string& path, const std::string& options) {
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(options, &spec));
    std::string edges;
    for (const auto& [source, target] : ingest_path(path).edges)
      edges += fmt::format(" {}>{}", source, target);
    return std::string(trim_spaces(edges));
  }

  void expect_edges(std::string_view text, std::string_view expected, const std::string& options = "") {
    SCOPED_TRACE(text);
    EXPECT_NO_THROW(EXPECT_EQ(read_edges(write_file("input.csv", text), options), expected));
  }

  void expect_refusal(std::string_view text, const std::string& cause, const std::string& options = "") {
    EXPECT_THAT([&] { read_edges(write_file("input.csv", text), options); }, throws_bad_input(cause)) << text;
  }

  void expect_remedy(std::string_view text, const std::string& cause, const std::string& remedy,
                     std::string_view expected) {
    expect_refusal(text, cause);
    expect_edges(text, expected, remedy);
  }
};

}  // namespace roundtrip
