#include "cluster/task_programs.h"

#include <algorithm>

namespace roundtrip {

const TaskProgram& get_task_program(std::string_view name) {
  for (const std::span<const TaskProgram> programs : {std::span<const TaskProgram>()}) {
    const auto program = std::ranges::find(programs, name, &TaskProgram::name);
    if (program != programs.end()) return *program;
  }
  throw Error(ErrorCode::kInternal, "the task program {:?} is unknown to this version", name);
}

}  // namespace roundtrip
