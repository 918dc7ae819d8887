#pragma once

#include "pipeline/task.h"

namespace roundtrip {

// Of any phase. Throws kInternal for an unknown name.
const TaskProgram& get_task_program(std::string_view name);

}  // namespace roundtrip
