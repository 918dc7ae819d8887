// Named points at which a fault test can crash or pause the process.
//
// ROUNDTRIP_CRASH_POINT=NAME[:N][,NAME[:N]...] sends the process SIGKILL on the N-th hit of the point NAME;
// N defaults to 1. ROUNDTRIP_PAUSE_POINT has the same form and sends SIGSTOP, so the process continues from
// the point on SIGCONT. A name is "module.step". Without the variables, a point costs a few loads and
// branches.
#pragma once

#include <string_view>

namespace roundtrip {

void hit_crash_point(std::string_view name);

}  // namespace roundtrip
