#include "input/checks/ids/column_forms.h"

#include <gtest/gtest.h>

#include <random>

namespace roundtrip {
namespace {

ColumnForms count_single_id(std::string_view id) {
  RowBatch batch{.size = 1};
  for (const ColumnRole role : {kSourceColumn, kTargetColumn}) batch.columns[role].texts.push_back(id);
  ColumnFormCounter counter;
  counter.count_batch(batch, "path");
  InputSplit partial_split;
  partial_split.mutable_file()->set_size(1);
  ColumnForms forms;
  counter.finish_split(partial_split, forms);
  return forms;
}

// A surrounding space does not belong to an ID, but sends it to the scalar code.
TEST(ColumnFormsTest, VectorizedCountsEqualScalarCounts) {
  std::mt19937_64 random(1);
  for (const std::string_view alphabet :
       {"0123456789abcdef-", "aaaaAZzzzzzzzzzz--01", "000000000000000019a-", "0123456789", "0xX1",
        "0aZ9aZ0aZ9aZ0aZ9aZ0aZ9aZ0aZ9aZ-/:@[{`\xC1"}) {
    for (int iteration = 0; iteration < 3000; ++iteration) {
      std::string id(6 + random() % (iteration % 2 == 0 ? 12 : 62), ' ');
      for (char& character : id) character = alphabet[random() % alphabet.size()];
      ASSERT_EQ(count_single_id(id).SerializeAsString(), count_single_id(id + " ").SerializeAsString()) << id;
    }
  }
}

}  // namespace
}  // namespace roundtrip
