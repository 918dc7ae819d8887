#include "input/text/text_layout.h"

#include <google/protobuf/text_format.h>

#include "input/text/text_rows.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

// Returns "SOURCE>TARGET" of the first row that the layout reads. `options` is an InputSpec in text format.
std::string get_first_edge(std::string_view text, const std::string& options) {
  InputSpec spec;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(options, &spec));
  const TextLayout layout = select_text_layout(spec, "a.csv", text, /*is_whole_file=*/true).value();
  const auto fields = try_parse_row(text.substr(layout.data_offset), layout.dialect).value().fields;
  return fields.at(*layout.columns[kSourceColumn]) + ">" + fields.at(*layout.columns[kTargetColumn]);
}

struct LayoutCase {
  std::string text;
  std::string expected;
  std::string options;
};

TEST(TextLayoutTest, FindsTheFirstEdge) {
  const LayoutCase cases[] = {
      {"\xEF\xBB\xBFsrc,dst\r\n1,2\r\n", "1>2"},
      {"Amount;TO ACCOUNT;From Account\n1,5;a;b\n", "b>a"},
      {"time|fromId|toId|comment\n5|1|2|a, b\n", "1>2"},
      {"\"sourceNodeId\"\t\"targetNodeId\"\n1\t2\n", "1>2"},
      {"step,nameOrig,nameDest\n1,a,b\n", "a>b"},
      {"target source\na b\n", "b>a"},
      {"Transfers from May to June\n\nsep=,\nDetails,,Values\nfrom,to,value\na,b,1\n", "a>b"},
      {"Transfers from May to June\nfrom to\na b\n", "a>b"},
      {"# Nodes: 2, edges: 1\n# ToNodeId\tFromNodeId\n1\t2\n", "2>1"},
      {"% sym unweighted\n1 2\n", "1>2"},
      {"6,2,4,1289241911.72836\n2,6,4,1289241941.53378\n", "6>2"},
      {"alice,bob\nbob,carol\n", "alice>bob"},
      {"DE89370400440532013000,GB29NWBK60161331926819\n", "DE89370400440532013000>GB29NWBK60161331926819"},
      {"A1;A2;x,y\nA30;A4;z\n", "A1>A2"},
      {"#1,#2\n#2,#3\n", "#1>#2"},
      {"#1 #2\n2 #1\n", "#1>#2"},
      {"#Directed graph\n1,2\n", "1>2"},
      {"left,amount,RIGHT\na,1,b\n", "b>a", "source_column: 'right' target_column: 'left'"},
      {"source,src,target\n1,2,3\n", "2>3", "source_column: 'src'"},
      {"source,src,target\n1,2,3\n", "2>1", "source_column: '2' target_column: '1'"},
      {"9,1,2\n", "2>1", "source_column: '3' target_column: '2'"},
      {"a,b\nc,d\n", "a>b", "header: false"},
      {"a,b\nc,d\n", "c>d", "header: true"},
      {"Author,Ann\nsrc,dst\n1,2\n", "1>2", "skip_lines: 1"},
      {"[1],[2]\n[2],[1]\n", "[1]>[2]"},
      {"1:2\n", "1>2", "delimiter: ':'"},
  };
  for (const auto& [text, expected, options] : cases) {
    EXPECT_EQ(get_first_edge(text, options), expected) << text;
  }
}

TEST(TextLayoutTest, RefusesWhatIsAmbiguous) {
  const LayoutCase cases[] = {
      {"\nsource,src,target\n1,2,3\n", "a.csv: line 2: ambiguous header: both \"source\" and \"src\""},
      {"a,b\nc,d\n", "--header or --no-header"},
      {"id1,id2\n10,20\n", "--header or --no-header"},
      {"2024-01-02,1,2\n2024-01-02,2,3\n", "--source-column"},
      {"Report of 2024\n1,2\n", "--skip-lines"},
      {"1,2\nsrc,dst\n3,4\n", "line 1: ambiguous header: this line could be a transfer"},
      {"1;2;3,5\n2;3;4,5\n", "ambiguous delimiter"},
      {"{\"src\":1,\"dst\":2}\n{\"src\":2,\"dst\":1}\n", "resembles JSON"},
      {"[1,2]\n[2,1]\n", "resembles JSON"},
      {"1  2\n2  1\n", "aligned with spaces"},
      {"1\n2\n", "--delimiter"},
      {std::string("\xFF\xFEs\0r\0c\0\n", 9), "not UTF-8"},
      {"src,dst\n", "no source column named \"payer\"", "source_column: 'payer' target_column: 'dst'"},
      {"src,dst\n", "the column count is 2", "source_column: '3'"},
      {"src,dst\n", "both the source and the target", "source_column: 'dst'"},
      {"src,dst\n", "--amount-column", "min_amount: '1'"},
      {"1,2,3\n", "--time-column", "since: '1'"},
      {"a,b,c\n", "--source-column", "header: true"},
  };
  for (const LayoutCase& entry : cases) {
    EXPECT_THAT([&] { get_first_edge(entry.text, entry.options); },
                throws_error(ErrorCode::kInvalidInput, entry.expected))
        << entry.text;
  }
}

}  // namespace
}  // namespace roundtrip
