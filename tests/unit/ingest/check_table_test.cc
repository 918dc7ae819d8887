#include "input/checks/check_table.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <iterator>

namespace roundtrip {
namespace {

TEST(CheckTableTest, ManualHasTheSameTable) {
  constexpr const char* kIdsMarks[] = {"", " ¹", " ²"};
  std::string table = "| Name | Scope | Refuses | Remedy |\n|---|---|---|---|\n";
  for (const InputCheckEntry& entry : list_input_checks()) {
    table += fmt::format("| `{}` | {} | {}{} | {} |\n", entry.name, entry.scope, entry.refused_input,
                         kIdsMarks[static_cast<size_t>(entry.skipping_ids)], entry.remedy);
  }
  std::ifstream stream(ROUNDTRIP_INPUT_MANUAL);
  const std::string manual(std::istreambuf_iterator<char>(stream), {});
  EXPECT_NE(manual.find(table + "\n"), std::string::npos) << "docs/input.md lacks this table:\n" << table;
}

}  // namespace
}  // namespace roundtrip
