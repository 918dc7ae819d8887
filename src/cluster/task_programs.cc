#include "cluster/task_programs.h"

#include <algorithm>

#include "index/index_stages.h"
#include "ingest/ingest_stages.h"
#include "partition/partition_stages.h"

namespace roundtrip {

const TaskProgram& get_task_program(std::string_view name) {
  for (const std::span<const TaskProgram> programs :
       {list_ingest_programs(), list_partition_programs(), list_index_programs()}) {
    const auto program = std::ranges::find(programs, name, &TaskProgram::name);
    if (program != programs.end()) return *program;
  }
  throw Error(ErrorCode::kInternal, "the task program {:?} is unknown to this version", name);
}

}  // namespace roundtrip
