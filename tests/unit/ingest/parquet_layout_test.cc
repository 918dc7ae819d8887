#include <arrow/builder.h>
#include <fmt/format.h>

#include "unit/ingest/table_fixture.h"

namespace roundtrip {
namespace {

using ParquetLayoutTest = TableFixture;

std::shared_ptr<arrow::Table> make_chain_table(int first_id, int row_count) {
  std::string text = "src,dst\n";
  for (int id = first_id; id < first_id + row_count; ++id) text += fmt::format("{},{}\n", id, id + 1);
  return parse_csv_table(text);
}

TEST_F(ParquetLayoutTest, RefusesConcatenatedFiles) {
  const std::string first = encode_parquet(*make_chain_table(1000, 3000));
  for (const int row_count : {0, 10, 3000, 6000}) {
    for (const char* separator : {"", "\n"}) {
      write_file("in/a.parquet", first + separator + encode_parquet(*make_chain_table(5000, row_count)));
      expect_refusal("concatenated Parquet files");
    }
  }
}

TEST_F(ParquetLayoutTest, AcceptsPageIndexesAndPadding) {
  const auto properties = parquet::WriterProperties::Builder().enable_write_page_index()->build();
  std::string content = encode_parquet(*make_chain_table(1000, 3000), 1000, properties);
  const auto footer_size = load_unaligned<uint32_t>(as_bytes(content).data() + content.size() - 8);
  write_file("in/a.parquet", content.insert(content.size() - 8 - footer_size, 100'000, '\0'));
  EXPECT_EQ(ingest_files().edges.size(), 3000);
}

TEST_F(ParquetLayoutTest, NeverReadsAnAmountAsAnEndpoint) {
  for (const char* header : {"src,amount", "amount,dst", "sender,weight", "account,total_cents"}) {
    write_file("in/a.parquet", convert_to_parquet(header + std::string("\n1,250\n")));
    expect_refusal("-column with a name or a position");
  }
  write_file("in/a.parquet", convert_to_parquet("src,other\n1,2\n"));
  EXPECT_EQ(ingest_files().edges, (EdgeSet{{"1", "2"}}));
  write_file("table/dst=7/a.parquet", convert_to_parquet("src,other\n1,2\n"));
  expect_refusal("the directory key \"dst\"; pass --target-column", "table");
  write_file("party/counterparty=7/a.parquet", convert_to_parquet("src,other\n1,2\n"));
  expect_refusal("the directory key \"counterparty\"", "party");
  write_file("dated/year=2026/dt=2026-01-05/a.parquet", convert_to_parquet("src,other\n1,2\n"));
  EXPECT_EQ(ingest_files("dated").edges, (EdgeSet{{"1", "2"}}));
  spec.add_target_column("other");
  EXPECT_EQ(ingest_files("table").edges, (EdgeSet{{"1", "2"}}));
}

TEST_F(ParquetLayoutTest, AcceptsTwoColumnsBelowAnUnrelatedKey) {
  for (const char* header : {"sender,counterparty", "src,other"}) {
    for (const char* name :
         {"region=eu", "env=prod/transfers", "account=123/transfers", "bucket=3/ds=20260105"}) {
      remove_path("in");
      write_file(std::string("in/") + name + "/a.parquet",
                 convert_to_parquet(header + std::string("\n1,2\n")));
      EXPECT_EQ(ingest_files().edges, (EdgeSet{{"1", "2"}})) << name;
    }
  }
  write_file("unknown/empfaenger=7/a.parquet", convert_to_parquet("src,other\n1,2\n"));
  expect_refusal("the directory key \"empfaenger\"", "unknown");
}

TEST_F(ParquetLayoutTest, RefusesTwoColumnsWithUnknownNames) {
  for (const char* header : {"credit_account,debit_account", "cr,dr", "customer,merchant", "id,parent",
                             "node2,node1", "node1,edge_id", "auftraggeber,referenz", "from_date,to_date"}) {
    write_file("in/a.parquet", convert_to_parquet(fmt::format("{}\n1,2\n", header)));
    expect_refusal("pass --source-column and --target-column");
  }
}

TEST_F(ParquetLayoutTest, NamesOfTwoColumnsStateTheDirection) {
  for (const char* header : {"to_host,from_host", "hostDst,hostSrc", "target,other", "other,source"}) {
    write_file("in/a.parquet", convert_to_parquet(fmt::format("{}\n1,2\n", header)));
    EXPECT_EQ(ingest_files().edges, (EdgeSet{{"2", "1"}})) << header;
  }
}

TEST_F(ParquetLayoutTest, RefusesATableThatIsPartitionedByAnEndpoint) {
  for (const auto& [header, directory] :
       {std::pair("src,txn_id", "dst=7/HIVE_UNION_SUBDIR_1"),
        std::pair("src,other", "counterparty=ann/HIVE_UNION_SUBDIR_1"),
        std::pair("src,other", "dst=ann/data"), std::pair("a,b", "dst=7/data"),
        std::pair("sender,other", "to_user=bob"), std::pair("sender,txn_id", "empfaenger=bob")}) {
    remove_path("in");
    write_file(fmt::format("in/{}/a.parquet", directory),
               convert_to_parquet(fmt::format("{}\n1,2\n", header)));
    expect_refusal("the directory key");
  }
}

TEST_F(ParquetLayoutTest, AcceptsTwoUnusualEndpointsBelowAnUnrelatedKey) {
  for (const auto& [header, directory] :
       {std::pair("node1,node2", "graph=3"), std::pair("u,v", "customer=acme"),
        std::pair("u,v", "source=kafka/edges"), std::pair("src,other", "source=t24")}) {
    remove_path("in");
    write_file(fmt::format("in/{}/a.parquet", directory),
               convert_to_parquet(fmt::format("{}\n1,2\n", header)));
    EXPECT_EQ(ingest_files().edges, (EdgeSet{{"1", "2"}})) << header;
  }
}

TEST_F(ParquetLayoutTest, AcceptsTwoColumnsBelowASystemOrABranch) {
  const auto write_table = [&](const char* header, const char* directory) {
    remove_path("in");
    write_file(fmt::format("in/{}/a.parquet", directory),
               convert_to_parquet(fmt::format("{}\n1,2\n", header)));
  };
  for (const char* header :
       {"node1,node2", "u,v", "src,counterparty", "account,beneficiary", "sender,contra_account"}) {
    for (const char* directory :
         {"source=t24", "source=t24/edges", "source_system=t24", "branch=001", "bank_id=7"}) {
      write_table(header, directory);
      EXPECT_EQ(ingest_files().edges, (EdgeSet{{"1", "2"}})) << header << " below " << directory;
    }
  }
  for (const auto& [header, directory] :
       {std::pair("label,target", "source=A24"), std::pair("src,other", "branch=001"),
        std::pair("u,v", "src=24"), std::pair("sender,txn_id", "branch=001"),
        std::pair("source,label", "target_entity=B1"), std::pair("source,label", "toBranch=7"),
        std::pair("source,label", "counterparty_bank=B1"),
        std::pair("source_entity,label", "target_entity=B1"),
        std::pair("channel,fromCustomer", "toCustomer=ann"), std::pair("dst_ip,protocol", "src_ip=B1"),
        std::pair("purpose,beneficiary", "legal_entity=E1")}) {
    write_table(header, directory);
    expect_refusal("the directory key");
  }
  for (const char* header : {"customer,beneficiary", "src_host,dst_host", "src_ip,dst_ip"}) {
    for (const char* directory : {"source_system=T24", "booking_entity=E1", "legal_entity=E1"}) {
      write_table(header, directory);
      EXPECT_EQ(ingest_files().edges, (EdgeSet{{"1", "2"}})) << header << " below " << directory;
    }
  }
}

TEST_F(ParquetLayoutTest, ReadsDictionariesInStructsAcrossRowGroups) {
  const auto make_column = [](int first_id) {
    arrow::StringDictionaryBuilder builder;
    for (int id = first_id; id < first_id + 10'000; ++id)
      EXPECT_TRUE(builder.Append(fmt::format("DE{}", id)).ok());
    return arrow::StructArray::Make({builder.Finish().ValueOrDie()}, std::vector<std::string>{"account"})
        .ValueOrDie();
  };
  const arrow::ArrayVector columns{make_column(0), make_column(1)};
  const auto schema = arrow::schema({{"debtor", columns[0]->type()}, {"creditor", columns[1]->type()}});
  write_file("in/a.parquet", encode_parquet(*arrow::Table::Make(schema, columns), 2500));
  spec.add_source_column("debtor.account");
  spec.add_target_column("creditor.account");
  const IngestOutcome outcome = ingest_files();
  EXPECT_EQ(outcome.edges.size(), 10'000);
  EXPECT_TRUE(outcome.edges.contains({"DE9999", "DE10000"}));
}

}  // namespace
}  // namespace roundtrip
