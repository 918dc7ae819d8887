// Named points at which a fault test can crash the process.
//
// ROUNDTRIP_CRASH_POINT=NAME[:N][,NAME[:N]...] sends the process SIGKILL on the N-th hit of the point NAME;
// N defaults to 1. A name is "module.step". Without the variable, a point costs one load and one branch.
#pragma once

#include <string_view>

namespace roundtrip {

void hit_crash_point(std::string_view name);

}  // namespace roundtrip
